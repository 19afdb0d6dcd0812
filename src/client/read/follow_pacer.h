#pragma once

#include <algorithm>

#include "schema/tick.h"

namespace storylog {

// Decides how often the shards of a follow send pages while its events keep arriving. All times are those of the
// shards, so it performs no I/O and reads no clock.
class FollowPacer {
 public:
  // `random_value` selects the ticks at which the pages are due, so that not all follows use the same ones.
  explicit FollowPacer(uint64_t random_value) : phase_(kLongTick * static_cast<int>(random_value % 4)) {}

  // Takes the fields of a ReadShardReply of an open shard.
  void record_page(Timestamp closed_through, Duration page_interval, bool has_events) {
    constexpr Duration kIntervalLifetime = 1s;
    if (has_events) {
      const Timestamp busy_end = closed_through + std::max(interval_, kLongTick) * 3 / 2;
      if (closed_through < last_event_expiry_) busy_end_ = std::max(busy_end_, busy_end);
      last_event_expiry_ = std::max(last_event_expiry_, busy_end);
    }
    if (page_interval < interval_ && closed_through < interval_end_) return;
    interval_ = std::clamp<Duration>(page_interval, 0ns, 4 * kLongTick);
    was_paced_ |= interval_ > 0ns;
    interval_end_ = closed_through + kIntervalLifetime;
  }

  // Returns whether a keeper has ever asked for an interval.
  bool was_paced() const { return was_paced_; }

  // Returns whether some shard probably has another event just after `closed_through`.
  bool is_busy(Timestamp closed_through) const { return closed_through < busy_end_; }

  // Returns ReadShardRequest::min_page_end. It is the same time on all shards, so that none waits for another's pacing.
  Timestamp get_min_page_end(Timestamp closed_through) const {
    if (interval_ == 0ns || !is_busy(closed_through)) return closed_through + 1ns;
    return compute_next_tick(closed_through + phase_, interval_) - phase_;
  }

 private:
  Duration phase_;
  bool was_paced_ = false;
  Duration interval_{};  // The longest that a keeper has recently asked for.
  Timestamp interval_end_;
  Timestamp last_event_expiry_;  // A second page with events before it makes the follow busy.
  Timestamp busy_end_;
};

}  // namespace storylog
