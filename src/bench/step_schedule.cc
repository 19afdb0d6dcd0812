#include "bench/step_schedule.h"

#include "bench/arrival_process.h"

namespace storylog::bench {

StepSchedule::StepSchedule(ThreadContext& context, std::vector<uint32_t> writer_indexes, Duration step_interval,
                           std::function<void(size_t, Duration)> on_arrival)
    : context_(context),
      writer_indexes_(std::move(writer_indexes)),
      step_interval_(step_interval),
      on_arrival_(std::move(on_arrival)),
      timer_(context.runtime.create_timer()) {
  for (size_t position = 0; position < writer_indexes_.size(); ++position) schedule_arrival(position, 0);
  timer_->start({}, [this] { deliver_due_arrivals(); });
}

void StepSchedule::schedule_arrival(size_t position, int64_t step_number) {
  const Workload& workload = context_.workload;
  const uint64_t job_index = writer_indexes_[position] / workload.step_rank_count;
  const double step_fraction =
      SplitMix(mix_values(mix_values(workload.seed, job_index), step_number)).generate_fraction();
  const Duration due_time = context_.run.load_start + step_number * step_interval_ +
                            std::chrono::floor<Duration>(step_fraction * step_interval_ +
                                                         context_.random.generate_fraction() * workload.step_spread);
  if (due_time < context_.run.get_load_end()) arrivals_.push({due_time, position, step_number});
}

void StepSchedule::deliver_due_arrivals() {
  const Duration now = context_.get_time();
  for (int count = 0; count < kMaxArrivalsPerIteration && !is_finished() && arrivals_.top().due_time <= now; ++count) {
    const Arrival arrival = arrivals_.top();
    arrivals_.pop();
    on_arrival_(arrival.position, arrival.due_time);
    schedule_arrival(arrival.position, arrival.step_number + 1);
  }
  if (is_finished()) return;
  timer_->start(context_.get_delay_until(choose_wake_up_time(arrivals_.top().due_time, now)),
                [this] { deliver_due_arrivals(); });
}

}  // namespace storylog::bench
