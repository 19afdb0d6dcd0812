#include "client/claims/id_owner_call.h"

#include <algorithm>

#include "client/write/append_batch.h"

namespace storylog::client {
namespace {

constexpr Duration kLayoutRefreshInterval = 1s;
constexpr Duration kLayoutRefreshTimeout = 2s;
constexpr Duration kDeletedStoryRetryDelay = 100ms;

const ShardDescriptor* find_id_owner(const std::vector<ShardDescriptor>& shards) {
  const auto shard =
      std::ranges::find_if(shards, [](const ShardDescriptor& each) { return each.hash_range.contains(0); });
  return shard == shards.end() ? nullptr : &*shard;
}

// Makes Session::call_leader end without a result.
void end_leader_call(const ErasedRequest::AttemptHandler& handler) {
  handler(nullptr, [] {});
}

}  // namespace

IdOwnerCall::IdOwnerCall(Session& session, std::string story_path, bool creates_story, MonotonicTime deadline)
    : session_(session),
      story_path_(std::move(story_path)),
      creates_story_(creates_story),
      deadline_(deadline),
      timer_(session.get_runtime().create_timer()) {}

void IdOwnerCall::resolve_story() {
  // Rounding lets calls that began together share one request.
  const Duration timeout = std::chrono::ceil<std::chrono::milliseconds>(session_.get_time_until(deadline_) + 1ns);
  session_.resolve_story({story_path_, creates_story_}, timeout, scope_.bind([this](const Result<StoryLayout>& layout) {
    if (layout) return adopt_layout(*layout);
    layout.error().code == ErrorCode::kNotFound && !creates_story_ ? check_missing_story() : fail_call(layout.error());
  }));
}

void IdOwnerCall::check_missing_story() {
  const auto on_reply = [this](const Result<ResolveStoryReply>& reply) {
    if (reply) return resolve_story();
    is_story_missing_ = reply.error().code == ErrorCode::kNotFound || reply.error().code == ErrorCode::kDataLoss;
    fail_call(reply.error());
  };
  session_.call_coordinator(ResolveStoryRequest{.path = story_path_, .reports_lost_story = true},
                            std::max<Duration>(session_.get_time_until(deadline_), 1ms), scope_.bind(on_reply));
}

void IdOwnerCall::adopt_layout(const StoryLayout& layout) {
  const ShardDescriptor* shard = find_id_owner(layout.shards);
  if (shard == nullptr) return fail_call(make_error(ErrorCode::kUnavailable, "story {:?} has no shard", story_path_));
  if (visited_shards_.contains(shard->id)) return;
  layout_ = layout;
  call_shard(shard->get_reference());
}

void IdOwnerCall::call_shard(const ShardReference& shard) {
  stop_attempts();
  visited_shards_.insert(shard.id);
  superseded_count_ += std::exchange(unanswered_count_, 0);
  target_ = {shard};
  ErasedRequest request;
  request.send_attempt = [this, &runtime = session_.get_runtime(), observer = shard_scope_.create_observer()](
                             const Destination& destination, Duration, const ErasedRequest::AttemptHandler& handler) {
    if (observer.expired()) return runtime.post_task([handler] { end_leader_call(handler); });
    send_attempt(destination, handler);
  };
  request.report_error = shard_scope_.bind([this](const Error& error) { handle_timeout(error); });
  start_leader_call(session_, shard.partition, std::move(request),
                    std::max<Duration>(session_.get_time_until(deadline_), 1ns));
  // The shard may have ended long ago, in a partition that is now unavailable.
  timer_->start(kLayoutRefreshInterval, [this] { refresh_layout(); });
}

void IdOwnerCall::send_attempt(const Destination& destination, const ErasedRequest::AttemptHandler& on_failure) {
  const Epoch epoch = session_.find_route(target_.shard.partition)->epoch;
  if (std::exchange(target_.epoch, epoch) != epoch) {
    superseded_count_ += std::exchange(unanswered_count_, 0);
    ++leader_count_;
  }
  ++unanswered_count_;
  send_attempt_(target_, destination, session_.get_time_until(deadline_) + kOutcomeGracePeriod,
                [this, observer = scope_.create_observer(), target = target_, on_failure](
                    const Result<const Rejection*>& result, const Task& complete) {
                  observer.expired() ? end_leader_call(on_failure)
                                     : handle_attempt(target, result, complete, on_failure);
                });
}

void IdOwnerCall::handle_attempt(const Target& target, const Result<const Rejection*>& result, const Task& complete,
                                 const ErasedRequest::AttemptHandler& on_failure) {
  const Rejection* rejection = result ? *result : nullptr;
  const bool is_current = target == target_;
  const bool is_reply = result && rejection == nullptr;
  if (rejection != nullptr || (!result && result.error().code != ErrorCode::kOutcomeUnknown)) {
    size_t& count = is_current ? unanswered_count_ : superseded_count_;
    if (count > 0) --count;
  }
  if (is_current && (is_reply || (!result && !is_retryable(result.error().code)))) {
    stop_attempts();
    scope_.cancel_callbacks();
    end_leader_call(on_failure);
    return complete();
  }
  if (timeout_error_) return has_unanswered_attempt() ? void() : fail_call(*timeout_error_);
  if (target.shard != target_.shard) return end_leader_call(on_failure);
  if (rejection != nullptr && rejection->shard_end) {
    end_leader_call(on_failure);
    return handle_shard_end(*rejection->shard_end);
  }
  if (rejection != nullptr && rejection->reason == RejectionReason::kShardNotOpen) refresh_layout();
  if (is_current && (rejection == nullptr || rejection->reason != RejectionReason::kShardEnded))
    return on_failure(result, [] {});
  on_failure(Error{ErrorCode::kUnavailable, "the partition's leader has changed"}, [] {});
}

void IdOwnerCall::handle_shard_end(const ShardEnd& end) {
  const ShardDescriptor* successor = find_id_owner(end.successors);
  if (successor == nullptr) return wait_for_new_story();
  call_shard(successor->get_reference());
  refresh_layout();  // Later calls then start at the successor.
}

// The story was deleted. Only a coordinator that knows this can say whether it was created again.
void IdOwnerCall::wait_for_new_story() {
  stop_attempts();
  const Duration timeout = session_.get_time_until(deadline_);
  if (timeout == 0ns) return fail_call(make_error(ErrorCode::kNotFound, "story {:?} was deleted", story_path_));
  const auto on_layout = [this](const Result<StoryLayout>& layout) {
    if (!layout) return fail_call(layout.error());
    timer_->start(kDeletedStoryRetryDelay, [this] { wait_for_new_story(); });
    if (layout->story.id != layout_.story.id) adopt_layout(*layout);
  };
  session_.fetch_story_layout({story_path_, creates_story_}, timeout, shard_scope_.bind(on_layout));
}

void IdOwnerCall::refresh_layout() {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  timer_->start(kLayoutRefreshInterval, [this] { refresh_layout(); });
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + kLayoutRefreshInterval;
  const auto on_layout = [this](const Result<StoryLayout>& layout) {
    if (layout) return adopt_layout(*layout);
    if (layout.error().code == ErrorCode::kExpired) fail_call(layout.error());  // The story was deleted.
  };
  session_.fetch_story_shards({story_path_, creates_story_}, layout_, kLayoutRefreshTimeout,
                              shard_scope_.bind(on_layout));
}

// A reply that is under way would settle the outcome.
void IdOwnerCall::handle_timeout(const Error& error) {
  if (unanswered_count_ == 0 || !is_retryable(error.code)) return fail_call(error);
  stop_attempts();
  timeout_error_ = error;
  timer_->start(session_.get_time_until(deadline_ + kOutcomeGracePeriod), [this, error] { fail_call(error); });
}

void IdOwnerCall::stop_attempts() {
  shard_scope_.cancel_callbacks();
  timer_->cancel();
}

void IdOwnerCall::fail_call(Error error) {
  stop_attempts();
  scope_.cancel_callbacks();
  std::exchange(report_error_, {})(std::move(error));
}

}  // namespace storylog::client
