#pragma once

#include <algorithm>
#include <cmath>

#include "replication/replication_options.h"
#include "runtime/runtime.h"

namespace storylog {

// Derives from the delays that a keeper has seen, of its own timers and of its leaders' entries, how long a working
// leader may be silent. No I/O.
//
// The result lies between three eighths of `failover_timeout` and all of it, where it starts. A single delay raises it
// for seconds. Delays that recur raise it further and for minutes, because such a machine also has much longer ones.
// Only a hypervisor that steals much CPU time raises it beyond `failover_timeout`.
class StallHistory {
 public:
  StallHistory(const ReplicationOptions& options, MonotonicTime now)
      : max_timeout_(options.failover_timeout),
        min_timeout_(std::min(std::max(max_timeout_ * 3 / 8, options.idle_interval * 15 / 8), max_timeout_)),
        observation_end_(now + kMinObservationDuration) {}

  void record_delay(Duration delay, MonotonicTime now) {
    recent_peak_.add_sample(std::min(delay, max_timeout_), now);
    // A longer stall causes a failover with any timeout.
    if (delay <= kSteadyDelay || delay >= 2 * max_timeout_) return;
    if (now >= stall_time_ + kMinStallGap) {
      earlier_peak_.add_sample(stall_delay_, stall_time_);
      stall_time_ = now;
      stall_delay_ = {};
    }
    stall_delay_ = std::max(stall_delay_, std::min(delay, max_timeout_ / 4));
    recurring_peak_.add_sample(std::min(stall_delay_, earlier_peak_.get_value(now)), now);
  }

  // Gives the longest timeout for the next seconds, without counting as a stall.
  void record_cpu_shortage(MonotonicTime now) { recent_peak_.add_sample(max_timeout_, now); }

  // `share` is the part of the machine's recent CPU time that its hypervisor has withheld. Such a machine stops for
  // longer than `failover_timeout`, but usually for less time than a failover costs.
  void record_stolen_share(double share, MonotonicTime now) {
    if (share > kMaxSteadyStolenShare) record_cpu_shortage(now);
    const double factor = std::min(kExtensionPerStolenShare * (share - kMinExtendingStolenShare), kMaxExtensionFactor);
    extension_peak_.add_sample(std::chrono::duration_cast<Duration>(max_timeout_ * factor), now);
  }

  // `latency` is a further delay that applies now.
  Duration get_silence_timeout(MonotonicTime now, Duration latency = {}) const {
    const Duration extension = extension_peak_.get_value(now);
    if (now < observation_end_) return max_timeout_ + extension;
    const Duration margin = std::max(kRecentDelayFactor * std::max(recent_peak_.get_value(now), latency),
                                     kRecurringDelayFactor * (recurring_peak_.get_value(now) - kSteadyDelay));
    return std::min(min_timeout_ + margin, max_timeout_) + extension;
  }

 private:
  // The largest sample, if each halves in every `half_life`.
  struct DecayingPeak {
    Duration half_life;
    Duration value{};
    MonotonicTime time;

    Duration get_value(MonotonicTime now) const {
      if (value == Duration::zero()) return value;
      const double half_life_count = std::chrono::duration<double>(now - time) / half_life;
      return std::chrono::duration_cast<Duration>(value * std::exp2(-half_life_count));
    }

    void add_sample(Duration sample, MonotonicTime now) {
      if (sample > get_value(now)) *this = {half_life, sample, now};
    }
  };

  static constexpr int kRecentDelayFactor = 2;
  static constexpr int kRecurringDelayFactor = 8;
  static constexpr double kMaxSteadyStolenShare = 0.02;
  static constexpr double kMinExtendingStolenShare = 0.1;
  static constexpr double kExtensionPerStolenShare = 5;  // This and the next are multiples of failover_timeout.
  static constexpr double kMaxExtensionFactor = 1.5;
  static constexpr Duration kSteadyDelay = std::chrono::milliseconds(10);
  static constexpr Duration kMinObservationDuration = std::chrono::seconds(6);
  static constexpr Duration kMinStallGap = std::chrono::seconds(1);  // Closer delays belong to one stall.

  const Duration max_timeout_;
  const Duration min_timeout_;
  const MonotonicTime observation_end_;  // Until then, the absence of stalls may be chance.
  DecayingPeak recent_peak_{std::chrono::seconds(4)};
  DecayingPeak extension_peak_{std::chrono::seconds(4)};
  MonotonicTime stall_time_ = MonotonicTime::min();  // The start of the last stall.
  Duration stall_delay_{};
  DecayingPeak earlier_peak_{std::chrono::minutes(2)};    // Of the stalls before the last one.
  DecayingPeak recurring_peak_{std::chrono::minutes(2)};  // The delay that two stalls have reached.
};

}  // namespace storylog
