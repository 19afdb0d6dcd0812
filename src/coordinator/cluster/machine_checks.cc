#include "coordinator/cluster/machine_checks.h"

#include <algorithm>

#include "metadata/machine.h"

namespace storylog {
namespace {

using NodeList = std::vector<const NodeView*>;

NodeList list_live_nodes(const ClusterView& view, NodeRole role) {
  NodeList nodes;
  for (const auto& [name, node] : view.nodes) {
    if (node.status.node.role == role && node.status.is_live) nodes.push_back(&node);
  }
  return nodes;
}

// Returns false for fewer than two nodes, which is a problem that is reported elsewhere.
bool share_one_machine(const NodeList& nodes) {
  return nodes.size() > 1 && std::ranges::all_of(nodes, [&](const NodeView* node) {
           return is_same_machine(node->status.node, nodes.front()->status.node);
         });
}

bool share_one_zone(const NodeList& nodes) {
  return nodes.size() > 1 && std::ranges::all_of(nodes, [&](const NodeView* node) {
           return !node->status.node.zone.empty() && node->status.node.zone == nodes.front()->status.node.zone;
         });
}

bool has_archive(const NodeList& nodes) {
  return std::ranges::any_of(nodes, [](const NodeView* node) { return node->merger_status.has_archive; });
}

bool lack_second_copy_location(const NodeList& nodes) { return share_one_machine(nodes) && !has_archive(nodes); }

bool lack_second_zone(const ClusterView& view, const NodeList& nodes, NodeRole role) {
  return share_one_zone(nodes) && !has_archive(nodes) && view.get_failure_domain(role) == FailureDomain::kZone;
}

// Nodes that declare a single machine count as one machine each, which is wrong once the cluster has a second one.
std::optional<std::string> find_false_declaration(NodeList nodes) {
  const auto declaring = std::ranges::find_if(nodes, [](auto* node) { return node->status.node.is_single_machine; });
  if (declaring == nodes.end()) return std::nullopt;
  const NodeRecord& record = (*declaring)->status.node;
  const auto remote =
      std::ranges::find_if(nodes, [&](auto* node) { return node->status.node.boot_id != record.boot_id; });
  if (remote == nodes.end()) return std::nullopt;
  return fmt::format("node {} has cluster.single_machine=true, but node {} is on another machine; remove the setting",
                     record.name, (*remote)->status.node.name);
}

}  // namespace

std::optional<std::string> find_keeper_machine_problem(const ClusterView& view) {
  const NodeList keepers = list_live_nodes(view, NodeRole::kKeeper);
  if (!share_one_machine(keepers)) return std::nullopt;
  return describe_single_keeper_machine(keepers.front()->status.node);
}

std::vector<std::string> list_machine_problems(const ClusterView& view) {
  std::vector<std::string> problems;
  NodeList nodes = list_live_nodes(view, NodeRole::kMerger);
  if (lack_second_copy_location(nodes)) {
    problems.push_back(
        fmt::format("events accumulate on the keepers: merging needs mergers on two machines or an archive, but all "
                    "live mergers are on machine {:?} (see node.machine)",
                    get_machine_name(nodes.front()->status.node)));
  } else if (lack_second_zone(view, nodes, NodeRole::kMerger)) {
    problems.push_back(
        fmt::format("events accumulate on the keepers: merging needs mergers in two zones or an archive, but all "
                    "live mergers are in zone {:?}",
                    nodes.front()->status.node.zone));
  }
  std::ranges::copy(list_live_nodes(view, NodeRole::kKeeper), std::back_inserter(nodes));
  if (auto problem = find_false_declaration(std::move(nodes))) problems.push_back(std::move(*problem));
  return problems;
}

bool needs_another_assignee(const ClusterView& view, const PartitionRecord& partition) {
  if (partition.assignees.size() >= kAssigneeCount) return false;
  const FailureDomain domain = view.get_failure_domain();
  return std::ranges::any_of(view.nodes, [&](const auto& entry) {
    const NodeView& keeper = entry.second;
    return keeper.is_available_keeper() && std::ranges::none_of(partition.assignees, [&](const NodeEndpoint& assignee) {
             const NodeView* node = view.find_node(assignee.name);
             return node != nullptr && share_failure_domain(domain, node->status.node, keeper.status.node);
           });
  });
}

Result<void> validate_remaining_machines(const ClusterView& view, const NodeRecord& node) {
  NodeList nodes = list_live_nodes(view, node.role);
  std::erase_if(nodes, [&](const NodeView* other) {
    return other->status.node.name == node.name || other->status.state != NodeState::kActive;
  });
  if (node.role == NodeRole::kCoordinator) return {};
  if (lack_second_zone(view, nodes, node.role)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "draining node {:?} would leave all live and active {}s in zone {:?}; two copies need two zones",
                      node.name, get_role_name(node.role), nodes.front()->status.node.zone);
  }
  if (!lack_second_copy_location(nodes)) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "draining node {:?} would leave all live and active {}s on machine {:?}; two copies need two machines", node.name,
      get_role_name(node.role), get_machine_name(nodes.front()->status.node));
}

}  // namespace storylog
