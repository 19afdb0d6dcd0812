#pragma once

#include <algorithm>

#include "schema/protocol/story.h"

namespace storylog {

// Returns where a read without a start begins. A story that was created before a restore's loss was accepted may
// replace a lost one, so its reads include that restore's unknown range, like those of a restored story.
inline Timestamp select_default_start(const StoryDescriptor& story, Timestamp expired_through,
                                      const std::vector<TimeRange>& unknown_ranges, Timestamp end) {
  const Timestamp start = get_default_start(story, expired_through, unknown_ranges, end);
  const auto last_range = std::find_if(unknown_ranges.rbegin(), unknown_ranges.rend(), [&](const TimeRange& range) {
    return std::max(range.start, expired_through) < range.end;
  });
  if (!story.may_repeat_claims || last_range == unknown_ranges.rend()) return start;
  return std::max(std::min(start, last_range->start), expired_through);
}

}  // namespace storylog
