#pragma once

#include "keeper/partition_context.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Advances a leader's lease clock, which counts only the time in which an owner could have renewed at this partition.
// The Proposer logs it, so the next leader continues from a value that is at most 100 ms and a round trip lower.
class LeaseClock {
 public:
  LeaseClock(PartitionContext& partition, Proposer& proposer) : partition_(partition), proposer_(proposer) {}

  // The time since the previous call counts unless it is long or the log does not commit. It is added once a
  // coordinator has answered a later request, and dropped if the coordinators were silent in between.
  Duration advance_clock();
  // Returns the time before the last advance_clock call that may still be added.
  Duration get_unconfirmed_time() const { return unconfirmed_time_; }

 private:
  PartitionContext& partition_;
  Proposer& proposer_;
  Duration unconfirmed_time_{};
  MonotonicTime step_time_ = partition_.keeper.node.runtime.get_monotonic_time();
};

}  // namespace storylog::keeper
