#pragma once

#include <algorithm>
#include <map>

#include "storylog/timestamp.h"

namespace storylog {

// A union of half-open time ranges.
class TimeSet {
 public:
  void add_range(Timestamp start, Timestamp end) {
    if (start >= end) return;
    auto range = starts_by_end_.lower_bound(start);
    for (; range != starts_by_end_.end() && range->second <= end; range = starts_by_end_.erase(range)) {
      start = std::min(start, range->second);
      end = std::max(end, range->first);
    }
    starts_by_end_.emplace_hint(range, end, start);
  }

  // Returns the lowest element at or above `time`, or Timestamp::max() if there is none.
  Timestamp find_next_time(Timestamp time) const {
    const auto range = starts_by_end_.upper_bound(time);
    return range == starts_by_end_.end() ? Timestamp::max() : std::max(range->second, time);
  }
  // Returns the time directly after the highest element below `end`, or Timestamp::min() if there is none.
  Timestamp find_previous_end(Timestamp end) const {
    const auto range = starts_by_end_.lower_bound(end);
    if (range != starts_by_end_.end() && range->second < end) return end;
    return range == starts_by_end_.begin() ? Timestamp::min() : std::prev(range)->first;
  }

  bool contains_range(Timestamp start, Timestamp end) const {
    const auto range = starts_by_end_.lower_bound(end);
    return range != starts_by_end_.end() && range->second <= start;
  }
  bool overlaps_range(Timestamp start, Timestamp end) const { return find_next_time(start) < end; }

  // No two of the ranges overlap or touch.
  const std::map<Timestamp, Timestamp>& get_starts_by_end() const { return starts_by_end_; }

 private:
  std::map<Timestamp, Timestamp> starts_by_end_;
};

}  // namespace storylog
