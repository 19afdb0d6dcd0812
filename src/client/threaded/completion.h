#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "storylog/timestamp.h"

namespace storylog {

// A value that one thread sets, once, and that others wait for. Thread-safe.
template <typename T>
class Completion {
 public:
  using Observer = std::function<void(const T&)>;

  void set_value(T value) {
    std::unique_lock lock(mutex_);
    value_.emplace(std::move(value));
    const bool has_waiters = state_.exchange(kReady, std::memory_order_acq_rel) == kAwaited;
    lock.unlock();
    if (has_waiters) ::syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT32_MAX);
    for (const Observer& observer : std::exchange(observers_, {})) observer(get_value());
  }

  // Takes no lock, so it is safe after fork.
  bool is_ready() const { return state_.load(std::memory_order_acquire) == kReady; }

  // Returns is_ready(). Unlike a condition variable, it holds no lock that set_value needs, so a signal handler may
  // interrupt it and wait for the setting thread.
  bool wait_for(Duration timeout) {
    const auto start_time = std::chrono::steady_clock::now();
    uint32_t state = kPending;
    state_.compare_exchange_strong(state, kAwaited);
    for (Duration rest = timeout; !is_ready() && rest > Duration::zero();
         rest = timeout - (std::chrono::steady_clock::now() - start_time)) {
      const auto seconds = std::chrono::floor<std::chrono::seconds>(rest);
      const timespec interval{.tv_sec = seconds.count(), .tv_nsec = (rest - seconds).count()};
      ::syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kAwaited, &interval);
    }
    return is_ready();
  }

  // Requires is_ready().
  T& get_value() { return value_.value(); }

  bool has_observers() {
    const std::lock_guard lock(mutex_);
    return !observers_.empty();
  }

  // Runs `observer` inside set_value, or inside this call if the value is set.
  void add_observer(Observer observer) {
    std::unique_lock lock(mutex_);
    if (!is_ready()) return observers_.push_back(std::move(observer));
    lock.unlock();
    observer(get_value());
  }

 private:
  static constexpr uint32_t kPending = 0;
  static constexpr uint32_t kAwaited = 1;
  static constexpr uint32_t kReady = 2;

  std::mutex mutex_;
  std::atomic<uint32_t> state_ = kPending;  // A futex.
  std::optional<T> value_;
  std::vector<Observer> observers_;
};

}  // namespace storylog
