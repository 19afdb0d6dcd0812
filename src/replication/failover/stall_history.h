#pragma once

#include <algorithm>
#include <cmath>

#include "replication/replication_options.h"
#include "runtime/runtime.h"

namespace storylog {

// Derives from the delays that a keeper has recently seen, of its own timers and of its leaders' entries, how long a
// working leader may be silent. No I/O.
//
// The result lies between three eighths of `failover_timeout` and all of it, where it starts.
class StallHistory {
 public:
  StallHistory(const ReplicationOptions& options, MonotonicTime now)
      : max_timeout_(options.failover_timeout),
        min_timeout_(std::min(std::max(max_timeout_ * 3 / 8, options.idle_interval * 15 / 8), max_timeout_)),
        observation_end_(now + kMinObservationDuration),
        peak_time_(now) {}

  void record_delay(Duration delay, MonotonicTime now) {
    // A longer stall causes a failover with any timeout. These would cause a needless one each time that they recur.
    if (delay >= min_timeout_ * 2 / 3 && delay < 2 * max_timeout_) record_stall(now);
    if (delay <= get_peak(now)) return;
    peak_ = std::min(delay, max_timeout_);
    peak_time_ = now;
  }

  // `latency` is a further delay that applies now.
  Duration get_silence_timeout(MonotonicTime now, Duration latency = {}) const {
    if (now < std::max(observation_end_, stall_time_ + hold_duration_)) return max_timeout_;
    return std::min(min_timeout_ + kDelayFactor * std::max(get_peak(now), latency), max_timeout_);
  }

 private:
  static constexpr int kDelayFactor = 2;
  static constexpr Duration kHalfLife = std::chrono::seconds(4);
  static constexpr Duration kMinObservationDuration = std::chrono::seconds(12);
  static constexpr Duration kMaxHoldDuration = std::chrono::minutes(2);
  static constexpr Duration kMinStallGap = std::chrono::seconds(1);

  // Each further stall doubles the time for which the longest timeout applies.
  void record_stall(MonotonicTime now) {
    if (now < stall_time_ + kMinStallGap) return;
    hold_duration_ = now < stall_time_ + kMaxHoldDuration ? std::min(2 * hold_duration_, kMaxHoldDuration) : kHalfLife;
    stall_time_ = now;
  }

  Duration get_peak(MonotonicTime now) const {
    const double half_life_count = std::chrono::duration<double>(now - peak_time_) / kHalfLife;
    return std::chrono::duration_cast<Duration>(peak_ * std::exp2(-half_life_count));
  }

  const Duration max_timeout_;
  const Duration min_timeout_;
  const MonotonicTime observation_end_;  // Until then, the absence of stalls may be chance.
  Duration peak_{};
  MonotonicTime peak_time_;
  MonotonicTime stall_time_ = MonotonicTime::min();
  Duration hold_duration_{};
};

}  // namespace storylog
