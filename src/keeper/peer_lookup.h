#pragma once

#include <string>
#include <utility>
#include <vector>

#include "keeper/partition_context.h"
#include "metadata/record_cache.h"
#include "runtime/request_coalescer.h"
#include "schema/protocol/route_messages.h"

namespace storylog::keeper {

// Finds a route or a story's shards without the metadata store, by asking all keepers that were registered when it was
// last reachable. The result may be outdated, which is safe for both. Few such lookups run at a time.
class PeerLookup {
 public:
  explicit PeerLookup(KeeperContext& keeper);

  // Yields a route above `known_epoch`, or kUnavailable.
  void find_route(PartitionId partition, Epoch known_epoch, Callback<PartitionRoute> callback);
  // Yields open shards that cover every hash once, or kUnavailable.
  void find_shards(const std::string& path, StoryId story, Callback<GetShardsReply> callback);

 private:
  static constexpr size_t kMaxRunningCount = 4;  // Of each kind.

  // Sends `request` to all keepers. Yields the first value that `add_reply` returns.
  template <typename Request, typename Reply = typename Request::Reply>
  void ask_keepers(const Request& request, std::function<std::optional<Reply>(const Reply&)> add_reply,
                   Callback<Reply> callback);

  KeeperContext& keeper_;
  RecordCache<NodeRecord> nodes_;
  RequestCoalescer<std::pair<PartitionId, Epoch>, PartitionRoute> route_lookups_{kMaxRunningCount};
  RequestCoalescer<std::pair<std::string, StoryId>, GetShardsReply> shard_lookups_{kMaxRunningCount};
  CallbackScope scope_;
};

// Returns those of `shards` that cover every hash once, in order, or nothing. Replicas that are at different points of
// a handoff can report overlapping ones.
std::optional<std::vector<ShardDescriptor>> select_covering_shards(std::vector<ShardDescriptor> shards);

}  // namespace storylog::keeper
