#include "replication/replica.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/partition_route.h"
#include "metadata/placement.h"
#include "replication/log/entry_batch.h"

namespace storylog {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kPlannedChangeInterval = 200ms;
constexpr Duration kCloseRequestInterval = 100ms;

// Whether `index` is in a salvaged copy, before the entry that tells the state machine of the loss. A replica can skip
// to the copy before its `record` has the new epoch.
bool precedes_loss_entry(const PartitionRecord& record, LogIndex index) {
  const uint64_t salvage_number = index >> kSalvageIndexShift;
  return salvage_number > get_active_epoch(record).base_index >> kSalvageIndexShift ||
         (salvage_number > 0 && index <= record.epochs.front().base_index);
}

}  // namespace

Replica::Replica(ReplicationContext& context, PartitionId partition, StateMachineHost& host)
    : state_(context, partition, [this] { schedule_update(); }),
      follower_(state_),
      catch_up_(state_),
      failure_detector_(state_),
      state_machine_(host.create_state_machine(partition, *this)) {}

void Replica::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  state_.context.node.runtime.post_task(scope_.bind([this] {
    is_update_scheduled_ = false;
    update_role();
    catch_up_.fetch_missing_entries();
    apply_committed_entries();
  }));
}

void Replica::update_role() {
  const Epoch active_epoch = get_active_epoch(state_.key.get_record()).number;
  if (leader_ && leader_->get_epoch().number != active_epoch) stop_leading();
  if (leader_) leader_->apply_follower_removal();
  if (follower_removal_) follower_removal_->advance_steps();
  if (follower_removal_ && follower_removal_->is_finished()) follower_removal_.reset();
  if (reconfiguration_) reconfiguration_->advance_steps();
  if (reconfiguration_ && reconfiguration_->is_finished()) finish_reconfiguration();
  if (leader_ && !leader_->is_serving()) {
    // Clients learn the new route only when this keeper accepts their requests.
    if (state_.applied_index != leader_->get_epoch().checkpoint_index) return;
    leader_->start_serving(state_machine_);
    state_machine_.start_leading();
  }
  const bool is_new_epoch = std::exchange(route_epoch_, active_epoch) != active_epoch;
  if (is_new_epoch) {
    data_loss_.reset();
    last_attempt_error_.reset();
  }
  const size_t member_count = get_active_epoch(state_.key.get_record()).members.size();
  if (std::exchange(route_member_count_, member_count) != member_count || is_new_epoch)
    state_machine_.handle_route_change();
}

void Replica::finish_reconfiguration() {
  const std::string step_durations = reconfiguration_->get_step_durations();
  auto leader = std::exchange(reconfiguration_, nullptr)->take_result();
  failure_detector_.postpone_next_attempt();
  // The next attempt may be due before the next tick.
  suspicion_timer_->start(0ms, [this] { handle_tick(); });
  last_attempt_error_ = leader ? std::nullopt : std::optional(leader.error());
  if (leader) {
    STORYLOG_CHECK(!leader_, "partition={} would lead two epochs", state_.partition);
    leader_ = std::move(*leader);
    const EpochRecord& epoch = leader_->get_epoch();
    STORYLOG_LOG(kInfo, "partition={} leads epoch={} with {} members from base_index={} after {}", state_.partition,
                 epoch.number, epoch.members.size(), epoch.base_index, step_durations);
    leader_->update_commit_index();
  } else if (leader.error().code == ErrorCode::kDataLoss) {
    constexpr Duration kDataLossRetryDelay = 10s;
    STORYLOG_LOG(kError, "{}", leader.error());
    data_loss_ = leader.error();
    failure_detector_.postpone_failover(kDataLossRetryDelay);
  }
}

void Replica::stop_leading() {
  ReplicationContext& context = state_.context;
  // A link can be fast enough for a follower, but so slow for a leader that a failover precedes its handover.
  const bool is_replaced = !reconfiguration_ || !reconfiguration_->has_claim();
  if (is_replaced && leader_->get_latencies().get_follower_latency() > context.options.failover_timeout / 2)
    context.slow_leader_hold_down.record_condition(context.get_monotonic_time());
  // Whatever has silenced this leader may do so again.
  if (const MonotonicTime now = context.get_monotonic_time(); is_replaced && state_.last_commit_time)
    context.stall_history.record_delay(now - *state_.last_commit_time - context.options.idle_interval, now);
  follower_removal_.reset();
  if (std::exchange(leader_, nullptr)->is_serving()) state_machine_.stop_leading();
}

