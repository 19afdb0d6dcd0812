#pragma once

#include "coordinator/balancer_election.h"
#include "coordinator/coordinator_context.h"

namespace storylog {

// Answers GetClusterStatusRequest from the coordinator's caches, so it works without etcd. Only the tier watermarks
// take further requests, which delay the reply by at most half a second.
void register_status_handler(CoordinatorContext& context, const BalancerElection& election);

}  // namespace storylog
