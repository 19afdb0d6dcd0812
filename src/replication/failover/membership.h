// Decisions about who belongs to a partition's epochs. No I/O.
#pragma once

#include <string_view>
#include <vector>

#include "schema/topology.h"

namespace storylog {

// Returns the active epoch, or one with number zero and no members before the first activation.
const EpochRecord& get_active_epoch(const PartitionRecord& record);

const EpochMember* find_member(const EpochRecord& epoch, std::string_view node_name);
bool contains_node(const std::vector<NodeEndpoint>& nodes, std::string_view node_name);
bool is_assignee(const PartitionRecord& record, std::string_view node_name);
bool is_declared_lost(const PartitionRecord& record, std::string_view node_name);

// Returns whether the active epoch's members are exactly the assignees.
bool has_assignee_members(const PartitionRecord& record);

// Returns each keeper once, in order of preference for membership: assignees, members of the active epoch, standbys.
std::vector<NodeEndpoint> list_eligible_keepers(const PartitionRecord& record);
// Returns whether all members of `epoch` are among those.
bool has_eligible_members(const PartitionRecord& record, const EpochRecord& epoch);

// Returns whether a new epoch may start although committed entries are lost, and whether it must assume that they are.
bool is_loss_accepted(const PartitionRecord& record);
bool is_loss_assumed(const PartitionRecord& record);

// Returns each keeper that may hold entries once: the assignees and the members of all epochs, unless declared lost.
std::vector<NodeEndpoint> list_entry_holders(const PartitionRecord& record);

struct Candidate {
  EpochMember member;
  MachineId machine;
  bool is_fallback = false;  // It joins only a leader that would otherwise be alone.
};

// Returns the members of a new epoch: `leader`, the available assignees up to three members in all, and one other
// keeper if that leaves the leader alone. `available` is in order of preference, fallbacks last, and may include the
// leader.
//
// Invariant: no two members share a `record.failure_domain`. So the two fsyncs of a commit are in two domains, and the
// loss or rollback of one domain's disks touches one member per epoch, which the fence tolerates. A member is one
// process start, so its labels cannot change during the epoch.
std::vector<EpochMember> select_members(const PartitionRecord& record, const Candidate& leader,
                                        const std::vector<Candidate>& available);

// Returns how many candidates start a failover before `node_name`. The suspected leader and non-assignees are last.
// A member with an unfinished claim does not count, because it has had its turn.
size_t get_candidate_rank(const PartitionRecord& record, std::string_view node_name);

}  // namespace storylog
