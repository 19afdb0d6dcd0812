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
  if (request_.action == ClaimAction::kTake && !view_.newest) return decide_take();
  if (request_.action != ClaimAction::kTake && is_holder()) return append_step(make_next_step());
  start_search(0, view_.newest ? std::optional(view_.newest->take_timestamp) : std::nullopt);
}

void ClaimOperation::start_search(client::StepNumber stored_number, std::optional<Timestamp> start) {
  phase_ = Phase::kReading;
  if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  const client::ClaimSearchRequest request{request_.story_path, std::vector{view_.claim_id}, request_.options.timeout,
                                           stored_number, start};
  search_ = std::make_unique<client::ClaimSearch>(session_, request, [this](Result<client::ClaimSnapshot> snapshot) {
    if (!snapshot) return fail_claim(snapshot.error());
    view_ = std::move(snapshot->views.front());
    view_time_ = snapshot->time;
    if (conflict_timestamp_ && !view_.is_complete && (!view_.newest || view_.newest->timestamp < conflict_timestamp_)) {
      return fail_claim(make_error(ErrorCode::kDataLoss, "operation_id {:?} is taken, but its event at {} is lost",
                                   view_.claim_id, *conflict_timestamp_));
    }
    if (request_.action != ClaimAction::kTake) return decide_update();
    // After the lease has expired, a takeover is correct whether or not the condition held.
    if (!snapshot->condition_errors.empty() && view_.make_status(view_time_).state == ClaimState::kHeld) {
      const Error& error = snapshot->condition_errors.at(view_.claim_id);
      return fail_claim(
          make_error(error.code, "the owner of claim {:?} is unknown: {}", view_.claim_id, error.message));
    }
    decide_take();
  });
}

void ClaimOperation::decide_take() {
  const ClaimStatus status = view_.make_status(view_time_);
  if (status.state == ClaimState::kHeld || status.state == ClaimState::kFinished) return finish_claim(Claim{status});
  ClaimStep take = make_next_step();
  if (!take.unchanged_since) return append_step(std::move(take));
  if (is_stale_) return finish_claim(Claim{status, /*won=*/false, /*stale=*/true});
  // A call that is stale already stores nothing. Otherwise the step names only the range that is left to check.
  condition_check_ =
      std::make_unique<ConditionCheck>(session_, request_.story_path, take, request_.options.timeout,
                                       [this, take](const Result<ConditionCheck::Outcome>& outcome) mutable {
                                         if (!outcome) return fail_claim(outcome.error());
                                         is_stale_ = outcome->is_stale;
                                         if (is_stale_) return search_ ? decide_take() : start_search(0, std::nullopt);
                                         take.unchanged_since = outcome->unchanged_through;
                                         append_step(std::move(take));
                                       });
}

void ClaimOperation::decide_update() {
  if (is_holder()) return append_step(make_next_step());
  const ClaimStatus status = view_.make_status(view_time_);
  if (is_own_step_newest() && view_.newest.value().action == request_.action &&
      view_.newest.value().payload == request_.options.payload) {
    STORYLOG_COVER("claim.update_repeated");
    return finish_claim(Claim{status, /*won=*/true});
  }
  const ClaimHolder& holder = request_.holder;
  if (!view_.is_complete && status.generation < holder.generation) {
    return fail_claim(make_error(ErrorCode::kDataLoss, "generation {} of claim {:?} may lie in a lost range",
                                 holder.generation, view_.claim_id));
  }
  const std::string cause =
      status.state == ClaimState::kFree
          ? "it is free"
          : fmt::format("{:?} has {} it with generation {}", status.owner,
                        status.state == ClaimState::kFinished ? "finished" : "won", status.generation);
  fail_claim(make_error(ErrorCode::kLeaseLost, "{:?} does not hold claim {:?} with generation {}: {}", holder.owner,
                        view_.claim_id, holder.generation, cause));
}

bool ClaimOperation::is_own_step_newest() const {
  return view_.newest && !view_.is_stale && view_.newest->owner == request_.holder.owner &&
         view_.newest->generation == request_.holder.generation;
}

bool ClaimOperation::is_holder() const {
  if (!is_own_step_newest()) return false;
  return view_.newest.value().action == ClaimAction::kTake || view_.newest.value().action == ClaimAction::kRenew;
}

ClaimStep ClaimOperation::make_next_step() const {
  const ClaimOptions& options = request_.options;
  ClaimStep step{.claim_id = view_.claim_id,
                 .number = view_.newest ? view_.newest->compute_next_number() : 0,
                 .action = request_.action,
                 .owner = request_.holder.owner,
                 .generation = view_.make_status(view_time_).generation + 1,
                 .run_id = options.run_id,
                 .lease = options.lease,
                 .unchanged_since = options.unchanged_since,
                 .kinds = options.kinds,
                 .payload = options.payload};
  step.take_number = step.number;
  if (step.action == ClaimAction::kTake) return step;
  const ClaimStep& previous = view_.newest.value();
  step.generation = previous.generation;
  step.run_id = previous.run_id;
  step.take_number = previous.take_number;
  step.take_timestamp = previous.take_timestamp;
  // A search finds this finish only while its predecessor is retained, so a renewal directly precedes it.
  if (step.action == ClaimAction::kFinish && step.number > client::kLastConsecutiveStep &&
      !has_renewed_before_finish_) {
    step.action = ClaimAction::kRenew;
    step.payload.reset();
  }
  if (step.action == ClaimAction::kRenew && !step.lease) step.lease = previous.lease;
  return step;
}

