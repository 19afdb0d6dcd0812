#pragma once

#include <algorithm>

#include "replication/failover/membership.h"
#include "replication/replica_state.h"

namespace storylog {

// Decides when a replica starts a failover. It judges the leader by commits, not by heartbeats, and does not count
// time during which this keeper itself was paused or its own disk stalled.
class FailureDetector {
 public:
  static constexpr Duration kCheckInterval = 20ms;

  explicit FailureDetector(ReplicaState& state)
      : state_(state),
        last_check_time_(state.context.get_monotonic_time()),
        silence_start_(last_check_time_ - state.context.options.failover_timeout) {}

  // The probe waits this long for a silent leader, so it starts this long before `failover_timeout` has passed.
  static Duration get_probe_duration(Duration failover_timeout) {
    return std::min<Duration>(failover_timeout / 10, 20ms);
  }

  // Returns the time until the leader is suspected, which is not positive if it is. Call it every kCheckInterval.
  Duration check_leader() {
    const ReplicationContext& context = state_.context;
    const Duration timeout = context.options.failover_timeout;
    const MonotonicTime now = context.get_monotonic_time();
    const Duration check_gap = now - std::exchange(last_check_time_, now);
    if (check_gap > timeout / 2 || !context.is_available(context.get_node_status())) postpone_failover(timeout / 2);
    if (state_.last_commit_time) silence_start_ = std::max(silence_start_, *state_.last_commit_time);
    const auto rank = static_cast<int64_t>(get_candidate_rank(state_.key.get_record(), state_.get_node_name()));
    // No story waits for a partition's first epoch, and a wrong first leader would stay for seconds.
    const Duration rank_delay = state_.key.get_record().epochs.empty() ? 2 * timeout : timeout / 4;
    return silence_start_ + timeout - get_probe_duration(timeout) + rank * rank_delay - now;
  }

  // The leader is not suspected during the next `delay`.
  void postpone_failover(Duration delay) {
    silence_start_ =
        std::max(silence_start_, state_.context.get_monotonic_time() + delay - state_.context.options.failover_timeout);
  }

  void cancel_postponement() { silence_start_ = std::min(silence_start_, state_.context.get_monotonic_time()); }

  // The pre-vote. Its timeout is shorter, because members learn of the last commit at slightly different times.
  bool has_recent_commit() const {
    return state_.last_commit_time && state_.context.get_monotonic_time() - *state_.last_commit_time <
                                          state_.context.options.failover_timeout * 2 / 3;
  }

 private:
  ReplicaState& state_;
  MonotonicTime last_check_time_;
  MonotonicTime silence_start_;
};

}  // namespace storylog
