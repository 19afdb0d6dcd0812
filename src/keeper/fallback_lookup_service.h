#pragma once

#include <string>

#include "keeper/partition_context.h"
#include "keeper/peer_lookup.h"
#include "runtime/request_coalescer.h"
#include "schema/protocol/route_messages.h"

namespace storylog::keeper {

// Serves routes and stories' shards from the metadata store, for clients that reach no coordinator.
// At most one read of each kind is in flight, which bounds the store's load. While the store fails or is late, the
// keepers are asked too.
class FallbackLookupService {
 public:
  explicit FallbackLookupService(KeeperContext& keeper) : keeper_(keeper) {}

  void handle_request(const GetRouteRequest& request, const Responder<PartitionRoute>& responder);
  void handle_request(const GetShardsRequest& request, const Responder<GetShardsReply>& responder);

 private:
  template <typename Reply>
  using Lookup = std::function<void(Callback<Reply>)>;

  // Replies with the store's answer, or with an earlier success of `ask_peers`.
  template <typename Reply>
  void run_lookup(const Lookup<Reply>& read_store, const Lookup<Reply>& ask_peers, const Callback<Reply>& send_reply);

  KeeperContext& keeper_;
  RequestCoalescer<PartitionId, PartitionRoute> route_reads_{/*max_running_count=*/1};
  RequestCoalescer<std::string, GetShardsReply> shard_reads_{/*max_running_count=*/1};
  PeerLookup peers_{keeper_};
  size_t store_waiter_count_ = 0;
  size_t peer_waiter_count_ = 0;
  bool is_store_suspect_ = false;  // Its last read was late or has failed.
  CallbackScope scope_;
};

}  // namespace storylog::keeper
