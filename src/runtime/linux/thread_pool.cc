#include "runtime/linux/thread_pool.h"

#include <pthread.h>

#include <tuple>

#include "runtime/linux/background_thread.h"

namespace storylog::io {

ThreadPool::ThreadPool(EventLoop& loop, std::string_view name, size_t thread_count) : loop_(loop) {
  constexpr size_t kMaxThreadNameBytes = 15;
  const std::string thread_name(name.substr(0, kMaxThreadNameBytes));
  // The first use of a scope modifies it. Later ones only read it, so the threads can bind completions concurrently.
  std::ignore = completion_scope_.create_observer();
  threads_.reserve(thread_count);
  while (threads_.size() < thread_count) {
    std::thread& thread = threads_.emplace_back(start_background_thread([this] { run_jobs(); }));
    ::pthread_setname_np(thread.native_handle(), thread_name.c_str());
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
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back({std::move(job), std::move(on_complete)});
  }
  queue_changed_.notify_one();
}

std::optional<ThreadPool::QueuedJob> ThreadPool::wait_for_job() {
  std::unique_lock lock(mutex_);
  queue_changed_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
  if (is_stopping_) return std::nullopt;
  QueuedJob queued_job = std::move(queue_.front());
  queue_.pop_front();
  return queued_job;
}

void ThreadPool::run_jobs() {
  while (std::optional<QueuedJob> queued_job = wait_for_job()) {
    std::exchange(queued_job->job, {})();
    if (queued_job->on_complete) loop_.post_from_any_thread(completion_scope_.bind(std::move(queued_job->on_complete)));
  }
}

}  // namespace storylog::io
