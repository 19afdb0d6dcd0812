// Decides which nodes share a machine.
#pragma once

#include <string>

#include "schema/topology.h"

namespace storylog {

MachineId get_machine_id(const NodeRecord& node);

// Labels decide if both nodes have one. Otherwise the kernel's boot id does, which a host shares with its containers
// but not with its clones. A reboot changes it, so the answer is exact only for processes that run at the same time:
// whoever counts copies must write to the incarnations whose records it compared.
inline bool is_same_machine(const MachineId& left, const MachineId& right) {
  if (left.label_hash != 0 && right.label_hash != 0) return left.label_hash == right.label_hash;
  return left.boot_id_hash == right.boot_id_hash;
}

bool is_same_machine(const NodeRecord& left, const NodeRecord& right);

// Returns the node's label, or a name derived from its boot id.
std::string get_machine_name(const NodeRecord& node);

// Explains why appends are refused while every live keeper shares the machine of `keeper`.
std::string describe_single_keeper_machine(const NodeRecord& keeper);

}  // namespace storylog
