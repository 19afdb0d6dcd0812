// Whether the cluster has enough machines for two copies of its data. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/cluster/cluster_view.h"

namespace storylog {

// Returns why no partition can commit, if there are several live keepers and all of them share a machine.
std::optional<std::string> find_keeper_machine_problem(const ClusterView& view);

// Returns the other problems: mergers that can store no second copy, and a false declaration of a single machine.
std::vector<std::string> list_machine_problems(const ClusterView& view);

// Returns whether `partition` lacks an assignee that an available keeper in a further failure domain could be.
bool needs_another_assignee(const ClusterView& view, const PartitionRecord& partition);

// Returns kInvalidArgument if the other live and active nodes of the role could not hold two copies without `node`.
Result<void> validate_remaining_machines(const ClusterView& view, const NodeRecord& node);

}  // namespace storylog
