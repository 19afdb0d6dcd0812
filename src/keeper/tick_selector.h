#pragma once

#include <cstdint>

#include "schema/tick.h"

namespace storylog::keeper {

// Chooses a keeper's tick from its load. A tick lowers the load, so each level ends well below the load that starts it.
class TickSelector {
 public:
  explicit TickSelector(uint64_t min_events_per_second) : min_events_per_second_(min_events_per_second) {}

  void count_events(size_t event_count) { event_count_ += event_count; }
  // `interval` is the time since the previous call, and `utilization` is the keeper's, from 0 to 1.
  void update_tick(Duration interval, double utilization);

  Duration get_tick() const { return tick_; }

 private:
  const uint64_t min_events_per_second_;
  uint64_t event_count_ = 0;  // Since the last update.
  double mean_events_per_second_ = 0;
  double mean_utilization_ = 0;
  Duration tick_{};
};

}  // namespace storylog::keeper
