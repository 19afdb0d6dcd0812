#include "client/claims/lease_renewer.h"

#include <algorithm>

#include "client/read/shared_read_state.h"

namespace storylog {
namespace {

constexpr int kRenewalsPerLease = 3;
constexpr Duration kMinRenewalInterval = 10ms;
constexpr Duration kMinCallTimeout = 1s;
constexpr Duration kMaxCallTimeout = 10s;
constexpr Duration kMaxRetryDelay = 250ms;
constexpr Duration kCheckInterval = kLeaseChangeNotice / kRenewalsPerLease;

}  // namespace

bool is_lease_paused_by(ErrorCode code) {
  return is_retryable(code) || code == ErrorCode::kDataLoss || code == ErrorCode::kQuotaExceeded;
}

LeaseRenewer::LeaseRenewer(Session& session, std::string story_path, ClaimHolder holder, Callback<void> on_end,
                           Duration start_delay)
    : session_(session),
      story_path_(std::move(story_path)),
      holder_(std::move(holder)),
      on_end_(std::move(on_end)),
      start_time_(session.get_runtime().get_monotonic_time() - start_delay),
      start_timestamp_(session.get_min_timestamp()),
      was_ended_at_start_(has_session_ended_claim()),
      timer_(session.get_runtime().create_timer()) {
  renew_lease();
}

void LeaseRenewer::restart_renewals() {
  if (!on_end_) return;
  timer_->start(0ns, [this] { renew_lease(); });
  call_.reset();  // Its reply may precede the change.
}

void LeaseRenewer::renew_lease() {
  call_time_ = session_.get_runtime().get_monotonic_time();
  const Duration timeout = std::clamp(lease_.value_or(0ns) / kRenewalsPerLease, kMinCallTimeout, kMaxCallTimeout);
  is_check_ = lease_ > kLeaseChangeNotice && call_time_ - renewal_time_ < *lease_ / kRenewalsPerLease;
  call_.emplace(session_,
                ClaimRequest{.story_path = story_path_,
                             .holder = holder_,
                             .action = ClaimAction::kRenew,
                             .options = {.timeout = timeout},
                             .reads_payloads = false,
                             .keeps_alive = true,
                             .known_lease = is_check_ ? lease_ : std::nullopt},
                std::bind_front(&LeaseRenewer::handle_renewal, this));
}

void LeaseRenewer::handle_renewal(const ClaimResult& result) {
  if (result) {
    const std::optional<ReportedClaim>& claim = call_.value().get_reply().value().claim;
    const Duration lease = (claim ? claim->record.lease : std::nullopt).value_or(kLeaseChangeNotice);
    if (std::exchange(lease_, lease) != lease || !is_check_) {
      renewal_time_ = call_time_;
      paused_time_ = {};
    }
    const Duration interval = std::max(lease / kRenewalsPerLease, kMinRenewalInterval);
    const MonotonicTime next_time = std::min(renewal_time_ + interval, call_time_ + kCheckInterval);
    return timer_->start(session_.get_time_until(next_time), [this] { renew_lease(); });
  }
  const Error& error = result.error();
  if (error.code == ErrorCode::kLeaseLost) return finish_renewals(has_holder_ended_claim() ? Result<void>() : error);
  const Duration interval = std::clamp(lease_.value_or(kMinCallTimeout) / 10, kMinRenewalInterval, kMaxRetryDelay);
  const Duration delay = session_.get_time_until(call_time_ + interval);
  if (is_lease_paused_by(error.code)) {
    paused_time_ += session_.get_runtime().get_monotonic_time() + delay - call_time_;
  } else if (!lease_ || session_.get_time_until(renewal_time_ + paused_time_ + *lease_) == 0ns) {
    // Any other refusal, such as that of a revoked token, concerns only this holder, whose lease goes on running.
    return finish_renewals(error);
  }
  timer_->start(delay, [this] { renew_lease(); });
}

bool LeaseRenewer::has_session_ended_claim() const {
  auto& ended_holders = session_.get_read_state().claims.ended_holders;
  return ended_holders.find({story_path_, holder_.operation_id, holder_.generation}) != nullptr;
}

// Only since the renewals began: a caller that begins them later believes that it still holds the claim.
bool LeaseRenewer::has_holder_ended_claim() const {
  if (has_session_ended_claim()) return !was_ended_at_start_;
  const std::optional<ChangeClaimReply>& reply = call_.value().get_reply();
  if (!reply || !reply->claim) return false;
  const ClaimRecord& record = reply->claim->record;
  if (!lease_) {
    const Timestamp max_end_time = record.generation == holder_.generation ? record.updated_at : record.taken_at;
    const Duration elapsed_time = session_.get_runtime().get_monotonic_time() - start_time_;
    if (max_end_time <= std::max(start_timestamp_, reply->time - elapsed_time)) return false;
  }
  if (record.was_released_by(holder_.generation)) return true;
  return record.owner == holder_.owner && record.generation == holder_.generation &&
         (record.phase == ClaimPhase::kReleased || record.phase == ClaimPhase::kFinished);
}

void LeaseRenewer::finish_renewals(Result<void> result) {
  timer_->cancel();
  std::exchange(on_end_, {})(std::move(result));
}

}  // namespace storylog
