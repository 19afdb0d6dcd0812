#pragma once

#include <memory>
#include <optional>

#include "replication/failover/failure_detector.h"
#include "replication/failover/follower_removal.h"
#include "replication/failover/reconfiguration.h"
#include "replication/follower.h"
#include "replication/log/commit_mark_writer.h"
#include "replication/log/log_compaction.h"
#include "replication/replication_service.h"

namespace storylog {

// One keeper's replica of one partition. It applies committed entries, and switches between following,
// reconfiguring and leading. Its parts only schedule updates, so none is destroyed inside its own callback.
class Replica final : public ReplicatedLog {
 public:
  Replica(ReplicationContext& context, PartitionId partition, StateMachineHost& host);

  ReplicaState& get_state() { return state_; }
  // Returns null unless this keeper leads.
  const Leader* find_leader() const { return leader_.get(); }

  // Call it every FailureDetector::kCheckInterval, and when a leader's connection has closed.
  void handle_tick();
  // Returns whether this keeper does not need the replica and two members hold all entries that it may have.
  bool is_obsolete() const;

  void handle_replicate(const ReplicateRequest& request, const SharedBytes& payloads,
                        const Responder<ReplicaStatus>& responder);
  ProbeReply handle_probe(const ProbeRequest& request);
  Result<FenceReply> handle_fence(const FenceRequest& request);
  void handle_fetch(const FetchRequest& request, const Responder<FetchReply>& responder);
  void handle_handover(const HandoverRequest& request);
  void handle_frequent_closes();

  PartitionRoute get_route() const override;
  Result<void> check_readable() const override;
  Result<void> check_intact() const override { return data_loss_ ? *data_loss_ : catch_up_.check_recoverable(); }
  Epoch get_unrepaired_epoch() const override { return state_.key.get_record().unrepaired_epoch; }
  bool is_replaceable() const override;
  bool try_suspend_follower(std::string_view node_name) override {
    return leader_ && leader_->try_suspend_follower(node_name);
  }
  void request_frequent_closes() override;
  std::optional<std::string> find_cached_payload_ranges(
      const std::vector<PayloadRange>& payload_ranges) const override {
    return state_.store.find_cached_payload_ranges(payload_ranges);
  }
  void read_payload_ranges(const std::vector<PayloadRange>& payload_ranges, Callback<std::string> callback) override;
  void trim_prefix(LogIndex snapshot_index) override;
  Timestamp advance_clock() override { return leader_->advance_clock(); }
  Timestamp allocate_timestamp() override { return leader_->allocate_timestamp(); }
  LogIndex get_next_index() const override { return leader_->get_next_index(); }
  void request_entry(EntryTiming timing) override { leader_->request_entry(timing); }
  void set_tick(Duration tick) override { leader_->set_tick(tick); }
  void flush_entry() override { leader_->flush_entry(); }
  size_t get_backlog_bytes() const override {
    return state_.store.get_backlog_bytes() + (leader_ ? leader_->get_queued_bytes() : 0);
  }

 private:
  void schedule_update();
  void update_role();
  void finish_reconfiguration();
  void stop_leading();
  void apply_committed_entries();
  void apply_entries(const std::vector<LogEntry>& entries);
  void run_maintenance();
  // Returns the follower that should take over because new connections to this keeper fail, or null.
  const EpochMember* check_reachability();
  void check_leadership();
  void start_reconfiguration(ReconfigurationCause cause);
  bool is_caught_up() const;
  bool must_salvage() const;
  bool has_role() const;
  bool is_member_or_proposed() const;
  bool needs_log() const;

  ReplicaState state_;
  Follower follower_;
  CatchUp catch_up_;
  CommitMarkWriter commit_mark_writer_{state_};
  FailureDetector failure_detector_;
  std::unique_ptr<Leader> leader_;                     // Of an activated epoch.
  std::unique_ptr<FollowerRemoval> follower_removal_;  // Only while `leader_` is set.
  std::unique_ptr<Reconfiguration> reconfiguration_;
  std::unique_ptr<PeerProbe> removal_probe_;
  std::optional<Error> data_loss_;
  std::optional<Error> last_attempt_error_;  // Of a reconfiguration since the active epoch began.
  Epoch route_epoch_;
  size_t route_member_count_ = 0;
  bool is_update_scheduled_ = false;
  bool is_reading_ = false;
  MonotonicTime activation_deadline_ = MonotonicTime::max();  // Of the epoch that `follower_` last joined.
  MonotonicTime next_maintenance_time_;
  MonotonicTime next_planned_change_time_;
  MonotonicTime next_reachability_check_time_;
  MonotonicTime next_close_request_time_;
  std::unique_ptr<Timer> suspicion_timer_ = state_.context.node.runtime.create_timer();
  CallbackScope scope_;
  StateMachine& state_machine_;
  LogCompaction compaction_{state_, state_machine_};
};

}  // namespace storylog
