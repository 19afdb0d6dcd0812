#include "client/read/scan/reused_id_lookup.h"

#include <algorithm>

#include "client/read/plan/layout_refresh.h"
#include "client/read/scan/range_scan.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "runtime/concurrent_loop.h"
#include "schema/keeper_control_messages.h"

namespace storylog {
namespace {

constexpr size_t kMaxLookupIdCount = 8192;
constexpr Duration kKeeperTimeout = 500ms;
constexpr Duration kKeeperRetryDelay = 2s;

}  // namespace

ReusedIdLookup::ReusedIdLookup(ReadContext& context) : context_(context) {}

ReusedIdLookup::~ReusedIdLookup() = default;

void ReusedIdLookup::start_check(EventBatch batch, std::vector<ReuseCandidates> candidates) {
  STORYLOG_CHECK(!batch_);
  batch_ = std::move(batch);
  candidates_ = std::move(candidates);
  // An event is final before it expires.
  for (auto& [layout, unremembered, events] : candidates_)
    unremembered.range.end = std::min(unremembered.range.end, batch_->complete_through);
  run_concurrent_loop(context_.get_session().get_runtime(), candidates_.size(), ReadUsage::kMaxRequestCount,
                      std::bind_front(&ReusedIdLookup::fetch_expiry_bound, this),
                      scope_.bind([this] { start_next_lookup(); }));
}

std::optional<EventBatch> ReusedIdLookup::take_batch() {
  return std::exchange(has_passed_, false) ? std::exchange(batch_, std::nullopt) : std::nullopt;
}

void ReusedIdLookup::fetch_expiry_bound(size_t index, const Task& on_done) {
  Session& session = context_.get_session();
  const ReuseCandidates& candidates = candidates_[index];
  const std::shared_ptr<const StoryLayout> layout = candidates.layout;
  if (candidates.unremembered.range.start >= candidates.unremembered.range.end) return on_done();
  if (const auto bound = expiry_bounds_.find(layout->story.id);
      bound != expiry_bounds_.end() && bound->second.valid_through > candidates.events.back().timestamp) {
    apply_expiry_bound(index, bound->second);
    return on_done();
  }
  // The reply also holds for these candidates, whatever their timestamps are, since they were stored before the
  // request.
  const Timestamp valid_through = compute_min_new_timestamp(layout->story, session.estimate_cluster_time());
  const auto ask_keeper = [=, this] {
    layout->shards.empty() ? on_done() : fetch_min_retention(index, layout->shards.front(), valid_through, on_done);
  };
  if (is_coordinator_suspect(session)) return ask_keeper();
  start_layout_refresh(session, *layout, scope_.bind([=, this](const Result<GetStoryReply>& reply) {
    if (!reply || !reply->layout || is_coordinator_suspect(context_.get_session()) || reply->layout->may_be_outdated)
      return ask_keeper();
    const bool is_unchanged =
        reply->layout->change_count == layout->change_count && reply->layout->retention == layout->retention;
    const Duration min_distance =
        compute_min_reuse_distance(layout->story, layout->retention.value_or(Duration::max()));
    apply_expiry_bound(index, {valid_through, reply->layout->expired_through, is_unchanged ? min_distance : 0ns});
    on_done();
  }));
}

// Every open shard logs a shorter retention before it applies, so one of them answers for the story.
void ReusedIdLookup::fetch_min_retention(size_t index, const ShardDescriptor& shard, Timestamp valid_through,
                                         const Task& on_done) {
  Session& session = context_.get_session();
  const auto retry_time = shard_retry_times_.find(shard.id);
  if (retry_time != shard_retry_times_.end() && session.get_time_until(retry_time->second) > 0ns) return on_done();
  const auto on_reply = [=, this, &session](const Result<DescribeShardReply>& reply) {
    if (reply && reply->description.end && !reply->description.end->successors.empty())
      return fetch_min_retention(index, reply->description.end->successors.front(), valid_through, on_done);
    if (reply && reply->min_retention) {
      const Duration min_distance = compute_min_reuse_distance(candidates_[index].layout->story, *reply->min_retention);
      apply_expiry_bound(index, {.valid_through = valid_through, .min_distance = min_distance});
    } else {
      shard_retry_times_[shard.id] = session.get_runtime().get_monotonic_time() + kKeeperRetryDelay;
    }
    on_done();
  };
  session.call_leader(shard.partition, DescribeShardRequest{shard.partition, shard.id}, kKeeperTimeout,
                      scope_.bind(on_reply));
}

void ReusedIdLookup::apply_expiry_bound(size_t index, ExpiryBound bound) {
  ReuseCandidates& candidates = candidates_[index];
  expiry_bounds_[candidates.layout->story.id] = bound;
  TimeRange& range = candidates.unremembered.range;
  range.end = std::min({range.end, bound.expired_through, candidates.events.back().timestamp - bound.min_distance});
  std::erase_if(candidates.events, [&](const Event& event) {
    return candidates.unremembered.compute_min_original_time(event) >=
           std::min(range.end, event.timestamp - bound.min_distance);
  });
}

void ReusedIdLookup::start_next_lookup() {
  scan_.reset();
  id_times_.clear();
  for (; !candidates_.empty(); candidates_.pop_back()) {
    auto& [layout, unremembered, events] = candidates_.back();
    TimeRange range{Timestamp::max(), unremembered.range.end};
    // If the batch has an id twice, the later time is kept.
    for (; !events.empty() && id_times_.size() < kMaxLookupIdCount; events.pop_back()) {
      const Timestamp min_original_time = unremembered.compute_min_original_time(events.back());
      if (min_original_time >= range.end) continue;
      range.start = std::min(range.start, min_original_time);
      id_times_.try_emplace(events.back().operation_id, events.back().timestamp);
    }
    if (id_times_.empty()) continue;

    STORYLOG_COVER("read.reused_id_lookup");
    const ReadParameters& replay = context_.get_parameters();
    const MonotonicTime now = context_.get_session().get_runtime().get_monotonic_time();
    ReadPlan plan{.parameters = {.start = {.timestamp = range.start},
                                 .end = range.end,
                                 .filter = replay.filter,
                                 .wait_deadline = now + replay.timeout + layout->story.acceptance_window,
                                 .timeout = replay.timeout,
                                 .page_bytes = replay.page_bytes,
                                 .skips_lost = true,
                                 .selection = {.mode = SelectionMode::kOperationIds},
                                 .start_time = now,
                                 .ignores_retention = true},
                  .stories = {*layout}};
    for (const auto& [operation_id, timestamp] : id_times_)
      plan.parameters.selection.operation_ids.emplace_back(operation_id);
    scan_ = std::make_unique<RangeScan>(context_.get_session(), std::move(plan), [this] { advance_lookup(); });
    return;
  }
  has_passed_ = true;
  context_.schedule_update();
}

void ReusedIdLookup::advance_lookup() {
  const std::optional<Result<EventBatch>> result = scan_->advance_scan(/*takes_batch=*/true);
  if (!result) return;
  const Result<EventBatch>& batch = *result;
  const auto fail_read = [this](Error error) {
    scan_.reset();
    context_.fail_read(std::move(error));
  };
  if (!batch && batch.error().code == ErrorCode::kExpired) {
    return fail_read(make_error(ErrorCode::kExpired,
                                "too many events of story {} have expired during the replay to check that no "
                                "operation_id was used again; use a later start or an earlier end",
                                candidates_.back().layout->story.path));
  }
  if (!batch) return fail_read(batch.error());
  for (const Event& event : batch->events) {
    const auto candidate = id_times_.find(event.operation_id);
    if (candidate != id_times_.end() && event.timestamp < candidate->second)
      return fail_read(make_reused_id_error(event));
  }
  batch->verdict ? start_next_lookup() : scan_->schedule_update();
}

}  // namespace storylog
