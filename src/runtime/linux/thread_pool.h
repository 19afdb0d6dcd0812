#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "runtime/callback_scope.h"
#include "runtime/linux/event_loop.h"

namespace storylog::io {

// Runs jobs on its own threads, and their completions on `loop`. Destruction waits for the running jobs only.
//
// It starts the threads beyond the first 16 only when a job finds all others busy.
// It retries the threads that it cannot start. While it has none, its jobs wait, or, with `allows_inline_jobs`, run
// inside submit_job.
class ThreadPool final : public WorkerPool {
 public:
  ThreadPool(EventLoop& loop, std::string_view name, size_t thread_count, bool allows_inline_jobs);
  ~ThreadPool() override;

  void submit_job(Task job, Task on_complete) override;
  void lower_priority() override { needs_low_priority_ = true; }

 private:
  struct QueuedJob {
    Task job;
    Task on_complete;
  };

  std::optional<QueuedJob> wait_for_job();
  void start_threads(bool is_retry);
  void run_jobs();
  void run_job(QueuedJob queued_job);

  EventLoop& loop_;
  const std::string name_;
  const size_t max_thread_count_;
  size_t thread_count_;  // The number that it has started or is retrying.
  const bool allows_inline_jobs_;
  LoopTimer retry_timer_;
  CallbackScope completion_scope_;
  std::atomic<bool> needs_low_priority_ = false;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<QueuedJob> queue_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace storylog::io
