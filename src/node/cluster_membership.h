// The rules by which a data directory joins the cluster that etcd holds. Both functions block, and update `identity`
// in memory and durably in `directory`.
//
// Invariant: a node that has joined a recovery never again uses an etcd that this recovery, or a later one, did not
// fill.
#pragma once

#include <string>

#include "node/data_directory.h"

namespace storylog {

// `stored` has no pending recovery, and a zero id if etcd is empty, which is kUnavailable. Returns kInvalidArgument if
// etcd is not the directory's, and kDataLoss if a recovery has finished without the directory.
Result<void> join_cluster(FileSystem& file_system, const std::string& directory, const ClusterRecord& stored,
                          NodeIdentity& identity);

// Returns whether `stored` has a pending recovery in which the node must take part.
bool is_recovery_joinable(const ClusterRecord& stored, const NodeIdentity& identity);

// Returns whether `stored` continues the history that the node knows with a recovery that has finished without it.
bool has_missed_recovery(const ClusterRecord& stored, const NodeIdentity& identity);

// `stored` has an id and a pending recovery.
Result<void> join_recovery(FileSystem& file_system, const std::string& directory, const ClusterRecord& stored,
                           NodeIdentity& identity);

}  // namespace storylog
