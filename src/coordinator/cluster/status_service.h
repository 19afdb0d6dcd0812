#pragma once

#include <vector>

#include "coordinator/balancer/balancer_election.h"
#include "coordinator/cluster/cluster_probe.h"
#include "storylog/admin_types.h"

namespace storylog {

// Answers each GetClusterStatusRequest from a probe of the cluster that starts after the request has arrived.
// Waiting requests share a probe, and probes start at a bounded rate, so the cost does not grow with the callers.
class StatusService {
 public:
  // Registers the handler.
  StatusService(CoordinatorContext& context, const BalancerElection& election);

 private:
  void start_probe();
  ClusterStatus compute_status(const ProbeResult& probe) const;

  CoordinatorContext& context_;
  const BalancerElection& election_;
  std::vector<Responder<ClusterStatus>> waiting_responders_;
  Duration longest_timeout_{};          // Of the waiting requests.
  std::unique_ptr<Timer> pause_timer_;  // No probe starts while it is pending.
};

}  // namespace storylog
