// Decides where the copies of anything go: partitions and their epoch records, merged files, id indexes and mirrors.
//
// Invariant: two copies count as two only if they share no failure domain. No I/O.
#pragma once

#include <vector>

#include "metadata/machine.h"

namespace storylog {

using NodeRecordList = std::vector<const NodeRecord*>;

// A partition needs three zones to keep two members through the loss of one.
constexpr size_t kMinZoneCount = 3;

// Returns the number of zones among the `nodes` with `role`, or zero if one of them has no zone.
size_t count_zones(const NodeRecordList& nodes, NodeRole role);

// Returns the domain that the copies on `role` must not share. It is kZone if the keepers have kMinZoneCount zones, and
// for mergers only if they have two. `nodes` are all registered ones, so that no failure changes the result.
//
// If `established_domain` is kZone, the keepers keep it until none of them has a zone, so that no removal or addition
// lowers the guarantee. Mergers then need two zones among those that have one.
FailureDomain select_failure_domain(const NodeRecordList& nodes, NodeRole role = NodeRole::kKeeper,
                                    FailureDomain established_domain = FailureDomain::kMachine);

// Nodes on one machine fail together whatever their zones are.
inline bool share_failure_domain(FailureDomain domain, const MachineId& left, const MachineId& right) {
  return is_same_machine(left, right) ||
         (domain == FailureDomain::kZone && left.zone_hash != 0 && left.zone_hash == right.zone_hash);
}

bool share_failure_domain(FailureDomain domain, const NodeRecord& left, const NodeRecord& right);

// Returns whether some two of `machines` share no `domain`.
bool has_two_failure_domains(FailureDomain domain, const std::vector<MachineId>& machines);

// Returns up to `max_count` of `candidates`, which are in order of preference, such that no two share a `domain`. The
// first candidate is always chosen. With kMachine, a candidate in a further zone still precedes the others.
NodeRecordList place_copies(FailureDomain domain, const NodeRecordList& candidates, size_t max_count);

}  // namespace storylog
