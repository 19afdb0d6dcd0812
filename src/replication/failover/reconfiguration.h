#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "replication/catch_up.h"
#include "replication/failover/fence_quorum.h"
#include "replication/failover/log_salvage.h"
#include "replication/failover/membership.h"
#include "replication/failover/peer_probe.h"
#include "replication/leader/leader.h"

namespace storylog {

enum class ReconfigurationCause {
  kLeaderSuspected,  // Proceeds only if no peer sees a working leader.
  kHandover,         // The leader asked this keeper to take over.
  kFollowerFailed,   // This keeper leads, and removes the follower or admits it anew.
  kLossAccepted,     // This keeper leads a log with an entry that is damaged on every keeper.
  kMembersDiffer,    // This keeper leads, and proceeds only if the members would change.
};

// One attempt to start a new epoch that this keeper leads: probe, claim, fence, carry over, record, activate.
// If committed entries are lost and an operator has accepted that, it salvages the others before the carry-over.
// It is safe to destroy at any step; an activation that is already on its way may still commit.
//
// Invariants:
// - Only the holder of the last claim activates an epoch, and both steps are a compare-and-swap of the partition
// record.
//   So an epoch has one leader, and it directly follows the epoch that this leader fenced.
// - The fence includes one of any two members (FenceQuorum). So the fenced epoch commits nothing further, and the
//   longest reported log has every entry that it committed.
// - Two new members sync the rest of that log and a checkpoint entry before the activation. So the next attempt needs
//   to fence only the active epoch, and the entries of an attempt that was never activated count for nothing.
// Timeouts and the probe decide only when an attempt starts and ends, never which entries survive.
class Reconfiguration {
 public:
  Reconfiguration(ReplicaState& state, CatchUp& catch_up, const StateMachine& state_machine,
                  ReconfigurationCause cause);

  // Takes the steps that have become possible. The replica calls it on every update.
  void advance_steps();

  bool has_claim() const { return step_ > Step::kClaim && step_ < Step::kFinished; }
  // Returns whether the other candidates should wait for this attempt.
  bool has_timely_claim() const;
  bool is_finished() const { return step_ == Step::kFinished; }

  // Lists the steps that have ended, such as "probe=20ms claim=3ms".
  const std::string& get_step_durations() const { return step_durations_; }

  // Requires is_finished(). Returns the leader of the activated epoch, or why the attempt ended: kDataLoss, or
  // kUnavailable if another attempt may succeed or none is needed.
  Result<std::unique_ptr<Leader>> take_result();

 private:
  enum class Step { kProbe, kClaim, kFence, kFetch, kSalvage, kCarryOver, kRecord, kActivate, kFinished };

  enum class AddressTest { kNotStarted, kUnconfirmed, kPassed };

  // Requires !is_finished().
  std::string_view get_step_name() const;
  void enter_step(Step step);
  void fail_attempt(Error error);
  void cancel_attempt(std::string reason) { fail_attempt({ErrorCode::kUnavailable, std::move(reason)}); }
  bool holds_last_claim() const;
  // Returns for how long the other candidates wait for the current step after the claim.
  Duration get_step_timeout() const;

  bool is_transferring() const;
  bool is_return_of_slow_leader() const;
  bool may_still_be_slow() const;
  bool is_failover_by_non_member() const;
  bool is_own_probe_unanswered() const;
  // Returns whether this keeper may suspect the leader only because it is unable to receive requests.
  bool may_be_unreachable() const;
  bool must_wait_for_removed_follower() const;
  // Returns whether this non-member still waits for a peer's claim, because it is exhausted or may be unreachable.
  bool must_defer_to_peers() const;
  // Asks a peer to connect to this keeper. Returns whether that has not succeeded, and another keeper may still claim.
  bool must_wait_for_address_test(bool can_proceed);
  void start_address_test(const NodeEndpoint& tester);
  void handle_confirmed_leader(const ProbeReply& reply);
  bool must_avoid_unreachable(const NodeEndpoint& node, const ReplicaStatus& status) const;
  std::optional<std::string> find_obsolescence_cause() const;
  void update_peer_disk_delay();
  void evaluate_probe();
  // Claims the epoch, unless its selected members are no reason to.
  void evaluate_members(const std::vector<Candidate>& available);
  void refresh_members();
  void record_unavailable_assignees(const std::vector<Candidate>& available);
  // Returns whether the new epoch would only replace a working standby by an assignee that was recently unavailable.
  bool is_premature_return(const std::vector<Candidate>& available) const;
  // Probes the absent assignees while a slow disk delays this attempt.
  bool has_faster_assignee_returned();
  size_t count_untrimmed_epochs() const;
  bool is_epoch_younger_than(Duration age) const;
  // Removes a new follower of a three-member epoch, unless the admission delay has passed.
  void omit_delayed_member();
  void hand_over_to_assignee(const std::vector<Candidate>& available);
  void claim_epoch();
  bool is_hard_to_reach(const NodeEndpoint& node) const;
  void send_fence(const NodeEndpoint& node);
  void handle_fence_reply(const NodeEndpoint& node, const FenceReply& reply);
  void read_commit_mark();
  void evaluate_fence_replies();
  void fetch_carried_entries();
  void evaluate_fetch();
  void evaluate_salvage();
  PartitionRecord make_activating_record() const;
  void record_epoch();
  void activate_epoch();

  ReplicaState& state_;
  CatchUp& catch_up_;
  const StateMachine& state_machine_;
  const ReconfigurationCause cause_;
  const PartitionVersion initial_version_;
  const std::vector<NodeEndpoint> keepers_;
  PeerProbe probe_;
  std::optional<PeerProbe> return_probe_;
  MonotonicTime next_return_probe_time_;
  FenceQuorum quorum_;
  std::optional<CommitMark> commit_mark_;  // Set once it has been read, even if there is none.
  AddressTest address_test_ = AddressTest::kNotStarted;
  size_t pending_fence_count_ = 0;
  // The entries of a member that is hard to reach may be impossible to fetch, so its reply counts only if it is needed.
  size_t pending_preferred_fence_count_ = 0;
  std::vector<std::pair<NodeEndpoint, FenceReply>> deferred_fence_replies_;
  size_t recorded_count_ = 0;
  Step step_ = Step::kProbe;
  MonotonicTime step_start_time_;
  std::string step_durations_;
  Duration claim_duration_{};
  EpochRecord epoch_;
  CarryOverPlan plan_;
  std::vector<LogEntry> carried_entries_;
  std::optional<LogSalvage> salvage_;
  std::unique_ptr<Leader> leader_;
  std::optional<Error> error_;
  std::unique_ptr<Timer> grace_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
