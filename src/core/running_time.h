// The parts of the cluster time that count towards a retention.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/fields.h"
#include "storylog/timestamp.h"

namespace storylog {

// A range that the cluster time skipped.
struct TimeGap {
  Timestamp start;
  Timestamp end;

  STORYLOG_FIELDS((1, start), (2, end))
};

// Lowers `start` by the `gaps` between it and `end`, so that the cluster has run for the original length since. `gaps`
// must be sorted and disjoint. The result is at least the epoch.
inline Timestamp skip_gaps(std::span<const TimeGap> gaps, Timestamp start, Timestamp end) {
  std::for_each(gaps.rbegin(), gaps.rend(), [&](const TimeGap& gap) {
    const Timestamp gap_end = std::min(gap.end, end);
    if (gap.start < gap_end && start < gap_end) start -= gap_end - gap.start;
  });
  return std::max(start, Timestamp());
}

// States that the cluster has run until `end`, except in `gaps`.
struct RunningTime {
  Timestamp end;
  std::vector<TimeGap> gaps;

  // Returns the cluster time since which the cluster had run for `duration` at `end`.
  Timestamp subtract_duration(Duration duration) const { return skip_gaps(gaps, end - duration, end); }

  STORYLOG_FIELDS((1, end), (2, gaps))
};

}  // namespace storylog
