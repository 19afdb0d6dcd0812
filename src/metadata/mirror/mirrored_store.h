#pragma once

#include <memory>
#include <set>

#include "metadata/record_cache.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "schema/topology.h"

namespace storylog {

// A coordinator's view of the metadata.
//
// Invariant: a value that a read, a watch or a confirmed transaction has reported is protected: LocalMirrors in two
// failure domains have it, one of them a coordinator's. One suffices only while no other machine is registered. Hence
// nothing that a coordinator did or told a client rests on a change that `storylog recover` cannot find after the loss
// of a domain. Transient keys are exempt, and so are the watches of the nodes and the partitions: their owners record
// them, and neither liveness nor routes may wait for a disk.
class MirroredStore final : public MetadataStore {
 public:
  // The references must outlive the store.
  MirroredStore(Runtime& runtime, RpcServer& server, MetadataStore& store, NodeRecord self);

  // Establishes anew that every value that this store has reported is protected, and starts a further mirror if one has
  // left. Yields the nodes whose mirrors have answered.
  void confirm_mirrors(const Callback<std::vector<IncarnationId>>& callback);

  ClusterVersion get_cluster_version() const override { return store_.get_cluster_version(); }
  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override;
  void get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) override;
  void list_keys(const std::string& prefix, Callback<KeyListing> callback) override;
  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override;
  std::unique_ptr<MetadataWatch> watch_keys(const std::string& prefix, Revision revision,
                                            Callback<std::vector<KeyChange>> callback) override;

 private:
  class Watch;
  struct Round;

  bool is_protected(Revision revision) const { return revision <= protected_revision_; }
  // Yields the nodes whose mirrors have `revision`.
  void protect_revision(Revision revision, bool is_urgent, const Callback<std::vector<IncarnationId>>& callback);
  // Starts at `candidate_offset_`, and wraps around.
  std::vector<std::reference_wrapper<const NodeRecord>> list_other_nodes(NodeRole role) const;
  std::vector<const NodeRecord*> list_mirror_candidates(FailureDomain domain) const;
  FailureDomain get_failure_domain();
  void request_copies(const std::shared_ptr<Round>& round);
  void handle_copy(const std::shared_ptr<Round>& round, const NodeRecord& node, const Result<EmptyReply>& reply);
  void schedule_hedge(const std::shared_ptr<Round>& round);
  // Returns whether the coordinator's mirror may only be late because it is still listing the store.
  bool may_be_loading(const NodeRecord& node) const;
  // Repeats a failed protection `retry_count` times.
  template <typename T>
  void deliver_when_protected(Revision revision, Result<T> result, const Callback<T>& callback, size_t retry_count = 0);

  Runtime& runtime_;
  MetadataStore& store_;
  const NodeRecord self_;
  std::optional<FailureDomain> failure_domain_;  // Reset by each change of `nodes_`.
  RecordCache<NodeRecord> nodes_;
  RpcClient client_;
  Revision protected_revision_;
  int64_t candidate_offset_ = 0;
  std::set<DiskId> failed_mirrors_;  // Their last request failed or is late, so a further candidate is asked too.
  std::set<DiskId> slow_mirrors_;    // Their last request timed out.
  const MonotonicTime start_time_ = runtime_.get_monotonic_time();
  MonotonicTime
      listing_deadline_;  // Until then, the other coordinators may be busy with a listing like its last large one.
  std::optional<MonotonicTime> load_deadline_;  // Set by the first reply of this node's mirror.
};

}  // namespace storylog
