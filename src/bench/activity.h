#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "bench/events/event_generator.h"
#include "bench/events/split_mix.h"
#include "bench/run_state.h"
#include "runtime/concurrent_loop.h"

namespace storylog::bench {

// What the activities of one event loop share. Not thread-safe.
struct ThreadContext {
  ThreadContext(Runtime& runtime, RunState& run);

  // Reads the reference clock.
  Duration get_time() const {
    return runtime.get_monotonic_time().time_since_epoch() + run.reference_clock_offset.load(std::memory_order_relaxed);
  }
  Duration get_delay_until(Duration time) const { return std::max(time - get_time(), Duration::zero()); }
  bool is_measured(Duration time) const { return time >= run.get_measurement_start() && time < run.get_load_end(); }

  // Returns null unless `time` is measured. The pointer is valid until the next call.
  IntervalMeasurements* find_timeline_entry(Duration time);
  // Returns null unless `time` is in a phase.
  IntervalMeasurements* find_phase(Duration time);
  // An event counts in the phase in which it was due, and in the second in which its outcome arrives. Either may be
  // null.
  std::array<IntervalMeasurements*, 2> find_intervals(Duration send_time, Duration now) {
    return {find_phase(send_time), find_timeline_entry(now)};
  }
  // Adds the time since `start_time` to a histogram, if `start_time` is measured.
  void record_latency(LatencyHistogram Measurements::*histogram, Duration start_time);
  // Describes an event whose outcome this process observed at `now`.
  SlowestEvent describe_event(uint32_t story_index, const PayloadHeader& header, Timestamp timestamp,
                              Duration now) const;
  void count_error(std::string_view operation, std::string_view error_name);
  void count_failed_appends(std::string_view error_name, Duration send_time, uint64_t count);

  Runtime& runtime;
  RunState& run;
  const Workload& workload;
  EventGenerator generator;
  std::string operation_id;  // Of the last generated event.
  SplitMix random;
  Measurements measurements;
};

// A part of a run that lives on one event loop. It is destroyed only after that loop's last iteration.
class Activity {
 public:
  virtual ~Activity() = default;

  // Connects and creates stories, before RunState::load_start is known.
  virtual void prepare_run(Callback<void> callback) = 0;
  // Called at or before RunState::load_start.
  virtual void start_run() = 0;
  // Polled from the end of the load.
  virtual bool is_finished() = 0;
  // Called after the event loop has stopped, also if the activity did not finish in time.
  virtual void finish_run() {}
};

constexpr size_t kPreparationConcurrency = 8;

using ActivityList = std::vector<std::unique_ptr<Activity>>;

}  // namespace storylog::bench
