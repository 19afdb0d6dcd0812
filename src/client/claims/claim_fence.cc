#include "client/claims/claim_fence.h"

#include "core/event_record.h"

namespace storylog::client {

ClaimFence::ClaimFence(Session& session, std::string story_path, const ClaimSnapshot& snapshot, Duration timeout,
                       Callback<bool> callback)
    : session_(session),
      story_path_(std::move(story_path)),
      claim_id_(snapshot.views.front().claim_id),
      open_from_(snapshot.open_from),
      expired_through_(snapshot.expired_through),
      timeout_(timeout),
      callback_(std::move(callback)) {
  session_.resolve_story({.path = story_path_}, timeout_, scope_.bind([this](const Result<StoryLayout>& layout) {
    layout ? fence_shards(layout->shards) : handle_error(layout.error());
  }));
}

void ClaimFence::fence_shards(const std::vector<ShardDescriptor>& shards) {
  for (const ShardDescriptor& shard : shards) {
    if (!visited_shards_.insert(shard.id).second) continue;
    ++pending_count_;
    session_.call_leader(shard.partition, FenceClaimsRequest{shard.partition, shard.id, expired_through_}, timeout_,
                         scope_.bind([this](const Result<ControlReply>& reply) { handle_reply(reply); }));
  }
}

void ClaimFence::handle_reply(const Result<ControlReply>& reply) {
  if (!reply) return handle_error(reply.error());
  if (reply->rejection) {
    if (!reply->rejection->shard_end) return handle_error(convert_rejection(*reply->rejection));
    fence_shards(reply->rejection->shard_end->successors);
  }
  if (--pending_count_ > 0) return;
  reader_ = std::make_unique<RangeReader>(session_, std::vector{story_path_},
                                          ReplayOptions{.start = open_from_,
                                                        .filter = {.kinds = {std::string(kClaimKind)}},
                                                        .wait = 0ms,
                                                        .timeout = timeout_,
                                                        .skip_lost = true});
  read_next_batch();
}

void ClaimFence::read_next_batch() {
  reader_->read_batch([this](const Result<EventBatch>& batch) {
    if (!batch) return handle_error(batch.error());
    for (const Event& event : batch->events) {
      const std::optional<ClaimStep> step = decode_step(event);
      if (step && step->claim_id == claim_id_ && step->compute_anchor_time() >= expired_through_)
        return finish_fence(false);
    }
    batch->verdict ? finish_fence(true) : read_next_batch();
  });
}

void ClaimFence::handle_error(const Error& error) {
  error.code == ErrorCode::kExpired ? finish_fence(false) : finish_fence(error);
}

void ClaimFence::finish_fence(Result<bool> result) {
  scope_.cancel_callbacks();
  std::exchange(callback_, {})(std::move(result));
}

}  // namespace storylog::client
