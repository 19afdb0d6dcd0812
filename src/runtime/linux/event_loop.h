#pragma once

#include <sys/epoll.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <array>
#include <mutex>
#include <span>
#include <vector>

#include "runtime/linux/file_descriptor.h"
#include "runtime/runtime.h"

namespace storylog::io {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

MonotonicTime read_monotonic_clock();

// Receives the epoll events of one file descriptor.
using EventHandler = std::function<void(uint32_t events)>;

// The loop prefetches this much from a handler's address, so the handler's state should follow it in memory.
constexpr size_t kPrefetchedHandlerBytes = 128;

// A task that runs at most once per loop iteration, after everything else. Destruction cancels it.
struct FlushTask : boost::intrusive::list_base_hook<AutoUnlink> {
  Task task;
};

class EventLoop;

class LoopTimer final : public Timer, public boost::intrusive::set_base_hook<AutoUnlink> {
 public:
  explicit LoopTimer(EventLoop& loop) : loop_(loop) {}

  void start(Duration delay, Task task) override;
  void cancel() override;
  bool is_pending() const override { return is_linked(); }

  bool operator<(const LoopTimer& other) const { return expiry_ < other.expiry_; }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  MonotonicTime expiry_;
  Task task_;
};

// An epoll loop. Each iteration handles I/O events, expired timers, posted tasks and flush tasks, in this order.
// Only post_from_any_thread and stop are thread-safe.
class EventLoop {
 public:
  // Throws std::system_error if the process has no file descriptors left.
  EventLoop();
  ~EventLoop();

  void run();
  void stop();

  void post_task(Task task) { tasks_.push_back(std::move(task)); }
  void post_from_any_thread(Task task);
  void schedule_flush(FlushTask& flush_task);

  // `handler` must stay valid until unwatch_descriptor, which also withdraws its undelivered events.
  void watch_descriptor(const FileDescriptor& descriptor, uint32_t events, EventHandler& handler);
  void change_events(const FileDescriptor& descriptor, uint32_t events, EventHandler& handler);
  void unwatch_descriptor(const FileDescriptor& descriptor, EventHandler& handler);

  // An iteration handles a limited number of descriptors, and also every readable one that has priority.
  // The descriptor must be watched from before add_priority until after remove_priority.
  void add_priority(const FileDescriptor& descriptor, EventHandler& handler);
  void remove_priority(const FileDescriptor& descriptor);

  // See LinuxRuntime::set_poll_interval.
  void set_poll_interval(Duration interval) { poll_interval_ = interval; }
  // Makes the next poll immediate, because a socket has more data.
  void skip_poll_delay() { next_poll_time_ = {}; }

  // Returns the time at which the current iteration polled.
  MonotonicTime get_poll_time() const { return poll_time_; }
  Duration get_busy_time() const { return read_monotonic_clock() - start_time_ - sleep_time_; }
  void count_socket_send() { ++socket_send_count_; }
  uint64_t get_socket_send_count() const { return socket_send_count_; }

 private:
  friend class LoopTimer;
  using NoSizeTracking = boost::intrusive::constant_time_size<false>;

  static constexpr size_t kMaxEventCount = 64;

  void delay_poll();
  bool prepare_sleep(MonotonicTime now);
  MonotonicTime wait_for_events();
  void dispatch_events();
  void dispatch_priority_events();
  void run_timers(MonotonicTime now);
  void run_tasks();
  void run_flush_tasks();
  void collect_remote_tasks();

  FileDescriptor epoll_descriptor_;
  FileDescriptor priority_epoll_descriptor_;
  FileDescriptor timer_descriptor_;
  FileDescriptor wakeup_descriptor_;
  EventHandler wakeup_handler_;
  std::array<epoll_event, kMaxEventCount> event_buffer_{};
  std::span<epoll_event> undelivered_events_;

  boost::intrusive::multiset<LoopTimer, NoSizeTracking> timers_;
  MonotonicTime timer_descriptor_expiry_;
  boost::intrusive::list<FlushTask, NoSizeTracking> flush_tasks_;
  std::vector<Task> tasks_;
  std::vector<Task> running_tasks_;

  std::mutex remote_mutex_;
  std::vector<Task> remote_tasks_;

  const MonotonicTime start_time_ = read_monotonic_clock();
  Duration sleep_time_{};
  uint64_t socket_send_count_ = 0;
  size_t priority_descriptor_count_ = 0;
  Duration poll_interval_{};
  MonotonicTime poll_time_;
  MonotonicTime next_poll_time_;
  bool is_running_ = false;
};

}  // namespace storylog::io
