#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace storylog {

// Keeps a condition active after it was last observed. A keeper that has given up its work looks healthy, so the
// duration doubles each time that the condition returns soon after its end. No I/O.
class HoldDownTimer {
 public:
  static constexpr Duration kMaxDuration = 60s;

  explicit HoldDownTimer(Duration min_duration) : min_duration_(min_duration) {}

  void record_condition(MonotonicTime now) {
    if (!was_recently_active(now)) {
      duration_ = min_duration_;
    } else if (now >= end_time_) {
      duration_ = std::min(2 * duration_, kMaxDuration);
    }
    end_time_ = now + duration_;
  }

  bool is_active(MonotonicTime now) const { return now < end_time_; }
  bool was_recently_active(MonotonicTime now) const { return now < end_time_ + kMaxDuration; }

 private:
  Duration min_duration_;
  Duration duration_{};
  MonotonicTime end_time_ = MonotonicTime::min();
};

}  // namespace storylog
