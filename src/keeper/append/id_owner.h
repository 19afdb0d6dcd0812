#pragma once

#include <list>

#include "keeper/ids/id_lookup.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Registers the caller-chosen ids of other shards, for the id owners that this keeper leads in one partition. Exists
// from start_leading to stop_leading.
//
// Invariants:
// - An id's registration is replaced only by one with a higher bound, and for another shard only once it is void.
// - A reply is sent after the commit of an entry that follows the decision, so every later owner knows of it.
class IdOwner {
 public:
  IdOwner(PartitionContext& partition, Proposer& proposer) : partition_(partition), proposer_(proposer) {}

  void register_ids(RegisterIdsRequest request, Responder<RegisterIdsReply> responder);
  // Required after each entry that ends a shard. Does not call the log.
  void handle_shard_end();
  // Required before destruction.
  void reject_waiting_requests(const Rejection& rejection);

 private:
  struct Call {
    RegisterIdsRequest request;
    Responder<RegisterIdsReply> responder;
    IdCheck check;
    std::unique_ptr<IdLookup> lookup;
  };

  // Answers the call if it returns null.
  const StoredShard* require_open_owner(const Call& call);
  void start_lookup(Call call, const StoredShard& owner, IdStep step);
  // Returns why no new id can be registered now.
  std::optional<Rejection> check_new_ids(const Call& call, const StoredShard& owner) const;
  // `rejection` applies to all ids without an original.
  void finish_call(const Call& call, const StoredShard& owner, std::optional<Rejection> rejection = std::nullopt);

  PartitionContext& partition_;
  Proposer& proposer_;
  std::list<Call> waiting_calls_;
};

// The reply remains true if `state` is outdated.
ResolveIdsReply resolve_ids(const PartitionState& state, const ResolveIdsRequest& request);

}  // namespace storylog::keeper
