#pragma once

#include <array>

#include "schema/protocol/tick.h"

namespace storylog {

// Decides how long a keeper's WAL waits after an entry, so that one batch takes a slot's entries of all of the keeper's
// partitions; see docs/internals/tick.md. Performs no I/O.
//
// It expects as many entries as the same slot had in either of the last two long ticks. A wrong prediction costs a
// further batch, or a part of the slot interval.
class SyncPacer {
 public:
  enum class Role { kLeader, kFollower };

  // Notes an entry with `entry_clock`, and returns the longest delay of its sync. `slot_interval` is that of
  // ReplicateRequest.
  Duration record_entry(Timestamp entry_clock, Duration slot_interval, Role role);

 private:
  struct Slot {
    Timestamp time;
    std::array<size_t, 3> entry_counts{};  // At `time`, and one and two long ticks before it.
  };

  std::array<Slot, kLongTick / kMinSlotInterval> slots_;  // By the phase within the long tick.
};

}  // namespace storylog