void Replica::apply_committed_entries() {
  if (is_reading_) return;
  const LogIndex first_index = std::max(state_.applied_index + 1, state_.store.get_first_needed_index());
  if (state_.store.is_unreadable(first_index)) return;  // Its repair schedules an update.
  if (const auto entries = state_.store.find_cached_entries(Epoch(), first_index, kMaxLogIndex))
    return apply_entries(*entries);
  is_reading_ = true;
  state_.store.read_entries(Epoch(), first_index, kMaxLogIndex, [this](const Result<std::vector<LogEntry>>& entries) {
    is_reading_ = false;
    entries ? apply_entries(*entries) : schedule_update();
  });
}

void Replica::apply_entries(const std::vector<LogEntry>& entries) {
  for (const LogEntry& entry : entries) {
    const bool is_skip = entry.index != state_.applied_index + 1;
    STORYLOG_CHECK(is_skip ? entry.content.is_snapshot : entry.clock >= state_.applied_clock,
                   "partition={} index={} applied_index={}", state_.partition, entry.index, state_.applied_index);
    // A deposed leader can copy a successor's entries, which its state machine must not take for its own.
    if (leader_ && (is_skip || entry.index > state_.store.get_commit_index(leader_->get_epoch().number)))
      stop_leading();
    if (const NodeContext& node = state_.context.node; leader_ && leader_->is_serving()) {
      node.keeper_statistics->time_to_close.add_sample(std::max(node.clock.get_time() - state_.applied_clock, 0ns));
      commit_mark_writer_.record_entry(leader_->get_epoch().number, entry);
    }
    state_.applied_index = entry.index;
    state_.applied_clock = entry.clock;
    if (is_skip) state_.store.trim_entries(entry.index);
    state_machine_.apply_entry(entry);
  }
  if (!entries.empty()) schedule_update();
}

void Replica::handle_tick() {
  const MonotonicTime now = state_.context.get_monotonic_time();
  if (now >= activation_deadline_) {
    activation_deadline_ = MonotonicTime::max();
    // If the leader could not announce its activation, this keeper's rank would be outdated and its claim would fail.
    if (follower_.get_epoch() > get_active_epoch(state_.key.get_record()).number) state_.key.invalidate_version();
  }
  state_.key.refresh_version();
  const Duration suspicion_delay = failure_detector_.check_leader();
  const bool is_leader_suspected = suspicion_delay <= 0ns;
  if (!is_leader_suspected && suspicion_delay < FailureDetector::kCheckInterval)
    suspicion_timer_->start(suspicion_delay, [this] { handle_tick(); });
  if (leader_) leader_->compare_latencies();
  if (now >= next_maintenance_time_) {
    next_maintenance_time_ = now + kMaintenanceInterval;
    run_maintenance();
  }
  if (reconfiguration_ || follower_removal_) schedule_update();
  if (reconfiguration_) return;
  if (is_leader_suspected && has_role() && (is_caught_up() || must_salvage()))
    return start_reconfiguration(ReconfigurationCause::kLeaderSuspected);
  if (leader_ && now >= next_planned_change_time_) check_leadership();
}

void Replica::run_maintenance() {
  const LogIndex held_index = std::min(state_.applied_index, state_.store.find_first_missing() - 1);
  if (held_index != state_.durable_index) {
    state_.context.wal.wait_for_sync(scope_.bind([this, held_index] { state_.durable_index = held_index; }));
  }
  state_.store.retry_unreadable_entries(state_.schedule_update);
  compaction_.run_maintenance();
  commit_mark_writer_.write_mark_if_due();
  // No assignment announces that a loss was accepted or repaired.
  if (!check_intact() || get_unrepaired_epoch()) state_.key.invalidate_version();
  if (data_loss_ && is_loss_accepted(state_.key.get_record())) {
    data_loss_.reset();
    failure_detector_.cancel_postponement();
  }
  // A replica that is not caught up starts no reconfiguration, so only this probe tells a standby that it was replaced.
  if (needs_log() && (is_caught_up() || failure_detector_.has_working_leader())) {
    removal_probe_.reset();
  } else if (!removal_probe_ || removal_probe_->is_finished()) {
    removal_probe_ = std::make_unique<PeerProbe>(state_, state_.key.get_record().assignees);
  }
}

