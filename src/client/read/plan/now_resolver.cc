#include "client/read/plan/now_resolver.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog {
namespace {

// The requests and replies are small, and each waits for a commit.
constexpr size_t kMaxRequestCount = 1024;
constexpr size_t kMaxBatchedShardCount = 1024;
// One shard can fail a whole request.
constexpr int kMaxBatchCount = 2;
constexpr Duration kFirstAttemptTimeout = 1s;
constexpr Duration kLayoutTimeout = 250ms;
constexpr Duration kCloseTimeout = 1s;

}  // namespace

NowResolver::NowResolver(Session& session, const std::vector<StoryLayout>& stories, std::vector<StoryLayout> registries,
                         Duration timeout, Callback<Timestamp> callback)
    : session_(session),
      unlisted_registries_(std::move(registries)),
      timeout_(timeout),
      start_time_(session.get_runtime().get_monotonic_time()),
      deadline_(start_time_ + timeout),
      callback_(std::move(callback)) {
  for (const StoryLayout& layout : stories) {
    named_stories_.insert(layout.story.id);
    add_story(layout);
  }
  for (const StoryLayout& layout : unlisted_registries_) add_story(layout);
  session.get_runtime().post_task(scope_.bind([this] { send_requests(); }));
}

void NowResolver::add_story(const StoryLayout& layout) {
  for (const PartitionRoute& route : layout.routes) session_.update_route(route);
  add_shards(layout.story, layout.shards);
}

void NowResolver::add_shards(const StoryDescriptor& story, const std::vector<ShardDescriptor>& shards) {
  for (const ShardDescriptor& shard : shards) {
    if (visited_shards_.insert(shard.id).second)
      queued_queries_.push_back({story, shard, std::min(timeout_ / 2, kFirstAttemptTimeout)});
  }
}

void NowResolver::send_requests() {
  std::map<PartitionId, std::vector<ShardQuery>> batches;
  for (; !queued_queries_.empty() && request_count_ < kMaxRequestCount; queued_queries_.pop_back()) {
    ShardQuery& query = queued_queries_.back();
    if (query.batch_count++ >= kMaxBatchCount) {
      send_request({std::move(query)});
      continue;
    }
    std::vector<ShardQuery>& batch = batches[query.shard.partition];
    batch.push_back(std::move(query));
    if (batch.size() == kMaxBatchedShardCount) send_request(std::exchange(batch, {}));
  }
  for (auto& [partition, batch] : batches) {
    if (!batch.empty()) send_request(std::move(batch));
  }
  if (request_count_ > 0) return;
  if (unlisted_registries_.empty()) return finish_resolution(now_);
  start_listing_stories();
}

void NowResolver::send_request(std::vector<ShardQuery> queries) {
  ShardQuery first = std::move(queries.back());
  queries.pop_back();
  first.batch_count = kMaxBatchCount;
  ResolveNowRequest request{first.shard.partition, first.shard.id};
  for (const ShardQuery& query : queries) request.other_shards.push_back(query.shard.id);
  auto on_reply = [this, first, queries = std::move(queries)](const Result<ResolveNowReply>& reply) {
    for (const ShardQuery& query : queries) {
      if (!reply || reply->rejection || std::ranges::count(reply->unresolved_shards, query.shard.id) > 0)
        queued_queries_.push_back(query);
    }
    reply ? handle_reply(first, *reply) : handle_failure(first, reply.error());
  };
  ++request_count_;
  session_.call_leader(first.shard.partition, std::move(request), first.timeout, scope_.bind(std::move(on_reply)));
}

void NowResolver::handle_reply(const ShardQuery& query, const ResolveNowReply& reply) {
  if (!reply.rejection) {
    now_ = std::max(now_, reply.now);
    barriers_.try_emplace(query.shard.partition, query.shard.id, reply.now);
    barrier_indexes_.try_emplace(query.shard.partition, reply.index);
  } else if (const std::optional<ShardEnd>& shard_end = reply.rejection->shard_end) {
    STORYLOG_COVER("read.now_on_ended_shard");
    if (shard_end->successors.empty() && named_stories_.contains(query.story.id)) return report_deletion(query.story);
    now_ = std::max({now_, reply.now, shard_end->handoff_time});
    add_shards(query.story, shard_end->successors);
  } else {
    return handle_failure(query, {ErrorCode::kUnavailable, reply.rejection->message});
  }
  --request_count_;
  send_requests();
}

