#include "node/cluster_membership.h"

#include <algorithm>

#include "core/format.h"

namespace storylog {
namespace {

Result<void> check_cluster_id(const std::string& directory, ClusterId stored, const NodeIdentity& identity) {
  if (!identity.cluster || identity.cluster == stored) return {};
  // An empty etcd is no permanent refusal: a node that is restarted joins the recovery.
  return make_error(stored ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                    "data directory {:?} belongs to cluster {:016x}, but etcd holds {}; check the etcd endpoints and "
                    "key prefix, or rebuild a lost etcd with `storylog recover` (`storylog local recover`)",
                    directory, identity.cluster, stored ? fmt::format("cluster {:016x}", stored) : "no cluster");
}

Error make_superseded_error(const std::string& directory) {
  return make_error(ErrorCode::kInvalidArgument,
                    "refusing etcd: it predates the last `storylog recover` of data directory {:?}; use the recovered "
                    "etcd, or recover into an empty one",
                    directory);
}

bool has_joined(const NodeIdentity& identity, RecoveryId recovery) {
  return std::ranges::count(identity.recoveries, recovery) > 0;
}

Result<void> update_identity(FileSystem& file_system, const std::string& directory, ClusterId cluster,
                             const std::vector<RecoveryId>& recoveries, NodeIdentity& identity) {
  identity.cluster = cluster;
  identity.recoveries = recoveries;
  return write_node_identity(file_system, directory, identity);
}

}  // namespace

Result<void> join_cluster(FileSystem& file_system, const std::string& directory, const ClusterRecord& stored,
                          NodeIdentity& identity) {
  if (auto same = check_cluster_id(directory, stored.id, identity); !same) return same;
  const RecoveryId recovery = stored.get_last_recovery();
  const bool has_other_recovery =
      identity.cluster && recovery != (identity.recoveries.empty() ? RecoveryId() : identity.recoveries.back());
  if (has_other_recovery && (!recovery || has_joined(identity, recovery))) return make_superseded_error(directory);
  if (has_other_recovery || std::ranges::count(stored.outdated_disks, identity.disk) > 0) {
    return make_error(ErrorCode::kDataLoss,
                      "etcd was recovered without data directory {:?}; start the node with an empty data directory",
                      directory);
  }
  return update_identity(file_system, directory, stored.id, stored.recoveries, identity);
}

bool is_recovery_joinable(const ClusterRecord& stored, const NodeIdentity& identity) {
  return stored.pending_recovery && (!stored.id || !identity.cluster || stored.id == identity.cluster) &&
         (!has_joined(identity, *stored.pending_recovery) || identity.recoveries.back() == stored.pending_recovery);
}

bool has_missed_recovery(const ClusterRecord& stored, const NodeIdentity& identity) {
  return !stored.pending_recovery && stored.id == identity.cluster &&
         stored.recoveries.size() > identity.recoveries.size() &&
         std::equal(identity.recoveries.begin(), identity.recoveries.end(), stored.recoveries.begin());
}

Result<void> join_recovery(FileSystem& file_system, const std::string& directory, const ClusterRecord& stored,
                           NodeIdentity& identity) {
  if (auto same = check_cluster_id(directory, stored.id, identity); !same) return same;
  if (!is_recovery_joinable(stored, identity)) return make_superseded_error(directory);
  std::vector<RecoveryId> recoveries = identity.recoveries;
  if (!has_joined(identity, *stored.pending_recovery)) recoveries.push_back(*stored.pending_recovery);
  const Result<void> updated = update_identity(file_system, directory, stored.id, recoveries, identity);
  return updated ? write_known_revisions(file_system, directory, {}) : updated;  // They start over.
}

}  // namespace storylog
