#pragma once

#include <cstdint>

#include "schema/tick.h"

namespace storylog::keeper {

// The loads at which each tick starts.
struct TickThresholds {
  double short_tick_events_per_second = 500;
  double long_tick_utilization = 0.5;
  // Both must be reached: a busy machine may still commit quickly, and no tick helps a slow disk or a distant follower.
  double overload_utilization = 0.65;
  Duration overload_commit_latency = 15ms;
};

// Chooses a keeper's tick from its load. A tick lowers the load, so each level ends well below the load that starts it.
class TickSelector {
 public:
  explicit TickSelector(TickThresholds thresholds) : thresholds_(thresholds) {}

  void count_events(size_t event_count) { event_count_ += event_count; }
  // `latency` is the time from the creation of an entry until its leader applies it.
  void count_commit(Duration latency);
  // `interval` is the time since the previous call, and `utilization` is the keeper's, from 0 to 1.
  void update_tick(Duration interval, double utilization);

  Duration get_tick() const { return tick_; }

 private:
  void update_overload(Duration interval);

  const TickThresholds thresholds_;
  uint64_t event_count_ = 0;  // This and the next two are since the last update.
  int commit_count_ = 0;
  Duration commit_latency_sum_{};
  double mean_events_per_second_ = 0;
  double mean_utilization_ = 0;
  Duration mean_commit_latency_{};
  Duration remaining_overload_duration_{};
  Duration tick_{};
};

}  // namespace storylog::keeper
