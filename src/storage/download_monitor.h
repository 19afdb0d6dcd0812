#pragma once

#include <atomic>
#include <chrono>
#include <utility>

namespace storylog {

// Tells another thread that a blocking read of an ObjectStore is slow but advances. Thread-safe.
class DownloadMonitor {
 public:
  // Calls `function`, and receives the reports that this thread makes meanwhile.
  template <typename Function>
  auto observe_downloads(const Function& function) {
    DownloadMonitor* const previous = std::exchange(current_, this);
    auto result = function();
    current_ = previous;
    return result;
  }

  // A store calls it whenever bytes of a slow download have arrived.
  static void report_slow_progress() {
    if (current_ != nullptr) current_->progress_time_.store(Clock::now(), std::memory_order_relaxed);
  }

  bool has_slow_progress(std::chrono::nanoseconds max_age) const {
    return progress_time_.load(std::memory_order_relaxed) > Clock::now() - max_age;
  }

 private:
  using Clock = std::chrono::steady_clock;

  static inline thread_local DownloadMonitor* current_ = nullptr;
  std::atomic<Clock::time_point> progress_time_ = Clock::time_point::min();
};

}  // namespace storylog