// A leader commits over outgoing connections, so no follower suspects one that cannot receive requests.
const EpochMember* Replica::check_reachability() {
  constexpr Duration kRetryInterval = 1s;  // Allows other planned changes between handovers that fail.
  ReplicationContext& context = state_.context;
  if (!context.is_unreachable || context.get_monotonic_time() < next_reachability_check_time_) return nullptr;
  const EpochMember* follower = leader_->select_reachable_follower();
  if (follower != nullptr) next_reachability_check_time_ = context.get_monotonic_time() + kRetryInterval;
  return follower;
}

void Replica::check_leadership() {
  const EpochMember* successor = check_reachability();
  if (successor == nullptr) successor = leader_->select_successor();
  if (successor != nullptr) {
    STORYLOG_COVER("replication.handover");
    state_.context.control_rpc.notify(successor->node.address, HandoverRequest{state_.key.get_version()});
  } else if (must_salvage()) {
    start_reconfiguration(ReconfigurationCause::kLossAccepted);
  } else if (FollowerRemoval::is_possible(state_, *leader_)) {
    if (!follower_removal_) follower_removal_ = std::make_unique<FollowerRemoval>(state_, *leader_);
  } else if (leader_->has_failed_follower()) {
    start_reconfiguration(ReconfigurationCause::kFollowerFailed);
  } else if (!has_assignee_members(state_.key.get_record()) || leader_->has_displaceable_follower()) {
    start_reconfiguration(ReconfigurationCause::kMembersDiffer);
  } else {
    return;
  }
  next_planned_change_time_ = state_.context.get_monotonic_time() + kPlannedChangeInterval;
}

void Replica::start_reconfiguration(ReconfigurationCause cause) {
  if (!reconfiguration_ && !state_.context.is_stopping)
    reconfiguration_ = std::make_unique<Reconfiguration>(state_, catch_up_, state_machine_, cause);
}

bool Replica::is_caught_up() const {
  return state_.applied_index >= get_active_epoch(state_.key.get_record()).base_index;
}

bool Replica::must_salvage() const {
  return is_loss_accepted(state_.key.get_record()) && !catch_up_.check_recoverable();
}

bool Replica::is_member_or_proposed() const {
  const PartitionRecord& record = state_.key.get_record();
  const EpochRecord& epoch = get_active_epoch(record);
  return (follower_.get_epoch() > epoch.number && follower_.get_epoch() >= record.last_claimed_epoch) ||
         find_member(epoch, state_.get_node_name()) != nullptr ||
         record.claimant == state_.context.node.self.incarnation;
}

bool Replica::has_role() const {
  return is_member_or_proposed() || is_assignee(state_.key.get_record(), state_.get_node_name());
}

// An excluded assignee receives no trims, so only the removal of its replica frees its memory and disk space.
// A record from a peer may precede an epoch that has this keeper's previous incarnation as a member.
bool Replica::needs_log() const {
  const bool may_be_excluded =
      state_.context.must_remove_replicas && state_.key.is_confirmed() && !state_.key.get_record().epochs.empty();
  return may_be_excluded ? is_member_or_proposed() : has_role();
}

bool Replica::is_obsolete() const {
  if (!removal_probe_ || reconfiguration_ || needs_log()) return false;
  const LogIndex needed_index = get_active_epoch(state_.key.get_record()).checkpoint_index;
  std::vector<MachineId> holder_machines;
  for (const auto& [node, reply] : removal_probe_->get_peers()) {
    if (reply && node.name != state_.get_node_name() && reply->status.durable_index >= needed_index)
      holder_machines.push_back(reply->machine);
  }
  return has_two_failure_domains(state_.key.get_record().failure_domain, holder_machines);
}

void Replica::handle_replicate(const ReplicateRequest& request, const SharedBytes& payloads,
                               const Responder<ReplicaStatus>& responder) {
  if (request.version) state_.key.adopt_version(*request.version);
  if (request.epoch > follower_.get_epoch()) {
    // A claimant whose link may still be slow gets hardly more time than its fence has given it.
    const Duration timeout =
        state_.context.options.failover_timeout / (request.was_leader_slow ? 4 : 1) + state_.context.link_delay;
    failure_detector_.postpone_failover(timeout);
    activation_deadline_ = state_.context.get_monotonic_time() + timeout * 2 / 3;
  }
  if (follower_.handle_replicate(request, payloads, responder)) failure_detector_.record_entries(request, responder);
}

ProbeReply Replica::handle_probe(const ProbeRequest& request) {
  state_.key.adopt_version(request.version);
  const bool has_leader =
      failure_detector_.has_working_leader() || (reconfiguration_ && reconfiguration_->has_timely_claim());
  const LogIndex missing_index = state_.store.find_first_missing();
  return {.node_name = state_.get_node_name(),
          .status = state_.get_status(),
          .has_leader = has_leader,
          .version = state_.key.get_version(),
          .is_leader = leader_ != nullptr,
          .stored_index = missing_index > state_.store.get_first_needed_index() ? missing_index - 1 : 0};
}

