#pragma once

#include <cstdint>

#include "schema/tick.h"

namespace storylog::keeper {

// The loads at which each tick starts.
struct TickThresholds {
  double short_tick_events_per_second = 500;
  double long_tick_utilization = 0.5;
};

// Chooses a keeper's tick from its load. A tick lowers the load, so each level ends well below the load that starts it.
class TickSelector {
 public:
  explicit TickSelector(TickThresholds thresholds) : thresholds_(thresholds) {}

  void count_events(size_t event_count) { event_count_ += event_count; }
  // `interval` is the time since the previous call, and `utilization` is the keeper's, from 0 to 1.
  void update_tick(Duration interval, double utilization);

  Duration get_tick() const { return tick_; }

 private:
  const TickThresholds thresholds_;
  uint64_t event_count_ = 0;  // Since the last update.
  double mean_events_per_second_ = 0;
  double mean_utilization_ = 0;
  Duration tick_{};
};

}  // namespace storylog::keeper
