// The parts of the cluster time that count towards a retention.
#pragma once

#include <cstdint>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "storylog/timestamp.h"

namespace storylog {

// A range of the cluster time in which the cluster is not known to have run.
struct TimeGap {
  Timestamp start;
  Timestamp end;

  STORYLOG_FIELDS((1, start), (2, end))
};

// States that the cluster has run from the epoch until `end`, except in `gaps`. The age of a timestamp is the running
// time between it and `end`.
//
// Invariant: no method lowers an age, or raises it by more than the length of an added run.
struct RunningTime {
  static constexpr uint8_t kFormatVersion = 1;
  // Each run works off the excess.
  static constexpr size_t kTargetGapCount = 64;

  Timestamp end;
  std::vector<TimeGap> gaps;  // Sorted, disjoint and not above `end`.
  IncarnationId writer;       // Of the coordinator that has added the last step.
  Timestamp legacy_end;       // A release before 0.5.0 ran the cluster at least until then. The epoch if none did.

  // Returns the latest time whose age is `duration`, or the epoch if there is none.
  Timestamp subtract_duration(Duration duration) const;

  // Both advance `end` to `new_end`, which must be later.
  void add_run(Timestamp new_end);
  void add_gap(Timestamp new_end);

  STORYLOG_FIELDS((1, end), (2, gaps), (70, writer), (205, legacy_end))
};

}  // namespace storylog
