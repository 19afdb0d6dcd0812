#pragma once

#include <functional>
#include <memory>

#include "bench/activity.h"

namespace storylog::bench {

constexpr int kMaxArrivalsPerIteration = 1024;  // Lets a loop that is behind schedule still process replies.

// A wake-up costs more than an append, so wake-ups are 250 µs apart. The delay counts towards the measured latencies.
inline Duration choose_wake_up_time(Duration due_time, Duration now) {
  return due_time <= now ? now : std::max<Duration>(due_time, now + 250us);
}

// An open-loop Poisson process, from the start to the end of the load. Its schedule never waits for the system
// under test or for the event loop: late arrivals are delivered with the time at which they were due.
class ArrivalProcess {
 public:
  // The rate is `scale` times that of `ramp`, which starts at `initial_rate`.
  ArrivalProcess(ThreadContext& context, double initial_rate, RateRamp ramp, double scale,
                 std::function<void(Duration due_time)> on_arrival);

  bool is_finished() const { return next_time_ >= context_.run.get_load_end(); }

 private:
  void draw_next_time();
  void deliver_due_arrivals();

  ThreadContext& context_;
  const double initial_rate_;
  const RateRamp ramp_;
  const double scale_;
  const std::function<void(Duration)> on_arrival_;
  const std::unique_ptr<Timer> timer_;
  Duration next_time_;
};

}  // namespace storylog::bench
