#pragma once

#include <functional>

#include "core/identifiers.h"
#include "merger/read/round_robin_queue.h"
#include "runtime/runtime.h"

namespace storylog {

// The read for which a job runs.
struct JobOwner {
  StoryId story;
  // Runs on the event loop directly before the job would start. It must submit no job.
  std::function<bool()> is_cancelled = [] { return false; };
};

// Passes a few jobs at a time to a WorkerPool. Chronicles take turns, as do the stories of each.
class FairWorkerPool {
 public:
  // `find_chronicle` is called only for a job that has to wait.
  FairWorkerPool(Runtime& runtime, WorkerPool& pool, size_t slot_count,
                 std::function<ChronicleKey(StoryId)> find_chronicle)
      : runtime_(runtime), pool_(pool), slot_count_(slot_count), find_chronicle_(std::move(find_chronicle)) {}

  // Like WorkerPool::compute_result. Yields kUnavailable if the owner has cancelled the job before its start.
  template <typename T>
  void compute_result(JobOwner owner, std::function<Result<T>()> job, Callback<T> callback) {
    const auto result = std::make_shared<Result<T>>(Error{ErrorCode::kUnavailable, "no read needs the job"});
    submit_job({std::move(owner), [result, job = std::move(job)] { *result = job(); },
                [result, callback = std::move(callback)] { callback(std::move(*result)); }});
  }

  size_t get_queued_count() const { return jobs_.get_size(); }

 private:
  struct Job {
    JobOwner owner;
    Task run;
    Task on_complete;
  };

  void submit_job(Job job);
  void start_job(Job job);

  Runtime& runtime_;
  WorkerPool& pool_;
  const size_t slot_count_;
  const std::function<ChronicleKey(StoryId)> find_chronicle_;
  size_t running_count_ = 0;
  RoundRobinQueue<StoryId, Job> jobs_;
};

}  // namespace storylog
