#include "keeper/admission/quota_enforcer.h"

#include <algorithm>

#include "core/names.h"

namespace storylog::keeper {
namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

void ChronicleLimiter::set_allowance(QuotaAllowance allowance, MonotonicTime now) {
  refill_bucket(now);
  if (allowance.quota_events_per_second != allowance_.quota_events_per_second)
    token_count_ = allowance.events_per_second;
  allowance_ = std::move(allowance);
}

void ChronicleLimiter::refill_bucket(MonotonicTime now) {
  const Seconds elapsed_time = now - std::exchange(refill_time_, now);
  const double rate = allowance_.events_per_second;
  token_count_ = std::min(token_count_ + elapsed_time.count() * rate, rate);
}

std::optional<Rejection> ChronicleLimiter::admit_events(size_t event_count, MonotonicTime now) {
  refill_bucket(now);
  const double rate = allowance_.events_per_second;
  // Small requests go first, so that a bulk writer does not starve the chronicle's other writers.
  const double missing_count = std::min(static_cast<double>(event_count), rate / 2) - token_count_;
  if (event_count == 0 || missing_count <= 0) {
    token_count_ -= static_cast<double>(event_count);
    return std::nullopt;
  }
  throttled_until_ = now + 1s;
  const Seconds retry_delay(missing_count < 0.2 * rate ? std::max(missing_count / rate, 0.05) : 0.2);
  return make_rejection(std::chrono::round<Duration>(retry_delay));
}

Rejection ChronicleLimiter::make_rejection(Duration retry_delay) const {
  return {RejectionReason::kOverloaded,
          fmt::format("chronicle {:?} exceeds its quota events_per_second={}", allowance_.chronicle,
                      allowance_.quota_events_per_second),
          retry_delay};
}

void QuotaEnforcer::set_allowances(const std::vector<QuotaAllowance>& allowances, MonotonicTime now) {
  auto previous_limiters = std::exchange(limiters_, {});
  for (const QuotaAllowance& allowance : allowances) {
    limiters_.insert(previous_limiters.extract(allowance.chronicle));
    limiters_[allowance.chronicle].set_allowance(allowance, now);
  }
}

ChronicleLimiter* QuotaEnforcer::find_limiter(std::string_view story_path) {
  if (limiters_.empty() || is_registry_path(story_path)) return nullptr;
  const auto limiter = limiters_.find(get_chronicle_name(story_path));
  return limiter == limiters_.end() ? nullptr : &limiter->second;
}

}  // namespace storylog::keeper
