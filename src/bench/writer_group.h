#pragma once

#include <deque>
#include <optional>

#include "bench/arrival_process.h"
#include "bench/load_writer.h"
#include "bench/step_schedule.h"

namespace storylog::bench {

struct WriterGroupOptions {
  uint64_t total_writer_count = 0;  // Over all threads and processes, which share the rates.
  double initial_rate = 0;
  RateRamp ramp;
  bool is_saturating = false;
  size_t max_pending_count = 0;  // Per writer. An open loop counts further events as skipped.
  bool has_steps = false;        // Replaces the Poisson process with a StepSchedule at `initial_rate`.
};

// One thread's share of a set of writers, and the schedule of their appends.
class WriterGroup final : public Activity {
 public:
  // `duplicate_client` appends the duplicates that do not come from the writer of their original.
  WriterGroup(ThreadContext& context, const WriterGroupOptions& options, std::unique_ptr<LogClient> duplicate_client);

  void add_writer(std::unique_ptr<LogClient> client, uint32_t writer_index);

  void prepare_run(Callback<void> callback) override;
  void start_run() override;
  bool is_finished() override;

 private:
  void start_steps();
  void handle_arrival(LoadWriter& writer, Duration due_time);
  void fill_pipeline(LoadWriter& writer);
  void count_offered_batch(Duration due_time);

  ThreadContext& context_;
  const WriterGroupOptions options_;
  const std::unique_ptr<Timer> start_timer_;
  EventSender duplicate_sender_;
  std::deque<LoadWriter> writers_;
  std::optional<ArrivalProcess> arrivals_;
  std::optional<StepSchedule> steps_;
};

}  // namespace storylog::bench
