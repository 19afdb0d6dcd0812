#pragma once

#include <functional>

#include "coordinator/coordinator_context.h"

namespace storylog {

struct ProbeResult {
  ClusterView view;                   // With the reports that the nodes sent during the probe.
  std::vector<std::string> problems;  // Those that nodes report, and all missing evidence.
  bool has_metadata = false;          // etcd answered.
  std::vector<Address> responsive_mergers;
};

// Lists the nodes, their states and the partitions in etcd, and asks every live node for its report and health checks.
// Calls `callback` within a second. While the archive is slow, it waits longer, up to `max_timeout`.
//
// Invariant: if the result has no problem, then the records in its view are at least as new as etcd's were at the
// call, and every live node in it has answered a request that was sent after the call, as its registered incarnation.
// So have mirrors of the metadata in two failure domains. The monitor's cached state can therefore only add a problem.
void probe_cluster(CoordinatorContext& context, Duration max_timeout, std::function<void(ProbeResult)> callback);

}  // namespace storylog
