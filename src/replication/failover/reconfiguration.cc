#include "replication/failover/reconfiguration.h"

#include <algorithm>
#include <array>

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/keys.h"
#include "metadata/machine.h"
#include "metadata/records.h"
#include "replication/failover/epoch_history.h"
#include "replication/failover/failure_detector.h"
#include "replication/failover/membership.h"
#include "replication/failover/reachability_monitor.h"

namespace storylog {
namespace {

constexpr Duration kStepTimeout = 2s;
// Both cover a transaction that exceeds the etcd client's timeout, and the read that then finds its outcome. The
// client's timeout grows while etcd is slow.
constexpr Duration kMinSlowStepTimeout = 6s;
constexpr Duration kTransactionTimeout = 40s;
constexpr Duration kSlowClaimDuration = 200ms;
// A candidate that is further behind catches up first, so that it does not keep the partition fenced meanwhile.
constexpr LogIndex kMaxCandidateLag = 256;

bool have_same_incarnations(const std::vector<EpochMember>& left, const std::vector<EpochMember>& right) {
  return std::ranges::is_permutation(left, right, {}, &EpochMember::incarnation, &EpochMember::incarnation);
}

// Only a leader that answers gets more time, so slow disks do not delay the replacement of a paused or isolated one.
bool confirms_leader(const ProbeReply& reply, const ReplicaState& state) {
  if (reply.has_leader) return true;
  const ReplicationContext& context = state.context;
  const Duration disk_delay =
      std::max({context.get_expected_disk_delay(), kSyncsPerCommit * context.wal.get_sync_delay(),
                state.get_unavoidable_disk_delay(get_active_epoch(state.key.get_record()))});
  return reply.is_leader && state.last_commit_time &&
         context.get_monotonic_time() - *state.last_commit_time < context.options.failover_timeout + disk_delay;
}

bool should_exclude(const NodeEndpoint& node, const ReplicaStatus& status, const PeerProbe& probe,
                    const ReplicaState& state) {
  if (status.resource_level != ResourceLevel::kExhausted) return false;
  const PartitionRecord& record = state.key.get_record();
  if (record.epochs.empty()) return may_displace_members(state.context.resource_level, false);
  const auto is_member = [&](const NodeEndpoint& peer) {
    return find_member(get_active_epoch(record), peer.name) != nullptr;
  };
  const auto is_normal_member = [&](const PeerProbe::Peer& peer) {
    return peer.reply && peer.reply->status.resource_level == ResourceLevel::kNormal && is_member(peer.node);
  };
  return !is_member(node) ||
         may_displace_members(state.context.resource_level, std::ranges::any_of(probe.get_peers(), is_normal_member));
}

const Candidate* find_candidate(const std::vector<Candidate>& candidates, std::string_view node_name) {
  const auto candidate =
      std::ranges::find_if(candidates, [&](const Candidate& other) { return other.member.node.name == node_name; });
  return candidate == candidates.end() ? nullptr : &*candidate;
}

bool is_urgent(ReconfigurationCause cause) {
  return cause == ReconfigurationCause::kLeaderSuspected || cause == ReconfigurationCause::kHandover;
}

// Returns how long an attempt waits for silent keepers once the others suffice.
// A busy leader needs longer to answer, and a failover on slow disks takes far longer than this anyway.
Duration get_probe_grace_period(const ReplicationContext& context) {
  const Duration timeout = context.options.failover_timeout;
  return FailureDetector::get_probe_duration(timeout) + context.link_delay +
         (context.get_expected_disk_delay() > timeout ? timeout / 4 : 0ms);
}

// The later steps of a takeover send larger messages, so on a slow link each takes longer than the probe.
Duration get_return_probe_timeout(const ReplicationContext& context) {
  return (get_probe_grace_period(context) + context.link_delay) / 2;
}

}  // namespace

Reconfiguration::Reconfiguration(ReplicaState& state, CatchUp& catch_up, const StateMachine& state_machine,
                                 ReconfigurationCause cause)
    : state_(state),
      catch_up_(catch_up),
      state_machine_(state_machine),
      cause_(cause),
      initial_version_(state.key.get_version()),
      keepers_(list_eligible_keepers(initial_version_.record)),
      probe_(state, keepers_),
      quorum_(initial_version_.record),
      step_start_time_(state.context.get_monotonic_time()),
      epoch_{.number = {initial_version_.record.last_claimed_epoch.value + 1}, .has_wal_progress = true},
      grace_timer_(state.context.node.runtime.create_timer()) {
  grace_timer_->start(
      is_return_of_slow_leader() ? get_return_probe_timeout(state.context) : get_probe_grace_period(state.context),
      state.schedule_update);
}

std::string_view Reconfiguration::get_step_name() const {
  static constexpr std::array kNames = {"probe",   "claim",      "fence",  "fetch",
                                        "salvage", "carry_over", "record", "activate"};
  return kNames.at(static_cast<size_t>(step_));
}

void Reconfiguration::enter_step(Step step) {
  STORYLOG_CHECK(step > step_, "step {} follows step {}", static_cast<int>(step), static_cast<int>(step_));
  const MonotonicTime now = state_.context.get_monotonic_time();
  step_durations_ += fmt::format("{}{}={}ms", step_durations_.empty() ? "" : " ", get_step_name(),
                                 (now - std::exchange(step_start_time_, now)) / 1ms);
  step_ = step;
  scope_.cancel_callbacks();
  state_.schedule_update();
}

void Reconfiguration::fail_attempt(Error error) {
  if (step_ > Step::kProbe)
    STORYLOG_LOG(kInfo, "partition={} abandoned epoch={}: {}", state_.partition, epoch_.number, error.message);
  error_ = std::move(error);
  enter_step(Step::kFinished);
}

Result<std::unique_ptr<Leader>> Reconfiguration::take_result() {
  if (error_) return *error_;
  return std::move(leader_);
}

bool Reconfiguration::holds_last_claim() const {
  const PartitionRecord& record = state_.key.get_record();
  return record.last_claimed_epoch == epoch_.number && record.claimant == state_.context.node.self.incarnation;
}

// Other candidates wait for the holder of a claim, so it gets more time only if the claim was slow.
Duration Reconfiguration::get_step_timeout() const {
  if (step_ == Step::kRecord) return kStepTimeout + state_.get_unavoidable_disk_delay(epoch_);
  const bool may_use_etcd = step_ == Step::kFence || step_ == Step::kActivate;
  if (!may_use_etcd || claim_duration_ < kSlowClaimDuration) return kStepTimeout;
  return std::max(kMinSlowStepTimeout, 3 * claim_duration_);
}

bool Reconfiguration::has_timely_claim() const {
  return has_claim() &&
         (step_ != Step::kActivate || state_.context.get_monotonic_time() - step_start_time_ <= get_step_timeout());
}

void Reconfiguration::advance_steps() {
  if (is_finished()) return;
  if (has_claim() && !holds_last_claim()) {
    STORYLOG_COVER("replication.claim_superseded");
    return cancel_attempt("another keeper claimed a later epoch");
  }
  if (step_ == Step::kActivate && get_active_epoch(state_.key.get_record()).number == epoch_.number)
    return enter_step(Step::kFinished);
  // An overdue activation no longer delays the other candidates, and usually still commits before their claims.
  const bool is_transaction = step_ == Step::kClaim || step_ == Step::kActivate;
  const Duration timeout = std::max(get_step_timeout(), is_transaction ? kTransactionTimeout : 0ns);
  // A salvage copies the whole log on this keeper's disk, and cannot wait for a peer.
  if (step_ != Step::kSalvage && state_.context.get_monotonic_time() - step_start_time_ > timeout &&
      !is_transferring()) {
    return cancel_attempt(fmt::format("step {} timed out", get_step_name()));
  }
  if ((step_ == Step::kCarryOver || step_ == Step::kRecord) && has_faster_assignee_returned()) {
    state_.last_abandoned_predecessor = get_active_epoch(initial_version_.record).number;
    return cancel_attempt("an assignee with a faster disk has returned");
  }
  if (step_ == Step::kProbe && !must_defer_to_peers()) return evaluate_probe();
  if (step_ == Step::kFetch) evaluate_fetch();
  if (step_ == Step::kSalvage) evaluate_salvage();
  if (step_ == Step::kCarryOver && leader_->get_quorum_index() >= epoch_.checkpoint_index) {
    enter_step(Step::kRecord);
    record_epoch();
  }
}

// It ends one attempt per active epoch, so that a keeper that restarts in a loop cannot prevent every activation.
bool Reconfiguration::has_faster_assignee_returned() {
  const ReplicationContext& context = state_.context;
  const PartitionRecord& record = initial_version_.record;
  const Duration disk_delay = state_.get_unavoidable_disk_delay(epoch_);
  if (disk_delay <= context.options.failover_timeout ||
      state_.last_abandoned_predecessor == get_active_epoch(record).number)
    return false;
  const auto is_faster = [&](const PeerProbe::Peer& peer) {
    if (!peer.reply || !context.is_available(peer.reply->status)) return false;
    const ReplicaStatus& status = peer.reply->status;
    return 2 * kSyncsPerCommit * std::max(status.peak_sync_duration, status.sync_delay) < disk_delay;
  };
  if (return_probe_ && std::ranges::any_of(return_probe_->get_peers(), is_faster)) return true;
  const MonotonicTime now = context.get_monotonic_time();
  if ((return_probe_ && !return_probe_->is_finished()) || now < next_return_probe_time_) return false;
  next_return_probe_time_ = now + context.options.failover_timeout;
  std::vector<NodeEndpoint> absent_assignees;
  for (const auto& [node, reply] : probe_.get_peers()) {
    if (!reply && is_assignee(record, node.name) && node.name != state_.get_node_name())
      absent_assignees.push_back(node);
  }
  return_probe_.emplace(state_, absent_assignees);
  return false;
}

// The requests of these steps have timeouts of their own, which exclude slow transfers.
bool Reconfiguration::is_transferring() const {
  if (step_ == Step::kCarryOver) return leader_->has_working_follower();
  return step_ == Step::kFetch && plan_.seal_index + carried_entries_.size() < plan_.log_end;
}

bool Reconfiguration::is_return_of_slow_leader() const {
  return cause_ == ReconfigurationCause::kHandover &&
         state_.context.slow_leader_hold_down.was_recently_active(state_.context.get_monotonic_time());
}

// The partition is fenced during the later steps, each of which would be as slow as the probe.
bool Reconfiguration::may_still_be_slow() const {
  const MonotonicTime now = state_.context.get_monotonic_time();
  const auto is_silent_member = [this](const PeerProbe::Peer& peer) {
    return !peer.reply && find_member(get_active_epoch(initial_version_.record), peer.node.name) != nullptr;
  };
  return is_return_of_slow_leader() && now - step_start_time_ >= get_return_probe_timeout(state_.context) &&
         std::ranges::any_of(probe_.get_peers(), is_silent_member);
}

// Such a keeper receives no entries, so it always suspects the leader, and would precede the members in a failover.
bool Reconfiguration::is_failover_by_non_member() const {
  return cause_ == ReconfigurationCause::kLeaderSuspected &&
         find_member(get_active_epoch(initial_version_.record), state_.get_node_name()) == nullptr;
}

bool Reconfiguration::is_own_probe_unanswered() const {
  return std::ranges::any_of(probe_.get_peers(), [this](const PeerProbe::Peer& peer) {
    return peer.node.name == state_.get_node_name() && !peer.reply;
  });
}

bool Reconfiguration::may_be_unreachable() const {
  if (state_.context.is_unreachable && is_failover_by_non_member() && !initial_version_.record.epochs.empty())
    return true;
  return cause_ == ReconfigurationCause::kLeaderSuspected && state_.context.has_missed_commits() &&
         is_own_probe_unanswered();
}

// The delay is bounded, because no other keeper may be able to start an epoch. Behind a NAT without hairpinning, for
// example, no non-member answers its own probe.
bool Reconfiguration::must_defer_to_peers() const {
  const ReplicationContext& context = state_.context;
  if (!is_failover_by_non_member() || context.get_monotonic_time() - step_start_time_ >= kStepTimeout / 2) return false;
  // In these two cases, evaluate_probe claims no epoch.
  const auto has_leader = [this](const PeerProbe::Peer& peer) {
    return peer.reply && confirms_leader(*peer.reply, state_);
  };
  if (state_.key.get_version().revision != initial_version_.revision ||
      std::ranges::any_of(probe_.get_peers(), has_leader))
    return false;
  return (context.resource_level == ResourceLevel::kExhausted && !initial_version_.record.epochs.empty()) ||
         is_own_probe_unanswered();
}

// Like must_defer_to_peers, it waits for a bounded time: until the keeper of the next rank has had its turn.
bool Reconfiguration::must_wait_for_address_test(bool can_proceed) {
  ReplicationContext& context = state_.context;
  const std::vector<EpochMember>& members = get_active_epoch(initial_version_.record).members;
  if (cause_ != ReconfigurationCause::kLeaderSuspected || members.empty() ||
      members.front().incarnation == context.node.self.incarnation)
    return false;
  for (const auto& [node, reply] : probe_.get_peers()) {
    if (address_test_ != AddressTest::kNotStarted || !reply || node.name == state_.get_node_name()) continue;
    if (node.name == members.front().node.name && !probe_.is_finished()) continue;  // Its link may be the slow one.
    // A standby answers each probe without a leader, so its reply does not show that a failover is likely.
    if (!can_proceed && find_member(get_active_epoch(initial_version_.record), node.name) == nullptr) continue;
    start_address_test(node);
  }
  const bool is_confirmed = address_test_ == AddressTest::kPassed && !context.is_unreachable;
  return !is_confirmed && context.get_monotonic_time() - step_start_time_ < context.options.failover_timeout;
}

void Reconfiguration::start_address_test(const NodeEndpoint& tester) {
  ReplicationContext& context = state_.context;
  address_test_ = AddressTest::kUnconfirmed;
  const TestAddressRequest request{context.node.self.address, context.options.failover_timeout * 3 / 4};
  const auto on_reply = [=, this, send_time = context.get_monotonic_time()](const Result<TestAddressReply>& reply) {
    if (!reply) return;
    if (reply->is_reachable) address_test_ = AddressTest::kPassed;
    // The leader may be committing without this keeper, so later attempts test its address themselves.
    if (is_conclusive_failure(state_.context, *reply, send_time, request.timeout) &&
        !state_.context.missed_commit_time) {
      state_.context.missed_commit_time = state_.context.get_monotonic_time();
      return cancel_attempt("a peer cannot connect to this keeper");
    }
    state_.schedule_update();
  };
  context.control_rpc.call(tester.address, request, kStepTimeout, scope_.bind(on_reply));
}

// The probe starts before failover_timeout has passed, so a leader that answers but does not commit is judged again.
void Reconfiguration::handle_confirmed_leader(const ProbeReply& reply) {
  if (reply.is_leader && reply.has_leader) state_.context.missed_commit_time = state_.context.get_monotonic_time();
  const Duration probe_duration = state_.context.get_monotonic_time() - step_start_time_;
  if (reply.has_leader || probe_duration >= 2 * get_probe_grace_period(state_.context))
    cancel_attempt("a peer has a leader");
}

// In a planned change, an unreachable member keeps its copy for as long as its established connections work.
bool Reconfiguration::must_avoid_unreachable(const NodeEndpoint& node, const ReplicaStatus& status) const {
  const bool is_member = find_member(get_active_epoch(initial_version_.record), node.name) != nullptr;
  const bool is_planned = cause_ == ReconfigurationCause::kHandover || cause_ == ReconfigurationCause::kMembersDiffer;
  return status.is_unreachable && !(is_member && is_planned);
}

std::optional<std::string> Reconfiguration::find_obsolescence_cause() const {
  if (state_.key.get_version().revision != initial_version_.revision) return "the partition record changed";
  if (cause_ == ReconfigurationCause::kLeaderSuspected && state_.last_commit_time > step_start_time_)
    return "the leader commits again";
  if (may_still_be_slow()) return "this keeper's link may still be slow";
  return std::nullopt;
}

// Only finished syncs count, so a disk that hangs extends no timeout.
void Reconfiguration::update_peer_disk_delay() {
  std::optional<Duration> delay;
  for (const auto& [node, reply] : probe_.get_peers()) {
    if (!reply || node.name == state_.get_node_name()) continue;
    delay = std::min(delay.value_or(Duration::max()), kSyncsPerCommit * reply->status.peak_sync_duration);
  }
  if (delay) state_.peer_disk_delay = *delay;
}

// A follower that was removed from the active epoch is not fenced, but may have the longest surviving log.
bool Reconfiguration::must_wait_for_removed_follower() const {
  const PartitionRecord& record = initial_version_.record;
  if (!is_loss_accepted(record) || is_loss_assumed(record)) return false;
  return std::ranges::any_of(probe_.get_peers(), [&](const PeerProbe::Peer& peer) {
    const std::string& name = peer.node.name;
    return !peer.reply && name != state_.get_node_name() && is_assignee(record, name) &&
           find_member(get_active_epoch(record), name) == nullptr && !is_declared_lost(record, name);
  });
}

void Reconfiguration::evaluate_probe() {
  update_peer_disk_delay();
  if (std::optional<std::string> cause = find_obsolescence_cause()) return cancel_attempt(std::move(*cause));
  const ReplicationContext& context = state_.context;
  FenceQuorum expected_quorum(initial_version_.record);
  // If the snapshot that this keeper needs is lost, it stays behind any peer that has an outdated log.
  const bool can_catch_up = !is_loss_accepted(initial_version_.record) || catch_up_.check_recoverable();
  std::vector<Candidate> available;
  // A standby receives no entries, so only the members know that the links are saturated.
  Duration grace_period = get_probe_grace_period(context);
  for (const auto& [node, reply] : probe_.get_peers()) {
    if (!reply) continue;
    const ReplicaStatus& status = reply->status;
    if (cause_ == ReconfigurationCause::kLeaderSuspected && confirms_leader(*reply, state_))
      return handle_confirmed_leader(*reply);
    // A standby keeps the entries that it copied for an abandoned epoch, although no recorded epoch names it.
    const LogIndex stored_index = std::max(reply->stored_index, status.durable_index);
    const bool can_extend_salvage =
        is_loss_accepted(initial_version_.record) && stored_index >= state_.store.find_first_missing();
    if (can_extend_salvage || (can_catch_up && status.durable_index > state_.applied_index + kMaxCandidateLag)) {
      catch_up_.add_source(node);
      state_.catch_up_index = std::max(state_.catch_up_index, can_extend_salvage ? stored_index : status.durable_index);
      return cancel_attempt("this keeper must catch up first");
    }
    grace_period = std::max(grace_period, status.link_delay);
    expected_quorum.add_reply(node.name, {.incarnation = status.incarnation});
    // A keeper whose clock is far behind would refuse this keeper's entries.
    const Duration clock_offset = std::chrono::abs(status.cluster_time - context.node.clock.get_time());
    const Duration probe_duration = context.get_monotonic_time() - step_start_time_;
    if (context.is_available(status) && clock_offset <= context.node.clock.get_max_offset() + probe_duration) {
      available.push_back({{node, status.incarnation, status.disk},
                           reply->machine,
                           must_avoid_unreachable(node, status) || should_exclude(node, status, probe_, state_)});
    }
  }
  std::ranges::stable_sort(available, {}, &Candidate::is_fallback);
  const NodeRecord& self = context.node.self;
  const Candidate leader{{{self.name, self.address}, self.incarnation, self.disk}, get_machine_id(self)};
  epoch_.members = select_members(initial_version_.record, leader, available);
  omit_delayed_member();
  const bool can_proceed = epoch_.members.size() > 1 && expected_quorum.is_reached() && !may_be_unreachable() &&
                           !must_wait_for_removed_follower();
  if (must_wait_for_address_test(can_proceed) && can_proceed) return;
  if (!probe_.is_finished() &&
      !(can_proceed && is_urgent(cause_) && context.get_monotonic_time() - step_start_time_ >= grace_period))
    return;
  record_unavailable_assignees(available);
  const bool needs_two_machines = initial_version_.record.failure_domain == FailureDomain::kMachine;
  if (needs_two_machines && epoch_.members.size() == 1 && available.size() > 1)
    return cancel_attempt(describe_single_keeper_machine(self));
  if (!expected_quorum.is_reached()) refresh_members();
  if (!can_proceed) return cancel_attempt("too few keepers are reachable");
  evaluate_members(available);
}

void Reconfiguration::evaluate_members(const std::vector<Candidate>& available) {
  // Its claim gives a former assignee a role, so it would otherwise fence every epoch and activate none.
  if (!has_eligible_members(initial_version_.record, epoch_)) return cancel_attempt("this keeper is not eligible");
  if (cause_ == ReconfigurationCause::kMembersDiffer &&
      have_same_incarnations(epoch_.members, get_active_epoch(initial_version_.record).members)) {
    if (!is_assignee(initial_version_.record, state_.get_node_name())) hand_over_to_assignee(available);
    return cancel_attempt("the members would not change");
  }
  if (is_premature_return(available)) return cancel_attempt("the assignee was recently unavailable");
  claim_epoch();
}

void Reconfiguration::record_unavailable_assignees(const std::vector<Candidate>& available) {
  const PartitionRecord& record = initial_version_.record;
  std::erase_if(state_.unavailability_times, [&](const auto& entry) { return !is_assignee(record, entry.first); });
  for (const NodeEndpoint& assignee : record.assignees) {
    if (find_candidate(available, assignee.name) == nullptr)
      state_.unavailability_times[assignee.name] = state_.context.get_monotonic_time();
  }
}

// Each commit of two members needs both. An assignee on a starved machine fails every few probes, and each exchange
// with the standby would fence the partition.
bool Reconfiguration::is_premature_return(const std::vector<Candidate>& available) const {
  const PartitionRecord& record = initial_version_.record;
  const std::vector<EpochMember>& members = get_active_epoch(record).members;
  if (cause_ != ReconfigurationCause::kMembersDiffer || members.size() != 2 || epoch_.members.size() != 2) return false;
  const Candidate* standby = find_candidate(available, members.back().node.name);
  const auto unavailability = state_.unavailability_times.find(epoch_.members.back().node.name);
  return standby != nullptr && !standby->is_fallback && contains_node(record.standbys, standby->member.node.name) &&
         is_assignee(record, state_.get_node_name()) && unavailability != state_.unavailability_times.end() &&
         state_.context.get_monotonic_time() - unavailability->second < state_.context.options.leader_return_delay;
}

// The leader may have failed before it could announce a FollowerRemoval, after which fewer replies suffice.
void Reconfiguration::refresh_members() {
  constexpr Duration kMinInterval = 1s;
  const MonotonicTime now = state_.context.get_monotonic_time();
  if (get_active_epoch(initial_version_.record).members.size() < 3 || now < state_.next_member_check_time) return;
  state_.next_member_check_time = now + kMinInterval;
  state_.key.invalidate_version();
}

size_t Reconfiguration::count_untrimmed_epochs() const {
  return count_needed_epochs(initial_version_.record, state_.store.get_first_needed_index());
}

bool Reconfiguration::is_epoch_younger_than(Duration age) const {
  return state_.context.get_monotonic_time() - state_.epoch_adoption_time < age;
}

// A keeper that restarts in a loop causes no epochs while it is no member.
void Reconfiguration::omit_delayed_member() {
  if (!is_epoch_younger_than(compute_admission_delay(count_untrimmed_epochs()))) return;
  const std::vector<EpochMember>& old_members = get_active_epoch(initial_version_.record).members;
  for (auto member = epoch_.members.end() - 1; epoch_.members.size() > 2 && member > epoch_.members.begin(); --member) {
    if (std::ranges::count(old_members, member->incarnation, &EpochMember::incarnation) > 0) continue;
    STORYLOG_COVER("replication.admission_delayed");
    member = epoch_.members.erase(member);
  }
}

// An assignee on this leader's machine cannot join the epoch, so it never becomes a follower that could take over.
void Reconfiguration::hand_over_to_assignee(const std::vector<Candidate>& available) {
  const auto is_assignee_member = [this](const EpochMember& member) {
    return is_assignee(initial_version_.record, member.node.name);
  };
  const auto assignee = std::ranges::find_if(available, is_assignee_member, &Candidate::member);
  if (assignee == available.end() || assignee->is_fallback || std::ranges::any_of(epoch_.members, is_assignee_member))
    return;
  state_.context.control_rpc.notify(assignee->member.node.address, HandoverRequest{initial_version_});
}

void Reconfiguration::claim_epoch() {
  if (const size_t epoch_count = count_untrimmed_epochs(); is_epoch_younger_than(compute_epoch_delay(epoch_count)))
    return cancel_attempt(fmt::format("its untrimmed log has {} epochs, which delays the next one", epoch_count));
  enter_step(Step::kClaim);
  PartitionRecord record = initial_version_.record;
  record.last_claimed_epoch = epoch_.number;
  record.claimant = state_.context.node.self.incarnation;
  if (is_loss_accepted(record))
    record.salvage_number = std::max(record.salvage_number, record.epochs.back().base_index >> kSalvageIndexShift) + 1;
  state_.key.compare_and_swap(record, scope_.bind([this] {
    if (!holds_last_claim()) return cancel_attempt("the claim failed");
    claim_duration_ = state_.context.get_monotonic_time() - step_start_time_;
    enter_step(Step::kFence);
    for (const NodeEndpoint& node : keepers_) {
      if (find_member(get_active_epoch(initial_version_.record), node.name) != nullptr) send_fence(node);
    }
    evaluate_fence_replies();  // The first epoch has no predecessor to fence.
  }));
}

bool Reconfiguration::is_hard_to_reach(const NodeEndpoint& node) const {
  return std::ranges::any_of(probe_.get_peers(), [&](const PeerProbe::Peer& peer) {
    return peer.node.name == node.name && node.name != state_.get_node_name() &&
           (!peer.reply || peer.reply->status.is_unreachable);
  });
}

void Reconfiguration::send_fence(const NodeEndpoint& node) {
  const bool is_preferred = !is_hard_to_reach(node);
  ++pending_fence_count_;
  if (is_preferred) ++pending_preferred_fence_count_;
  const auto on_reply = [this, node, is_preferred](const Result<FenceReply>& reply) {
    --pending_fence_count_;
    if (is_preferred) --pending_preferred_fence_count_;
    if (reply && is_preferred) handle_fence_reply(node, *reply);
    if (reply && !is_preferred) deferred_fence_replies_.emplace_back(node, *reply);
    if (pending_preferred_fence_count_ == 0 && !quorum_.has_continuous_quorum()) {
      for (const auto& [member, deferred_reply] : std::exchange(deferred_fence_replies_, {}))
        handle_fence_reply(member, deferred_reply);
    }
    evaluate_fence_replies();
  };
  state_.context.call_keeper(node, FenceRequest{state_.key.get_version()},
                             state_.context.options.failover_timeout * 2 + state_.context.link_delay,
                             scope_.bind(on_reply));
}

void Reconfiguration::handle_fence_reply(const NodeEndpoint& node, const FenceReply& reply) {
  ClusterClock& clock = state_.context.node.clock;
  // The new members would refuse entries from the future, so the quorum must do without this reply.
  if (reply.last_clock > clock.get_time() + clock.get_max_offset()) {
    STORYLOG_COVER("replication.fence_reply_clock_ahead");
    STORYLOG_LOG(kWarning, "partition={} ignores the log of {}, whose clock {} is in the future", state_.partition,
                 node.name, reply.last_clock);
  } else if (reply.node_name == node.name) {
    quorum_.add_reply(node.name, reply);
  }
}

void Reconfiguration::read_commit_mark() {
  const auto on_read = [this](const Result<StoredRecord<CommitMark>>& stored) {
    if (!stored && stored.error().code != ErrorCode::kDataLoss) return cancel_attempt(stored.error().message);
    if (!stored) STORYLOG_LOG(kError, "{}", stored.error());
    commit_mark_ = stored && stored->record ? *stored->record : CommitMark();
    evaluate_fence_replies();
  };
  read_record<CommitMark>(state_.context.node.metadata, make_commit_mark_key(state_.partition), scope_.bind(on_read));
}

void Reconfiguration::evaluate_fence_replies() {
  if (!quorum_.is_reached()) {
    if (pending_fence_count_ == 0) cancel_attempt("too few members were fenced");
    return;
  }
  if (!commit_mark_ && !quorum_.has_continuous_quorum()) return read_commit_mark();
  plan_ = quorum_.plan_carry_over(commit_mark_.value_or(CommitMark()));
  STORYLOG_CHECK(plan_.seal_index <= plan_.log_end, "seal_index={} log_end={}", plan_.seal_index, plan_.log_end);
  if (!plan_.completeness && !is_loss_accepted(initial_version_.record))
    return fail_attempt(plan_.completeness.error());
  enter_step(Step::kFetch);
  epoch_.base_index = plan_.seal_index;
  epoch_.checkpoint_index = plan_.log_end + 1;
  state_.store.commit_entries(get_active_epoch(initial_version_.record).number, plan_.seal_index);
  state_.catch_up_index = std::max(state_.catch_up_index, plan_.seal_index);
  catch_up_.prefer_source(plan_.source_name);
  fetch_carried_entries();
}

void Reconfiguration::fetch_carried_entries() {
  const LogIndex first_index = plan_.seal_index + carried_entries_.size() + 1;
  if (first_index > plan_.log_end) return state_.schedule_update();
  STORYLOG_COVER("replication.carry_over");
  const NodeEndpoint& source = *std::ranges::find(keepers_, plan_.source_name, &NodeEndpoint::name);
  // The fence has just used this connection. A new one would cost a handshake, and the source may accept none.
  fetch_entries(
      state_, state_.context.control_rpc, source, get_active_epoch(initial_version_.record).number, first_index,
      plan_.log_end, scope_.bind([this](const Result<FetchedEntries>& fetched) {
        if (!fetched || fetched->entries.empty()) {
          STORYLOG_COVER("replication.carry_over_fetch_failed");
          return cancel_attempt(fmt::format("cannot fetch the uncommitted entries from {}", plan_.source_name));
        }
        carried_entries_.insert(carried_entries_.end(), fetched->entries.begin(), fetched->entries.end());
        step_start_time_ = state_.context.get_monotonic_time();
        fetch_carried_entries();
      }));
}

void Reconfiguration::evaluate_fetch() {
  const bool may_salvage = is_loss_accepted(initial_version_.record);
  const bool has_sealed_entries = state_.applied_index >= plan_.seal_index;
  const Result<void> recoverable = catch_up_.check_recoverable();
  if (!has_sealed_entries && !recoverable && !may_salvage) return fail_attempt(recoverable.error());
  const bool must_wait = !has_sealed_entries || (may_salvage && catch_up_.is_entry_missing());
  if ((must_wait && recoverable) || plan_.seal_index + carried_entries_.size() < plan_.log_end) return;
  if (may_salvage && (!plan_.completeness || !recoverable || is_loss_assumed(initial_version_.record))) {
    enter_step(Step::kSalvage);
    salvage_.emplace(state_, catch_up_, state_.key.get_record().salvage_number, std::exchange(carried_entries_, {}));
  } else {
    enter_step(Step::kCarryOver);
    leader_ = std::make_unique<Leader>(state_, epoch_, std::exchange(carried_entries_, {}));
  }
}

void Reconfiguration::evaluate_salvage() {
  const Result<bool> is_finished = salvage_->is_finished();
  if (!is_finished) return fail_attempt(is_finished.error());
  if (!*is_finished) return;
  STORYLOG_COVER("replication.log_salvaged");
  STORYLOG_LOG(kWarning, "partition={} starts epoch={} without its entries after {}", state_.partition, epoch_.number,
               salvage_->get_last_clock());
  enter_step(Step::kCarryOver);
  epoch_.base_index = salvage_->get_last_index();
  const LogEntry loss_entry{epoch_.base_index + 1, salvage_->get_last_clock(), state_machine_.make_loss_content()};
  epoch_.checkpoint_index = loss_entry.index + 1;
  leader_ = std::make_unique<Leader>(state_, epoch_, std::vector{loss_entry});
}

PartitionRecord Reconfiguration::make_activating_record() const {
  PartitionRecord record = state_.key.get_record();
  const EpochRecord& fenced_epoch = get_active_epoch(initial_version_.record);
  STORYLOG_CHECK(holds_last_claim() && get_active_epoch(record).number == fenced_epoch.number);
  STORYLOG_CHECK(
      epoch_.base_index >= fenced_epoch.base_index && epoch_.checkpoint_index > fenced_epoch.checkpoint_index,
      "base_index={} checkpoint_index={}", epoch_.base_index, epoch_.checkpoint_index);
  if (salvage_) {
    record.epochs.clear();
    record.trim_index = salvage_->get_first_index();
    record.unrepaired_epoch = epoch_.number;
  }
  record.epochs.push_back(epoch_);
  record.trim_index = std::max(record.trim_index, state_.store.get_first_needed_index());
  prune_epochs(record);
  std::erase_if(record.lost_nodes, [this](const std::string& name) { return find_member(epoch_, name) != nullptr; });
  return record;
}

// See EpochFile for the invariant.
void Reconfiguration::record_epoch() {
  constexpr size_t kCopyCount = 2;
  const auto on_reply = scope_.bind([this](const Result<EmptyReply>& reply) {
    if (!reply || ++recorded_count_ < kCopyCount) return;
    enter_step(Step::kActivate);
    activate_epoch();
  });
  const PartitionRecord record = make_activating_record();
  for (const EpochMember& member : epoch_.members) {
    state_.context.call_keeper(member.node, RecordEpochRequest{member.incarnation, record}, get_step_timeout(),
                               on_reply);
  }
}

void Reconfiguration::activate_epoch() {
  const PartitionRecord& record = state_.key.get_record();
  if (!holds_last_claim() || get_active_epoch(record).number == epoch_.number) return state_.schedule_update();
  // A keeper that the record has ceased to name counts as drained, so its disk may be discarded at any time.
  if (!has_eligible_members(record, epoch_)) return cancel_attempt("a member is no longer eligible");
  // A change by the balancer fails the swap but leaves the claim valid, so the next call repeats it.
  state_.key.compare_and_swap(make_activating_record(), scope_.bind([this] { activate_epoch(); }));
}

}  // namespace storylog
