// Whether the placement gives what the labels in node.zone promise. No I/O.
#pragma once

#include <string>
#include <vector>

#include "coordinator/cluster/cluster_view.h"
#include "coordinator/coordinator_options.h"

namespace storylog {

struct ZoneAssessment {
  std::vector<std::string> problems;
  // If the cluster is otherwise healthy. A role with a single node, or an etcd with a single member, prevents it
  // without being a problem, because no placement could spread it. So can an etcd member whose zone is unknown.
  bool tolerates_zone_loss = false;
};

// `etcd_member_count` is zero if it is unknown. Members of etcd whose zone is unknown may be in any one.
ZoneAssessment assess_zones(const ClusterView& view, const CoordinatorOptions& options, size_t etcd_member_count);

}  // namespace storylog
