#pragma once

#include <vector>

#include "coordinator/cluster/cluster_view.h"

namespace storylog {

// Returns up to `max_count` new or changed PartitionRecords that bring `view` closer to this placement: each keeper
// is the preferred leader of one partition and a home of three, a partition's homes are in different zones, few pairs
// of keepers share a partition, and no home is draining, removed, or absent or excluded for `replace_after`. A slow
// keeper leaves its partition to a follower. No change puts two homes in one failure domain: with two domains a
// partition has two homes, and with one none is created.
//
// A partition changes by at most one home, and only while it has a live leader and its other homes have caught up.
std::vector<PartitionRecord> plan_partitions(const ClusterView& view, Duration replace_after, size_t max_count);

}  // namespace storylog
