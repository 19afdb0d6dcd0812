#pragma once

#include <algorithm>

#include "runtime/runtime.h"
#include "schema/keeper_messages.h"

namespace storylog::client {

// A paused leader causes no error, so a request that is unanswered for this long starts a watch for a new leader.
constexpr Duration kStallTimeout = 60ms;
constexpr Duration kRouteWatchTimeout = 1s;

inline bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kOverloaded;
}

inline Error convert_rejection(const Rejection& rejection) {
  return {rejection.reason == RejectionReason::kOverloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
          rejection.message};
}

// Exponential backoff with jitter, so that clients that failed together do not retry together.
class RetryBackoff {
 public:
  // Returns at least `min_delay`, unless that is implausibly long.
  Duration compute_next_delay(Runtime& runtime, Duration min_delay = {}) {
    const Duration delay = std::clamp<Duration>(min_delay, base_delay_, 5s);
    base_delay_ = std::min<Duration>(2 * base_delay_, 100ms);
    return delay + Duration(runtime.generate_random() % static_cast<uint64_t>(delay.count() / 2));
  }

 private:
  Duration base_delay_ = 2ms;
};

}  // namespace storylog::client
