#pragma once

#include <optional>

#include "replication/replica_state.h"

namespace storylog {

// Decides when a replica starts a failover: when nothing has committed for `failover_timeout`, when the leader has sent
// nothing for the shorter silence timeout, or when its connection has closed. It does not count time during which this
// keeper itself was paused or its own disk stalled, and extends both timeouts by the delay of its links. A leader
// whose machine loses CPU time to its hypervisor announces a longer timeout, which replaces both.
//
// A suspicion only starts a probe. A leader that answers it is judged by its commits alone.
class FailureDetector {
 public:
  static constexpr Duration kCheckInterval = 20ms;

  explicit FailureDetector(ReplicaState& state);

  // The probe waits this long for a silent leader, so it starts this long before the timeout has passed.
  static Duration get_probe_duration(Duration failover_timeout) {
    return std::min<Duration>(failover_timeout / 10, 20ms);
  }

  // Call it for each request whose entries the replica has accepted.
  void record_entries(const ReplicateRequest& request, const ReplyChannel& channel);
  // Returns the time until the leader is suspected, which is not positive if it is. Call it every kCheckInterval, and
  // when a leader's connection has closed.
  Duration check_leader();

  // The leader is not suspected during the next `delay`.
  void postpone_failover(Duration delay) { postponed_until_ = std::max(postponed_until_, get_time() + delay); }
  void cancel_postponement();
  // Postpones the failover after an attempt has ended.
  void postpone_next_attempt();

  // The pre-vote. Its timeouts are shorter, because members learn of the last commit at slightly different times.
  bool has_working_leader() const;

 private:
  // The connection on which the leader of `epoch` sends its entries.
  struct LeaderLink {
    Epoch epoch;
    ReplyChannel channel;
    Duration silence_timeout{};  // As the leader has announced it.
    MonotonicTime entry_time;
    MonotonicTime receive_time;  // Of any byte.
    uint64_t received_bytes = 0;
    std::optional<MonotonicTime> close_time;
  };

  MonotonicTime get_time() const { return state_.context.get_monotonic_time(); }
  bool has_active_link() const;
  void poll_link(Duration check_gap);
  void poll_slow_transfer();
  Duration get_silence_timeout() const;
  Duration get_commit_timeout() const;
  // Returns when the leader last committed, or was transferring a large entry.
  MonotonicTime get_progress_time() const;

  ReplicaState& state_;
  MonotonicTime last_check_time_;
  MonotonicTime postponed_until_;
  MonotonicTime transfer_time_ = MonotonicTime::min();
  std::optional<LeaderLink> link_;
};

}  // namespace storylog
