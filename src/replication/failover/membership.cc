#include "replication/failover/membership.h"

#include <algorithm>

#include "metadata/placement.h"

namespace storylog {
namespace {

constexpr size_t kMaxMemberCount = 3;

// An epoch keeps the addresses that its members had; the balancer updates those of assignees and standbys.
void add_keeper(std::vector<NodeEndpoint>& keepers, const PartitionRecord& record, const NodeEndpoint& node) {
  if (contains_node(keepers, node.name)) return;
  const auto standby = std::ranges::find(record.standbys, node.name, &NodeEndpoint::name);
  keepers.push_back(standby != record.standbys.end() ? *standby : node);
}

}  // namespace

const EpochRecord& get_active_epoch(const PartitionRecord& record) {
  static const EpochRecord kNoEpoch;
  return record.epochs.empty() ? kNoEpoch : record.epochs.back();
}

const EpochMember* find_member(const EpochRecord& epoch, std::string_view node_name) {
  const auto iterator =
      std::ranges::find_if(epoch.members, [&](const EpochMember& member) { return member.node.name == node_name; });
  return iterator == epoch.members.end() ? nullptr : &*iterator;
}

bool contains_node(const std::vector<NodeEndpoint>& nodes, std::string_view node_name) {
  return std::ranges::count(nodes, node_name, &NodeEndpoint::name) > 0;
}

bool is_assignee(const PartitionRecord& record, std::string_view node_name) {
  return contains_node(record.assignees, node_name);
}

bool is_declared_lost(const PartitionRecord& record, std::string_view node_name) {
  return std::ranges::count(record.lost_nodes, node_name) > 0;
}

bool has_assignee_members(const PartitionRecord& record) {
  const std::vector<EpochMember>& members = get_active_epoch(record).members;
  return members.size() == record.assignees.size() &&
         std::ranges::all_of(members, [&](const EpochMember& member) { return is_assignee(record, member.node.name); });
}

std::vector<NodeEndpoint> list_eligible_keepers(const PartitionRecord& record) {
  std::vector<NodeEndpoint> keepers = record.assignees;
  for (const EpochMember& member : get_active_epoch(record).members) add_keeper(keepers, record, member.node);
  for (const NodeEndpoint& standby : record.standbys) add_keeper(keepers, record, standby);
  return keepers;
}

bool has_eligible_members(const PartitionRecord& record, const EpochRecord& epoch) {
  const std::vector<NodeEndpoint> keepers = list_eligible_keepers(record);
  return std::ranges::all_of(epoch.members,
                             [&](const EpochMember& member) { return contains_node(keepers, member.node.name); });
}

bool is_loss_accepted(const PartitionRecord& record) {
  return !record.epochs.empty() && record.accepted_loss_epoch == record.epochs.back().number;
}

bool is_loss_assumed(const PartitionRecord& record) {
  return is_loss_accepted(record) && record.unrepaired_epoch == record.accepted_loss_epoch;
}

std::vector<NodeEndpoint> list_entry_holders(const PartitionRecord& record) {
  std::vector<NodeEndpoint> keepers = record.assignees;
  for (const EpochRecord& epoch : record.epochs) {
    for (const EpochMember& member : epoch.members) add_keeper(keepers, record, member.node);
  }
  std::erase_if(keepers, [&](const NodeEndpoint& keeper) { return is_declared_lost(record, keeper.name); });
  return keepers;
}

std::vector<EpochMember> select_members(const PartitionRecord& record, const Candidate& leader,
                                        const std::vector<Candidate>& available) {
  std::vector<EpochMember> members = {leader.member};
  std::vector<MachineId> machines = {leader.machine};
  for (const Candidate& keeper : available) {
    const auto is_shared = [&](const MachineId& machine) {
      return share_failure_domain(record.failure_domain, machine, keeper.machine);
    };
    if (members.size() == kMaxMemberCount || std::ranges::any_of(machines, is_shared)) continue;
    // Another process with this keeper's name may answer at its former address.
    if (keeper.member.node.name == leader.member.node.name) continue;
    if ((keeper.is_fallback || !is_assignee(record, keeper.member.node.name)) && members.size() > 1) continue;
    members.push_back(keeper.member);
    machines.push_back(keeper.machine);
  }
  return members;
}

size_t get_candidate_rank(const PartitionRecord& record, std::string_view node_name) {
  const std::vector<EpochMember>& members = get_active_epoch(record).members;
  size_t rank = 0;
  for (const NodeEndpoint& assignee : record.assignees) {
    if (!members.empty() && members.front().node.name == assignee.name) continue;
    if (assignee.name == node_name) break;
    const EpochMember* member = find_member(get_active_epoch(record), assignee.name);
    if (member == nullptr || member->incarnation != record.claimant) ++rank;
  }
  return rank;
}

}  // namespace storylog
