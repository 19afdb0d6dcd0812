#pragma once

#include <string>

#include "metadata/cluster_record.h"
#include "metadata/guarded_store.h"
#include "rpc/rpc_server.h"
#include "runtime/callback_scope.h"
#include "schema/upgrade_messages.h"

namespace storylog {

// Returns kIncompatibleVersion unless a node that supports `supported` can run in a cluster of `version`.
Result<void> validate_cluster_version(ClusterVersion version, VersionRange supported);

// Keeps the version of a node's runtime and metadata store at that of the ClusterRecord, and serves GetVersionsRequest.
//
// Invariant: the version is one that the record has had, and never decreases. The store's guard compares the record in
// every request, so no read returns content of a version that the node has not adopted.
class VersionTracker {
 public:
  // The arguments must outlive the tracker. `cluster` has a supported version. Without a store, the version is fixed.
  VersionTracker(Runtime& runtime, RpcServer& server, GuardedStore* store, std::string node_name,
                 ClusterRecord cluster);

  // Implements MetadataGuard::adopt_cluster_value: accepts the node's record with the same or a higher version. Ends
  // the process if the node does not support that version.
  bool adopt_cluster_value(const std::string& value);

 private:
  void apply_version();
  void report_versions(const GetVersionsRequest& request, const Responder<GetVersionsReply>& responder);

  Runtime& runtime_;
  RpcServer& server_;
  GuardedStore* const store_;
  const std::string node_name_;
  ClusterRecord cluster_;
  CallbackScope scope_;
};

}  // namespace storylog
