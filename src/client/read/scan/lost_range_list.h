#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "core/time_set.h"
#include "storylog/result.h"

namespace storylog {

// Collects the lost ranges that the sources of a read report, which repeat and overlap.
class LostRangeList {
 public:
  void add_range(const LostRange& range) {
    TimeSet& times = lost_times_[range.story];
    if (times.contains_range(range.start, range.end)) return;
    times.add_range(range.start, range.end);
    new_ranges_.push_back(range);
  }

  // Returns the ranges that have added lost time since the previous call.
  std::vector<LostRange> take_new_ranges() { return std::exchange(new_ranges_, {}); }

  // Returns disjoint ranges, ordered by story and time.
  std::vector<LostRange> list_ranges() const {
    std::vector<LostRange> ranges;
    for (const auto& [story, times] : lost_times_) {
      for (const auto& [end, start] : times.get_starts_by_end()) ranges.push_back({story, start, end});
    }
    return ranges;
  }

 private:
  std::map<std::string, TimeSet> lost_times_;
  std::vector<LostRange> new_ranges_;
};

}  // namespace storylog
