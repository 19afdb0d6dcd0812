#include "keeper/peer_lookup.h"

#include <algorithm>
#include <map>

#include "client/session.h"
#include "metadata/keys.h"
#include "runtime/post_result.h"

namespace storylog::keeper {
namespace {

constexpr Duration kPeerTimeout = 1s;

}  // namespace

PeerLookup::PeerLookup(KeeperContext& keeper)
    : keeper_(keeper), nodes_(keeper.node.runtime, keeper.node.metadata, kNodePrefix) {}

template <typename Request, typename Reply>
void PeerLookup::ask_keepers(const Request& request, std::function<std::optional<Reply>(const Reply&)> add_reply,
                             Callback<Reply> callback) {
  struct Lookup {
    std::function<std::optional<Reply>(const Reply&)> add_reply;
    Callback<Reply> callback;  // Empty once it has run.
    size_t pending_count = 0;
  };
  const auto lookup = std::make_shared<Lookup>(Lookup{std::move(add_reply), std::move(callback)});
  const Error error{ErrorCode::kUnavailable, "neither the metadata store nor the keepers have answered the lookup"};
  const auto on_reply = scope_.bind([lookup, error](const Result<Reply>& reply) {
    --lookup->pending_count;
    if (!lookup->callback) return;
    std::optional<Reply> result = reply ? lookup->add_reply(*reply) : std::nullopt;
    if (result) return std::exchange(lookup->callback, nullptr)(std::move(*result));
    if (lookup->pending_count == 0) std::exchange(lookup->callback, nullptr)(error);
  });
  for (const auto& [key, entry] : nodes_.get_entries()) {
    if (entry.record.role != NodeRole::kKeeper) continue;
    ++lookup->pending_count;
    keeper_.session.get_rpc_client().call(entry.record.address, request, kPeerTimeout, on_reply);
  }
  if (lookup->pending_count == 0) post_result(keeper_.node.runtime, std::move(lookup->callback), error);
}

void PeerLookup::find_route(PartitionId partition, Epoch known_epoch, Callback<PartitionRoute> callback) {
  const auto send_requests = [=, this](Callback<PartitionRoute> on_found) {
    const auto add_reply = [=](const PartitionRoute& route) {
      return route.epoch > known_epoch ? std::optional(route) : std::nullopt;
    };
    ask_keepers<GetRouteRequest, PartitionRoute>({partition, known_epoch}, add_reply, std::move(on_found));
  };
  route_lookups_.join_request({partition, known_epoch}, send_requests, std::move(callback));
}

void PeerLookup::find_shards(const std::string& path, StoryId story, Callback<GetShardsReply> callback) {
  const auto send_requests = [=, this](Callback<GetShardsReply> on_found) {
    auto add_reply = [story, shards = std::vector<ShardDescriptor>()](const GetShardsReply& reply) mutable {
      shards.insert(shards.end(), reply.shards.begin(), reply.shards.end());
      const auto covering = reply.shards.empty() ? std::nullopt : select_covering_shards(shards);
      return covering ? std::optional(GetShardsReply{story, *covering}) : std::nullopt;
    };
    ask_keepers<GetShardsRequest, GetShardsReply>({path, story, /*is_local=*/true}, add_reply, std::move(on_found));
  };
  shard_lookups_.join_request({path, story}, send_requests, std::move(callback));
}

std::optional<std::vector<ShardDescriptor>> select_covering_shards(std::vector<ShardDescriptor> shards) {
  std::ranges::sort(shards, {}, &ShardDescriptor::hash_range);
  // The last shard of a sequence that covers the hashes below the key, and agrees on `routes_by_writer`.
  std::map<std::pair<uint64_t, bool>, const ShardDescriptor*> last_shards;
  for (const ShardDescriptor& shard : shards) {
    if (shard.hash_range.first == 0 || last_shards.contains({shard.hash_range.first, shard.routes_by_writer}))
      last_shards.try_emplace({uint64_t{shard.hash_range.last} + 1, shard.routes_by_writer}, &shard);
  }
  auto entry = last_shards.lower_bound({uint64_t{HashRange().last} + 1, false});
  if (entry == last_shards.end()) return std::nullopt;
  std::vector<ShardDescriptor> covering;
  for (; entry != last_shards.end();
       entry = last_shards.find({covering.back().hash_range.first, covering.back().routes_by_writer}))
    covering.push_back(*entry->second);
  std::ranges::reverse(covering);
  return covering;
}

}  // namespace storylog::keeper
