#include "client/threaded/client_loop.h"

#include <pthread.h>

#include "client/read/shared_read_state.h"
#include "client/threaded/process_exit.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::client {
namespace {

// Distinguishes a forked child from its parent, without the system call that getpid would cost each append.
std::atomic<uint64_t> fork_count = 0;
[[maybe_unused]] const int kRegistration = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });

uint64_t get_fork_count() { return fork_count.load(std::memory_order_relaxed); }

}  // namespace

ClientLoop::ClientLoop(std::vector<Address> coordinators, const NetworkDecorator& decorator)
    : fork_count_(get_fork_count()),
      runtime_(std::make_unique<LinuxRuntime>(decorator)),
      session_(std::make_unique<Session>(*runtime_, std::move(coordinators))) {
  runtime_->allow_inline_jobs();
  session_->get_read_state().budget = &get_process_read_budget();
}

ClientLoop::~ClientLoop() = default;

Result<void> ClientLoop::check_process() const {
  if (fork_count_ == get_fork_count()) return {};
  return Error{ErrorCode::kUnavailable, "the client was created before fork; call connect in the child process"};
}

Result<void> ClientLoop::post_task(Task task) {
  if (auto usable = check_process(); !usable) return usable;
  const SignalDeferral deferral;
  const std::lock_guard lock(mutex_);
  if (is_closing_) return Error{ErrorCode::kUnavailable, "the client is closed"};
  runtime_->post_from_any_thread(std::move(task));
  return {};
}

void ClientLoop::begin_close(std::optional<Duration> timeout) {
  const SignalDeferral deferral;
  const std::lock_guard lock(mutex_);
  is_closing_ = true;
  if (runtime_) runtime_->post_from_any_thread([this, timeout] { drain_writes(timeout); });
}

void ClientLoop::notify_when_flushed(const Task& task) {
  if (thread_id_ == std::this_thread::get_id()) return task();
  const Result<void> posted = post_task([this, task] {
    flush_writes();
    flush_waiters_.emplace_back(last_write_, task);
    run_flush_waiters();
  });
  if (!posted) close_completion_.add_observer([task](const Result<void>&) { task(); });
}

void ClientLoop::release_object(uint64_t id) {
  // If the task is refused, run_until_closed destroys the object.
  std::ignore = post_task([this, id] { const auto object = objects_.extract(id); });
}

void ClientLoop::run_until_closed() {
  thread_id_ = std::this_thread::get_id();
  runtime_->run();
  objects_.clear();
  session_.reset();
  std::unique_lock lock(mutex_);
  std::unique_ptr<LinuxRuntime> runtime = std::move(runtime_);
  lock.unlock();
  runtime.reset();  // Discarding its tasks runs callbacks, which may take the lock.
  close_completion_.set_value({});
}

ClientLoop::PendingWrite ClientLoop::begin_write(Task cancel, Task flush) {
  writes_.emplace_hint(writes_.end(), ++last_write_, WriteTasks{std::move(cancel), std::move(flush)});
  return last_write_;
}

void ClientLoop::end_write(PendingWrite write) {
  writes_.erase(write);
  run_flush_waiters();
  if (is_draining_ && writes_.empty()) runtime_->stop();
}

void ClientLoop::flush_writes() {
  for (const auto& [write, tasks] : writes_) {
    if (tasks.flush) tasks.flush();
  }
}

void ClientLoop::run_flush_waiters() {
  const PendingWrite oldest_write = writes_.empty() ? last_write_ + 1 : writes_.begin()->first;
  for (; !flush_waiters_.empty() && flush_waiters_.front().first < oldest_write; flush_waiters_.pop_front()) {
    flush_waiters_.front().second();
  }
}

void ClientLoop::drain_writes(std::optional<Duration> timeout) {
  is_draining_ = true;
  if (writes_.empty()) return runtime_->stop();
  flush_writes();
  if (!timeout) return;
  session_->schedule_task(*timeout, [this] {
    for (const auto& [write, tasks] : writes_) tasks.cancel();
  });
}

}  // namespace storylog::client
