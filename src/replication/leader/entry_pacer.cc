#include "replication/leader/entry_pacer.h"

#include <algorithm>
#include <utility>

#include "core/logging.h"
#include "schema/protocol/tick.h"

namespace storylog {
namespace {

constexpr Duration kMinEntryGap = 2ms;
constexpr Duration kFrequentClosesDuration = 300ms;
constexpr Duration kMinCloseInterval = kShortTick / 2;

MonotonicTime find_next_slot(EntryPacer::Instant after, Duration interval) {
  return after.monotonic_time + compute_slot_delay(after.cluster_time, interval);
}

// The main slot of the long tick is the first after the writers have sent their requests.
MonotonicTime find_next_main_slot(EntryPacer::Instant after) {
  return find_next_slot({after.monotonic_time, after.cluster_time + kLongTick / 2}, kLongTick);
}

}  // namespace

void EntryPacer::set_tick(Duration tick) {
  STORYLOG_CHECK(tick >= 0ns && get_slot_interval(tick) <= kLongTick, "tick={}", tick);
  tick_ = tick;
}

void EntryPacer::request_entry(EntryTiming timing, Instant now) {
  if (timing == EntryTiming::kImmediate || tick_ == 0ns) {
    ++immediate_request_count_;
    return;
  }
  if (timing == EntryTiming::kSharedTick) shared_tick_end_ = now.monotonic_time + kFrequentClosesDuration;
  if (requested_slot_ == MonotonicTime::max()) requested_slot_ = find_next_slot(now, get_slot_interval(tick_));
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
  // Registered appends become ready throughout a tick, and wait for a slot of every shard.
  const bool uses_all_slots = tick_ != kLongTick || entry_time < shared_tick_end_;
  const Instant after{entry_time + kSlotTolerance, entry_cluster_time + kSlotTolerance};
  return std::max(uses_all_slots ? find_next_slot(after, std::max(get_slot_interval(tick_), kMinCloseInterval))
                                 : find_next_main_slot(after),
                  entry_time + kMinEntryGap);
}

Duration EntryPacer::get_due_slot_interval() const {
  const bool is_at_slot = requested_slot_ <= get_close_time() || last_entry_.monotonic_time < frequent_closes_end_;
  return immediate_request_count_ == 0 && is_at_slot ? get_slot_interval(tick_) : 0ns;
}

MonotonicTime EntryPacer::get_due_time(bool has_uncommitted_entry) const {
  if (immediate_request_count_ == 0) return std::min(requested_slot_, get_close_time());
  // Waiting gathers more requests only if they arrive concurrently, so a single sequential writer never waits.
  const bool is_concurrent = previous_immediate_request_count_ > (has_uncommitted_entry ? 0 : 1);
  return std::min(requested_slot_, last_entry_.monotonic_time + (is_concurrent ? kMinEntryGap : 0ns));
}

}  // namespace storylog