void ClaimOperation::append_step(ClaimStep step) {
  if (writer_ && session_.get_time_until(deadline_) == 0ns) {
    return fail_claim(make_error(ErrorCode::kUnavailable, "claim {:?} kept changing until the timeout of {}",
                                 view_.claim_id, request_.options.timeout));
  }
  phase_ = Phase::kAppending;
  // Any other step with this number was stored from `previous_time` on.
  const Timestamp previous_time = view_.newest ? view_.newest->timestamp : view_time_;
  // So the stamp follows the previous step and, for a takeover, the expiry, whatever any clock shows.
  session_.raise_min_timestamp(std::max(previous_time, view_time_));
  writer_ = std::make_unique<StoryWriter>(
      session_, request_.story_path,
      StoryWriterOptions{.timeout = request_.options.timeout, .required_ids_from = previous_time});

  std::string nonce = fmt::format("{:016x}", session_.get_runtime().generate_random());
  nonce += fmt::format("{:016x}", session_.get_runtime().generate_random());
  const std::string payload = client::encode_step(step, nonce);
  const std::string step_id = client::format_step_id(step.claim_id, step.number);
  writer_->append_event({.payload = payload, .kind = kClaimKind, .run_id = step.run_id, .operation_id = step_id},
                        [this, step](const AppendResult& result) mutable {
                          if (!result) return handle_append_error(step, result.error());
                          step.timestamp = result->timestamp;
                          handle_stored_step(std::move(step));
                        });
}

void ClaimOperation::handle_append_error(const ClaimStep& step, const AppendError& error) {
  if (is_renewing_) {
    phase_ = Phase::kConfirming;
    // Another call's step serves the purpose of the renewal.
    return error.timestamp ? report_stored_step() : fail_claim(error);
  }
  conflict_timestamp_ = error.timestamp;
  if (error.timestamp) return start_search(step.number, view_.newest ? view_.newest->take_timestamp : *error.timestamp);
  if (error.code == ErrorCode::kExpired) return start_search(0, std::nullopt);
  Error renamed = error;  // A caller retries with the id of the claim, not that of the step.
  const std::string step_id = client::format_step_id(step.claim_id, step.number);
  if (const size_t offset = renamed.message.find(step_id); offset != std::string::npos)
    renamed.message.replace(offset, step_id.size(), step.claim_id);
  fail_claim(std::move(renamed));
}

void ClaimOperation::handle_stored_step(ClaimStep step) {
  STORYLOG_CHECK(!view_.newest || step.timestamp > view_.newest->timestamp, "stamp={}", step.timestamp);
  phase_ = Phase::kConfirming;
  if (step.action == ClaimAction::kTake) step.take_timestamp = step.timestamp;
  if (view_.newest) step_interval_ = step.timestamp - view_.newest->timestamp;
  view_.add_step(step);
  view_.is_complete = true;
  if (request_.action == ClaimAction::kFinish && step.action == ClaimAction::kRenew) {
    has_renewed_before_finish_ = true;
    phase_ = Phase::kReading;  // The finish has not been sent, so a failure has a known outcome.
    if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
    return append_step(make_next_step());
  }
  if (!step.unchanged_since) return renew_late_step();
  if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  condition_check_ = std::make_unique<ConditionCheck>(session_, request_.story_path, step, request_.options.timeout,
                                                      [this](const Result<ConditionCheck::Outcome>& outcome) {
                                                        if (!outcome) return fail_claim(outcome.error());
                                                        view_.is_stale = outcome->is_stale;
                                                        renew_late_step();
                                                      });
}

// A search finds a newest step whose number is a time only while its predecessor is retained. An old predecessor may
// expire during the new lease, and another call could then win, so a renewal follows such a step.
void ClaimOperation::renew_late_step() {
  const ClaimStep& step = view_.newest.value();
  const bool starts_lease = step.action == ClaimAction::kTake || step.action == ClaimAction::kRenew;
  const bool is_late = step_interval_ > std::max(client::kLateStepInterval, step.lease.value_or(0ns));
  if (!starts_lease || !is_late || is_renewing_ || view_.is_stale || step.number <= client::kLastConsecutiveStep)
    return report_stored_step();
  if (is_cancelled_) return fail_claim({ErrorCode::kUnavailable, "the claim was cancelled"});
  ClaimStep renewal = step;
  renewal.number = step.compute_next_number();
  renewal.action = ClaimAction::kRenew;
  renewal.unchanged_since.reset();
  renewal.kinds.clear();
  renewal.payload.reset();
  is_renewing_ = true;
  append_step(std::move(renewal));
}

void ClaimOperation::report_stored_step() {
  session_.get_read_state().claims.insert_view(request_.story_path, view_);
  finish_claim(Claim{view_.make_status(view_.newest.value().timestamp), !view_.is_stale, view_.is_stale});
}

void ClaimOperation::fail_claim(Error error) {
  if (phase_ == Phase::kConfirming) {
    error = make_error(ErrorCode::kOutcomeUnknown, "{}; the call may have won, so claim {:?} again to learn its owner",
                       error.message, view_.claim_id);
  }
  const bool is_conflict = error.code == ErrorCode::kOperationIdConflict;
  finish_claim(AppendError{std::move(error), view_.claim_id, is_conflict ? conflict_timestamp_ : std::nullopt});
}

void ClaimOperation::finish_claim(ClaimResult result) { std::exchange(callback_, {})(std::move(result)); }

}  // namespace storylog
