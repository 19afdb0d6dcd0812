#include "keeper/fallback_lookup_service.h"

#include "client/session.h"
#include "core/names.h"
#include "keeper/route_refresh.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxWaiterCount = 4096;  // For the store, and for the peers.
// Half of the timeout of a client's lookup.
constexpr Duration kLateStoreDelay = 500ms;

void read_shards(MetadataStore& metadata, const std::string& path, const Callback<GetShardsReply>& callback) {
  read_record<StoryRecord>(metadata, make_story_key(path), [=](const Result<StoredRecord<StoryRecord>>& stored) {
    if (!stored) return callback(stored.error());
    if (!stored->record || stored->record->state != StoryState::kActive)
      return callback(make_error(ErrorCode::kNotFound, "story {:?} is not active", path));
    callback(GetShardsReply{stored->record->story.id, stored->record->shards});
  });
}

}  // namespace

template <typename Reply>
void FallbackLookupService::run_lookup(const Lookup<Reply>& read_store, const Lookup<Reply>& ask_peers,
                                       const Callback<Reply>& send_reply) {
  struct State {
    Callback<Reply> send_reply;  // Empty once it has run.
    bool has_asked_peers = false;
    int pending_count = 0;

    void add_result(const Result<Reply>& result, bool is_final) {
      if ((--pending_count == 0 || is_final) && send_reply) std::exchange(send_reply, nullptr)(result);
    }
  };
  const auto state = std::make_shared<State>(State{send_reply});
  const auto start_peer_lookup = [=, this] {
    if (!state->send_reply || std::exchange(state->has_asked_peers, true)) return;
    is_store_suspect_ = true;
    ++state->pending_count;
    if (peer_waiter_count_ >= kMaxWaiterCount) {
      return state->add_result(
          make_error(ErrorCode::kOverloaded, "the keeper has {} pending lookups", peer_waiter_count_), false);
    }
    ++peer_waiter_count_;
    ask_peers([this, state](const Result<Reply>& reply) {
      --peer_waiter_count_;
      state->add_result(reply, reply.has_value());
    });
  };
  if (store_waiter_count_ >= kMaxWaiterCount) return start_peer_lookup();
  ++store_waiter_count_;
  ++state->pending_count;
  read_store([this, state, start_peer_lookup](const Result<Reply>& reply) {
    --store_waiter_count_;
    const bool is_answer = reply || reply.error().code == ErrorCode::kNotFound;
    is_store_suspect_ = !is_answer;
    if (!is_answer) start_peer_lookup();
    state->add_result(reply, is_answer);
  });
  keeper_.session.schedule_task(is_store_suspect_ ? 0ms : kLateStoreDelay, scope_.bind(start_peer_lookup));
}

void FallbackLookupService::handle_request(const GetRouteRequest& request, const Responder<PartitionRoute>& responder) {
  // The source of a handoff has cached its successors' routes, so it needs no metadata store.
  if (keeper_.session.has_newer_route(request.partition, request.known_epoch))
    return responder.send_reply(*keeper_.session.find_route(request.partition));
  const auto read_store = [this, request](Callback<PartitionRoute> callback) {
    route_reads_.join_request(request.partition, std::bind_front(read_route, std::ref(keeper_), request.partition),
                              std::move(callback));
  };
  run_lookup<PartitionRoute>(read_store,
                             std::bind_front(&PeerLookup::find_route, &peers_, request.partition, request.known_epoch),
                             [this, responder](const Result<PartitionRoute>& route) {
                               if (route) keeper_.session.update_route(*route);
                               responder.send_result(route);
                             });
}

void FallbackLookupService::handle_request(const GetShardsRequest& request,
                                           const Responder<GetShardsReply>& responder) {
  if (auto valid = validate_resolved_path(request.path); !valid) return responder.send_error(valid.error());
  const auto read_store = [this, path = request.path](Callback<GetShardsReply> callback) {
    shard_reads_.join_request(path, std::bind_front(read_shards, std::ref(keeper_.node.metadata), path),
                              std::move(callback));
  };
  run_lookup<GetShardsReply>(read_store,
                             std::bind_front(&PeerLookup::find_shards, &peers_, request.path, request.story),
                             [responder](const Result<GetShardsReply>& reply) { responder.send_result(reply); });
}

}  // namespace storylog::keeper
