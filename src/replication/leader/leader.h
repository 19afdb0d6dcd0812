#pragma once

#include <memory>
#include <vector>

#include "replication/leader/entry_pacer.h"
#include "replication/leader/follower_stream.h"
#include "replication/leader/future_entry_queue.h"
#include "replication/leader/member_latencies.h"

namespace storylog {

// An exhausted member stops the partition's appends. If all members are short of resources, the cause is the
// partition's backlog, and a change of members would only spread it.
constexpr bool may_displace_members(ResourceLevel leader_level, bool has_normal_follower) {
  return leader_level == ResourceLevel::kNormal || (leader_level == ResourceLevel::kLow && has_normal_follower);
}

// Leads one epoch, from its carry-over until this keeper is fenced: creates entries, replicates them and commits
// each once any two members have synced it. Nothing commits before the epoch is activated.
class Leader {
 public:
  // Starts the log with `carried_entries` and a checkpoint entry. Requires that `epoch.base_index` is applied.
  Leader(ReplicaState& state, EpochRecord epoch, const std::vector<LogEntry>& carried_entries);

  const EpochRecord& get_epoch() const { return epoch_; }
  // Returns the highest index that two members have synced.
  LogIndex get_quorum_index() const;
  // Commits through the quorum index if the epoch is active.
  void update_commit_index();

  // Starts to create entries from `state_machine`. Requires that the checkpoint entry is applied.
  void start_serving(StateMachine& state_machine);
  bool is_serving() const { return state_machine_ != nullptr; }

  // As in ReplicatedLog.
  Timestamp advance_clock();
  Timestamp allocate_timestamp() { return clock_ += 1ns; }
  LogIndex get_next_index() const { return log_end_ + future_entries_.get_entry_count() + 1; }
  // Returns the payload bytes of the entries that are not in the store yet.
  size_t get_queued_bytes() const { return future_entries_.get_size_bytes(); }
  void request_entry(EntryTiming timing);
  void set_tick(Duration tick);
  void flush_entry() { create_entry(/*slot_interval=*/0ns); }
  void request_frequent_closes();

  // Updates get_latencies(). Call it several times a second.
  void compare_latencies();
  const MemberLatencies& get_latencies() const { return latencies_; }
  // Adds a problem for each member that has been slow for seconds.
  void report_slow_members(Problems& problems) const;

  // As in ReplicatedLog.
  bool try_suspend_follower(std::string_view node_name);
  // Returns whether all other members than `node_name` are at ResourceLevel::kNormal.
  bool are_members_normal_except(std::string_view node_name) const;

  // These four serve FollowerRemoval, which states their invariant.
  // Returns a failed or excluded follower if the two other members work and have the earlier epochs' entries, or null.
  // One that has restarted needs a new epoch, which admits it again.
  const EpochMember* find_removable_follower() const;
  // Permanently stops counting the follower's acknowledgements. It still receives entries, and counts as failed.
  void exclude_follower(const EpochMember& member);
  bool are_commits_synced_without_excluded_follower() const;
  // Stops replicating to the excluded follower if the partition's record no longer has it as a member.
  void apply_follower_removal();

  bool has_failed_follower() const;
  bool has_working_follower() const;
  // Returns whether an exhausted follower should leave, provided that another keeper can be the second member.
  bool has_displaceable_follower() const;
  // Returns the follower that should take over now, or null.
  const EpochMember* select_successor() const;
  // Returns any follower that is reachable and could take over now, or null.
  const EpochMember* select_reachable_follower() const;

 private:
  bool may_displace_followers() const;
  // See ReplicateRequest::slot_interval.
  void create_entry(Duration slot_interval);
  void append_entry(const LogEntry& entry, Duration slot_interval = 0ns);
  EntryPacer::Instant read_clocks() const;
  // Returns when the next entry is due, or nullopt while too many are uncommitted or one is queued.
  std::optional<MonotonicTime> get_next_entry_time() const;
  // Returns whether no entry can commit without a member whose disk reserve is low.
  bool needs_low_reserve() const;
  void schedule_entry();
  void add_entry_if_due();
  bool must_step_down() const;
  bool is_persistently_slow() const;
  // Returns whether this keeper is degraded in a way in which the follower with `status` is not.
  bool is_degraded(const ReplicaStatus& status) const;

  ReplicaState& state_;
  EpochRecord epoch_;
  StateMachine* state_machine_ = nullptr;
  LogIndex log_end_;
  LogIndex synced_index_;
  Timestamp clock_;
  std::vector<std::unique_ptr<FollowerStream>> followers_;
  const FollowerStream* excluded_follower_ = nullptr;
  LogIndex exclusion_index_ = 0;  // The quorum index at the time of the exclusion.
  EntryPacer pacer_;
  MemberLatencies latencies_;
  bool is_check_posted_ = false;
  MonotonicTime earliest_entry_time_;
  MonotonicTime timer_deadline_;
  std::unique_ptr<Timer> entry_timer_;
  FutureEntryQueue future_entries_{state_, epoch_, [this](const LogEntry& entry) { append_entry(entry); }};
  CallbackScope scope_;
};

}  // namespace storylog
