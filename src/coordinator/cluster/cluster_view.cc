#include "coordinator/cluster/cluster_view.h"

#include <algorithm>

namespace storylog {

const NodeView* ClusterView::find_node(std::string_view name) const {
  const auto entry = nodes.find(name);
  return entry == nodes.end() ? nullptr : &entry->second;
}

NodeRecordList ClusterView::list_node_records() const {
  NodeRecordList records;
  records.reserve(nodes.size());
  for (const auto& [name, node] : nodes) records.push_back(&node.status.node);
  return records;
}

FailureDomain ClusterView::get_failure_domain(NodeRole role) const {
  const bool is_zone_established = std::ranges::any_of(
      partitions, [](const auto& entry) { return entry.second.failure_domain == FailureDomain::kZone; });
  return select_failure_domain(list_node_records(), role,
                               is_zone_established ? FailureDomain::kZone : FailureDomain::kMachine);
}

bool ClusterView::is_live(std::string_view name) const {
  const NodeView* node = find_node(name);
  return node != nullptr && node->status.is_live;
}

bool ClusterView::has_stalled_disk(const NodeView& node) const {
  constexpr Duration kMaxWriteDelay = 3s;
  constexpr int kSlownessFactor = 4;
  const Duration delay = node.merger_status.write_delay;
  return delay > kMaxWriteDelay && std::ranges::any_of(nodes, [&](const auto& entry) {
           const NodeView& peer = entry.second;
           return peer.status.node.role == NodeRole::kMerger && peer.status.is_live &&
                  kSlownessFactor * peer.merger_status.write_delay < delay;
         });
}

bool ClusterView::has_live_leader(const PartitionRecord& partition) const {
  if (partition.epochs.empty()) return false;
  const EpochMember& leader = partition.epochs.back().members.front();
  const NodeView* node = find_node(leader.node.name);
  return node != nullptr && node->status.is_live && node->status.node.incarnation == leader.incarnation;
}

const PartitionLoad* ClusterView::find_leader_load(const PartitionRecord& partition) const {
  if (!has_live_leader(partition)) return nullptr;
  const std::vector<PartitionLoad>& loads =
      find_node(partition.epochs.back().members.front().node.name)->load.partitions;
  const auto load = std::ranges::find(loads, partition.id, &PartitionLoad::partition);
  return load == loads.end() ? nullptr : &*load;
}

bool ClusterView::is_caught_up(const PartitionRecord& partition, std::string_view keeper_name) const {
  const NodeView* keeper = find_node(keeper_name);
  const EpochRecord& epoch = get_active_epoch(partition);
  if (keeper == nullptr || find_member(epoch, keeper_name) == nullptr) return false;
  return std::ranges::any_of(keeper->load.partitions, [&](const auto& replica) {
    return replica.partition == partition.id && replica.epoch == epoch.number && replica.is_caught_up;
  });
}

bool ClusterView::is_drained(const NodeView& node) const {
  if (node.status.state != NodeState::kDraining) return false;
  if (node.status.node.role == NodeRole::kMerger) {
    const MergerStatus& report = node.merger_status;
    // A cancellation clears the record, so a report from before the recording belongs to the same drain.
    if (node.is_drain_recorded) return report.is_drained || !node.status.is_live;
    return report.is_drained && report.drain_revision == node.state_revision;
  }
  const std::string& keeper_name = node.status.node.name;
  return std::ranges::all_of(partitions, [&](const auto& entry) {
    const PartitionRecord& partition = entry.second;
    if (contains_node(partition.assignees, keeper_name) || contains_node(partition.standbys, keeper_name)) return false;
    const auto has_keeper = [&](const EpochRecord& epoch) { return find_member(epoch, keeper_name) != nullptr; };
    if (std::ranges::none_of(partition.epochs, has_keeper)) return true;
    const auto has_log = [&](const NodeEndpoint& assignee) { return is_caught_up(partition, assignee.name); };
    return !has_keeper(partition.epochs.back()) && std::ranges::count_if(partition.assignees, has_log) >= 2;
  });
}

}  // namespace storylog
