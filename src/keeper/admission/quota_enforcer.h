#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "schema/keeper_control_messages.h"

namespace storylog::keeper {

// Enforces one chronicle's QuotaAllowance, with a token bucket that holds the events of one second.
class ChronicleLimiter {
 public:
  void set_allowance(QuotaAllowance allowance, MonotonicTime now);

  // Takes tokens for the events, or returns a rejection. A request that exceeds the bucket leaves a negative balance.
  std::optional<Rejection> admit_events(size_t event_count, MonotonicTime now);
  // Returns the token of an admitted event that was not stored.
  void refund_event() { token_count_ = std::min(token_count_ + 1, allowance_.events_per_second); }
  // Returns the events that the bucket holds. A larger request would delay all others for as long as it takes to repay.
  size_t get_max_event_count() const { return std::max<size_t>(static_cast<size_t>(allowance_.events_per_second), 1); }
  Rejection make_rejection(Duration retry_delay) const;
  // Returns whether admit_events has lately returned a rejection.
  bool is_throttling(MonotonicTime now) const { return now < throttled_until_; }
  // Returns why new events are kQuotaExceeded, or an empty string.
  const std::string& get_refusal_cause() const { return allowance_.refusal_cause; }

 private:
  void refill_bucket(MonotonicTime now);

  QuotaAllowance allowance_;
  double token_count_ = 0;
  MonotonicTime refill_time_;
  MonotonicTime throttled_until_;
};

// The allowances that the balancer sent last. They stay in force while no coordinator is reachable.
class QuotaEnforcer {
 public:
  void set_allowances(const std::vector<QuotaAllowance>& allowances, MonotonicTime now);
  // Returns null for a registry, and for a chronicle that is far below its quota.
  ChronicleLimiter* find_limiter(std::string_view story_path);

 private:
  std::map<std::string, ChronicleLimiter, std::less<>> limiters_;
};

}  // namespace storylog::keeper
