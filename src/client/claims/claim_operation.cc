#include "client/claims/claim_operation.h"

#include "client/read/shared_read_state.h"
#include "client/write/append_outcome.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "core/time_validation.h"

namespace storylog {

using client::ClaimStep;
using client::ConditionCheck;

namespace {

constexpr Duration kMaxLease = std::chrono::days(100 * 365);
// The step's event holds it even if every byte needs a six-byte escape.
constexpr size_t kMaxClaimPayloadBytes = 128 * kKiB;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kPendingTakePollInterval = 500ms;
constexpr Duration kLayoutTimeout = 500ms;
// Stands for a record that was read from the metadata store during this call.
constexpr uint64_t kCurrentChangeCount = UINT64_MAX;

// Returns the latest stamp that keeps the claim's lifetime within kMaxAnchorLag of the step's.
std::optional<Timestamp> compute_max_stamp(const ClaimStep& step) {
  const Timestamp anchor_time = client::compute_max_anchor_time(step.number);
  if (step.is_checkpoint || anchor_time > Timestamp::max() - client::kMaxAnchorLag) return std::nullopt;
  return anchor_time + client::kMaxAnchorLag;
}

// Returns a time at or before every take whose payload the claim's status may need.
std::optional<Timestamp> find_take_time(const client::ClaimView& view) {
  const ClaimStep* step = view.find_effective_step();
  return step == nullptr ? std::nullopt : std::optional(step->take_timestamp);
}

uint64_t compute_generation(Timestamp time) { return static_cast<uint64_t>(get_nanoseconds(time) / 1000); }

// A shorter retention could end the claim during its lease.
Duration compute_required_retention(const ClaimStep& step) {
  return step.lease ? step.lease_delay + *step.lease + client::kRetentionMargin : 0ns;
}

bool has_required_retention(const StoryLayout& layout, const ClaimStep& step) {
  return layout.retention.value_or(Duration::max()) >= compute_required_retention(step);
}

}  // namespace

ClaimRequest make_update_request(std::string story_path, ClaimHolder holder, ClaimUpdate update) {
  return {std::move(story_path),
          std::move(holder),
          update.action,
          {.lease = update.lease, .payload = std::move(update.result), .timeout = update.timeout}};
}

ClaimOperation::ClaimOperation(Session& session, ClaimRequest request, ClaimCallback callback)
    : session_(session),
      request_(std::move(request)),
      callback_(std::move(callback)),
      view_{.claim_id = request_.holder.operation_id} {
  session_.get_runtime().post_task(scope_.bind([this] { start_operation(); }));
}

void ClaimOperation::cancel_claim() {
  if (!callback_ || std::exchange(is_cancelled_, true)) return;
  if (phase_ == Phase::kAppending) return writer_->cancel_appends();
  search_.reset();
  fence_.reset();
  condition_check_.reset();
  scope_.cancel_callbacks();
  session_.get_runtime().post_task(scope_.bind([this] {
    fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  }));
}

Result<void> ClaimOperation::validate_request() const {
  const ClaimOptions& options = request_.options;
  const ClaimAction action = request_.action;
  if (options.lease && (*options.lease <= 0ns || *options.lease > kMaxLease))
    return make_error(ErrorCode::kInvalidArgument, "lease={} must be positive and at most 100 years", *options.lease);
  if (options.lease && (action == ClaimAction::kRelease || action == ClaimAction::kFinish))
    return Error{ErrorCode::kInvalidArgument, "a release or finish takes no lease"};
  if (options.payload && (action == ClaimAction::kRenew || action == ClaimAction::kRelease))
    return Error{ErrorCode::kInvalidArgument, "only a finish takes a result"};
  if (options.payload && options.payload->size() > kMaxClaimPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the claim's {} has {} bytes; the limit is {}",
                      action == ClaimAction::kTake ? "payload" : "result", options.payload->size(),
                      kMaxClaimPayloadBytes);
  }
  if (!options.kinds.empty() && !options.unchanged_since)
    return Error{ErrorCode::kInvalidArgument, "kinds selects the events of unchanged_since, which is not set"};
  for (const Result<void>& valid :
       {client::validate_owner(request_.holder.owner), validate_filter({.kinds = options.kinds}),
        validate_timestamp("unchanged_since", options.unchanged_since.value_or(Timestamp())),
        client::validate_append({.run_id = options.run_id, .operation_id = view_.claim_id}, options.timeout)}) {
    if (!valid) return valid;
  }
  return {};
}

