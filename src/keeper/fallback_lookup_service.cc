#include "keeper/fallback_lookup_service.h"

#include "client/session.h"
#include "core/names.h"
#include "keeper/route_refresh.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxWaiterCount = 4096;

void read_shards(MetadataStore& metadata, const std::string& path, const Callback<GetShardsReply>& callback) {
  read_record<StoryRecord>(metadata, make_story_key(path), [=](const Result<StoredRecord<StoryRecord>>& stored) {
    if (!stored) return callback(stored.error());
    if (!stored->record || stored->record->state != StoryState::kActive)
      return callback(make_error(ErrorCode::kNotFound, "story {:?} is not active", path));
    callback(GetShardsReply{stored->record->story.id, stored->record->shards});
  });
}

}  // namespace

bool FallbackLookupService::try_add_waiter(const ReplyChannel& channel) {
  if (waiter_count_ >= kMaxWaiterCount) {
    channel.send_error(make_error(ErrorCode::kOverloaded, "the keeper has {} pending lookups", waiter_count_));
    return false;
  }
  ++waiter_count_;
  return true;
}

void FallbackLookupService::handle_request(const GetRouteRequest& request, const Responder<PartitionRoute>& responder) {
  // The source of a handoff has cached its successors' routes, so it needs no metadata store.
  if (keeper_.session.has_newer_route(request.partition, request.known_epoch))
    return responder.send_reply(*keeper_.session.find_route(request.partition));
  if (!try_add_waiter(responder)) return;
  route_reads_.join_request(request.partition, std::bind_front(read_route, std::ref(keeper_), request.partition),
                            [this, responder](const Result<PartitionRoute>& route) {
                              --waiter_count_;
                              if (route) keeper_.session.update_route(*route);
                              responder.send_result(route);
                            });
}

void FallbackLookupService::handle_request(const GetShardsRequest& request,
                                           const Responder<GetShardsReply>& responder) {
  if (auto valid = validate_resolved_path(request.path); !valid) return responder.send_error(valid.error());
  if (!try_add_waiter(responder)) return;
  shard_reads_.join_request(request.path, std::bind_front(read_shards, std::ref(keeper_.node.metadata), request.path),
                            [this, responder](const Result<GetShardsReply>& reply) {
                              --waiter_count_;
                              responder.send_result(reply);
                            });
}

}  // namespace storylog::keeper
