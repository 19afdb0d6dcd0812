#include "bench/arrival_process.h"

#include <algorithm>
#include <cmath>

namespace storylog::bench {

ArrivalProcess::ArrivalProcess(ThreadContext& context, double initial_rate, RateRamp ramp, double scale,
                               std::function<void(Duration)> on_arrival)
    : context_(context),
      initial_rate_(initial_rate),
      ramp_(ramp),
      scale_(scale),
      on_arrival_(std::move(on_arrival)),
      timer_(context.runtime.create_timer()),
      next_time_(context.run.load_start) {
  draw_next_time();
  timer_->start({}, [this] { deliver_due_arrivals(); });
}

// Thinning: candidates arrive at the peak rate, and each is kept with the probability rate / peak_rate.
void ArrivalProcess::draw_next_time() {
  const double peak_rate = std::max(initial_rate_, ramp_.rate);
  if (peak_rate * scale_ == 0) next_time_ = context_.run.get_load_end();
  while (!is_finished()) {
    const std::chrono::duration<double> gap(-std::log1p(-context_.random.generate_fraction()) / (peak_rate * scale_));
    const Duration remaining_time = context_.run.get_load_end() - next_time_;
    next_time_ += gap < remaining_time ? std::chrono::round<Duration>(gap) : remaining_time;
    const double rate = ramp_.get_rate(initial_rate_, next_time_ - context_.run.get_measurement_start());
    if (context_.random.generate_fraction() * peak_rate < rate) return;
  }
}

void ArrivalProcess::deliver_due_arrivals() {
  const Duration now = context_.get_time();
  for (int count = 0; count < kMaxArrivalsPerIteration && next_time_ <= now && !is_finished(); ++count) {
    on_arrival_(next_time_);
    draw_next_time();
  }
  if (is_finished()) return;
  timer_->start(context_.get_delay_until(choose_wake_up_time(next_time_, now)), [this] { deliver_due_arrivals(); });
}

}  // namespace storylog::bench
