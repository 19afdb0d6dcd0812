// The tick aligns the requests of asynchronous writers with the log entries of a partition: docs/internals/tick.md.
#pragma once

#include "core/units.h"
#include "storylog/timestamp.h"

namespace storylog {

constexpr Duration kShortTick = 10ms;
constexpr Duration kLongTick = 2 * kShortTick;
// The late slot lies this far before the next tick, and the main slot half a tick earlier. Both slots of a tick
// are therefore slots of the shorter ones.
constexpr Duration kLateSlotLead = kShortTick / 4;

// Returns the first multiple of `tick` since the epoch that is above `time`. Requires tick > 0.
constexpr Timestamp compute_next_tick(Timestamp time, Duration tick) {
  return time - time.time_since_epoch() % tick + tick;
}

}  // namespace storylog
