#pragma once

#include <vector>

#include "coordinator/cluster/cluster_view.h"

namespace storylog {

// Returns up to `max_count` new or changed PartitionRecords that bring `view` closer to this placement: each keeper
// is the preferred leader of one partition and an assignee of three, a partition's assignees are in different zones,
// few pairs of keepers share a partition, and no assignee is draining, removed, or absent or excluded for
// `replace_after`. A slow keeper leaves its partition to a follower. No change puts two assignees in one failure
// domain: with two domains a partition has two assignees, and with one none is created.
//
// A partition changes by at most one assignee, and only while it has a live leader and its other assignees have caught
// up.
std::vector<PartitionRecord> plan_partitions(const ClusterView& view, Duration replace_after, size_t max_count);

}  // namespace storylog
