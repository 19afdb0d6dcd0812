#include "client/read/reused_id_lookup.h"

#include <algorithm>

#include "client/read/layout_refresh.h"
#include "client/read/range_scan.h"
#include "core/logging.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kMaxLookupIdCount = 8192;

}  // namespace

ReusedIdLookup::ReusedIdLookup(ReadContext& context) : context_(context) {}

ReusedIdLookup::~ReusedIdLookup() = default;

void ReusedIdLookup::start_check(EventBatch batch, std::vector<ReuseCandidates> candidates) {
  STORYLOG_CHECK(!batch_);
  batch_ = std::move(batch);
  candidates_ = std::move(candidates);
  // An event is final before it expires.
  for (auto& [layout, range, events] : candidates_) range.end = std::min(range.end, batch_->complete_through);
  run_concurrent_loop(context_.get_session().get_runtime(), candidates_.size(), ReadUsage::kMaxRequestCount,
                      std::bind_front(&ReusedIdLookup::fetch_expiry_bound, this),
                      scope_.bind([this] { start_next_lookup(); }));
}

std::optional<EventBatch> ReusedIdLookup::take_batch() {
  return std::exchange(has_passed_, false) ? std::exchange(batch_, std::nullopt) : std::nullopt;
}

std::optional<Timestamp> ReusedIdLookup::find_expiry_bound(const ReuseCandidates& candidates) const {
  const auto bound = expiry_bounds_.find(candidates.layout->story.id);
  if (bound == expiry_bounds_.end() || bound->second.valid_through <= candidates.events.back().timestamp)
    return std::nullopt;
  return bound->second.expired_through;
}

void ReusedIdLookup::fetch_expiry_bound(size_t index, Task on_done) {
  Session& session = context_.get_session();
  const ReuseCandidates& candidates = candidates_[index];
  const TimeRange& range = candidates.unremembered_range;
  if (range.start >= range.end || find_expiry_bound(candidates) || is_coordinator_suspect(session)) return on_done();
  const StoryDescriptor& story = candidates.layout->story;
  const Timestamp valid_through = compute_min_new_timestamp(story, session.estimate_cluster_time());
  auto on_reply = [this, index, valid_through, on_done = std::move(on_done)](const Result<GetStoryReply>& reply) {
    if (reply) {
      ReuseCandidates& answered = candidates_[index];
      // A deleted story has no events to look up.
      const Timestamp expired_through = reply->layout ? reply->layout->expired_through : Timestamp();
      expiry_bounds_[answered.layout->story.id] = {expired_through, valid_through};
      // These candidates were stored before the request, whatever their timestamps are.
      answered.unremembered_range.end = std::min(answered.unremembered_range.end, expired_through);
    }
    on_done();
  };
  start_layout_refresh(session, story.id, scope_.bind(std::move(on_reply)));
}

void ReusedIdLookup::start_next_lookup() {
  scan_.reset();
  id_times_.clear();
  for (; !candidates_.empty(); candidates_.pop_back()) {
    auto& [layout, range, events] = candidates_.back();
    if (events.empty()) continue;
    range.end = std::min(range.end, find_expiry_bound(candidates_.back()).value_or(Timestamp::max()));
    if (range.start >= range.end) continue;
    // If the batch has an id twice, the later time is kept.
    for (; !events.empty() && id_times_.size() < kMaxLookupIdCount; events.pop_back())
      id_times_.try_emplace(events.back().operation_id, events.back().timestamp);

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
  // Failing on kExpired would fail long replays with distinct ids.
  if (!batch) return batch.error().code == ErrorCode::kExpired ? start_next_lookup() : fail_read(batch.error());
  for (const Event& event : batch->events) {
    const auto candidate = id_times_.find(event.operation_id);
    if (candidate != id_times_.end() && event.timestamp < candidate->second)
      return fail_read(make_reused_id_error(event));
  }
  batch->verdict ? start_next_lookup() : scan_->schedule_update();
}

}  // namespace storylog