// The usual calls need no search: the first take of a claim, and an update that follows this session's previous step.
void ClaimOperation::start_operation() {
  if (auto valid = validate_request(); !valid) return fail_claim(valid.error());
  deadline_ = session_.get_runtime().get_monotonic_time() + request_.options.timeout;
  const client::ClaimView* cached = session_.get_read_state().claims.find_view(request_.story_path, view_.claim_id);
  if (cached != nullptr) view_ = *cached;
  if (request_.action == ClaimAction::kTake && !view_.newest) return start_first_take();
  if (request_.action != ClaimAction::kTake && is_holder()) return append_step(make_next_step());
  start_search(0, find_take_time(view_));
}

void ClaimOperation::start_first_take() {
  resolve_story([this](const StoryLayout& layout) {
    if (client::may_have_forgotten_claims(layout)) return start_search(0, std::nullopt);
    story_created_at_ = layout.story.created_at;
    decide_take();
  });
}

void ClaimOperation::start_search(client::StepNumber stored_number, std::optional<Timestamp> start,
                                  std::optional<Duration> timeout) {
  phase_ = Phase::kReading;
  if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  const client::ClaimSearchRequest request{request_.story_path,
                                           std::vector{view_.claim_id},
                                           timeout.value_or(request_.options.timeout),
                                           stored_number,
                                           start,
                                           lost_through_};
  search_ = std::make_unique<client::ClaimSearch>(session_, request, [this](Result<client::ClaimSnapshot> snapshot) {
    snapshot ? handle_snapshot(std::move(*snapshot)) : fail_claim(snapshot.error());
  });
}

// The last search is outdated, or the story is about to expire a step that it found.
void ClaimOperation::retry_search() {
  phase_ = Phase::kReading;
  if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  if (session_.get_time_until(deadline_) == 0ns) {
    return fail_claim(make_error(ErrorCode::kUnavailable, "the events of claim {:?} kept expiring until timeout={}",
                                 view_.claim_id, request_.options.timeout));
  }
  session_.schedule_task(kRetryDelay, scope_.bind([this] { start_search(0, std::nullopt); }));
}

// The take's range closes after the deadline, but a matching event can make it stale at any time.
void ClaimOperation::wait_for_pending_take(const Error& error) {
  if (!pending_take_error_) pending_take_error_ = error;
  const Duration remaining_time = session_.get_time_until(deadline_);
  if (remaining_time < 2 * kPendingTakePollInterval) {
    session_.schedule_task(remaining_time, scope_.bind([this] { fail_claim(pending_take_error_.value()); }));
    return;
  }
  const Duration timeout = remaining_time - kPendingTakePollInterval;
  session_.schedule_task(kPendingTakePollInterval,
                         scope_.bind([this, timeout] { start_search(0, std::nullopt, timeout); }));
}

