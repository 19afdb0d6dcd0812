#pragma once

#include <algorithm>

#include "schema/protocol/follow_messages.h"

namespace storylog {

// Predicts how long the events of a follow will keep arriving. Each of them needs the progress of all other shards, and
// asking for it in advance saves a request and a round trip. All times are partition clocks.
class FollowPacer {
 public:
  // Takes the fields of a FeedUpdate that has events for the follow.
  void record_events(Timestamp partition_clock, Duration page_interval) {
    constexpr Duration kMaxPrediction = 1s;
    constexpr Duration kIntervalLifetime = 3 * kMaxPageInterval;
    if (page_interval >= page_interval_ || partition_clock >= interval_end_) {
      page_interval_ = std::clamp<Duration>(page_interval, 0ns, kMaxPageInterval);
      interval_end_ = partition_clock + kIntervalLifetime;
    }
    const Duration max_gap = std::max(page_interval_, kLongTick) * 3 / 2;
    const Timestamp busy_end = last_event_clock_ + (partition_clock < busy_until_ ? 2 : 1) * max_gap;
    if (partition_clock <= last_event_clock_) return;
    last_event_clock_ = partition_clock;
    if (partition_clock > busy_end) {
      busy_since_ = partition_clock;
      return;
    }
    // The prediction grows with the busy period, so that a short one causes few useless updates.
    const Duration prediction = std::min((partition_clock - busy_since_) / 4, kMaxPrediction);
    if (busy_until_ < partition_clock + max_gap / 2 + prediction / 2)
      busy_until_ = partition_clock + max_gap + prediction;
  }

  Timestamp get_busy_until() const { return busy_until_; }
  // Returns the longest interval that a replica has recently set.
  Duration get_page_interval() const { return page_interval_; }

 private:
  Duration page_interval_{};
  Timestamp interval_end_;
  Timestamp last_event_clock_;
  Timestamp busy_since_;
  Timestamp busy_until_;
};

}  // namespace storylog
