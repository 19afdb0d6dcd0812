#include "client/claims/lease_renewer.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "schema/claim_event.h"

namespace storylog {
namespace {

constexpr int kRenewalsPerLease = 3;
constexpr Duration kMinRenewalInterval = 10ms;
constexpr Duration kMinCallTimeout = 1s;
constexpr Duration kMaxCallTimeout = 10s;
constexpr Duration kMaxRetryDelay = 250ms;
constexpr Duration kReleaseSearchTimeout = 2s;  // It delays the report of a takeover.

}  // namespace

bool is_lease_paused_by(ErrorCode code) {
  return is_retryable(code) || code == ErrorCode::kDataLoss || code == ErrorCode::kQuotaExceeded;
}

LeaseRenewer::LeaseRenewer(Session& session, std::string story_path, ClaimHolder holder, Callback<void> on_end)
    : session_(session),
      story_path_(std::move(story_path)),
      holder_(std::move(holder)),
      on_end_(std::move(on_end)),
      held_at_(holder_.timestamp),
      timer_(session.get_runtime().create_timer()) {
  renew_lease();
}

void LeaseRenewer::restart_renewals() {
  if (!on_end_ || release_reader_) return;
  timer_->start(0ns, [this] { renew_lease(); });
  call_.reset();  // Its reply may precede the change.
}

void LeaseRenewer::renew_lease() {
  call_time_ = session_.get_runtime().get_monotonic_time();
  const Duration timeout = std::clamp(lease_.value_or(0ns) / kRenewalsPerLease, kMinCallTimeout, kMaxCallTimeout);
  call_.emplace(session_,
                ClaimRequest{.story_path = story_path_,
                             .holder = holder_,
                             .action = ClaimAction::kRenew,
                             .options = {.timeout = timeout},
                             .reads_payloads = false},
                std::bind_front(&LeaseRenewer::handle_renewal, this));
}

void LeaseRenewer::handle_renewal(const ClaimResult& result) {
  if (result) {
    const std::optional<ReportedClaim>& claim = call_.value().get_reply().value().claim;
    lease_ = claim ? claim->record.lease : std::nullopt;
    if (!lease_) return finish_renewals({});
    renewal_time_ = call_time_;
    held_at_ = claim.value().record.updated_at;
    const Duration interval = std::max(*lease_ / kRenewalsPerLease, kMinRenewalInterval);
    return timer_->start(session_.get_time_until(renewal_time_ + interval), [this] { renew_lease(); });
  }
  const Error& error = result.error();
  if (error.code == ErrorCode::kLeaseLost) return has_holder_ended_claim() ? finish_renewals({}) : find_release(error);
  // Any other refusal, such as that of a revoked token, concerns only this holder, whose lease goes on running.
  if (!is_lease_paused_by(error.code) && (!lease_ || session_.get_time_until(renewal_time_ + *lease_) == 0ns))
    return finish_renewals(error);
  const Duration interval = std::clamp(lease_.value_or(kMinCallTimeout) / 10, kMinRenewalInterval, kMaxRetryDelay);
  timer_->start(session_.get_time_until(call_time_ + interval), [this] { renew_lease(); });
}

bool LeaseRenewer::has_holder_ended_claim() const {
  if (session_.get_read_state().claims.ended_holders.find({story_path_, holder_.operation_id, holder_.generation}))
    return true;
  const std::optional<ChangeClaimReply>& reply = call_.value().get_reply();
  if (!reply || !reply->claim) return false;
  const ClaimRecord& record = reply->claim->record;
  return record.owner == holder_.owner && record.generation == holder_.generation &&
         (record.phase == ClaimPhase::kReleased || record.phase == ClaimPhase::kFinished);
}

// After the next take, only the claim's events show that another process has released the holder's generation.
void LeaseRenewer::find_release(const Error& loss) {
  const std::optional<ChangeClaimReply>& reply = call_.value().get_reply();
  if (!reply || !reply->claim || reply->claim->record.generation <= holder_.generation) return finish_renewals(loss);
  ReplayOptions options{.end = reply->claim->record.taken_at, .timeout = kReleaseSearchTimeout};
  if (held_at_) options.start = *held_at_;
  options.filter.kinds = {std::string(get_claim_event_kind(ClaimEventType::kRelease))};
  const auto handle_event = [this](const Event& event) {
    const std::optional<ClaimEvent> decoded = decode_claim_event(event);
    if (!decoded || decoded->type != ClaimEventType::kRelease) return;
    const ClaimRecord& record = decoded->record;
    if (record.id == holder_.operation_id && record.owner == holder_.owner && record.generation == holder_.generation)
      search_result_ = {};
  };
  search_result_ = loss;
  timer_->start(kReleaseSearchTimeout, [this] { finish_renewals(search_result_); });
  release_reader_ = std::make_unique<client::ClaimEventReader>(
      session_, story_path_, std::move(options), handle_event,
      [this](const Result<std::vector<LostRange>>&) { finish_renewals(search_result_); });
}

void LeaseRenewer::finish_renewals(Result<void> result) {
  timer_->cancel();
  release_reader_.reset();
  std::exchange(on_end_, {})(std::move(result));
}

}  // namespace storylog
