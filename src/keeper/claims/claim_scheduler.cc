#include "keeper/claims/claim_scheduler.h"

namespace storylog::keeper {

ClaimScheduler::ClaimScheduler(Runtime& runtime, Duration slice, int pause_factor)
    : budget_(runtime, slice.count(), [this] { run_jobs(); }), pause_factor_(pause_factor) {}

void ClaimScheduler::submit_job(const std::string& chronicle, bool is_urgent, Job job) {
  Queues& queues = chronicles_[chronicle];
  (is_urgent ? queues.urgent_jobs : queues.other_jobs).push_back(std::move(job));
  run_jobs();
}

void ClaimScheduler::run_jobs() {
  if (std::exchange(is_running_, true)) return;
  while (!chronicles_.empty() && budget_.is_available()) {
    auto chronicle = chronicles_.upper_bound(last_chronicle_);
    if (chronicle == chronicles_.end()) chronicle = chronicles_.begin();
    last_chronicle_ = chronicle->first;
    auto& [urgent_jobs, other_jobs] = chronicle->second;
    std::deque<Job>& jobs = urgent_jobs.empty() ? other_jobs : urgent_jobs;
    const Job job = std::move(jobs.front());
    jobs.pop_front();
    if (urgent_jobs.empty() && other_jobs.empty()) chronicles_.erase(chronicle);
    const Duration cost = job();
    used_time_ += cost;
    budget_.consume_cost(cost.count());
    if (!budget_.is_available()) budget_.schedule_renewal(pause_factor_ * std::exchange(used_time_, {}));
  }
  is_running_ = false;
}

}  // namespace storylog::keeper
