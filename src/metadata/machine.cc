#include "metadata/machine.h"

#include "core/hash.h"

namespace storylog {

MachineId get_machine_id(const NodeRecord& node) {
  return {node.machine.empty() ? 0 : compute_hash64(node.machine), compute_hash64(node.boot_id),
          node.zone.empty() ? 0 : compute_hash64(node.zone)};
}

bool is_same_machine(const NodeRecord& left, const NodeRecord& right) {
  return is_same_machine(get_machine_id(left), get_machine_id(right));
}

std::string get_machine_name(const NodeRecord& node) {
  return node.machine.empty() ? fmt::format("boot-{:.8}", node.boot_id) : node.machine;
}

std::string describe_single_keeper_machine(const NodeRecord& keeper) {
  return fmt::format(
      "appends need keepers on two machines, but all that answer are on machine {:?}; start a keeper on another "
      "machine, correct node.machine, or, if the cluster has only one machine, set cluster.single_machine=true and no "
      "node.machine on every node",
      get_machine_name(keeper));
}

}  // namespace storylog
