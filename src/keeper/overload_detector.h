#pragma once

#include <algorithm>
#include <utility>

#include "core/units.h"

namespace storylog::keeper {

// Detects that a keeper's requests saturate its machine, and that its commits queue for the CPUs. Performs no I/O.
//
// Neither sign suffices: a machine can be this busy and fast, and a stall or a long link delays an idle one's commits.
// journal/saturated-machines.md has the measurements behind the limits.
class OverloadDetector {
 public:
  bool is_overloaded() const { return is_overloaded_; }
  // Returns whether most commits of the last interval were slow.
  bool has_slow_commits() const { return has_slow_commits_; }

  void count_commit(Duration latency) { slow_commit_excess_ += latency > kMaxCommitLatency ? 1 : -1; }

  // `saturation` is that of CpuMeter. `event_rate` counts the events of the requests that a tick could combine.
  void finish_interval(Duration interval, double saturation, double event_rate) {
    has_slow_commits_ = std::exchange(slow_commit_excess_, 0) > 0;
    const bool is_saturated = saturation > kMaxSaturation && event_rate > kMinEventRate;
    // The remedy makes the commits fast, so they cannot show that the overload has ended.
    const bool indicates_change = is_overloaded_ ? !is_saturated : is_saturated && has_slow_commits_;
    evidence_duration_ =
        std::max(evidence_duration_ + std::min(interval, kMaxSampleDuration) * (indicates_change ? 1 : -1), 0ns);
    if (evidence_duration_ < (is_overloaded_ ? kEndDelay : kStartDelay)) return;
    is_overloaded_ = !is_overloaded_;
    evidence_duration_ = 0ns;
  }

 private:
  static constexpr Duration kMaxCommitLatency = 15ms;
  static constexpr double kMaxSaturation = 0.6;
  static constexpr double kMinEventRate = 4000;
  static constexpr Duration kStartDelay = 400ms;
  static constexpr Duration kEndDelay = 2s;
  static constexpr Duration kMaxSampleDuration = 150ms;  // A stall yields one long interval.

  bool is_overloaded_ = false;
  bool has_slow_commits_ = false;
  int slow_commit_excess_ = 0;  // Over the fast commits of the current interval.
  Duration evidence_duration_{};
};

}  // namespace storylog::keeper
