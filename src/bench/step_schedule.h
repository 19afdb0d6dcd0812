#pragma once

#include <functional>
#include <memory>
#include <queue>
#include <vector>

#include "bench/activity.h"

namespace storylog::bench {

// The open-loop schedule of writers that are the ranks of jobs. Workload::step_rank_count consecutive writers form a
// job, which has one step at a random time in each `step_interval`. Each of its ranks appends within
// Workload::step_spread of that time. All threads and processes of a run derive the same steps from its seed.
class StepSchedule {
 public:
  // `on_arrival` receives a position in `writer_indexes`. Late arrivals have the time at which they were due.
  StepSchedule(ThreadContext& context, std::vector<uint32_t> writer_indexes, Duration step_interval,
               std::function<void(size_t position, Duration due_time)> on_arrival);

  bool is_finished() const { return arrivals_.empty(); }

 private:
  struct Arrival {
    Duration due_time;
    size_t position;
    int64_t step_number;

    bool operator>(const Arrival& other) const { return due_time > other.due_time; }
  };

  void schedule_arrival(size_t position, int64_t step_number);
  void deliver_due_arrivals();

  ThreadContext& context_;
  const std::vector<uint32_t> writer_indexes_;
  const Duration step_interval_;
  const std::function<void(size_t, Duration)> on_arrival_;
  const std::unique_ptr<Timer> timer_;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals_;  // At most one for each writer.
};

}  // namespace storylog::bench
