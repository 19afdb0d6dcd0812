#include "client/claims/writer_fence.h"

#include <algorithm>

namespace storylog::client {
namespace {

constexpr Duration kRenewalTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;

// A user can replace a token and raise a quota.
bool is_recoverable(ErrorCode code) {
  return code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied ||
         code == ErrorCode::kQuotaExceeded;
}

}  // namespace

WriterFence::WriterFence(Session& session, std::string story_path, ClaimHolder holder, Task on_change)
    : session_(session),
      story_path_(std::move(story_path)),
      holder_(std::move(holder)),
      on_change_(std::move(on_change)),
      retry_timer_(session.get_runtime().create_timer()) {}

void WriterFence::refresh_bound() {
  if (call_ || refusal_ || retry_timer_->is_pending() || session_.estimate_cluster_time() < refresh_time_) return;
  call_ = std::make_unique<ClaimCall>(session_,
                                      ClaimRequest{.story_path = story_path_,
                                                   .holder = holder_,
                                                   .action = ClaimAction::kRenew,
                                                   .options = {.timeout = kRenewalTimeout},
                                                   .reads_payloads = false,
                                                   .requests_bound = true},
                                      std::bind_front(&WriterFence::handle_renewal, this));
}

void WriterFence::discard_bound() {
  call_.reset();
  bound_ = refresh_time_ = {};
}

bool WriterFence::can_send() const { return refusal_ || session_.estimate_cluster_time() < bound_; }

void WriterFence::restrict_request(AppendRequest& request) {
  request.stamp_bound = bound_;
  if (refusal_) request.deadline = std::min(request.deadline, refusal_time_);
  refresh_bound();
}

bool WriterFence::has_recoverable_refusal() const {
  // kInvalidArgument ends once the claim has a lease that is below the retention.
  return refusal_ && (is_recoverable(refusal_->code) || refusal_->code == ErrorCode::kInvalidArgument);
}

void WriterFence::handle_renewal(const ClaimResult& result) {
  const ChangeClaimReply reply = call_->get_reply().value_or(ChangeClaimReply());
  call_.reset();
  last_error_ = result ? std::nullopt : std::optional<Error>(result.error());
  if (result) {
    bound_ = std::max(bound_, reply.stamp_bound);
    grant_time_ = std::max(grant_time_, reply.time);
    refresh_time_ = reply.time + (bound_ - reply.time) / 2;
  } else if (const ErrorCode code = result.error().code; !is_retryable(code) && code != ErrorCode::kDataLoss) {
    // A writer that has had a bound keeps trying after a recoverable error.
    if (!is_recoverable(code) || bound_ == Timestamp()) refusal_ = last_error_;
    // A take wins only after each earlier bound has passed, or every shard has revoked it.
    const bool has_later_take =
        code == ErrorCode::kLeaseLost && reply.claim && reply.claim->record.taken_at > grant_time_;
    refusal_time_ = has_later_take ? reply.time : std::max(bound_, reply.time);
  }
  if (!result || !can_send()) retry_timer_->start(kRetryDelay, on_change_);
  on_change_();
}

}  // namespace storylog::client