void ClaimOperation::handle_snapshot(client::ClaimSnapshot snapshot) {
  // No step may follow a take whose outcome is pending.
  for (const auto& [claim_id, error] : snapshot.condition_errors) {
    if (error.code == ErrorCode::kUnavailable) return wait_for_pending_take(error);
  }
  view_ = snapshot.views.front();
  view_time_ = snapshot.time;
  max_intact_from_ = snapshot.max_intact_from;
  const ClaimStep* effective = view_.find_effective_step();
  may_have_missed_take_ = effective != nullptr
                              ? snapshot.lost_through > effective->take_timestamp
                              : snapshot.may_have_forgotten_claims || snapshot.lost_through != Timestamp();
  // No search finds an event with a supplied timestamp in the future.
  if (view_time_ != Timestamp() && conflict_timestamp_ > view_time_ + kMaxStampLead) {
    const client::StepNumber next_number = view_.newest ? view_.newest->compute_next_number() : 0;
    if (next_number == conflict_number_) {
      return fail_claim(make_error(ErrorCode::kOperationIdConflict,
                                   "operation_id {:?} belongs to an event at the future time {} that is not a claim",
                                   client::format_step_id(view_.claim_id, next_number), conflict_timestamp_.value()));
    }
    conflict_timestamp_.reset();
  }
  if (conflict_timestamp_ && !view_.is_complete && (!view_.newest || view_.newest->timestamp < conflict_timestamp_)) {
    return fail_claim(make_error(ErrorCode::kDataLoss, "operation_id {:?} is taken, but its event at {} is lost",
                                 view_.claim_id, *conflict_timestamp_));
  }
  if (request_.action != ClaimAction::kTake) return decide_update();
  // After the lease has expired, a takeover is correct whether or not the condition held.
  if (!snapshot.condition_errors.empty() && view_.make_status(view_time_).state == ClaimState::kHeld) {
    const Error& error = snapshot.condition_errors.at(view_.claim_id);
    // The take expires soon after its range.
    if (error.code == ErrorCode::kExpired &&
        view_.compute_anchor_time() - snapshot.expired_through < session_.get_time_until(deadline_))
      return retry_search();
    return fail_claim(make_error(error.code, "the owner of claim {:?} is unknown: {}", view_.claim_id, error.message));
  }
  unfenced_snapshot_.reset();
  if (!view_.newest && snapshot.expired_through != Timestamp()) unfenced_snapshot_ = std::move(snapshot);
  decide_take();
}

void ClaimOperation::resolve_story(std::function<void(const StoryLayout&)> on_layout) {
  session_.resolve_story({.path = request_.story_path, .creates_if_missing = true}, request_.options.timeout,
                         scope_.bind([this, on_layout = std::move(on_layout)](const Result<StoryLayout>& layout) {
                           layout ? on_layout(*layout) : fail_claim(layout.error());
                         }));
}

void ClaimOperation::decide_take() {
  const ClaimStatus status = view_.make_status(view_time_);
  if (status.state == ClaimState::kHeld || status.state == ClaimState::kFinished) return finish_claim(Claim{status});
  ClaimStep take = make_next_step();
  if (!take.unchanged_since) return append_take(std::move(take));
  if (is_stale_) return finish_claim(Claim{status, /*won=*/false, /*stale=*/true});
  // Only an existing story has a time and an acceptance window that the condition can be checked against.
  resolve_story([this, take](const StoryLayout&) { check_condition(take); });
}

// A call that is stale already stores nothing. Otherwise the step names only the range that is left to check.
void ClaimOperation::check_condition(const ClaimStep& take) {
  const auto on_outcome = [this, take](const Result<ConditionCheck::Outcome>& outcome) {
    if (!outcome) return fail_claim(outcome.error());
    is_stale_ = outcome->is_stale;
    if (is_stale_) return search_ ? decide_take() : start_search(0, std::nullopt);
    resolve_story([this, take = take, start = outcome->unchanged_through](const StoryLayout& layout) mutable {
      take.unchanged_since = start;
      if (take.lease) take.lease_delay = layout.story.get_open_duration();
      append_take(std::move(take));
    });
  };
  condition_check_ =
      std::make_unique<ConditionCheck>(session_, request_.story_path, take, request_.options.timeout, on_outcome);
}

void ClaimOperation::append_take(ClaimStep take) {
  if (!unfenced_snapshot_) return append_step(std::move(take));
  fence_ = std::make_unique<client::ClaimFence>(session_, request_.story_path, *unfenced_snapshot_,
                                                request_.options.timeout, [this, take](const Result<bool>& is_free) {
                                                  if (!is_free) return fail_claim(is_free.error());
                                                  *is_free ? append_step(take) : retry_search();
                                                });
}