// The layout may be so old that the keepers have removed the shard. The current shards then answer for it.
void NowResolver::handle_failure(ShardQuery query, const Error& error) {
  const Duration remaining_time = deadline_ - session_.get_runtime().get_monotonic_time();
  if (remaining_time <= 0ns || error.code != ErrorCode::kUnavailable) {
    return finish_resolution(make_error(error.code, "cannot resolve now for {}: {}", query.story.path, error.message));
  }
  query.timeout = std::min(2 * query.timeout, remaining_time);
  session_.fetch_story_shards(
      {.path = query.story.path, .expected_story = query.story.id}, {.story = query.story},
      std::min(kLayoutTimeout, remaining_time),
      scope_.bind([this, query](const Result<StoryLayout>& layout) { retry_query(query, layout); }));
}

// The path may name a newer story by now. The scan would not notice, since its range can end before the deletion.
void NowResolver::report_deletion(const StoryDescriptor& story) {
  session_.invalidate_story(story.path, story.id);
  finish_resolution(make_error(ErrorCode::kExpired, "{} was deleted", story.path));
}

void NowResolver::retry_query(const ShardQuery& query, const Result<StoryLayout>& layout) {
  if (layout && std::ranges::count(layout->shards, query.shard) == 0) {
    STORYLOG_COVER("read.now_on_removed_shard");
    // If the layout is older than the shard, its shards lead to it again.
    visited_shards_.clear();
    add_story(*layout);
  } else if (!layout && layout.error().code == ErrorCode::kNotFound && restore_count_ != session_.get_restore_count()) {
    return finish_resolution(layout.error());
  } else if (layout || layout.error().code != ErrorCode::kExpired) {
    queued_queries_.push_back(query);
  } else if (named_stories_.contains(query.story.id)) {
    return report_deletion(query.story);
  } else {
    now_ = std::max(now_, session_.estimate_cluster_time());
  }
  --request_count_;
  send_requests();
}

// A story that had acknowledged an event was registered before, so its registration is below `now_`.
void NowResolver::start_listing_stories() {
  ReadParameters parameters{.start = {.timestamp = now_},
                            .end = now_,
                            .wait_deadline = session_.get_runtime().get_monotonic_time(),
                            .timeout = timeout_,
                            .page_bytes = kMiB,
                            .start_time = start_time_};
  listing_context_ = std::make_unique<ReadContext>(session_, std::move(parameters), [this] { advance_listing(); });
  for (StoryLayout& layout : std::exchange(unlisted_registries_, {})) {
    MemberTable& members = listing_context_->get_stories().add_chronicle(layout);
    registries_.push_back(std::make_unique<RegistryReader>(*listing_context_, members, std::move(layout),
                                                           [this](const StoryLayout& member) { add_story(member); }));
  }
}

void NowResolver::advance_listing() {
  listing_context_->get_allowance().start_update(true);
  for (const auto& registry : registries_) {
    registry->advance_registry();
    registry->request_pages();
  }
  listing_context_->get_allowance().finish_update();
  if (listing_context_->get_error()) return finish_resolution(*listing_context_->get_error());
  const VerdictTracker& tracker = listing_context_->get_tracker();
  if (tracker.get_frontier().timestamp != Timestamp::max()) return;
  // Without its leader, a registry may have been read from a replica that lacks acknowledged entries.
  if (!tracker.get_overdue_keepers().empty()) {
    return finish_resolution(make_error(ErrorCode::kUnavailable, "cannot resolve now: keeper {} is overdue",
                                        *tracker.get_overdue_keepers().begin()));
  }
  registries_.clear();
  listing_context_.reset();
  deadline_ = session_.get_runtime().get_monotonic_time() + timeout_;
  send_requests();
}

void NowResolver::request_closes() const {
  for (const auto& [partition, barrier] : barriers_) {
    if (barrier.second < now_)
      session_.call_leader(partition, ResolveNowRequest{partition, barrier.first}, kCloseTimeout,
                           [](const Result<ResolveNowReply>&) {});
  }
}

void NowResolver::finish_resolution(Result<Timestamp> result) {
  scope_.cancel_callbacks();
  registries_.clear();
  listing_context_.reset();
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace storylog
