#include "metadata/placement.h"

#include <algorithm>
#include <set>

namespace storylog {
namespace {

// An empty element stands for the nodes without a zone.
std::set<std::string_view> list_zones(const NodeRecordList& nodes, NodeRole role) {
  std::set<std::string_view> zones;
  for (const NodeRecord* node : nodes) {
    if (node->role == role) zones.insert(node->zone);
  }
  return zones;
}

size_t count_named_zones(const NodeRecordList& nodes, NodeRole role) {
  const std::set<std::string_view> zones = list_zones(nodes, role);
  return zones.size() - zones.count("");
}

}  // namespace

size_t count_zones(const NodeRecordList& nodes, NodeRole role) {
  const std::set<std::string_view> zones = list_zones(nodes, role);
  return zones.contains("") ? 0 : zones.size();
}

FailureDomain select_failure_domain(const NodeRecordList& nodes, NodeRole role, FailureDomain established_domain) {
  const bool is_established = established_domain == FailureDomain::kZone;
  const auto count_role_zones = is_established ? count_named_zones : count_zones;
  const bool has_zones = count_role_zones(nodes, NodeRole::kKeeper) >= (is_established ? 1 : kMinZoneCount) &&
                         (role != NodeRole::kMerger || count_role_zones(nodes, role) >= 2);
  return has_zones ? FailureDomain::kZone : FailureDomain::kMachine;
}

bool share_failure_domain(FailureDomain domain, const NodeRecord& left, const NodeRecord& right) {
  return share_failure_domain(domain, get_machine_id(left), get_machine_id(right));
}

bool has_two_failure_domains(FailureDomain domain, const std::vector<MachineId>& machines) {
  return std::ranges::any_of(
      machines, [&](const MachineId& machine) { return !share_failure_domain(domain, machine, machines.front()); });
}

NodeRecordList place_copies(FailureDomain domain, const NodeRecordList& candidates, size_t max_count) {
  NodeRecordList chosen;
  const auto add_candidates = [&](FailureDomain avoided_domain) {
    for (const NodeRecord* candidate : candidates) {
      if (chosen.size() == max_count) return;
      const auto is_shared = [&](const NodeRecord* node) {
        return share_failure_domain(avoided_domain, *node, *candidate);
      };
      if (std::ranges::none_of(chosen, is_shared)) chosen.push_back(candidate);
    }
  };
  add_candidates(FailureDomain::kZone);
  if (domain == FailureDomain::kMachine) add_candidates(domain);
  return chosen;
}

}  // namespace storylog
