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

// Finds the logs of `story_path` in `directory`, or all logs if it is empty, and ignores all other files. Segments
// without a header file get a damaged one, which their sender locks. The headers of logs that were finished a
// day ago are removed.
Result<SpoolListing> list_spool(const std::string& directory, std::string_view story_path);

// Returns an error for each of this user's files of refused events in `directory` that is not empty.
std::vector<Error> check_refusal_files(const std::string& directory);

}  // namespace storylog::client
