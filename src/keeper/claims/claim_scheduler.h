#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "keeper/work_budget.h"

namespace storylog::keeper {

// Runs jobs for the claims of all of a keeper's partitions, within a budget for each iteration of the event loop.
// Chronicles take turns. Within a chronicle, urgent jobs go first, and the others keep their order. The callers bound
// the number of queued jobs.
class ClaimScheduler {
 public:
  // Returns an estimate of the time that it has used. It may submit further jobs.
  using Job = std::function<Duration()>;

  // After each `slice` of work, the scheduler pauses for `pause_factor` times the work's duration.
  ClaimScheduler(Runtime& runtime, Duration slice, int pause_factor);

  // Runs `job` before it returns, unless the budget is exhausted or a job is running.
  void submit_job(const std::string& chronicle, bool is_urgent, Job job);

 private:
  struct Queues {
    std::deque<Job> urgent_jobs;
    std::deque<Job> other_jobs;
  };

  void run_jobs();

  WorkBudget budget_;
  const int pause_factor_;
  Duration used_time_{};                      // Since the last pause.
  std::map<std::string, Queues> chronicles_;  // Each has a job.
  std::string last_chronicle_;
  bool is_running_ = false;
};

}  // namespace storylog::keeper
