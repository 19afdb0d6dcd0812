#pragma once

#include "keeper/partition_context.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Advances a leader's lease clock, which counts only the time in which an owner could have renewed at this partition.
// The Proposer logs it, so the next leader continues from a value that is at most 100 ms lower.
class LeaseClock {
 public:
  LeaseClock(PartitionContext& partition, Proposer& proposer) : partition_(partition), proposer_(proposer) {}

  // Adds the time since the previous call, unless that is long, the log does not commit, or no coordinator answers.
  Duration advance_clock();

 private:
  PartitionContext& partition_;
  Proposer& proposer_;
  MonotonicTime step_time_ = partition_.keeper.node.runtime.get_monotonic_time();
};

}  // namespace storylog::keeper
