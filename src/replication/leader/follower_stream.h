#pragma once

#include "replication/replica_state.h"

namespace storylog {

// Sends a leader's log to one follower, in order and with a bounded window. After an error it resends from the
// last acknowledged entry.
class FollowerStream {
 public:
  // `log_end` is the leader's, and outlives the stream. `on_acknowledged` must not destroy the stream.
  FollowerStream(ReplicaState& state, const EpochRecord& epoch, EpochMember member, const LogIndex& log_end,
                 Task on_acknowledged);

  void send_entries();
  // Sends no entries before `end_time`.
  void set_suspension_end(MonotonicTime end_time) { suspension_end_ = end_time; }
  bool is_suspended() const { return state_.context.get_monotonic_time() < suspension_end_; }
  // See ReplicateRequest.
  void set_normal_peers(bool has_normal_peers) { has_normal_peers_ = has_normal_peers; }
  // Applies to the last entry of the leader's log.
  void set_slot_interval(Duration slot_interval) { slot_interval_ = slot_interval; }

  const EpochMember& get_member() const { return member_; }
  LogIndex get_synced_index() const { return synced_index_; }
  // Returns the status in the last acknowledgement.
  const ReplicaStatus& get_status() const { return status_; }

  ResourceLevel get_resource_level() const {
    return is_suspended() ? ResourceLevel::kExhausted : status_.resource_level;
  }

  // Returns whether the follower should leave the epoch: it restarted, is stopping, or has stalled for seconds.
  bool has_failed() const;
  bool has_restarted() const { return has_restarted_; }
  // Returns for how long the follower has been able to take over at once, or nullopt if it is not now.
  std::optional<Duration> get_ready_duration() const;
  // Returns whether the leader's sync has stalled for far longer than the follower's syncs take.
  bool is_leader_sync_stalled() const;
  // Returns whether the last acknowledgement proved that the leader's clock is too far behind the follower's.
  bool is_clock_ahead() const { return is_clock_ahead_; }

 private:
  Duration get_timeout() const {
    return state_.context.options.follower_timeout + state_.get_unavoidable_disk_delay(epoch_);
  }
  void handle_entries(const Result<std::vector<LogEntry>>& entries);
  void send_request(const std::vector<LogEntry>& entries);
  void handle_acknowledgement(LogIndex last_index, const ReplicaStatus& status);
  void handle_error(const Error& error);

  ReplicaState& state_;
  const EpochRecord& epoch_;
  const EpochMember member_;
  const LogIndex& log_end_;
  const Task on_acknowledged_;
  LogIndex sent_index_;
  LogIndex synced_index_;
  Revision sent_revision_;
  size_t in_flight_bytes_ = 0;
  bool is_reading_ = false;
  bool is_retrying_ = false;
  bool has_restarted_ = false;
  bool is_clock_ahead_ = false;
  bool has_normal_peers_ = false;
  Duration slot_interval_{};
  ReplicaStatus status_;
  MonotonicTime suspension_end_ = MonotonicTime::min();
  MonotonicTime last_acknowledgement_time_;
  std::optional<MonotonicTime> ready_since_;
  std::unique_ptr<Timer> retry_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
