#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/cluster_clock.h"
#include "simulator/scheduler.h"

namespace storylog {

// One machine's monotonic and wall clocks. The wall clock starts at the true time.
class SimulatedClock {
 public:
  explicit SimulatedClock(Scheduler& scheduler) : scheduler_(scheduler), base_true_time_(scheduler.get_time()) {
    wall_offset_ = base_true_time_.time_since_epoch();
    reset_monotonic_time();
  }

  MonotonicTime get_monotonic_time() const {
    const Duration elapsed = scheduler_.get_time() - base_true_time_;
    return base_time_ + std::chrono::duration_cast<Duration>(elapsed * rate_);
  }
  Timestamp get_wall_time() const { return Timestamp(get_monotonic_time().time_since_epoch() + wall_offset_); }

  // Sets the speed of both clocks: 1.0001 is a drift of 100 ppm, and 0 freezes them and the machine's timers.
  void set_rate(double rate) {
    base_time_ = get_monotonic_time();
    base_true_time_ = scheduler_.get_time();
    rate_ = rate;
  }

  void step_wall_time(Duration step) { wall_offset_ += step; }

  // Gives the monotonic clock a new origin, as a reboot does, and keeps the wall time.
  void reset_monotonic_time() {
    const Duration step = MonotonicTime(scheduler_.get_random().draw_duration({1min, 1h})) - get_monotonic_time();
    base_time_ += step;
    wall_offset_ -= step;
  }

  // Returns the true duration after which to check whether the monotonic clock has reached `deadline`.
  Duration estimate_delay(MonotonicTime deadline) const {
    const Duration remaining = deadline - get_monotonic_time();
    if (rate_ == 0) return std::max<Duration>(remaining, 1ms);
    return std::max<Duration>(std::chrono::ceil<Duration>(remaining / rate_), 1us);
  }

 private:
  Scheduler& scheduler_;
  Timestamp base_true_time_;
  MonotonicTime base_time_;
  Duration wall_offset_{};
  double rate_ = 1;
};

// A ClusterClock for unit tests: the highest wall time that the machine has reported, without synchronization.
class SimulatedClusterClock final : public ClusterClock {
 public:
  explicit SimulatedClusterClock(const SimulatedClock& clock) : clock_(clock) {}

  Timestamp get_time() override { return last_time_ = std::max(last_time_, clock_.get_wall_time()); }
  Timestamp get_confirmed_time() override { return get_time(); }
  Duration get_error_bound() override { return 1ms; }
  Duration get_max_offset() const override { return 250ms; }

 private:
  const SimulatedClock& clock_;
  Timestamp last_time_;
};

}  // namespace storylog
