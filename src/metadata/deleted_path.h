#pragma once

#include <span>
#include <vector>

#include "schema/protocol/story.h"

namespace storylog {

// Returns the parts of the cluster's `unknown_ranges` in which a lost story may have had the path of a deleted one. A
// story that was deleted after a recovery proves that its path has no other events before.
inline std::vector<TimeRange> list_ranges_after_deletion(const StoryRecord& record,
                                                         std::span<const TimeRange> unknown_ranges) {
  std::vector<TimeRange> ranges;
  if (record.state != StoryState::kDeleted) return ranges;
  for (const TimeRange& range : unknown_ranges) {
    const Timestamp start = std::max(range.start, record.deleted_at);
    if (start < range.end) ranges.push_back({start, range.end});
  }
  return ranges;
}

}  // namespace storylog
