// Replays stories and chronicles from an archive alone.
//
// A story is complete below the end of its last archived segment, or of an EmptyTail that continues it. A chronicle's
// registry is a story too, and bounds the time below which no further story can have been created.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "archive_reader/archive_scan.h"

namespace storylog {

// Blocks. `wall_time` resolves Now, unless the archive proves a later time. Of `options`, it ignores the end, the wait
// and the tier. Without `end`, the range ends where all of its stories are archived, or after their last archived
// segment with events if that is later. For the last parameter, see has_unverified_history.
Result<std::unique_ptr<ArchiveScan>> start_archive_replay(ObjectStore& store, const std::vector<std::string>& sources,
                                                          const ReplayOptions& options,
                                                          const std::optional<TimeBound>& end, Timestamp wall_time,
                                                          bool accepts_unverified_history = true);

}  // namespace storylog
