#include "coordinator/cluster/zone_checks.h"

#include <algorithm>

#include "metadata/placement.h"

namespace storylog {
namespace {

std::string_view get_host(std::string_view address) { return address.substr(0, address.rfind(':')); }

// Returns the zone of the nodes on the host of `endpoint`, or an empty string unless there is exactly one.
std::string find_host_zone(const NodeRecordList& nodes, const Address& endpoint) {
  std::set<std::string> zones;
  for (const NodeRecord* node : nodes) {
    if (get_host(node->address) == get_host(endpoint)) zones.insert(node->zone);
  }
  return zones.size() == 1 ? *zones.begin() : "";
}

// Returns whether etcd keeps its quorum through the loss of any zone.
bool check_etcd(const NodeRecordList& nodes, const CoordinatorOptions& options, size_t member_count,
                std::vector<std::string>& problems) {
  std::vector<std::string> zones = options.etcd_zones;
  if (member_count == 0) member_count = zones.empty() ? options.etcd_endpoints.size() : zones.size();
  if (!zones.empty() && zones.size() != member_count) {
    problems.push_back(
        fmt::format("etcd.zones has {} elements, but etcd has {} voting members", zones.size(), member_count));
    return false;
  }
  if (member_count == 1) return false;
  if (zones.empty() && options.etcd_endpoints.size() == member_count) {
    for (const Address& endpoint : options.etcd_endpoints) zones.push_back(find_host_zone(nodes, endpoint));
  }
  size_t known_count = 0;
  size_t max_zone_member_count = 0;
  for (const std::string& zone : zones) {
    if (zone.empty()) continue;
    ++known_count;
    const size_t zone_member_count = std::ranges::count(zones, zone);
    max_zone_member_count = std::max(max_zone_member_count, zone_member_count);
    if (2 * zone_member_count < member_count) continue;
    problems.push_back(fmt::format("etcd loses its quorum with zone {:?}, which has {} of its {} members", zone,
                                   zone_member_count, member_count));
    return false;
  }
  return 2 * (max_zone_member_count + member_count - known_count) < member_count;
}

// Returns whether an active node with `role` remains after the loss of any zone, or the cluster has none.
bool check_role(const ClusterView& view, NodeRole role, std::vector<std::string>& problems) {
  NodeRecordList nodes;
  for (const auto& [name, node] : view.nodes) {
    if (node.status.node.role == role && node.status.state == NodeState::kActive) nodes.push_back(&node.status.node);
  }
  if (count_zones(nodes, role) != 1) return true;
  if (nodes.size() > 1) {
    problems.push_back(fmt::format("all active {}s are in zone {:?}; start one in another zone", get_role_name(role),
                                   nodes.front()->zone));
  }
  return false;
}

bool is_in_three_zones(const ClusterView& view, const PartitionRecord& partition) {
  std::set<std::string_view> zones;
  for (const NodeEndpoint& assignee : partition.assignees) {
    if (const NodeView* node = view.find_node(assignee.name)) zones.insert(node->status.node.zone);
  }
  return partition.failure_domain == FailureDomain::kZone && zones.size() >= kMinZoneCount;
}

void check_partitions(const ClusterView& view, std::vector<std::string>& problems) {
  const auto count =
      std::ranges::count_if(view.partitions, [&](const auto& entry) { return !is_in_three_zones(view, entry.second); });
  if (count == 0) return;
  problems.push_back(fmt::format(
      "{} partitions are not in three zones yet; each zone needs active keepers that are not overloaded", count));
}

}  // namespace

ZoneAssessment assess_zones(const ClusterView& view, const CoordinatorOptions& options, size_t etcd_member_count) {
  const NodeRecordList nodes = view.list_node_records();
  const auto lacks_zone = [](const NodeRecord* node) { return node->zone.empty(); };
  if (std::ranges::all_of(nodes, lacks_zone)) return {};
  if (const auto node = std::ranges::find_if(nodes, lacks_zone); node != nodes.end()) {
    return {{fmt::format("{} nodes, such as {}, have no node.zone, although others have one",
                         std::ranges::count_if(nodes, lacks_zone), (*node)->name)}};
  }
  if (const size_t zone_count = count_zones(nodes, NodeRole::kKeeper); zone_count < kMinZoneCount) {
    return {{fmt::format(
        "the loss of a zone would {}: the keepers need {} zones, and have {}; add keepers in further "
        "zones, or remove node.zone from every node",
        view.get_failure_domain() == FailureDomain::kZone ? "stop appends" : "lose data", kMinZoneCount, zone_count)}};
  }
  ZoneAssessment assessment;
  check_partitions(view, assessment.problems);
  const bool keeps_merger = check_role(view, NodeRole::kMerger, assessment.problems);
  const bool keeps_coordinator = check_role(view, NodeRole::kCoordinator, assessment.problems);
  const bool keeps_etcd = check_etcd(nodes, options, etcd_member_count, assessment.problems);
  assessment.tolerates_zone_loss = assessment.problems.empty() && keeps_merger && keeps_coordinator && keeps_etcd;
  return assessment;
}

}  // namespace storylog
