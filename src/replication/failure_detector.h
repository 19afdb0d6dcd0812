#pragma once

#include <algorithm>

#include "replication/membership.h"
#include "replication/replica_state.h"

namespace storylog {

// Decides when a replica starts a failover. It judges the leader by commits, not by heartbeats, and does not count
// time during which this keeper itself was paused or its own disk stalled. A leader that sends nothing at all gets
// three quarters of the timeout: one that is merely busy still sends entries while its commits are late.
class FailureDetector {
 public:
  static constexpr Duration kCheckInterval = 20ms;

  explicit FailureDetector(ReplicaState& state)
      : state_(state), last_check_time_(state.context.get_monotonic_time()), postponed_until_(last_check_time_) {}

  // Call it after storing entries from a leader.
  void record_entries() { last_entries_time_ = state_.context.get_monotonic_time(); }

  // Returns whether the leader is suspected. Call it every kCheckInterval.
  bool check_leader() {
    const ReplicationContext& context = state_.context;
    const Duration timeout = context.options.failover_timeout;
    const MonotonicTime now = context.get_monotonic_time();
    const Duration check_gap = now - std::exchange(last_check_time_, now);
    if (check_gap > timeout / 2 || !context.is_available(context.get_node_status())) postpone_failover(timeout / 2);
    const auto rank = static_cast<int64_t>(get_candidate_rank(state_.key.get_record(), state_.get_node_name()));
    // No story waits for a partition's first epoch, and a wrong first leader would stay for seconds.
    const Duration rank_delay = state_.key.get_record().epochs.empty() ? 2 * timeout : timeout / 4;
    return now >= std::max(postponed_until_, compute_deadline(timeout)) + rank * rank_delay;
  }

  // The leader is not suspected during the next `delay`.
  void postpone_failover(Duration delay) {
    postponed_until_ = std::max(postponed_until_, state_.context.get_monotonic_time() + delay);
  }

  void cancel_postponement() {
    postponed_until_ =
        std::min(postponed_until_, state_.context.get_monotonic_time() + state_.context.options.failover_timeout);
  }

  // The pre-vote. Its timeout is shorter, because members learn of the last commit at slightly different times.
  bool has_recent_commit() const {
    return state_.context.get_monotonic_time() < compute_deadline(state_.context.options.failover_timeout * 2 / 3);
  }

 private:
  MonotonicTime compute_deadline(Duration timeout) const {
    if (!state_.last_commit_time) return MonotonicTime::min();
    const MonotonicTime commit_deadline = *state_.last_commit_time + timeout;
    const bool is_following = last_entries_time_ >= *state_.last_commit_time;
    return is_following ? std::min(commit_deadline, last_entries_time_ + timeout * 3 / 4) : commit_deadline;
  }

  ReplicaState& state_;
  MonotonicTime last_check_time_;
  MonotonicTime postponed_until_;
  MonotonicTime last_entries_time_;
};

}  // namespace storylog
