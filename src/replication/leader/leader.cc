#include "replication/leader/leader.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "replication/failover/membership.h"

namespace storylog {
namespace {

constexpr LogIndex kMaxUncommittedEntries = 16;
// Below the commit lag of 1 s at which a partition counts as stalled.
constexpr Duration kLowReserveEntryGap = 500ms;
constexpr Duration kMinSlowDuration = 1s;
constexpr Duration kMinReportedSlowDuration = 3s;

// Returns whether the oldest committed entry that `follower` lacks was older than follower_timeout at its last
// acknowledgement. The current time is not used, so that the result cannot change between two calls in one task.
bool has_commit_backlog(const ReplicaState& state, const FollowerStream& follower) {
  if (follower.get_synced_index() >= state.applied_index) return false;
  const std::optional<Timestamp> entry_clock = state.store.find_clock(follower.get_synced_index() + 1);
  return !entry_clock || follower.get_status().cluster_time > *entry_clock + state.context.options.follower_timeout;
}

}  // namespace

Leader::Leader(ReplicaState& state, EpochRecord epoch, const std::vector<LogEntry>& carried_entries)
    : state_(state),
      epoch_(std::move(epoch)),
      log_end_(epoch_.base_index),
      synced_index_(epoch_.base_index),
      clock_(carried_entries.empty() ? state.applied_clock : carried_entries.back().clock),
      pacer_(state.context.options.idle_interval),
      latencies_(epoch_.members.size(), state.context.options.failover_timeout / 4, state.context.get_monotonic_time()),
      entry_timer_(state.context.node.runtime.create_timer()) {
  STORYLOG_CHECK(epoch_.members.size() >= 2 &&
                 epoch_.members.front().incarnation == state.context.node.self.incarnation);
  for (const LogEntry& entry : carried_entries) append_entry(entry);
  for (size_t index = 1; index < epoch_.members.size(); ++index) {
    followers_.push_back(std::make_unique<FollowerStream>(state_, epoch_, epoch_.members[index], log_end_,
                                                          [this] { update_commit_index(); }));
  }
  append_entry({epoch_.checkpoint_index, advance_clock()});
}

void Leader::append_entry(const LogEntry& entry, Duration slot_interval) {
  STORYLOG_CHECK(entry.index == log_end_ + 1 && entry.content.payload.size() <= kMaxEntryBytes,
                 "index={} log_end={} size_bytes={}", entry.index, log_end_, entry.content.payload.size());
  log_end_ = entry.index;
  const EntryPacer::Instant now = read_clocks();
  pacer_.record_entry(now);
  // The gap changes only here, so that the requests with this entry announce it.
  state_.min_entry_gap = needs_low_reserve() ? kLowReserveEntryGap : 0ns;
  earliest_entry_time_ = now.monotonic_time + state_.min_entry_gap;
  latencies_.record_entry(entry.index, now.monotonic_time);
  state_.store.add_entry(epoch_.number, entry);
  state_.context.wal.wait_for_sync(scope_.bind([this, index = entry.index] {
    STORYLOG_CHECK(index == synced_index_ + 1, "index={} synced_index={}", index, synced_index_);
    synced_index_ = index;
    update_commit_index();
  }));
  state_.context.schedule_sync(entry.clock, slot_interval, SyncPacer::Role::kLeader);
  for (const auto& follower : followers_) {
    follower->set_normal_peers(are_members_normal_except(follower->get_member().node.name));
    follower->set_slot_interval(slot_interval);
    follower->send_entries();
  }
}

LogIndex Leader::get_quorum_index() const {
  LogIndex highest = synced_index_;
  LogIndex second_highest = exclusion_index_;
  for (const auto& follower : followers_) {
    if (follower.get() == excluded_follower_) continue;
    second_highest = std::max(second_highest, std::min(highest, follower->get_synced_index()));
    highest = std::max(highest, follower->get_synced_index());
  }
  return second_highest;
}

void Leader::update_commit_index() {
  const MonotonicTime now = state_.context.get_monotonic_time();
  latencies_.record_sync(0, synced_index_, now);
  for (size_t index = 0; index < followers_.size(); ++index)
    latencies_.record_sync(index + 1, followers_[index]->get_synced_index(), now);
  if (get_active_epoch(state_.key.get_record()).number != epoch_.number) return state_.schedule_update();
  STORYLOG_CHECK(get_quorum_index() >= epoch_.checkpoint_index && get_quorum_index() <= log_end_,
                 "quorum_index={} checkpoint_index={} log_end={}", get_quorum_index(), epoch_.checkpoint_index,
                 log_end_);
  state_.advance_commit_index(epoch_.number, get_quorum_index());
  schedule_entry();
}

void Leader::start_serving(StateMachine& state_machine) {
  STORYLOG_CHECK(state_.applied_index == log_end_ && state_.applied_clock <= clock_, "applied_index={} log_end={}",
                 state_.applied_index, log_end_);
  state_machine_ = &state_machine;
  request_frequent_closes();  // Readers that waited through the failover do not know the new leader yet.
  schedule_entry();
}

Timestamp Leader::advance_clock() {
  clock_ = std::max(clock_, state_.context.node.clock.get_time());
  return clock_;
}

EntryPacer::Instant Leader::read_clocks() const {
  return {state_.context.get_monotonic_time(), state_.context.node.clock.get_time()};
}

void Leader::request_entry(EntryTiming timing) {
  const EntryPacer::Instant now = read_clocks();
  if (const Duration tick = pacer_.get_tick(); tick > 0ns && timing != EntryTiming::kImmediate)
    state_.context.node.keeper_statistics->tick_offset.add_sample(now.cluster_time.time_since_epoch() % tick);
  pacer_.request_entry(timing, now);
  schedule_entry();
}

void Leader::set_tick(Duration tick) {
  pacer_.set_tick(tick);
  schedule_entry();
}

void Leader::request_frequent_closes() {
  pacer_.request_frequent_closes(state_.context.get_monotonic_time());
  schedule_entry();
}

void Leader::create_entry(Duration slot_interval) {
  EntryContent content = state_machine_->take_entry_content();
  const LogEntry entry{get_next_index(), advance_clock(), std::move(content)};
  for (const auto& follower : followers_) future_entries_.record_follower_time(follower->get_status().cluster_time);
  if (!future_entries_.try_add_entry(entry)) append_entry(entry, slot_interval);
  schedule_entry();
}

std::optional<MonotonicTime> Leader::get_next_entry_time() const {
  const LogIndex uncommitted_count = log_end_ - get_quorum_index();
  if (!is_serving() || uncommitted_count >= kMaxUncommittedEntries || future_entries_.get_entry_count() > 0)
    return std::nullopt;
  return std::max(pacer_.get_due_time(uncommitted_count > 0), earliest_entry_time_);
}

// The partition then refuses events, and the rest of the reserve must last until the mergers' trims have committed.
bool Leader::needs_low_reserve() const {
  const auto is_low = [](const auto& follower) { return follower->get_status().is_reserve_low; };
  const bool is_own_reserve_low = state_.context.disk_reserve.is_low();
  if (!is_own_reserve_low && std::ranges::none_of(followers_, is_low)) return false;
  const auto has_space = [&](const auto& follower) { return !is_low(follower) && !follower->has_failed(); };
  return std::ranges::count_if(followers_, has_space) + (is_own_reserve_low ? 0 : 1) < 2;
}

void Leader::schedule_entry() {
  const std::optional<MonotonicTime> due_time = get_next_entry_time();
  if (!due_time || is_check_posted_) return;
  const MonotonicTime now = state_.context.get_monotonic_time();
  if (*due_time <= now) {
    is_check_posted_ = true;
    state_.context.node.runtime.post_task(scope_.bind([this] {
      is_check_posted_ = false;
      add_entry_if_due();
    }));
  } else if (!entry_timer_->is_pending() || *due_time < timer_deadline_) {
    timer_deadline_ = *due_time;
    entry_timer_->start(*due_time - now, [this] { add_entry_if_due(); });
  }
}

void Leader::add_entry_if_due() {
  const std::optional<MonotonicTime> due_time = get_next_entry_time();
  if (due_time && *due_time <= state_.context.get_monotonic_time()) return create_entry(pacer_.get_due_slot_interval());
  schedule_entry();
}

bool Leader::are_members_normal_except(std::string_view node_name) const {
  const auto is_normal = [&](const auto& follower) {
    return follower->get_resource_level() == ResourceLevel::kNormal || follower->get_member().node.name == node_name;
  };
  return (state_.context.resource_level == ResourceLevel::kNormal || state_.get_node_name() == node_name) &&
         std::ranges::all_of(followers_, is_normal);
}

bool Leader::try_suspend_follower(std::string_view node_name) {
  constexpr Duration kSuspensionDuration = 300ms;
  const auto is_named = [&](const auto& follower) { return follower->get_member().node.name == node_name; };
  const auto follower = std::ranges::find_if(followers_, is_named);
  if (follower == followers_.end()) return false;
  const auto can_replace = [&](const auto& other) {
    return !is_named(other) && other.get() != excluded_follower_ && other->get_ready_duration() &&
           other->get_resource_level() != ResourceLevel::kExhausted;
  };
  const bool is_dispensable = may_displace_followers() && std::ranges::any_of(followers_, can_replace);
  if (is_dispensable) STORYLOG_COVER("replication.follower_suspended");
  (*follower)->set_suspension_end(state_.context.get_monotonic_time() + (is_dispensable ? kSuspensionDuration : 0ns));
  (*follower)->send_entries();
  return is_dispensable;
}

const EpochMember* Leader::find_removable_follower() const {
  if (followers_.size() != 2 || state_.durable_index < epoch_.base_index) return nullptr;
  for (size_t index = 0; index < followers_.size(); ++index) {
    const FollowerStream& follower = *followers_[index];
    const FollowerStream& other = *followers_[1 - index];
    // In this epoch every commit would wait for the backlog, whereas a new epoch leaves it to the catch-up.
    if (has_commit_backlog(state_, other)) continue;
    if ((follower.has_failed() || &follower == excluded_follower_) && !follower.has_restarted() &&
        &other != excluded_follower_ && !other.has_failed() && other.get_status().durable_index >= epoch_.base_index)
      return &follower.get_member();
  }
  return nullptr;
}

void Leader::exclude_follower(const EpochMember& member) {
  STORYLOG_CHECK(&member == find_removable_follower(), "{} is not removable", member.node.name);
  exclusion_index_ = get_quorum_index();
  excluded_follower_ = followers_[&followers_.front()->get_member() == &member ? 0 : 1].get();
}

bool Leader::are_commits_synced_without_excluded_follower() const {
  const auto is_synced = [this](const auto& follower) {
    return follower.get() == excluded_follower_ || follower->get_synced_index() >= exclusion_index_;
  };
  return excluded_follower_ != nullptr && synced_index_ >= exclusion_index_ &&
         std::ranges::all_of(followers_, is_synced);
}

void Leader::apply_follower_removal() {
  if (excluded_follower_ == nullptr) return;
  const std::string& name = excluded_follower_->get_member().node.name;
  if (find_member(get_active_epoch(state_.key.get_record()), name) != nullptr) return;
  STORYLOG_COVER("replication.follower_removed");
  STORYLOG_LOG(kInfo, "partition={} continues epoch={} without {}", state_.partition, epoch_.number, name);
  const int index = followers_.front().get() == std::exchange(excluded_follower_, nullptr) ? 0 : 1;
  followers_.erase(followers_.begin() + index);
  epoch_.members.erase(epoch_.members.begin() + index + 1);
  latencies_.remove_member(index + 1);
}

bool Leader::has_failed_follower() const {
  return excluded_follower_ != nullptr || std::ranges::any_of(followers_, &FollowerStream::has_failed);
}

bool Leader::has_working_follower() const { return !std::ranges::all_of(followers_, &FollowerStream::has_failed); }

bool Leader::may_displace_followers() const {
  const auto is_normal = [](const auto& follower) { return follower->get_resource_level() == ResourceLevel::kNormal; };
  return may_displace_members(state_.context.resource_level, std::ranges::any_of(followers_, is_normal));
}

bool Leader::has_displaceable_follower() const {
  return may_displace_followers() && std::ranges::any_of(followers_, [](const auto& follower) {
           return follower->get_resource_level() == ResourceLevel::kExhausted;
         });
}

void Leader::compare_latencies() {
  ReplicationContext& context = state_.context;
  const MonotonicTime now = context.get_monotonic_time();
  Duration peer_latency{};
  for (const auto& follower : followers_)
    peer_latency = std::max(peer_latency, follower->get_status().follower_latency);
  // The load would move with the leadership, so only the balancer can relieve a saturated CPU.
  latencies_.compare_latencies(context.is_cpu_saturated ? 0ns : peer_latency, now);
  if (!is_persistently_slow()) return;
  STORYLOG_COVER("replication.slow_leader");
  if (!context.slow_leader_hold_down.is_active(now)) {
    STORYLOG_LOG(kWarning, "this keeper gives up its leadership: its disk takes {}, its followers {}, and theirs {}",
                 latencies_.get_min_latency(0), latencies_.get_follower_latency(), peer_latency);
  }
  context.slow_leader_hold_down.record_condition(now);
}

bool Leader::is_persistently_slow() const {
  // If the previous leader was slow too, the cause is the partition's load.
  const auto was_slow = [](const auto& follower) { return follower->get_status().declines_leadership; };
  Duration link_duration = latencies_.get_slow_link_duration();
  // The link was slow for one latency before that could be measured, and a full queue makes this latency seconds long.
  if (link_duration > 0ns) link_duration += latencies_.get_follower_latency();
  return std::max(latencies_.get_slow_duration(0), link_duration) >= kMinSlowDuration &&
         std::ranges::none_of(followers_, was_slow);
}

void Leader::report_slow_members(Problems& problems) const {
  for (size_t index = 0; index < epoch_.members.size(); ++index) {
    if (latencies_.get_slow_duration(index) < kMinReportedSlowDuration) continue;
    if (index > 0 && followers_[index - 1]->is_suspended()) continue;
    const Duration latency = std::chrono::floor<std::chrono::milliseconds>(latencies_.get_min_latency(index));
    const bool is_disk =
        index == 0 || kSyncsPerCommit * followers_[index - 1]->get_status().peak_sync_duration >= latency;
    problems.push_back(fmt::format("reports that the {} of {} is slow: it takes {} to sync an entry of partition {}",
                                   is_disk ? "disk" : "link or CPU", epoch_.members[index].node.name, latency,
                                   state_.partition));
  }
}

bool Leader::is_degraded(const ReplicaStatus& status) const {
  return is_persistently_slow() || (state_.context.resource_level == ResourceLevel::kExhausted &&
                                    status.resource_level == ResourceLevel::kNormal);
}

bool Leader::must_step_down() const {
  const ReplicationContext& context = state_.context;
  return context.is_stopping || !is_assignee(state_.key.get_record(), state_.get_node_name()) ||
         std::ranges::all_of(followers_, &FollowerStream::is_clock_ahead);
}

const EpochMember* Leader::select_reachable_follower() const {
  std::vector<const EpochMember*> members;
  for (const auto& follower : followers_) {
    if (follower->get_ready_duration() && !follower->get_status().is_unreachable)
      members.push_back(&follower->get_member());
  }
  // The choice is random, because one of the followers may be unable to start an epoch.
  return members.empty() ? nullptr : members[state_.context.node.runtime.generate_random() % members.size()];
}

const EpochMember* Leader::select_successor() const {
  const PartitionRecord& record = state_.key.get_record();
  const EpochMember* degraded_successor = nullptr;
  for (size_t index = 1; index < epoch_.members.size(); ++index) {
    const FollowerStream& follower = *followers_[index - 1];
    const EpochMember& member = follower.get_member();
    const std::optional<Duration> ready_duration = follower.get_ready_duration();
    if (!ready_duration || !is_assignee(record, member.node.name)) continue;
    const bool is_required = must_step_down() || follower.is_leader_sync_stalled();
    const ReplicaStatus& status = follower.get_status();
    if (status.declines_leadership || follower.get_resource_level() == ResourceLevel::kExhausted ||
        latencies_.get_slow_duration(index) > 0ns) {
      if (is_required) degraded_successor = &member;
      continue;
    }
    const bool is_preferred = member.node.name == record.assignees.front().name && !follower.is_clock_ahead();
    const Duration healthy_duration = std::min(*ready_duration, latencies_.get_normal_duration(index));
    if (is_required || is_degraded(status) ||
        (is_preferred && healthy_duration >= state_.context.options.leader_return_delay))
      return &member;
  }
  return degraded_successor;
}

}  // namespace storylog
