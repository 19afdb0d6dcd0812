#pragma once

#include <algorithm>

#include "schema/topology.h"

namespace storylog {

// Lists the members of the newest epoch, with the leader first, and then the other assignees.
inline PartitionRoute make_partition_route(const PartitionRecord& record, ClusterId cluster = {}) {
  PartitionRoute route{.partition = record.id, .cluster = cluster};
  if (!record.epochs.empty()) {
    route.epoch = record.epochs.back().number;
    for (const EpochMember& member : record.epochs.back().members) route.keepers.push_back(member.node);
    route.member_count = route.keepers.size();
  }
  for (const NodeEndpoint& assignee : record.assignees) {
    if (std::ranges::count(route.keepers, assignee) == 0) route.keepers.push_back(assignee);
  }
  return route;
}

}  // namespace storylog
