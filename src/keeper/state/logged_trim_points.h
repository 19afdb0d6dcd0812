#pragma once

#include <map>
#include <string>

#include "core/identifiers.h"
#include "runtime/file_system.h"

namespace storylog::keeper {

// Returns the highest `trimmed_through` of each story in the newest files of the WAL in `directory`, of which it reads
// about `max_bytes`, not counting the files that have only copies. Each is a lower bound of the story's published
// range, even if its entry was never committed. Skips what is unreadable, and changes nothing. Blocks.
std::map<StoryId, Timestamp> read_logged_trim_points(FileSystem& file_system, const std::string& directory,
                                                     ClusterId cluster, uint64_t max_bytes);

}  // namespace storylog::keeper
