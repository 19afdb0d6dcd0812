#include "client/threaded/client_loop.h"

#include <pthread.h>

#include <future>

#include "client/read/shared_read_state.h"
#include "client/threaded/process_exit.h"
#include "runtime/linux/background_thread.h"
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
      coordinators_(coordinators),
      decorator_(decorator),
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

void ClientLoop::post_internal_task(Task task) {
  const std::lock_guard lock(mutex_);
  if (runtime_) runtime_->post_from_any_thread(std::move(task));
}

std::shared_ptr<ClientLoop> ClientLoop::get_spool_loop() {
  if (!check_process()) return shared_from_this();
  const SignalDeferral deferral;
  const std::lock_guard lock(mutex_);
  if (spool_loop_ || is_closing_) return spool_loop_ ? spool_loop_ : shared_from_this();
  std::shared_ptr<ClientLoop> loop;
  try {
    loop = std::make_shared<ClientLoop>(coordinators_, decorator_);
  } catch (const std::system_error&) {
    return shared_from_this();
  }
  loop->first_loop_ = this;
  loop->session_->share_min_timestamp(*session_);
  loop->share_resolutions(*this);
  // The spools start with what this loop has cached, so that they need no coordinator for those stories either.
  const auto cache = std::make_shared<std::promise<std::map<std::string, ResolveStoryReply>>>();
  Result<std::thread> thread = io::start_background_thread([this, loop, resolutions = cache->get_future()]() mutable {
    spool_thread_id_ = std::this_thread::get_id();
    for (const auto& [path, reply] : resolutions.get()) loop->session_->adopt_resolution(path, reply);
    loop->run_until_closed();
    spool_thread_id_ = std::thread::id();
    post_internal_task([this] {
      has_running_spool_loop_ = false;
      stop_if_drained();
    });
  });
  if (!thread) return shared_from_this();
  spool_thread_ = std::move(*thread);
  has_running_spool_loop_ = true;
  runtime_->post_from_any_thread([this, loop, cache] {
    share_resolutions(*loop);
    cache->set_value(session_->list_resolutions());
  });
  return spool_loop_ = loop;
}

void ClientLoop::share_resolutions(ClientLoop& other) {
  session_->observe_resolutions([&other](const std::string& path, const ResolveStoryReply& reply) {
    other.post_internal_task([&other, path, reply] { other.session_->adopt_resolution(path, reply); });
  });
}

bool ClientLoop::is_client_thread() const {
  const std::thread::id id = std::this_thread::get_id();
  return thread_id_ == id || spool_thread_id_ == id;
}

void ClientLoop::run_callback(Task task) {
  if (first_loop_ == nullptr) return task();
  // One task for all callbacks of this iteration saves wake-ups. A closing loop posts them at its end.
  if (unposted_callbacks_.empty()) runtime_->post_task([this] { post_callbacks(); });
  unposted_callbacks_.push_back(std::move(task));
}

void ClientLoop::post_callbacks() {
  if (unposted_callbacks_.empty()) return;
  first_loop_->post_internal_task([callbacks = std::exchange(unposted_callbacks_, {})] {
    for (const Task& callback : callbacks) callback();
  });
}

void ClientLoop::begin_close(std::optional<Duration> timeout) {
  const SignalDeferral deferral;
  const std::lock_guard lock(mutex_);
  is_closing_ = true;
  if (runtime_) runtime_->post_from_any_thread([this, timeout] { drain_writes(timeout); });
  if (spool_loop_) spool_loop_->begin_close(timeout);
}

void ClientLoop::notify_when_flushed(const Task& task) {
  if (thread_id_ == std::this_thread::get_id()) return task();
  if (!post_task([this, task] { add_flush_waiter(task); }))
    close_completion_.add_observer([task](const Result<void>&) { task(); });
}

void ClientLoop::add_flush_waiter(const Task& task) {
  Task waiter = [this, task] { run_callback(task); };
  std::unique_lock lock(mutex_);
  const std::shared_ptr<ClientLoop> spool_loop = spool_loop_;
  lock.unlock();
  if (spool_loop) {
    waiter = [task, remaining_count = std::make_shared<std::atomic<int>>(2)] {
      if (--*remaining_count == 0) task();
    };
    spool_loop->notify_when_flushed(waiter);
  }
  flush_writes();
  flush_waiters_.emplace_back(last_write_, std::move(waiter));
  run_flush_waiters();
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
  post_callbacks();
  if (spool_thread_.joinable()) spool_thread_.join();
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
  stop_if_drained();
}

void ClientLoop::stop_if_drained() {
  if (is_draining_ && writes_.empty() && !has_running_spool_loop_) runtime_->stop();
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
  if (writes_.empty()) return stop_if_drained();
  flush_writes();
  if (!timeout) return;
  session_->schedule_task(*timeout, [this] {
    for (const auto& [write, tasks] : writes_) tasks.cancel();
  });
}

}  // namespace storylog::client
