#include "replication/leader/entry_pacer.h"

#include <algorithm>
#include <utility>

#include "core/logging.h"
#include "schema/tick.h"

namespace storylog {
namespace {

constexpr Duration kMinEntryGap = 2ms;
constexpr Duration kFrequentClosesDuration = 300ms;
// While the cluster clock is slewed, the timer of a slot can expire just before it.
constexpr Duration kSlotTolerance = 200us;

enum class Slots { kMain, kMainAndLate };

MonotonicTime find_next_slot(EntryPacer::Instant after, Duration tick, Slots slots) {
  const Timestamp shifted_time = after.cluster_time + kLateSlotLead + tick / 2;
  return after.monotonic_time +
         (compute_next_tick(shifted_time, slots == Slots::kMain ? tick : tick / 2) - shifted_time);
}

// Registered appends become ready throughout a tick, and wait for a slot of every shard, so their slots stay close.
MonotonicTime find_next_shared_slot(EntryPacer::Instant after, Duration tick) {
  return find_next_slot(after, std::max(tick, kShortTick), Slots::kMainAndLate);
}

}  // namespace

void EntryPacer::set_tick(Duration tick) {
  STORYLOG_CHECK(tick == 0ns || tick == kShortTick || tick == kLongTick, "tick={}", tick);
  tick_ = tick;
}

void EntryPacer::request_entry(EntryTiming timing, Instant now) {
  if (timing == EntryTiming::kImmediate || tick_ == 0ns) {
    ++immediate_request_count_;
    return;
  }
  const bool is_shared = timing == EntryTiming::kSharedTick;
  if (is_shared) shared_tick_end_ = now.monotonic_time + kFrequentClosesDuration;
  if (requested_slot_ == MonotonicTime::max())
    requested_slot_ = is_shared ? find_next_shared_slot(now, tick_) : find_next_slot(now, tick_, Slots::kMainAndLate);
}

void EntryPacer::request_frequent_closes(MonotonicTime now) { frequent_closes_end_ = now + kFrequentClosesDuration; }

void EntryPacer::record_entry(Instant now) {
  last_entry_ = now;
  previous_immediate_request_count_ = std::exchange(immediate_request_count_, 0);
  requested_slot_ = MonotonicTime::max();
}

MonotonicTime EntryPacer::get_close_time() const {
  const auto& [entry_time, entry_cluster_time] = last_entry_;
  if (entry_time >= frequent_closes_end_) return entry_time + idle_interval_;
  const bool is_shared = tick_ == 0ns || entry_time < shared_tick_end_;
  const Instant after{entry_time + kSlotTolerance, entry_cluster_time + kSlotTolerance};
  return std::max(is_shared ? find_next_shared_slot(after, tick_) : find_next_slot(after, tick_, Slots::kMain),
                  entry_time + kMinEntryGap);
}

MonotonicTime EntryPacer::get_due_time(bool has_uncommitted_entry) const {
  if (immediate_request_count_ == 0) return std::min(requested_slot_, get_close_time());
  // Waiting gathers more requests only if they arrive concurrently, so a single sequential writer never waits.
  const bool is_concurrent = previous_immediate_request_count_ > (has_uncommitted_entry ? 0 : 1);
  return std::min(requested_slot_, last_entry_.monotonic_time + (is_concurrent ? kMinEntryGap : 0ns));
}

}  // namespace storylog
