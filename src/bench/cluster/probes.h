#pragma once

#include "bench/runner.h"

namespace storylog::bench {

// Returns one thread's share of the idle story reads, story creations and repeated replays of the workload.
ActivityList create_cluster_probes(ThreadContext& context, const std::vector<Address>& coordinators,
                                   const ThreadAssignment& assignment);

}  // namespace storylog::bench
