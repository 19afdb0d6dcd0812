#include "runtime/linux/thread_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>

#include "core/logging.h"
#include "runtime/linux/background_thread.h"

namespace storylog::io {
namespace {

constexpr size_t kMaxInitialThreadCount = 16;

}  // namespace

ThreadPool::ThreadPool(EventLoop& loop, std::string_view name, size_t thread_count, bool allows_inline_jobs)
    : loop_(loop),
      name_(name),
      max_thread_count_(thread_count),
      thread_count_(std::min(thread_count, kMaxInitialThreadCount)),
      allows_inline_jobs_(allows_inline_jobs),
      retry_timer_(loop) {
  // The first use of a scope modifies it. Later ones only read it, so the threads can bind completions concurrently.
  std::ignore = completion_scope_.create_observer();
  threads_.reserve(thread_count);
  start_threads(/*is_retry=*/false);
}

void ThreadPool::start_threads(bool is_retry) {
  constexpr size_t kMaxThreadNameBytes = 15;
  constexpr Duration kRetryDelay = 1s;
  while (threads_.size() < thread_count_) {
    Result<std::thread> thread = start_background_thread([this] { run_jobs(); });
    if (!thread) {
      if (!is_retry && !allows_inline_jobs_)
        write_log(LogLevel::kWarning, fmt::format("the worker pool {} waits for threads: {}", name_, thread.error()));
      return retry_timer_.start(kRetryDelay, [this] { start_threads(/*is_retry=*/true); });
    }
    ::pthread_setname_np(thread->native_handle(), name_.substr(0, kMaxThreadNameBytes).c_str());
    threads_.push_back(std::move(*thread));
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  queue_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::submit_job(Task job, Task on_complete) {
  if (allows_inline_jobs_ && threads_.empty()) return run_job({std::move(job), std::move(on_complete)});
  bool lacks_thread = false;
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back({std::move(job), std::move(on_complete)});
    lacks_thread = queue_.size() > idle_thread_count_;
  }
  queue_changed_.notify_one();
  if (!lacks_thread || threads_.size() < thread_count_ || thread_count_ == max_thread_count_) return;
  ++thread_count_;
  start_threads(/*is_retry=*/false);
}

std::optional<ThreadPool::QueuedJob> ThreadPool::wait_for_job() {
  std::unique_lock lock(mutex_);
  ++idle_thread_count_;
  queue_changed_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
  --idle_thread_count_;
  if (is_stopping_) return std::nullopt;
  QueuedJob queued_job = std::move(queue_.front());
  queue_.pop_front();
  return queued_job;
}

void ThreadPool::run_jobs() {
  constexpr int kNiceIncrement = 10;
  bool has_low_priority = false;
  while (std::optional<QueuedJob> queued_job = wait_for_job()) {
    // On Linux, the nice value belongs to the calling thread.
    if (needs_low_priority_ && !std::exchange(has_low_priority, true)) std::ignore = ::nice(kNiceIncrement);
    run_job(std::move(*queued_job));
  }
}

void ThreadPool::run_job(QueuedJob queued_job) {
  std::exchange(queued_job.job, {})();
  if (queued_job.on_complete) loop_.post_from_any_thread(completion_scope_.bind(std::move(queued_job.on_complete)));
}

}  // namespace storylog::io