void ClaimOperation::decide_update() {
  if (is_holder()) return append_step(make_next_step());
  const ClaimStatus status = view_.make_status(view_time_);
  const ClaimStep* own_step = find_own_step();
  if (own_step != nullptr && own_step->action == request_.action && own_step->payload == request_.options.payload) {
    STORYLOG_COVER("claim.update_repeated");
    return finish_claim(Claim{status, /*won=*/true});
  }
  const ClaimHolder& holder = request_.holder;
  if (!view_.is_complete && status.generation < holder.generation) {
    return fail_claim(make_error(ErrorCode::kDataLoss, "generation {} of claim {:?} may lie in a lost range",
                                 holder.generation, view_.claim_id));
  }
  const std::string cause = status.state == ClaimState::kFree
                                ? "it is free"
                                : fmt::format("{:?} has {} it with generation {}, taken at {}", status.owner,
                                              status.state == ClaimState::kFinished ? "finished" : "won",
                                              status.generation, status.timestamp);
  fail_claim(make_error(ErrorCode::kLeaseLost, "{:?} does not hold claim {:?} with generation {}: {}", holder.owner,
                        view_.claim_id, holder.generation, cause));
}

const ClaimStep* ClaimOperation::find_own_step() const {
  const ClaimStep* step = view_.find_effective_step();
  if (step == nullptr || step->owner != request_.holder.owner) return nullptr;
  if (request_.holder.timestamp && step->take_timestamp != *request_.holder.timestamp) return nullptr;
  return step->generation == request_.holder.generation ? step : nullptr;
}

bool ClaimOperation::is_holder() const {
  const ClaimStep* step = find_own_step();
  return step != nullptr && (step->action == ClaimAction::kTake || step->action == ClaimAction::kRenew);
}

// Returns a checkpoint's fields, except that `is_checkpoint` is false.
ClaimStep ClaimOperation::make_successor() const {
  ClaimStep step{.claim_id = view_.claim_id,
                 .owner = request_.holder.owner,
                 .generation = view_.make_status(view_time_).generation};
  if (!view_.newest) return step;
  step.number = view_.newest->compute_next_number();
  // The later numbers then differ from those of an expired claim with this id, whose last events may still be retained.
  if (step.number == client::kLastConsecutiveStep) step.number_base = get_nanoseconds(view_.newest->timestamp);
  if (const ClaimStep* effective = view_.find_effective_step()) {
    ClaimStep previous = *effective;
    previous.previous.reset();
    previous.payload.reset();
    step.run_id = previous.run_id;
    step.previous = std::make_shared<const ClaimStep>(std::move(previous));
  }
  return step;
}

ClaimStep ClaimOperation::make_checkpoint() const {
  ClaimStep step = make_successor();
  step.is_checkpoint = true;
  return step;
}

ClaimStep ClaimOperation::make_next_step() const {
  const ClaimOptions& options = request_.options;
  ClaimStep step = make_successor();
  step.action = request_.action;
  step.lease = options.lease;
  step.unchanged_since = options.unchanged_since;
  step.kinds = options.kinds;
  step.payload = options.payload;
  if (step.action == ClaimAction::kTake) {
    // No generation exceeds its take's stamp in microseconds, so this one exceeds those that the search has missed.
    if (may_have_missed_take_) step.generation = std::max(step.generation, compute_generation(view_time_));
    ++step.generation;
    step.run_id = options.run_id;
    step.take_number = step.number;
  } else {
    step.take_number = step.previous->take_number;
    step.take_timestamp = step.previous->take_timestamp;
    if (step.action == ClaimAction::kRenew && !step.lease) step.lease = step.previous->lease;
  }
  if (!step.unchanged_since) step.previous.reset();
  return step;
}

// A step that comes long after its number would end with its predecessor. A checkpoint, which changes nothing, takes
// that number instead. So it does not matter whether the call continues after it.
void ClaimOperation::append_step(ClaimStep step) {
  if (writer_ && session_.get_time_until(deadline_) == 0ns) {
    return fail_claim(make_error(ErrorCode::kUnavailable, "claim {:?} kept changing until the timeout of {}",
                                 view_.claim_id, request_.options.timeout));
  }
  const std::optional<Timestamp> max_stamp = compute_max_stamp(step);
  if (max_stamp && session_.estimate_cluster_time() > *max_stamp) step = make_checkpoint();
  send_step(step);
}

