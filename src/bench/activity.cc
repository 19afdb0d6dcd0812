#include "bench/activity.h"

#include "core/format.h"

namespace storylog::bench {
namespace {

void add_errors(ThreadContext& context, const std::string& name, Duration start_time, uint64_t count) {
  context.measurements.error_counts[name] += count;
  for (IntervalMeasurements* interval : context.find_intervals(start_time, context.get_time())) {
    if (interval != nullptr) interval->error_counts[name] += count;
  }
}

}  // namespace

ThreadContext::ThreadContext(Runtime& runtime, RunState& run)
    : runtime(runtime),
      run(run),
      workload(run.workload),
      generator({workload.seed, workload.payload_bytes, workload.is_incompressible}),
      random(runtime.generate_random()) {
  measurements.phases.resize(workload.phases.size());
  for (IntervalMeasurements& phase : measurements.phases) phase.by_writer_process.resize(workload.process_count);
}

IntervalMeasurements* ThreadContext::find_timeline_entry(Duration time) {
  if (!is_measured(time)) return nullptr;
  const size_t second = (time - run.get_measurement_start()) / 1s;
  if (second >= measurements.timeline.size()) measurements.timeline.resize(second + 1);
  return &measurements.timeline[second];
}

IntervalMeasurements* ThreadContext::find_phase(Duration time) {
  if (!is_measured(time)) return nullptr;
  const uint64_t second = (time - run.get_measurement_start()) / 1s;
  const size_t started_count =
      std::ranges::upper_bound(workload.phases, second, {}, &Phase::start_second) - workload.phases.begin();
  return started_count == 0 ? nullptr : &measurements.phases[started_count - 1];
}

void ThreadContext::record_latency(LatencyHistogram Measurements::*histogram, Duration start_time) {
  if (is_measured(start_time)) (measurements.*histogram).add_sample(get_time() - start_time);
}

SlowestEvent ThreadContext::describe_event(uint32_t story_index, const PayloadHeader& header, Timestamp timestamp,
                                           Duration now) const {
  const Duration latency = now - header.send_time;
  // The keeper's clock and the estimate of the epoch each have an error.
  const Duration stamp_delay = timestamp - run.reference_clock_epoch - header.send_time;
  return {.latency = latency,
          .due_time = header.send_time - run.get_measurement_start(),
          .story_index = story_index,
          .writer_process_index = workload.get_writer_process_index(header.writer_index),
          .observer_process_index = run.process_index,
          .stamp_delay = std::max(std::min(stamp_delay, latency), Duration::zero())};
}

void ThreadContext::count_error(std::string_view operation, std::string_view error_name) {
  add_errors(*this, fmt::format("{}_{}", operation, error_name), get_time(), 1);
}

void ThreadContext::count_failed_appends(std::string_view error_name, Duration send_time, uint64_t count) {
  add_errors(*this, fmt::format("append_{}", error_name), send_time, count);
}

}  // namespace storylog::bench
