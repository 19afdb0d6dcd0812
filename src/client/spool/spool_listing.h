#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/spool/spool_log.h"

namespace storylog::client {

struct SpoolListing {
  std::vector<std::shared_ptr<SpoolLog>> ended_logs;  // Those of one story are in the order of their creation.
  size_t running_writer_count = 0;
  uint64_t highest_sequence = 0;
  std::vector<Error> errors;  // One for each log that cannot be read. Its files stay.
};

// Finds the logs in `directory` whose names start with `name_prefix`, and ignores all other files.
Result<SpoolListing> list_spool(const std::string& directory, std::string_view name_prefix);

}  // namespace storylog::client