void ClaimOperation::send_step(const ClaimStep& step) {
  phase_ = Phase::kAppending;
  const Timestamp known_through = std::max(view_.newest ? view_.newest->timestamp : Timestamp(), view_time_);
  // So the stamp follows the previous step and, for a takeover, the expiry, whatever any clock shows.
  session_.raise_min_timestamp(known_through);
  if (step.is_take() && may_have_missed_take_) session_.raise_min_timestamp(known_through + 1us);
  // After a loss, a free id does not prove that the step extends the claim: the view's step may be lost and the claim
  // won again, or a step with this id may be lost while later ones survive. One search decides that for each loss. The
  // keeper's bound may lie in the future, and so above `view_time_`.
  const Timestamp intact_from = std::max(std::min(known_through, max_intact_from_), lost_through_);
  // Any other step with this number was stored from `required_ids_from` on.
  writer_ = std::make_unique<StoryWriter>(
      session_, request_.story_path,
      StoryWriterOptions{
          .timeout = request_.options.timeout,
          .required_ids_from = view_.newest ? view_.compute_anchor_time() : std::max(view_time_, story_created_at_),
          .required_retention = compute_required_retention(step),
          .checked_change_count = checked_change_count_,
          .max_deadline = compute_max_stamp(step).value_or(Timestamp::max()),
          .required_intact_from = intact_from});

  std::string nonce = fmt::format("{:016x}", session_.get_runtime().generate_random());
  nonce += fmt::format("{:016x}", session_.get_runtime().generate_random());
  const std::string payload = client::encode_step(step, nonce);
  const std::string step_id = client::format_step_id(step.claim_id, step.number);
  writer_->append_event({.payload = payload, .kind = kClaimKind, .run_id = step.run_id, .operation_id = step_id},
                        [this, step = step](const AppendResult& result) mutable {
                          if (!result) return handle_append_error(step, result.error());
                          step.timestamp = result->timestamp;
                          handle_stored_step(std::move(step));
                        });
}

void ClaimOperation::handle_append_error(const ClaimStep& step, const AppendError& error) {
  // The outcome holds without the checkpoint, and another call's step records it too.
  if (is_recording_condition_) return report_stored_step();
  phase_ = Phase::kReading;
  conflict_timestamp_ = error.timestamp;
  conflict_number_ = step.number;
  if (error.timestamp) return start_search(step.number, view_.newest ? find_take_time(view_) : error.timestamp);
  for (const LostRange& range : error.lost_ranges) lost_through_ = std::max(lost_through_, range.end);
  // This refusal shows that the story does not have the step, and it applies to every unanswered attempt too.
  const bool is_refused_after_loss = error.code == ErrorCode::kOutcomeUnknown && !error.lost_ranges.empty();
  may_have_lost_step_ |= is_refused_after_loss && !step.is_checkpoint;
  if (error.code == ErrorCode::kExpired || is_refused_after_loss)
    return search_ ? retry_search() : start_search(0, std::nullopt);
  if (!is_cancelled_ && error.code == ErrorCode::kInvalidArgument && step.lease &&
      checked_change_count_ != kCurrentChangeCount)
    return check_retention(step);
  const bool may_be_late = error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded;
  if (!is_cancelled_ && may_be_late && compute_max_stamp(step) && session_.get_time_until(deadline_) > 0ns)
    return send_step(make_checkpoint());
  Error renamed = error;  // A caller retries with the id of the claim, not that of the step.
  const std::string step_id = client::format_step_id(step.claim_id, step.number);
  if (const size_t offset = renamed.message.find(step_id); offset != std::string::npos)
    renamed.message.replace(offset, step_id.size(), step.claim_id);
  if (step.is_checkpoint && renamed.code == ErrorCode::kOutcomeUnknown) {
    renamed = make_error(ErrorCode::kUnavailable, "claim {:?} is unchanged, because its checkpoint failed: {}",
                         step.claim_id, renamed.message);
  }
  fail_claim(std::move(renamed));
}

// A keeper knows only the shortest retention that the story has had, and which change has last shortened it. So the
// layout may be the cached one: the keeper refuses the step again if it is older than that change.
void ClaimOperation::check_retention(const ClaimStep& step) {
  if (checked_change_count_) return check_stored_retention(step);
  const auto on_fetched = [this, step](const Result<StoryLayout>& fetched) {
    if (fetched) return append_if_retained(step, *fetched, fetched->change_count);
    resolve_story([this, step](const StoryLayout& cached) {
      if (!has_required_retention(cached, step)) return check_stored_retention(step);
      append_if_retained(step, cached, cached.change_count);
    });
  };
  session_.fetch_story_layout({.path = request_.story_path}, std::min(kLayoutTimeout, request_.options.timeout / 2),
                              scope_.bind(on_fetched));
}

