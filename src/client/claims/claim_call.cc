#include "client/claims/claim_call.h"

#include "client/claims/claim_listing.h"
#include "client/read/shared_read_state.h"
#include "client/write/append_outcome.h"
#include "core/names.h"

namespace storylog {
namespace {

// An owner must not lose its lease while it waits for a payload that it probably does not need.
constexpr Duration kMaxOwnerPayloadTimeout = 2s;
constexpr Duration kMinOwnerPayloadTimeout = 500ms;
constexpr Duration kMinResendTimeout = 1s;

ChangeClaimRequest make_change(ClaimRequest request) {
  ClaimOptions& options = request.options;
  return {.action = request.action,
          .claim_id = std::move(request.holder.operation_id),
          .owner = std::move(request.holder.owner),
          .lease = options.lease,
          .payload = std::move(options.payload),
          .run_id = std::move(options.run_id),
          .unchanged_since = options.unchanged_since,
          .unchanged_kinds = std::move(options.kinds),
          .unchanged_run_ids = std::move(options.run_ids),
          .pool = std::move(options.pool),
          .pool_limit = options.limit,
          .generation = request.holder.generation,
          .taken_at = request.holder.timestamp,
          .requests_bound = request.requests_bound,
          .result_kind = std::move(request.result_kind),
          .event_payload = std::move(request.event_payload),
          .keeps_alive = request.keeps_alive,
          .known_lease = request.known_lease};
}

}  // namespace

ClaimRequest make_update_request(std::string story_path, ClaimHolder holder, ClaimUpdate update) {
  return {.story_path = std::move(story_path),
          .holder = std::move(holder),
          .action = update.action,
          .options = {.lease = update.lease, .payload = std::move(update.result), .timeout = update.timeout},
          .result_kind = std::move(update.kind),
          .event_payload = std::move(update.event_payload)};
}

ClaimCall::ClaimCall(Session& session, ClaimRequest request, ClaimCallback callback)
    : session_(session),
      story_path_(request.story_path),
      timeout_(request.options.timeout),
      reads_payloads_(request.reads_payloads),
      callback_(std::move(callback)),
      change_(make_change(std::move(request))),
      payloads_(session, story_path_) {
  session_.get_runtime().post_task(scope_.bind([this] { start_call(); }));
}

ClaimCall::~ClaimCall() = default;

void ClaimCall::cancel_claim() {
  session_.get_runtime().post_task(scope_.bind([this] {
    if (!callback_) return;
    if (std::exchange(listing_, nullptr)) return fail_claim(reply_.value().error.value());
    reply_ ? payloads_.cancel_read() : handle_error({ErrorCode::kUnavailable, "the claim was cancelled"});
  }));
}

void ClaimCall::start_call() {
  for (const Result<void>& valid :
       {validate_claim_change(change_), validate_story_path(story_path_), client::validate_append({}, timeout_)}) {
    if (!valid) return fail_claim(valid.error());
  }
  deadline_ = session_.get_runtime().get_monotonic_time() + timeout_;
  send_change();
}

void ClaimCall::send_change() {
  Runtime& runtime = session_.get_runtime();
  start_time_ = runtime.get_monotonic_time();
  change_.nonce = fmt::format("{:016x}", runtime.generate_random());
  change_.nonce += fmt::format("{:016x}", runtime.generate_random());
  change_.deadline = {};
  call_ = std::make_unique<client::IdOwnerCall>(session_, story_path_, change_.action == ClaimAction::kTake, deadline_);
  call_->start_call<ChangeClaimRequest, ChangeClaimReply>(
      change_.action == ClaimAction::kRenew ? session_.get_renewal_rpc_client() : session_.get_rpc_client(),
      std::bind_front(&ClaimCall::make_attempt, this), std::bind_front(&ClaimCall::handle_reply, this),
      scope_.bind([this](const ChangeClaimReply& reply) { handle_rejection(reply.time); }));
}

ChangeClaimRequest ClaimCall::make_attempt(const client::IdOwnerCall::Target& target) {
  if (change_.deadline == Timestamp()) {  // The cluster's time is known only once the story is resolved.
    change_.deadline = session_.convert_to_cluster_time(deadline_);
    change_.min_timestamp = session_.get_min_timestamp();
  }
  const StoryLayout& layout = call_->get_layout();
  change_.may_have_former_claim = layout.expired_through != Timestamp() || !layout.unknown_ranges.empty();
  change_.epoch = target.epoch;
  return change_;
}

// The estimate of the cluster's time is wrong after a step of that time, or a suspension of this host.
bool ClaimCall::has_wrong_deadline(Timestamp leader_time) const {
  if (session_.get_time_until(deadline_) <= std::min(timeout_ / 2, kMinResendTimeout)) return false;
  return leader_time > change_.deadline || leader_time + kMaxClaimDeadlineLead < change_.deadline;
}

void ClaimCall::handle_rejection(Timestamp leader_time) {
  if (leader_time == Timestamp()) return;
  session_.observe_cluster_time(leader_time);
  if (!call_ || reply_ || change_.deadline == Timestamp() || leader_time <= change_.deadline ||
      !has_wrong_deadline(leader_time))
    return;
  call_->has_unanswered_attempt() ? report_unknown_outcome("the cluster's time has stepped over the call's deadline")
                                  : send_change();
}

void ClaimCall::handle_reply(Result<ChangeClaimReply> reply) {
  if (!reply) return handle_error(reply.error());
  session_.observe_cluster_time(reply->time, start_time_);
  session_.raise_min_timestamp(reply->time);
  const Error error = reply->error.value_or(Error{ErrorCode::kUnavailable, "the leader's reply has no verdict"});
  if (may_hide_earlier_success(*reply)) {
    return report_unknown_outcome(reply->error ? error.message : "the claim has changed during a failover");
  }
  if (reply->error && error.code == ErrorCode::kUnavailable && has_wrong_deadline(reply->time)) return send_change();
  reply_ = *std::move(reply);
  if (error.code == ErrorCode::kDataLoss && change_.action == ClaimAction::kTake) return find_surviving_owner(error);
  if (reply_->error && is_retryable(error.code))
    return fail_claim(make_error(error.code, "{}; the call has timeout={}", error.message, timeout_));
  if (reply_->verdict < ClaimVerdict::kApplied || reply_->verdict >= ClaimVerdict::kFailed) return fail_claim(error);
  report_status(*reply_);
}

// An attempt that another leader has applied shows in the claim's state only until the next owner's take.
bool ClaimCall::may_hide_earlier_success(const ChangeClaimReply& reply) const {
  if (reply.verdict == ClaimVerdict::kApplied || call_->get_superseded_count() == 0) return false;
  if (reply.lost_through > change_.min_timestamp) return true;
  const std::optional<Error>& error = reply.error;
  if (error && error->code != ErrorCode::kLeaseLost) return error->code != ErrorCode::kOperationIdConflict;
  if (!reply.claim) return false;
  const ClaimRecord& record = reply.claim->record;
  if (change_.action == ClaimAction::kTake) return record.generation > 1 && record.taken_at > change_.min_timestamp;
  return change_.action != ClaimAction::kFinish && record.updated_at > change_.min_timestamp;
}

// The leader decides no change until an operator accepts the loss, but a take that would lose needs none.
void ClaimCall::find_surviving_owner(const Error& loss) {
  const ClaimListOptions options{.states = {ClaimState::kHeld, ClaimState::kFinished}, .timeout = timeout_};
  listing_ = std::make_unique<ClaimListing>(
      session_, story_path_, std::vector{change_.claim_id}, options, [this, loss](const ClaimListResult& statuses) {
        statuses && !statuses->empty() ? finish_claim(Claim{statuses->front()}) : fail_claim(loss);
      });
}

void ClaimCall::report_status(const ChangeClaimReply& reply) {
  const ClaimStatus free_status{.operation_id = change_.claim_id, .complete = reply.lost_through == Timestamp()};
  claim_ = {reply.claim ? make_claim_status(*reply.claim, reply.lost_through) : free_status,
            reply.verdict == ClaimVerdict::kApplied, reply.verdict == ClaimVerdict::kStale,
            reply.verdict == ClaimVerdict::kPoolFull};
  const bool is_take = change_.action == ClaimAction::kTake;
  if (claim_.won && !is_take && change_.action != ClaimAction::kRenew)
    session_.get_read_state().claims.ended_holders.insert({story_path_, change_.claim_id, change_.generation}, {});
  if (reply.claim && reads_payloads_) {
    const ClaimRecord& record = reply.claim->record;
    if (claim_.won && is_take) payloads_.add_payload(record.payload_id, record.taken_at, change_.payload);
    if (claim_.won && !is_take) payloads_.add_payload(record.result_id, record.finished_at, change_.payload);
    payloads_.add_status(claim_, record, call_->get_layout().expired_through);
  }
  payloads_.read_payloads(choose_payload_timeout(reply.time), [this] { finish_claim(std::move(claim_)); });
}

Duration ClaimCall::choose_payload_timeout(Timestamp reply_time) const {
  const bool is_owner = claim_.state == ClaimState::kHeld && claim_.owner == change_.owner;
  if (is_owner && claim_.expires_at) {
    const Duration remaining_lease = *claim_.expires_at - reply_time;
    return std::min(timeout_, std::clamp(remaining_lease / 3, kMinOwnerPayloadTimeout, kMaxOwnerPayloadTimeout));
  }
  return change_.action == ClaimAction::kTake ? timeout_ : std::min(timeout_, kMaxOwnerPayloadTimeout);
}

void ClaimCall::handle_error(const Error& error) {
  if (call_ && call_->has_unanswered_attempt()) return report_unknown_outcome(error.message);
  if (!call_ || !call_->is_story_missing() || error.code != ErrorCode::kNotFound) return fail_claim(error);
  fail_claim(make_error(ErrorCode::kLeaseLost, "{:?} does not hold claim {:?} with generation {}: it is free",
                        change_.owner, change_.claim_id, change_.generation));
}

void ClaimCall::report_unknown_outcome(const std::string& cause) {
  const std::string advice =
      change_.action == ClaimAction::kTake
          ? fmt::format("the call may have won, so claim {:?} again to learn its owner", change_.claim_id)
          : fmt::format("claim {:?} may have changed, so repeat the call", change_.claim_id);
  fail_claim(make_error(ErrorCode::kOutcomeUnknown, "{}; {}", cause, advice));
}

void ClaimCall::fail_claim(Error error) {
  finish_claim(AppendError{std::move(error), change_.claim_id, reply_ ? reply_->conflict_timestamp : std::nullopt});
}

void ClaimCall::finish_claim(ClaimResult result) {
  if (call_) {
    has_unanswered_attempt_ = call_->get_unrejected_count() > (reply_ ? 1 : 0);
    leader_count_ = std::exchange(call_, nullptr)->get_leader_count();
  }
  std::exchange(callback_, {})(std::move(result));
}

}  // namespace storylog
