#include "client/read/now_resolver.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog {
namespace {

// The requests and replies are small, and each waits for a commit.
constexpr size_t kMaxRequestCount = 1024;

}  // namespace

NowResolver::NowResolver(Session& session, const std::vector<StoryLayout>& stories, std::vector<StoryLayout> registries,
                         Duration timeout, Callback<Timestamp> callback)
    : session_(session),
      unlisted_registries_(std::move(registries)),
      timeout_(timeout),
      callback_(std::move(callback)) {
  for (const StoryLayout& layout : stories) add_story(layout);
  for (const StoryLayout& layout : unlisted_registries_) add_story(layout);
  send_requests();
}

void NowResolver::add_story(const StoryLayout& layout) {
  for (const PartitionRoute& route : layout.routes) session_.update_route(route);
  add_shards(layout.shards);
}

void NowResolver::add_shards(const std::vector<ShardDescriptor>& shards) {
  for (const ShardDescriptor& shard : shards) {
    if (visited_shards_.insert(shard.id).second) queued_shards_.push_back(shard);
  }
}

void NowResolver::send_requests() {
  for (; !queued_shards_.empty() && request_count_ < kMaxRequestCount; ++request_count_) {
    const ShardDescriptor shard = queued_shards_.back();
    queued_shards_.pop_back();
    session_.call_leader(shard.partition, ResolveNowRequest{shard.partition, shard.id}, timeout_,
                         scope_.bind([this](const Result<ResolveNowReply>& reply) { handle_reply(reply); }));
  }
  if (request_count_ > 0) return;
  if (unlisted_registries_.empty()) return finish_resolution(now_);
  start_listing_stories();
}

void NowResolver::handle_reply(const Result<ResolveNowReply>& reply) {
  --request_count_;
  if (!reply) return finish_resolution(make_error(reply.error().code, "cannot resolve now: {}", reply.error().message));
  if (!reply->rejection) {
    now_ = std::max(now_, reply->now);
  } else if (reply->rejection->shard_end) {
    STORYLOG_COVER("read.now_on_ended_shard");
    now_ = std::max(now_, reply->rejection->shard_end->handoff_time);
    add_shards(reply->rejection->shard_end->successors);
  }
  send_requests();
}

// A story that had acknowledged an event was registered before, so its registration is below `now_`.
void NowResolver::start_listing_stories() {
  ReadParameters parameters{.start = {.timestamp = now_},
                            .end = now_,
                            .wait_deadline = session_.get_runtime().get_monotonic_time(),
                            .timeout = timeout_,
                            .page_bytes = kMiB};
  listing_context_ = std::make_unique<ReadContext>(session_, std::move(parameters), [this] { advance_listing(); });
  for (StoryLayout& layout : std::exchange(unlisted_registries_, {})) {
    registries_.push_back(std::make_unique<RegistryReader>(*listing_context_, std::move(layout),
                                                           [this](const StoryLayout& member) { add_story(member); }));
  }
}

void NowResolver::advance_listing() {
  bool is_listed = true;
  for (const auto& registry : registries_) {
    registry->advance_registry();
    is_listed = is_listed && registry->get_frontier() == Timestamp::max();
  }
  const ReadOutcome& outcome = listing_context_->get_outcome();
  if (outcome.error) return finish_resolution(*outcome.error);
  if (!is_listed) return;
  // Without its leader, a registry may have been read from a replica that lacks acknowledged entries.
  if (!outcome.overdue_keepers.empty()) {
    return finish_resolution(make_error(ErrorCode::kUnavailable, "cannot resolve now: keeper {} is overdue",
                                        *outcome.overdue_keepers.begin()));
  }
  registries_.clear();
  listing_context_.reset();
  send_requests();
}

void NowResolver::finish_resolution(Result<Timestamp> result) {
  scope_.cancel_callbacks();
  registries_.clear();
  listing_context_.reset();
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace storylog
