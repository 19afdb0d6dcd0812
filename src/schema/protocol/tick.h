// The tick is the time for which the asynchronous writers of a busy keeper collect events: docs/internals/tick.md.
#pragma once

#include <algorithm>

#include "core/units.h"
#include "storylog/timestamp.h"

namespace storylog {

// At this tick, writers send at once. Unlike without a tick, their requests then wait for a slot of the leader.
constexpr Duration kMinTick = 1us;
constexpr Duration kShortTick = 10ms;
constexpr Duration kLongTick = 2 * kShortTick;
// A leader writes its entries at slots. One lies this far before each multiple of the slot interval, so the slots of a
// tick are also slots of the shorter ones.
constexpr Duration kMinSlotInterval = kShortTick / 4;

constexpr Duration get_slot_interval(Duration tick) { return std::max(tick / 2, kMinSlotInterval); }

// Returns the first multiple of `tick` since the epoch that is above `time`. Requires tick > 0.
constexpr Timestamp compute_next_tick(Timestamp time, Duration tick) {
  return time - time.time_since_epoch() % tick + tick;
}

// Returns the time from `time` until the next of the slots that are `interval` apart.
constexpr Duration compute_slot_delay(Timestamp time, Duration interval) {
  return compute_next_tick(time + kMinSlotInterval, interval) - (time + kMinSlotInterval);
}

// Returns how long an event that starts a request at cluster time `time` waits for others. Requires tick > 0.
// At the long tick all writers send together, so that one entry can take their requests. At a shorter one that burst
// would only make them queue.
constexpr Duration compute_send_delay(Timestamp time, Duration tick) {
  if (tick <= kMinTick) return 0ns;
  return tick < kLongTick ? tick : compute_next_tick(time, tick) - time;
}

}  // namespace storylog
