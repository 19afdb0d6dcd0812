#include "runtime/linux/event_loop.h"
#include "core/trace.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>
#include <iterator>

#include "core/logging.h"
#include "runtime/prefetch.h"

namespace storylog::io {
namespace {

// The more events a poll finds, the more wakeups a delay of the next one saves.
int count_poll_intervals(size_t event_count) {
  constexpr size_t kConcurrentEventCount = 3;
  constexpr size_t kHighLoadEventCount = 10;
  if (event_count >= kHighLoadEventCount) return 2;
  return event_count >= kConcurrentEventCount ? 1 : 0;
}

FileDescriptor require_descriptor(int value) {
  if (value < 0) throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
  return FileDescriptor(value);
}

void control_epoll(const FileDescriptor& epoll, int operation, const FileDescriptor& descriptor, uint32_t events,
                   EventHandler* handler) {
  epoll_event event{.events = events, .data = {.ptr = handler}};
  const int status = ::epoll_ctl(epoll.get(), operation, descriptor.get(), &event);
  STORYLOG_CHECK(status == 0, "epoll_ctl operation={}: {}", operation, describe_errno());
}

timespec convert_to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

void prefetch_handler(const epoll_event& event) {
  if (event.data.ptr != nullptr) prefetch_memory({static_cast<std::byte*>(event.data.ptr), kPrefetchedHandlerBytes});
}

}  // namespace

MonotonicTime read_monotonic_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void LoopTimer::start(Duration delay, Task task) {
  unlink();
  const MonotonicTime now = read_monotonic_clock();
  expiry_ = now + std::clamp(delay, 1ns, MonotonicTime::max() - now);
  loop_.timers_.insert(*this);
  task_.swap(task);
}

void LoopTimer::cancel() {
  unlink();
  Task().swap(task_);
}

EventLoop::EventLoop()
    : epoll_descriptor_(require_descriptor(::epoll_create1(EPOLL_CLOEXEC))),
      priority_epoll_descriptor_(require_descriptor(::epoll_create1(EPOLL_CLOEXEC))),
      timer_descriptor_(require_descriptor(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC))),
      wakeup_descriptor_(require_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      wakeup_handler_([this](uint32_t) { collect_remote_tasks(); }) {
  // Edge-triggered, so that neither descriptor has to be read for this epoll.
  control_epoll(epoll_descriptor_, EPOLL_CTL_ADD, timer_descriptor_, EPOLLIN | EPOLLET, nullptr);
  watch_descriptor(wakeup_descriptor_, EPOLLIN | EPOLLET, wakeup_handler_);
}

// A discarded task may own objects whose destructors use the loop.
EventLoop::~EventLoop() {
  for (collect_remote_tasks(); !tasks_.empty(); collect_remote_tasks()) std::exchange(tasks_, {});
}

void EventLoop::run() {
  is_running_ = true;
  while (is_running_) {
    // Only timers that expired before the poll run, so a timeout does not overtake a reply that arrived in time.
    delay_poll();
    poll_time_ = wait_for_events();
    const bool has_backlog = undelivered_events_.size() == kMaxEventCount;
    if (!has_backlog) next_poll_time_ = poll_time_ + count_poll_intervals(undelivered_events_.size()) * poll_interval_;
    dispatch_events();
    if (has_backlog) dispatch_priority_events();
    run_timers(poll_time_);
    run_tasks();
    run_flush_tasks();
  }
}

void EventLoop::stop() {
  post_from_any_thread([this] { is_running_ = false; });
}

void EventLoop::post_from_any_thread(Task task) {
  // The lock covers the write, because the loop may be destroyed as soon as it has run the task.
  const std::lock_guard lock(remote_mutex_);
  remote_tasks_.push_back(std::move(task));
  if (remote_tasks_.size() == 1) ::eventfd_write(wakeup_descriptor_.get(), 1);
}

void EventLoop::schedule_flush(FlushTask& flush_task) {
  if (!flush_task.is_linked()) flush_tasks_.push_back(flush_task);
}

void EventLoop::watch_descriptor(const FileDescriptor& descriptor, uint32_t events, EventHandler& handler) {
  control_epoll(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, events, &handler);
}

void EventLoop::change_events(const FileDescriptor& descriptor, uint32_t events, EventHandler& handler) {
  control_epoll(epoll_descriptor_, EPOLL_CTL_MOD, descriptor, events, &handler);
}

void EventLoop::unwatch_descriptor(const FileDescriptor& descriptor, EventHandler& handler) {
  control_epoll(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, 0, nullptr);
  for (epoll_event& event : undelivered_events_) {
    if (event.data.ptr == &handler) event.data.ptr = nullptr;
  }
}

void EventLoop::add_priority(const FileDescriptor& descriptor, EventHandler& handler) {
  control_epoll(priority_epoll_descriptor_, EPOLL_CTL_ADD, descriptor, EPOLLIN, &handler);
  ++priority_descriptor_count_;
}

void EventLoop::remove_priority(const FileDescriptor& descriptor) {
  control_epoll(priority_epoll_descriptor_, EPOLL_CTL_DEL, descriptor, 0, nullptr);
  --priority_descriptor_count_;
}

// Descriptors with priority carry the steps of a commit, as do the timers and worker threads of such a loop. Each step
// would add the delay to the commit's latency, so they end it.
void EventLoop::delay_poll() {
  if (poll_interval_ == 0ns || !tasks_.empty()) return;
  const bool has_priority = priority_descriptor_count_ > 0;
  const MonotonicTime end_time =
      has_priority && !timers_.empty() ? std::min(next_poll_time_, timers_.begin()->expiry_) : next_poll_time_;
  const MonotonicTime start_time = read_monotonic_clock();
  if (end_time <= start_time) return;
  std::array descriptors = {pollfd{.fd = priority_epoll_descriptor_.get(), .events = POLLIN},
                            pollfd{.fd = wakeup_descriptor_.get(), .events = POLLIN}};
  const timespec timeout = convert_to_timespec(end_time - start_time);
  ::ppoll(descriptors.data(), has_priority ? descriptors.size() : 0, &timeout, nullptr);
  sleep_time_ += read_monotonic_clock() - start_time;
}

// Returns false if work is due. The kernel timer is reprogrammed only if it would otherwise fire too late.
bool EventLoop::prepare_sleep(MonotonicTime now) {
  if (!tasks_.empty() || !flush_tasks_.empty()) return false;
  if (timers_.empty()) return true;
  const MonotonicTime expiry = timers_.begin()->expiry_;
  if (expiry <= now) return false;
  if (timer_descriptor_expiry_ <= now || expiry < timer_descriptor_expiry_) {
    const itimerspec setting{.it_value = convert_to_timespec(expiry - now)};
    ::timerfd_settime(timer_descriptor_.get(), 0, &setting, nullptr);
    timer_descriptor_expiry_ = expiry;
  }
  return true;
}

// Returns the time at which the wait ended.
MonotonicTime EventLoop::wait_for_events() {
  while (true) {
    const MonotonicTime start_time = read_monotonic_clock();
    static thread_local MonotonicTime last_end = start_time;
    static thread_local double last_cpu = 0;
    timespec ts; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &ts);
    const double cpu = ts.tv_sec * 1e3 + ts.tv_nsec / 1e6;
    TRACE("loop", 25, (start_time - last_end) / 1ms, "cpu={:.0f}", cpu - last_cpu);
    last_cpu = cpu;
    const bool may_sleep = prepare_sleep(start_time);
    const int event_count =
        ::epoll_wait(epoll_descriptor_.get(), event_buffer_.data(), kMaxEventCount, may_sleep ? -1 : 0);
    STORYLOG_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait: {}", describe_errno());
    const MonotonicTime end_time = read_monotonic_clock();
    last_end = end_time;
    if (may_sleep) sleep_time_ += end_time - start_time;
    if (event_count < 0) continue;
    undelivered_events_ = std::span(event_buffer_).first(event_count);
    return end_time;
  }
}

