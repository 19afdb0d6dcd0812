#pragma once

#include <atomic>
#include <condition_variable>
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
    is_ready_.store(true, std::memory_order_release);
    lock.unlock();
    condition_.notify_all();
    for (const Observer& observer : std::exchange(observers_, {})) observer(get_value());
  }

  // Takes no lock, so it is safe after fork.
  bool is_ready() const { return is_ready_.load(std::memory_order_acquire); }

  // Returns is_ready().
  bool wait_for(Duration timeout) {
    std::unique_lock lock(mutex_);
    return condition_.wait_for(lock, timeout, [this] { return is_ready(); });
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
  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_ready_ = false;
  std::optional<T> value_;
  std::vector<Observer> observers_;
};

}  // namespace storylog