// Only the metadata store overrides a keeper, which may know of a change that was never stored.
void ClaimOperation::check_stored_retention(const ClaimStep& step) {
  const auto on_reply = [this, step](const Result<DescribeStoryReply>& reply) {
    if (reply) return append_if_retained(step, reply->layout, kCurrentChangeCount);
    fail_claim(make_error(reply.error().code, "cannot check lease={} against the retention of story {}: {}",
                          step.lease.value(), request_.story_path, reply.error().message));
  };
  session_.call_coordinator(DescribeStoryRequest{request_.story_path},
                            std::max<Duration>(session_.get_time_until(deadline_), 1ms), scope_.bind(on_reply));
}

void ClaimOperation::append_if_retained(const ClaimStep& step, const StoryLayout& layout, uint64_t change_count) {
  if (!has_required_retention(layout, step)) {
    return fail_claim(make_error(
        ErrorCode::kInvalidArgument, "lease={} needs a retention of at least {}, but story {} has retention={}",
        step.lease.value(), compute_required_retention(step), request_.story_path, layout.retention.value()));
  }
  checked_change_count_ = change_count;
  append_step(step);
}

void ClaimOperation::handle_stored_step(ClaimStep step) {
  STORYLOG_CHECK(!view_.newest || step.timestamp > view_.newest->timestamp, "stamp={}", step.timestamp);
  if (step.is_take()) step.take_timestamp = step.timestamp;
  view_.add_step(step);
  view_.is_complete = true;
  if (is_recording_condition_ || (!step.is_checkpoint && !step.unchanged_since)) return report_stored_step();
  phase_ = step.is_checkpoint ? Phase::kReading : Phase::kConfirming;
  if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  if (step.is_checkpoint) {
    STORYLOG_COVER("claim.late_step_checkpointed");
    session_.get_read_state().claims.insert_view(request_.story_path, view_);
    return request_.action == ClaimAction::kTake ? decide_take() : decide_update();
  }
  condition_check_ =
      std::make_unique<ConditionCheck>(session_, request_.story_path, step, request_.options.timeout,
                                       [this](const Result<ConditionCheck::Outcome>& outcome) {
                                         outcome ? record_condition(outcome->is_stale) : fail_claim(outcome.error());
                                       });
}

// The take's range expires before the take, and may be lost. After a checkpoint, no other call needs to read it.
void ClaimOperation::record_condition(bool is_stale) {
  view_.is_stale = is_stale_ = is_stale;
  const ClaimStep& take = view_.newest.value();
  if (!is_stale && take.timestamp - take.unchanged_since.value() <= client::kMaxAnchorLag) return report_stored_step();
  is_recording_condition_ = true;
  send_step(make_checkpoint());
}

void ClaimOperation::report_stored_step() {
  session_.get_read_state().claims.insert_view(request_.story_path, view_);
  Timestamp now = view_.newest.value().timestamp;
  if (request_.options.unchanged_since) now = std::max(now, session_.estimate_cluster_time());  // The call has waited.
  finish_claim(Claim{view_.make_status(now), !is_stale_, is_stale_});
}

void ClaimOperation::fail_claim(Error error) {
  if (phase_ == Phase::kConfirming) {
    error = make_error(ErrorCode::kOutcomeUnknown, "{}; the call may have won, so claim {:?} again to learn its owner",
                       error.message, view_.claim_id);
  } else if (may_have_lost_step_ && error.code != ErrorCode::kOutcomeUnknown) {
    return finish_claim(client::make_lost_attempt_error({std::move(error), view_.claim_id}, lost_through_));
  }
  const bool is_conflict = error.code == ErrorCode::kOperationIdConflict;
  finish_claim(AppendError{std::move(error), view_.claim_id, is_conflict ? conflict_timestamp_ : std::nullopt});
}

void ClaimOperation::finish_claim(ClaimResult result) { std::exchange(callback_, {})(std::move(result)); }

}  // namespace storylog
