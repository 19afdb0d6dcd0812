#include "coordinator/cluster/cluster_status.h"

#include <algorithm>
#include <map>

#include "coordinator/cluster/machine_checks.h"
#include "metadata/machine.h"

namespace storylog {
namespace {

RoleStatus& get_role_status(ClusterStatus& status, NodeRole role) {
  if (role == NodeRole::kKeeper) return status.keepers;
  return role == NodeRole::kMerger ? status.mergers : status.coordinators;
}

uint64_t sum_partition_rates(const KeeperLoad& load, uint64_t AppendLoad::*rate) {
  uint64_t sum = 0;
  for (const PartitionLoad& partition : load.partitions) sum += partition.load.*rate;
  return sum;
}

void check_node(const NodeView& node, ClusterStatus& status) {
  const NodeRecord& record = node.status.node;
  RoleStatus& role_status = get_role_status(status, record.role);
  ++role_status.registered_count;
  if (node.status.is_live) {
    ++role_status.live_count;
  } else if (node.merger_status.write_delay > 0s) {
    status.problems.push_back(
        fmt::format("node {} is excluded: a write to its disk has been pending for {}", record.name,
                    Duration(std::chrono::floor<std::chrono::seconds>(node.merger_status.write_delay))));
  } else {
    status.problems.push_back(fmt::format("node {} does not answer at {}", record.name, record.address));
  }
  if (!node.load.back_pressure_cause.empty()) {
    status.problems.push_back(fmt::format("node {} {}: {}", record.name,
                                          node.is_excluded() ? "is excluded" : "refuses appends",
                                          node.load.back_pressure_cause));
  } else if (!node.load.refused_sources.empty()) {
    status.problems.push_back(
        fmt::format("node {} refuses appends to {}, whose unpublished events exceed their share of its disk or memory",
                    record.name, fmt::join(node.load.refused_sources, ", ")));
  }
}

void check_merged_tier(const ClusterView& view, ClusterStatus& status) {
  if (status.mergers.registered_count == 0) return;  // A cluster may keep all events on its keepers.
  const auto can_archive = [](const auto& entry) {
    return entry.second.status.is_live && entry.second.merger_status.has_archive;
  };
  if (status.mergers.live_count >= 2 || std::ranges::any_of(view.nodes, can_archive)) return;
  status.problems.emplace_back(
      "events accumulate on the keepers: merging needs two live mergers, or one with an archive");
}

void check_partition(const ClusterView& view, const PartitionRecord& partition, ClusterStatus& status) {
  const auto report_problem = [&](const std::string& problem) {
    status.problems.push_back(fmt::format("partition {} {}", partition.id, problem));
    status.is_ready = false;
  };
  if (!view.has_live_leader(partition)) return report_problem("has no live leader");
  if (needs_another_assignee(view, partition)) report_problem("needs another assignee");
  for (const NodeEndpoint& assignee : partition.assignees) {
    if (view.is_live(assignee.name) && !view.is_caught_up(partition, assignee.name))
      report_problem("is not caught up on " + assignee.name);
  }
  // An entry may be committed on any two members, so a member that is no live assignee must have its copy too.
  for (const EpochMember& member : partition.epochs.back().members) {
    const std::string& name = member.node.name;
    const bool is_checked =
        view.is_live(name) ? contains_node(partition.assignees, name) : view.find_node(name) != nullptr;
    if (!is_checked && !view.is_caught_up(partition, name))
      status.problems.push_back(fmt::format("partition {} has lost its copy on {}", partition.id, name));
  }
}

std::string get_state_name(const ClusterView& view, const NodeView& node) {
  if (node.status.state == NodeState::kActive) return "active";
  return view.is_drained(node) ? "drained" : "draining";
}

}  // namespace

ClusterStatus compute_cluster_status(const ClusterView& view) {
  ClusterStatus status{.partition_count = static_cast<uint32_t>(view.partitions.size())};
  size_t available_keeper_count = 0;
  for (const auto& [name, node] : view.nodes) {
    check_node(node, status);
    status.events_per_second += sum_partition_rates(node.load, &AppendLoad::events_per_second);
    status.bytes_per_second += sum_partition_rates(node.load, &AppendLoad::bytes_per_second);
    status.max_clock_error = std::max(status.max_clock_error, node.load.clock_error);
    if (node.is_available_keeper()) ++available_keeper_count;
  }
  if (status.keepers.live_count < kMinAssigneeCount) {
    status.problems.push_back(
        fmt::format("appends need {} live keepers; the cluster has {}", kMinAssigneeCount, status.keepers.live_count));
  } else if (const std::optional<std::string> problem = find_keeper_machine_problem(view)) {
    status.problems.push_back(*problem);
  } else {
    status.is_ready = view.partitions.size() >= available_keeper_count;
    if (!status.is_ready) status.problems.emplace_back("a keeper has no partition yet");
  }
  for (const auto& [id, partition] : view.partitions) check_partition(view, partition, status);
  std::ranges::copy(list_machine_problems(view), std::back_inserter(status.problems));
  check_merged_tier(view, status);
  const auto is_table_full = [&](const auto& entry) {
    const PartitionLoad* load = view.find_leader_load(entry.second);
    return load != nullptr && load->is_table_nearly_full;
  };
  if (!view.partitions.empty() && std::ranges::all_of(view.partitions, is_table_full))
    status.problems.emplace_back("no story can be created, because the shard tables are full; add keepers");
  return status;
}

std::vector<NodeDescription> describe_nodes(const ClusterView& view) {
  std::map<std::string_view, uint32_t> assignee_counts;
  std::map<std::string_view, uint32_t> leader_counts;
  for (const auto& [id, partition] : view.partitions) {
    for (const NodeEndpoint& assignee : partition.assignees) ++assignee_counts[assignee.name];
    if (!partition.epochs.empty()) ++leader_counts[partition.epochs.back().members.front().node.name];
  }
  std::vector<NodeDescription> descriptions;
  for (const auto& [name, node] : view.nodes) {
    const NodeRecord& record = node.status.node;
    descriptions.push_back({.name = name,
                            .role = std::string(get_role_name(record.role)),
                            .state = get_state_name(view, node),
                            .is_live = node.status.is_live,
                            .address = record.address,
                            .zone = record.zone,
                            .machine = get_machine_name(record),
                            .partition_count = assignee_counts[name],
                            .led_partition_count = leader_counts[name],
                            .utilization = node.load.own_utilization,
                            .events_per_second = sum_partition_rates(node.load, &AppendLoad::events_per_second),
                            .clock_error = node.load.clock_error});
  }
  return descriptions;
}

}  // namespace storylog
