#pragma once

#include <optional>

#include "core/fields.h"
#include "storylog/timestamp.h"

namespace storylog {

// What the log records of a story's claims, apart from their events. Only the shard with hash 0 has it.
struct ClaimSummary {
  // No entry of the table has an earlier newest event. Absent if the table is empty.
  std::optional<Timestamp> open_from;
  bool has_unleased_claims = false;  // See ListClaimsReply.
  Timestamp expired_through;         // The highest cutoff that a leader may have acted on.
  Timestamp lost_through;            // The end of the last lost range that the full load has read across.
  bool is_lease_clock_stopped = false;
  // The story's lease clock if that is stopped, and otherwise its distance from the partition's.
  Duration lease_clock_base{};
  // The table lacks some released claims. Only set in a log of cluster version 7 or higher.
  bool has_evicted_claims = false;
  // The leases of a release before 0.5.0 stay paused until the story's first claim call or listing.
  bool awaits_first_call = false;
  // No stamp bound of a finished claim is above `finish_fence_end`, or more than `finish_fence_age` after its finish.
  Timestamp finish_fence_end;
  Duration finish_fence_age{};

  Duration get_lease_clock(Duration partition_lease_clock) const {
    return is_lease_clock_stopped ? lease_clock_base : lease_clock_base + partition_lease_clock;
  }
  // Keeps the clock's value.
  void set_lease_clock_stopped(bool is_stopped, Duration partition_lease_clock) {
    lease_clock_base = get_lease_clock(partition_lease_clock) - (is_stopped ? Duration() : partition_lease_clock);
    is_lease_clock_stopped = is_stopped;
  }
  bool operator==(const ClaimSummary&) const = default;

  STORYLOG_FIELDS((1, open_from), (2, has_unleased_claims), (3, expired_through), (4, lost_through),
                  (5, is_lease_clock_stopped), (6, lease_clock_base), (7, has_evicted_claims), (8, awaits_first_call),
                  (9, finish_fence_end), (10, finish_fence_age))
};

}  // namespace storylog
