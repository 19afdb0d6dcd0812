#pragma once

#include <deque>
#include <optional>

#include "keeper/partition_context.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Advances a leader's lease clock, which counts only the time in which an owner could have renewed at this partition.
// The Proposer logs it, so the next leader continues from a value that is at most 100 ms and a round trip lower.
class LeaseClock {
 public:
  LeaseClock(PartitionContext& partition, Proposer& proposer) : partition_(partition), proposer_(proposer) {}

  // Adds elapsed time once a coordinator has answered a later request, and once the commit delay has passed. Drops it
  // if the coordinators or the log were silent for a second in between, or the commit lag exceeded 4 s.
  Duration advance_clock();
  // Returns the time before the last advance_clock call that may still be added.
  Duration get_unconfirmed_time() const { return unconfirmed_time_; }
  // Returns the highest commit lag of about the last second, or zero if that is normal. The clock trails by that much,
  // so an owner whose renewal or reply was delayed by the log has the same time to renew afterwards.
  Duration get_commit_delay() const;

 private:
  struct LagSample {
    MonotonicTime time;
    Duration commit_lag;
  };

  PartitionContext& partition_;
  Proposer& proposer_;
  Duration unconfirmed_time_{};
  MonotonicTime step_time_ = partition_.keeper.node.runtime.get_monotonic_time();
  Timestamp committed_clock_ = partition_.state.get_clock();
  std::optional<MonotonicTime> commit_time_;  // When `committed_clock_` last changed.
  std::deque<LagSample> peak_lags_;           // Of the last second. Each is higher than all later samples.
};

}  // namespace storylog::keeper