void EventLoop::dispatch_events() {
  while (!undelivered_events_.empty()) {
    const epoll_event event = undelivered_events_.front();
    undelivered_events_ = undelivered_events_.subspan(1);
    if (!undelivered_events_.empty()) prefetch_handler(undelivered_events_.front());
    if (event.data.ptr != nullptr) (*static_cast<EventHandler*>(event.data.ptr))(event.events);
  }
}

void EventLoop::dispatch_priority_events() {
  const int event_count = ::epoll_wait(priority_epoll_descriptor_.get(), event_buffer_.data(), kMaxEventCount, 0);
  undelivered_events_ = std::span(event_buffer_).first(std::max(event_count, 0));
  dispatch_events();
  collect_remote_tasks();
}

void EventLoop::run_timers(MonotonicTime now) {
  while (!timers_.empty() && timers_.begin()->expiry_ <= now) {
    LoopTimer& timer = *timers_.begin();
    timer.unlink();
    std::exchange(timer.task_, {})();
  }
}

// Tasks that are posted meanwhile run in the next iteration, so a task that reposts itself cannot starve I/O.
void EventLoop::run_tasks() {
  running_tasks_.swap(tasks_);
  for (Task& task : running_tasks_) std::exchange(task, {})();
  running_tasks_.clear();
}

void EventLoop::run_flush_tasks() {
  while (!flush_tasks_.empty()) {
    const FlushTask& flush_task = flush_tasks_.front();
    flush_tasks_.pop_front();
    flush_task.task();
  }
}

void EventLoop::collect_remote_tasks() {
  const std::lock_guard lock(remote_mutex_);
  // delay_poll is level-triggered.
  if (eventfd_t count = 0; poll_interval_ > 0ns && !remote_tasks_.empty())
    ::eventfd_read(wakeup_descriptor_.get(), &count);
  std::move(remote_tasks_.begin(), remote_tasks_.end(), std::back_inserter(tasks_));
  remote_tasks_.clear();
}

}  // namespace storylog::io
