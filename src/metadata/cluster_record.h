#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"

namespace storylog {

// The format version of the records that every release reads first: in etcd, in a data directory and in a metadata
// mirror. It excludes release 0.4.0 and older ones. Later releases are excluded by ClusterRecord::version.
constexpr uint8_t kDataVersion = 4;

constexpr const char* kClusterKey = "cluster";
// No node uses an etcd that has this key.
constexpr const char* kRolledBackKey = "rolled_back";

// What a recovery has changed because its copy of the metadata may have been outdated.
struct RecoveryAdjustments {
  uint64_t revoked_token_count = 0;
  uint64_t removed_retention_count = 0;
  uint64_t suspended_retention_count = 0;
  uint64_t kept_token_count = 0;  // Valid only because of --keep-tokens.

  STORYLOG_FIELDS((1, revoked_token_count), (2, removed_retention_count), (3, suspended_retention_count),
                  (4, kept_token_count))
};

// The value of kClusterKey. A node uses only an etcd whose record equals the one in its data directory, so a recovery
// makes every earlier etcd unusable.
struct ClusterRecord {
  static constexpr uint8_t kFormatVersion = kDataVersion;

  ClusterId id;
  // The recoveries that the cluster's nodes have joined, finished or not. The last one filled this etcd. Their count is
  // the generation of the metadata; revisions are comparable only within one generation.
  std::vector<RecoveryId> recoveries;
  // Set while that recovery is unfinished, and `recoveries` empty. `id` is then zero until a node or the archive has
  // supplied it.
  std::optional<RecoveryId> pending_recovery;
  // The last recovery that found no registered node's disk. The original cluster may still be running beside it.
  RecoveryId last_restore;
  std::optional<RecoveryAdjustments> adjustments;  // Of the last recovery.
  std::vector<DiskId> outdated_disks;              // They joined a recovery after they had missed an earlier one.
  // Only `storylog upgrade finalize` raises it. A node that does not support it refuses to run.
  ClusterVersion version = kFirstClusterVersion;

  // Returns zero for the original metadata.
  RecoveryId get_last_recovery() const { return recoveries.empty() ? RecoveryId() : recoveries.back(); }
  // Returns the id by which peers address the cluster. Stored data has `id`, which a restore preserves.
  ClusterId get_wire_id() const { return {id.value ^ last_restore.value}; }

  STORYLOG_FIELDS((1, id), (2, recoveries), (3, pending_recovery), (4, last_restore), (5, adjustments),
                  (6, outdated_disks), (95, version))
};

// Returns the key of the archive object whose existence means that a later recovery has replaced the metadata that
// `recovery` produced; zero stands for the original metadata. It stops the mergers that took no part in that recovery.
inline std::string make_superseded_marker_key(RecoveryId recovery) {
  return fmt::format("superseded/{:016x}", recovery);
}

}  // namespace storylog
