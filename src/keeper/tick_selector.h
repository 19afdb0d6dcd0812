#pragma once

#include <cstdint>

#include "schema/tick.h"

namespace storylog::keeper {

// The loads at which each tick starts.
struct TickThresholds {
  double short_tick_events_per_second = 500;
  double long_tick_utilization = 0.5;
  double saturation_utilization = 0.7;  // From here, writers get the long tick even if it saves few requests.
};

// Chooses a keeper's tick from its load. A tick lowers the load, so each level ends well below the load that starts it.
class TickSelector {
 public:
  explicit TickSelector(TickThresholds thresholds) : thresholds_(thresholds) {}

  void count_request(size_t event_count) {
    ++request_count_;
    event_count_ += event_count;
  }
  // `interval` is the time since the previous call, and `utilization` is the keeper's, from 0 to 1.
  void update_tick(Duration interval, double utilization);

  // Returns the tick of the log entries.
  Duration get_tick() const { return tick_; }
  // Returns the tick to announce. It stays short if the writers have too few events to fill the requests of a long one.
  Duration get_writer_tick() const { return writer_tick_; }

 private:
  bool can_writers_keep_short_tick() const;

  const TickThresholds thresholds_;
  uint64_t event_count_ = 0;  // This and the next are since the last update.
  uint64_t request_count_ = 0;
  double mean_events_per_second_ = 0;
  double mean_requests_per_second_ = 0;
  double mean_utilization_ = 0;
  Duration tick_{};
  Duration writer_tick_{};
};

}  // namespace storylog::keeper
