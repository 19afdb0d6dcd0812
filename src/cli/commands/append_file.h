#pragma once

#include <optional>
#include <string>

#include "cli/output.h"
#include "json/raw_event_decoder.h"
#include "storylog/client.h"

namespace storylog::cli {

struct FileAppend {
  std::string file_path;  // "-" for standard input.
  std::string story_path;
  std::string default_kind;  // For lines without one.
  std::string default_run_id;
  bool has_spool = false;
  bool is_ordered = true;
  Duration timeout = kDefaultTimeout;
  std::optional<RawFieldPaths> raw_paths;  // Present if each line is a payload.
};

// Appends the event of each JSON line and writes one result per event, in input order, without waiting for the end of
// the input. A refused line does not affect the others. Once a DeferredInterrupt is pending, it stops reading (a pipe
// after 500 ms) and writes the pending results.
ExitStatus append_file(const FileAppend& request, const Writer& writer, Output& output);

}  // namespace storylog::cli
