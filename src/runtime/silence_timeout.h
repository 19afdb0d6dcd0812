#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace storylog {

// How long a peer may be silent before its work moves to another one. A dead peer causes one failover. Repeated
// failovers mean that the peers are busy, and add to their load, so each doubles the timeout for a while.
class SilenceTimeout {
 public:
  explicit SilenceTimeout(Duration min_timeout) : min_timeout_(min_timeout) {}

  Duration get_timeout(MonotonicTime now) const { return now < reset_time_ ? raised_timeout_ : min_timeout_; }

  void record_failover(MonotonicTime now) {
    raised_timeout_ = std::min(2 * get_timeout(now), kMaxTimeout);
    reset_time_ = now + kResetDelay;
  }

 private:
  static constexpr Duration kMaxTimeout = 1s;
  static constexpr Duration kResetDelay = 5s;

  Duration min_timeout_;
  Duration raised_timeout_{};
  MonotonicTime reset_time_ = MonotonicTime::min();
};

}  // namespace storylog
