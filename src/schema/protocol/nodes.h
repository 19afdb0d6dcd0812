// Nodes and partitions, as shown to clients.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "runtime/network.h"

namespace storylog {

enum class NodeRole : uint8_t { kKeeper = 1, kMerger = 2, kCoordinator = 3 };

constexpr std::string_view get_role_name(NodeRole role) {
  if (role == NodeRole::kKeeper) return "keeper";
  return role == NodeRole::kMerger ? "merger" : "coordinator";
}

// One start of one node. The node writes it at start-up.
struct NodeRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string name;
  Address address;
  NodeRole role = NodeRole::kKeeper;
  std::string zone;     // Empty if unlabelled.
  std::string machine;  // Empty if unlabelled. See is_same_machine.
  IncarnationId incarnation;
  DiskId disk;
  std::string boot_id;             // Of the kernel.
  bool is_single_machine = false;  // `machine` is the node's name because of cluster.single_machine.
  // The cluster versions that the node's release supports. Zero for release 0.4.0 and older ones.
  ClusterVersion oldest_version = 0;
  ClusterVersion newest_version = 0;

  // Field 6 is reserved: version 0.1.0 stored a core count in it.
  STORYLOG_FIELDS((1, name), (2, address), (3, role), (4, zone), (5, machine), (7, incarnation), (8, disk),
                  (9, boot_id), (10, is_single_machine), (95, oldest_version), (96, newest_version))
};

// What may fail as a whole, with its disks. See metadata/placement.h.
enum class FailureDomain : uint8_t { kMachine = 0, kZone = 1 };

// Identifies the machine of a NodeRecord, and its zone.
struct MachineId {
  uint64_t label_hash = 0;  // Zero if the node is unlabelled.
  uint64_t boot_id_hash = 0;
  uint64_t zone_hash = 0;  // Zero if the node has no zone.

  STORYLOG_FIELDS((1, label_hash), (2, boot_id_hash), (150, zone_hash))
};

// Where to find a partition. A stale route is always safe.
struct PartitionRoute {
  PartitionId partition;
  Epoch epoch;                        // Of two routes, the one with the higher epoch is newer.
  std::vector<NodeEndpoint> keepers;  // The leader, the other members, then the assignees that are not members.
  uint32_t member_count = 0;
  ClusterId cluster;  // Only coordinators set it.

  STORYLOG_FIELDS((1, partition), (2, epoch), (3, keepers), (4, member_count), (5, cluster))
};

}  // namespace storylog
