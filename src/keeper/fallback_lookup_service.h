#pragma once

#include <string>

#include "keeper/partition_context.h"
#include "runtime/request_coalescer.h"
#include "schema/protocol/route_messages.h"

namespace storylog::keeper {

// Serves routes and stories' shards from the metadata store, for clients that reach no coordinator.
// At most one read of each kind is in flight, which bounds the store's load.
class FallbackLookupService {
 public:
  explicit FallbackLookupService(KeeperContext& keeper) : keeper_(keeper) {}

  void handle_request(const GetRouteRequest& request, const Responder<PartitionRoute>& responder);
  void handle_request(const GetShardsRequest& request, const Responder<GetShardsReply>& responder);

 private:
  // Returns false after replying kOverloaded.
  bool try_add_waiter(const ReplyChannel& channel);

  KeeperContext& keeper_;
  RequestCoalescer<PartitionId, PartitionRoute> route_reads_{/*max_running_count=*/1};
  RequestCoalescer<std::string, GetShardsReply> shard_reads_{/*max_running_count=*/1};
  size_t waiter_count_ = 0;
};

}  // namespace storylog::keeper
