#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace storylog {

// Maps monotonic time to cluster time. Corrections change its speed by 10%, so they never make it run backwards.
class SlewedClock {
 public:
  Timestamp get_time(MonotonicTime now) const {
    return base_time_ + (now - base_monotonic_time_) + get_applied_correction(now);
  }
  Duration get_pending_correction(MonotonicTime now) const { return correction_ - get_applied_correction(now); }

  // Steps to `time` and drops any pending correction.
  void set_time(MonotonicTime now, Timestamp time) {
    base_monotonic_time_ = now;
    base_time_ = time;
    correction_ = {};
  }

  // Replaces the pending correction.
  void start_correction(MonotonicTime now, Duration correction) {
    set_time(now, get_time(now));
    correction_ = correction;
  }

 private:
  static constexpr int kSlewDivisor = 10;

  Duration get_applied_correction(MonotonicTime now) const {
    const Duration limit = std::chrono::abs(now - base_monotonic_time_) / kSlewDivisor;
    return std::clamp(correction_, -limit, limit);
  }

  MonotonicTime base_monotonic_time_;
  Timestamp base_time_;
  Duration correction_{};
};

}  // namespace storylog