Result<FenceReply> Replica::handle_fence(const FenceRequest& request) {
  state_.key.adopt_version(request.version);
  const EpochRecord& epoch = get_active_epoch(request.version.record);
  if (epoch.number != get_active_epoch(state_.key.get_record()).number) {
    return make_error(ErrorCode::kUnavailable, "epoch {} of partition {} is not active", epoch.number,
                      state_.partition);
  }
  // An attempt of this keeper whose epoch is being fenced sees the later claim and ends before it commits anything.
  update_role();
  if (leader_) {
    apply_committed_entries();  // Saves clients a retry of the appends that are already committed.
    if (leader_) stop_leading();
  }
  failure_detector_.postpone_failover(state_.context.options.failover_timeout + state_.context.link_delay);
  return follower_.fence_epoch(epoch);
}

void Replica::handle_fetch(const FetchRequest& request, const Responder<FetchReply>& responder) {
  state_.key.adopt_version(request.version);
  const auto send_reply = [this, responder](const Result<std::vector<LogEntry>>& entries) {
    if (!entries) return responder.send_error(entries.error());
    EntryBatch batch = encode_entries(*entries);
    responder.send_reply({std::move(batch.headers), state_.store.get_first_needed_index()}, batch.payloads);
  };
  if (auto entries = state_.store.find_cached_entries(request.epoch, request.first_index, request.last_index))
    return send_reply(std::move(*entries));
  state_.store.read_entries(request.epoch, request.first_index, request.last_index, send_reply);
}

void Replica::handle_handover(const HandoverRequest& request) {
  state_.key.adopt_version(request.version);
  if (request.version.revision == state_.key.get_version().revision)
    start_reconfiguration(ReconfigurationCause::kHandover);
}

void Replica::handle_frequent_closes() {
  if (leader_) leader_->request_frequent_closes();
}

PartitionRoute Replica::get_route() const { return make_partition_route(state_.key.get_record()); }

Result<void> Replica::check_readable() const {
  if (data_loss_) return *data_loss_;
  if (is_caught_up() && state_.is_member() && !precedes_loss_entry(state_.key.get_record(), state_.applied_index))
    return {};
  if (auto recoverable = catch_up_.check_recoverable(); !recoverable && !is_caught_up()) return recoverable;
  if (last_attempt_error_ && is_caught_up()) {
    return make_error(ErrorCode::kUnavailable, "{} cannot start an epoch of partition {}: {}", state_.get_node_name(),
                      state_.partition, last_attempt_error_->message);
  }
  return make_error(ErrorCode::kUnavailable, "{} is catching up on partition {}", state_.get_node_name(),
                    state_.partition);
}

bool Replica::is_replaceable() const {
  const PartitionRecord& record = state_.key.get_record();
  const std::string& name = state_.get_node_name();
  if (is_assignee(record, name) && std::ranges::count(record.replaceable_assignees, name) == 0) return false;
  if (leader_) return leader_->are_members_normal_except(name);
  return !state_.is_member() || follower_.has_normal_peers();
}

void Replica::request_frequent_closes() {
  if (leader_) return leader_->request_frequent_closes();
  const MonotonicTime now = state_.context.get_monotonic_time();
  const std::vector<EpochMember>& members = get_active_epoch(state_.key.get_record()).members;
  if (members.empty() || now < next_close_request_time_) return;
  next_close_request_time_ = now + kCloseRequestInterval;
  state_.context.control_rpc.notify(members.front().node.address, FrequentClosesRequest{state_.partition});
}

void Replica::read_payload_ranges(const std::vector<PayloadRange>& payload_ranges, Callback<std::string> callback) {
  state_.store.read_payload_ranges(payload_ranges, [this, callback = std::move(callback)](Result<std::string> bytes) {
    if (bytes) return callback(std::move(bytes));
    schedule_update();
    const Result<void> recoverable = catch_up_.check_recoverable();
    callback(recoverable ? bytes.error() : recoverable.error());
  });
}

void Replica::trim_prefix(LogIndex snapshot_index) {
  STORYLOG_CHECK(snapshot_index <= state_.applied_index, "snapshot_index={} applied_index={}", snapshot_index,
                 state_.applied_index);
  state_.store.trim_entries(snapshot_index);
}

}  // namespace storylog
