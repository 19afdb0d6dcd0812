#include "schema/protocol/claim_messages.h"

#include "core/event_record.h"
#include "core/names.h"
#include "core/time_validation.h"
#include "schema/claim_event.h"

namespace storylog {
namespace {

Result<void> require_condition(bool is_satisfied, const char* message) {
  return is_satisfied ? Result<void>() : Error{ErrorCode::kInvalidArgument, message};
}

Result<void> validate_take(const ChangeClaimRequest& request) {
  for (const Result<void>& valid : {
           require_condition(request.unchanged_kinds.empty() || request.unchanged_since,
                             "kinds selects the events of unchanged_since, which is not set"),
           require_condition(request.unchanged_run_ids.empty() || request.unchanged_since,
                             "run_ids selects the events of unchanged_since, which is not set"),
           require_condition(request.pool.empty() == (request.pool_limit == 0),
                             "pool and a positive limit must be set together"),
           require_condition(request.pool.empty() || request.lease, "a claim in a pool needs a lease"),
           validate_text_field("pool", request.pool),
           validate_filter({.kinds = request.unchanged_kinds, .run_ids = request.unchanged_run_ids}),
           validate_timestamp("unchanged_since", request.unchanged_since.value_or(Timestamp())),
       }) {
    if (!valid) return valid;
  }
  return {};
}

}  // namespace

bool ClaimRecord::was_released_by(uint64_t earlier_generation) const {
  return !unreleased_generations.empty() && earlier_generation > unreleased_generations.front() &&
         earlier_generation < generation && std::ranges::count(unreleased_generations, earlier_generation) == 0;
}

Result<void> validate_claim_change(const ChangeClaimRequest& request) {
  const ClaimAction action = request.action;
  if (request.lease && (*request.lease <= 0ns || *request.lease > kMaxClaimLease))
    return make_error(ErrorCode::kInvalidArgument, "lease={} must be positive and at most 100 years", *request.lease);
  if (request.payload && request.payload->size() > kMaxClaimPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the claim's {} has {} bytes; the limit is {}",
                      action == ClaimAction::kTake ? "payload" : "result", request.payload->size(),
                      kMaxClaimPayloadBytes);
  }
  if (request.event_payload && request.event_payload->size() > kMaxClaimPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "event_payload has {} bytes; the limit is {}",
                      request.event_payload->size(), kMaxClaimPayloadBytes);
  }
  const std::string result_kind = request.result_kind.value_or("");
  for (const Result<void>& valid : {
           require_condition(action <= ClaimAction::kFinish, "the claim's action is unknown"),
           require_condition(!request.lease || action == ClaimAction::kTake || action == ClaimAction::kRenew,
                             "a release or finish takes no lease"),
           require_condition(!request.payload || action == ClaimAction::kTake || action == ClaimAction::kFinish,
                             "only a finish takes a result"),
           require_condition(!request.result_kind || action == ClaimAction::kFinish ||
                                 (action == ClaimAction::kRelease && request.event_payload),
                             "only a finish takes a kind"),
           require_condition(!request.event_payload || request.result_kind, "event_payload needs a kind"),
           require_condition(!request.keeps_alive || action == ClaimAction::kRenew,
                             "only a renewal keeps a claim alive"),
           require_condition(!request.known_lease || request.keeps_alive, "known_lease needs keeps_alive"),
           require_condition(!is_claim_kind(result_kind), "the kinds claim and claim-renewal are reserved for claims"),
           require_condition(!request.requests_bound || action == ClaimAction::kRenew,
                             "only a renewal returns a stamp bound"),
           validate_claim_owner(request.owner),
           validate_event({kUnstamped, request.claim_id, result_kind, request.run_id}),
       }) {
    if (!valid) return valid;
  }
  return action == ClaimAction::kTake ? validate_take(request) : Result<void>();
}

}  // namespace storylog
