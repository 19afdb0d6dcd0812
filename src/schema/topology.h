// Partitions, as stored in the metadata store.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "runtime/network.h"
#include "schema/protocol/nodes.h"

namespace storylog {

struct EpochMember {
  NodeEndpoint node;
  IncarnationId incarnation;
  DiskId disk;

  STORYLOG_FIELDS((1, node), (2, incarnation), (3, disk))
};

// An activated epoch. It holds the entries after `base_index`, up to the next epoch's `base_index`.
struct EpochRecord {
  Epoch number;
  LogIndex base_index = 0;
  LogIndex checkpoint_index = 0;     // The entry that follows the carried-over ones. Committed before activation.
  std::vector<EpochMember> members;  // The first is the leader. No two share a failure domain.
  bool has_wal_progress = false;     // Its members record their log ends outside the WAL, unlike in version 0.1.0.

  STORYLOG_FIELDS((1, number), (2, base_index), (3, checkpoint_index), (4, members), (10, has_wal_progress))
};

// The balancer creates the record and changes the placement fields; keepers change the epoch fields.
// Every change is a compare-and-swap.
struct PartitionRecord {
  static constexpr uint8_t kFormatVersion = 1;

  PartitionId id;
  std::vector<NodeEndpoint> assignees;  // Three, or two on two machines. The first is the preferred leader.
  std::vector<NodeEndpoint> standbys;   // Keepers that join an epoch when only one assignee is available.
  std::vector<std::string> lost_nodes;  // Declared lost by an operator; each counts as an empty fence reply.
  Epoch last_claimed_epoch;
  std::vector<EpochRecord> epochs;  // The last is active. Empty until the first activation.
  IncarnationId claimant;           // Of `last_claimed_epoch`.
  LogIndex trim_index = 0;    // A snapshot entry below which no entry is needed. Epochs that end below it are dropped.
  Epoch accepted_loss_epoch;  // While this epoch is active, a new one may start although committed entries are lost.
  // The epoch that started after such a loss, until a coordinator has restored the partition's shards.
  Epoch unrepaired_epoch;
  uint64_t salvage_number =
      0;  // Rises with each claim while a loss is accepted, and selects an unused range of indexes.
  std::vector<std::string> replaceable_assignees;  // Another available keeper could become an assignee in their place.
  // Applies to the members of new epochs. It becomes the cluster's once no two assignees share one.
  FailureDomain failure_domain = FailureDomain::kMachine;

  STORYLOG_FIELDS((1, id), (2, assignees), (3, standbys), (4, lost_nodes), (5, last_claimed_epoch), (6, epochs),
                  (7, claimant), (8, trim_index), (20, accepted_loss_epoch), (21, unrepaired_epoch),
                  (22, salvage_number), (30, replaceable_assignees), (150, failure_domain))
};

}  // namespace storylog
