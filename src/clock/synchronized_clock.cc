#include "clock/synchronized_clock.h"

#include <algorithm>
#include <random>

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/keys.h"
#include "metadata/machine.h"
#include "metadata/records.h"

namespace storylog {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kStartupInterval = 50ms;
constexpr Duration kMaxStartupDiscoveryDelay = 5s;
constexpr Duration kMaxDiscoveryDelay = 30s;
// A starting node whose first readings have a larger error samples for one more round.
constexpr Duration kMaxFirstReadingError = 10ms;
// How long a starting coordinator waits for registered nodes that do not answer, before it uses wall clocks.
constexpr Duration kColdStartTimeout = 3s;
// How long it waits for them if the wall clocks of the others disagree.
constexpr Duration kTieBreakTimeout = 30s;
// How long it waits for most keepers and mergers if the wall clocks are far ahead of the saved time. After that, most
// of the keepers' machines suffice. Without those the cluster is beyond its fault model, and only an operator starts
// it.
constexpr Duration kMajorityTimeout = 45s;
// After a longer apparent downtime, a cold start needs an answer from every machine, or an operator. Any silent one may
// be running with the right time. The limit lets a cluster with a failed machine restart after a long weekend.
constexpr Duration kMaxUnattendedDowntime = 4 * 24h;
// Exceeds the interval between two rounds, including the timeout of their samples.
constexpr Duration kMinSuspectedJump = 2s;
// How long a starting node samples other peers if the only machine that has the time leads the local wall clock.
constexpr Duration kSecondMachineTimeout = 3s;
// How far the confirmed time advances without a new confirmation.
constexpr Duration kConfirmationDuration = 3s;
// Per round. Other nodes follow a round later, so each limit is also the skew that the correction causes.
constexpr Duration kMaxWallCorrection = 1ms;
constexpr Duration kJumpCorrection = 40ms;
// A smaller lag is corrected by slewing.
constexpr Duration kMinStep = 100ms;
// Includes this node, so that one other clock cannot cause a step.
constexpr size_t kMinVoterCount = 3;

}  // namespace

SynchronizedClock::SynchronizedClock(Runtime& runtime, RpcServer& server, MetadataStore& metadata, ClusterId cluster,
                                     NodeRecord self, const ClockOptions& options, Task on_synchronized,
                                     Timestamp recorded_time)
    : runtime_(runtime),
      metadata_(metadata),
      cluster_(cluster),
      self_(std::move(self)),
      options_(options),
      on_synchronized_(std::move(on_synchronized)),
      recorded_time_(recorded_time),
      sampler_(runtime, cluster, {self_.address, is_reference()}),
      round_timer_(runtime.create_timer()),
      discovery_timer_(runtime.create_timer()),
      discovery_delay_(kStartupInterval),
      saved_time_(metadata) {
  server.register_handler<GetTimeRequest>(
      [this](const GetTimeRequest& request, const Responder<GetTimeReply>& responder) {
        const bool is_from_node = responder.get_rights() == nullptr;
        if (is_from_node && request.cluster == cluster_ && !request.known_sources.empty()) {
          sampler_.offer_sources(request.known_sources);
          const TimeSourceAddress& sender = request.known_sources.front();
          if (!is_synchronized_ && !sender.is_reference) waiting_peers_.insert(sender.address);
        }
        responder.send_reply(make_time_reply());
      });
  server.register_handler<AcceptClockJumpRequest>(
      [this](AcceptClockJumpRequest, const Responder<AcceptClockJumpReply>& responder) { accept_jump(responder); });
  is_reference() ? load_saved_time() : discover_sources();
}

Timestamp SynchronizedClock::get_time() {
  return last_time_ = std::max(last_time_, clock_.get_time(runtime_.get_monotonic_time()));
}

Timestamp SynchronizedClock::get_confirmed_time() {
  return std::min(get_time() - compute_suspected_lead(runtime_.get_monotonic_time()), confirmed_through_);
}

Duration SynchronizedClock::get_error_bound() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  return reference_error_ + compute_max_drift(now - reference_time_) +
         std::chrono::abs(clock_.get_pending_correction(now));
}

GetTimeReply SynchronizedClock::make_time_reply() {
  const Timestamp wall_time = runtime_.get_wall_time();
  const Timestamp time = is_synchronized_ ? get_time() : wall_time;
  const MonotonicTime now = runtime_.get_monotonic_time();
  check_for_jump(now);
  return {.cluster = cluster_,
          .node_name = self_.name,
          .incarnation = self_.incarnation,
          .is_reference = is_reference(),
          .is_synchronized = is_synchronized_,
          .time = time,
          .wall_time = wall_time,
          .jump_count = jump_count_,
          .known_sources = sampler_.list_known_sources(),
          .machine = get_machine_id(self_),
          .recorded_time = recorded_time_,
          .is_provisional = is_provisional_,
          .suspected_lead = compute_suspected_lead(now)};
}

void SynchronizedClock::accept_jump(const Responder<AcceptClockJumpReply>& responder) {
  if (!is_reference())
    return responder.send_error(make_error(ErrorCode::kInvalidArgument, "node={} is not a coordinator", self_.name));
  if (!is_synchronized_) {
    if (blocked_start_lead_ != Duration::zero()) {
      STORYLOG_LOG(kWarning, "accepted a start that leads the saved cluster time by offset={}", blocked_start_lead_);
      is_start_accepted_ = true;
    }
    return responder.send_reply({blocked_start_lead_});
  }
  const Duration offset = ignored_wall_offset_;
  if (offset == Duration::zero()) return responder.send_reply({});
  // The offset is relative to the other nodes' clocks, which this one may lead already.
  const Duration step = offset - compute_suspected_lead(runtime_.get_monotonic_time());
  saved_time_.save_time(get_time() + step, [=, this, jump_count = jump_count_](const Result<void>& saved) {
    if (!saved) return responder.send_error(saved.error());
    if (jump_count == jump_count_) {
      STORYLOG_LOG(kWarning, "accepted a jump of the reference clocks by offset={}", offset);
      ++jump_count_;
      is_absorbing_jump_ = true;
      ignored_wall_offset_ = {};
      fallback_clock_.reset();
      step_forward(runtime_.get_monotonic_time(), step);
    }
    responder.send_reply({offset});
  });
}

void SynchronizedClock::load_saved_time() {
  saved_time_.load_time([this](const Result<void>& loaded) {
    if (loaded) return discover_sources();
    STORYLOG_LOG(kWarning, "cannot read the saved cluster time: {}", loaded.error());
    discovery_timer_->start(kRoundInterval, [this] { load_saved_time(); });
  });
}

// The next round repeats a failed write.
void SynchronizedClock::save_time() {
  const Timestamp time = get_confirmed_time();
  if (time - saved_time_.get_time() < kSaveInterval || std::exchange(is_saving_time_, true)) return;
  saved_time_.save_time(time, [this](const Result<void>& /*saved*/) { is_saving_time_ = false; });
}

// Once synchronized, only coordinators keep listing the nodes. The others learn of new sources from time messages.
void SynchronizedClock::discover_sources() {
  if (is_synchronized_ && !is_reference()) return;
  metadata_.list_keys(std::string(kNodePrefix), scope_.bind([this](const Result<KeyListing>& listing) {
    discovery_timer_->start(discovery_delay_, [this] { discover_sources(); });
    discovery_delay_ =
        std::min(discovery_delay_ * 3 / 2, is_synchronized_ ? kMaxDiscoveryDelay : kMaxStartupDiscoveryDelay);
    if (!is_synchronized_ && discovery_delay_ == kMaxStartupDiscoveryDelay) {
      std::string cause = is_reference() ? "no node on another machine answers; a cluster on one machine needs "
                                           "cluster.single_machine=true"
                                         : "no coordinator or running node has it";
      if (blocked_start_lead_ != Duration::zero()) {
        cause = blocked_start_cause_ +
                ", and may still be running; start them or, if this machine's clock is right, run `storylog clock "
                "accept-jump`";
      }
      STORYLOG_LOG(kWarning, "waiting for the cluster time: {}", listing ? cause : listing.error().message);
    }
    if (!listing) return;
    offer_registered_nodes(*listing);
    if (first_round_time_) return;
    first_round_time_ = runtime_.get_monotonic_time();
    start_round();
  }));
}

void SynchronizedClock::offer_registered_nodes(const KeyListing& listing) {
  std::vector<TimeSourceAddress> candidates;
  registered_names_.clear();
  keeper_machines_.clear();
  registered_machines_.clear();
  for (const KeyValue& entry : listing.entries) {
    const Result<NodeRecord> node = deserialize_versioned<NodeRecord>(entry.value);
    if (!node || node->name == self_.name) continue;
    candidates.push_back({node->address, node->role == NodeRole::kCoordinator});
    registered_names_[node->address] = node->name;
    registered_machines_[node->address] = get_machine_name(*node);
    if (node->role == NodeRole::kKeeper) keeper_machines_[get_machine_name(*node)].push_back(node->name);
  }
  std::shuffle(candidates.begin(), candidates.end(), std::minstd_rand(runtime_.generate_random()));
  sampler_.offer_sources(candidates);
  registered_nodes_ = std::move(candidates);
}

void SynchronizedClock::check_for_jump(MonotonicTime now) {
  const MonotonicTime previous_time = std::exchange(last_check_time_, now);
  if (!is_synchronized_ || now - previous_time < kMinSuspectedJump) return;
  // In a cluster of one machine, no other clock could ever confirm the lead. Only coordinators keep the list current.
  const auto is_own_machine = [this](const auto& entry) { return entry.second == get_machine_name(self_); };
  if (is_reference() && std::ranges::all_of(registered_machines_, is_own_machine)) return;
  const Timestamp fallback_time = fallback_clock_.value_or(clock_).get_time(previous_time);
  fallback_clock_.emplace().set_time(now, fallback_time);
}

Duration SynchronizedClock::compute_suspected_lead(MonotonicTime now) const {
  return fallback_clock_ ? std::max(clock_.get_time(now) - fallback_clock_->get_time(now), Duration::zero()) : 0s;
}

void SynchronizedClock::set_suspected_lead(MonotonicTime now, Duration lead) {
  if (lead <= Duration::zero()) return fallback_clock_.reset();
  fallback_clock_.emplace().set_time(now, clock_.get_time(now) - lead);
}

void SynchronizedClock::start_round() {
  check_for_jump(runtime_.get_monotonic_time());
  sampler_.sample_sources([this] { finish_round(); });
}

void SynchronizedClock::finish_round() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  check_for_jump(now);
  // The round after initialization comes early, because the first samples include the time to connect.
  round_timer_->start(is_synchronized_ ? kRoundInterval : kStartupInterval, [this] { start_round(); });
  if (is_synchronized_) return adjust_clock(now);
  if (!try_initialize(now)) return;
  is_synchronized_ = true;
  reference_time_ = now;
  confirmed_through_ = get_time() + kConfirmationDuration;
  std::exchange(on_synchronized_, nullptr)();
}

std::vector<ClockReading> SynchronizedClock::list_current_readings(MonotonicTime now) const {
  std::vector<ClockReading> readings = sampler_.list_readings(now, clock_.get_time(now));
  uint64_t highest_jump_count = jump_count_;
  for (const ClockReading& reading : readings) highest_jump_count = std::max(highest_jump_count, reading.jump_count);
  std::erase_if(readings, [&](const ClockReading& reading) {
    return !reading.is_synchronized || reading.jump_count < highest_jump_count;
  });
  return readings;
}

ClockReading SynchronizedClock::read_own_clock(MonotonicTime now) const {
  return {.wall_offset = runtime_.get_wall_time() - clock_.get_time(now),
          .is_reference = is_reference(),
          .machine = get_machine_id(self_),
          .is_provisional = is_provisional_,
          .suspected_lead = compute_suspected_lead(now)};
}

bool SynchronizedClock::try_initialize(MonotonicTime now) {
  STORYLOG_CHECK(!is_synchronized_, "a running clock must not be set");
  if (list_references().empty()) return false;
  if (const std::vector<ClockReading> readings = list_current_readings(now); !readings.empty()) {
    const ClockReading own_reading = read_own_clock(now);
    const ClockReading& reading = readings.front();
    // If the clock of the only sampled machine has jumped, this node would become the second vote for its time.
    const bool is_unconfirmed_lead = select_machine_readings(readings).size() == 1 &&
                                     !is_same_machine(reading.machine, own_reading.machine) &&
                                     reading.offset - reading.error > own_reading.wall_offset + options_.max_offset;
    if (is_unconfirmed_lead && now - first_round_time_.value_or(now) < kSecondMachineTimeout) {
      sampler_.replace_random_peer(registered_nodes_);
      return false;
    }
    const ClockTarget target = select_clock_target(limit_unconfirmed_leads(readings, own_reading, options_), options_);
    // The lead that was left out may have been a pause, during which this node ran and closed ranges.
    const Timestamp sampled_time = clock_.get_time(now) + select_clock_target(readings, options_).offset;
    clock_.set_time(now, std::max(clock_.get_time(now) + target.offset, std::min(recorded_time_, sampled_time)));
    jump_count_ = readings.front().jump_count;
    reference_error_ = std::ranges::max(readings, {}, &ClockReading::error).error;
    is_provisional_ = is_reference() && reference_error_ > kMaxFirstReadingError;
    // The other nodes would follow a coordinator that starts from a delayed sample.
    return std::exchange(has_sampled_time_, true) || reference_error_ <= kMaxFirstReadingError;
  }
  if (has_sampled_time_) return true;
  if (!is_reference() || has_saved_start_time_) return has_saved_start_time_;
  if (now >= next_cold_start_time_) {
    prepare_cold_start(now);
  } else if (next_cold_start_time_ != MonotonicTime::max()) {
    // The last attempt may have failed because a node that is no source has saved the time.
    sampler_.replace_random_peer(registered_nodes_);
  }
  return false;
}

bool SynchronizedClock::have_most_nodes_answered(Duration wait_duration) const {
  if (sampler_.have_most_peers_answered(registered_names_)) return true;
  if (wait_duration < kMajorityTimeout) return false;
  const auto has_answered = [this](const auto& machine) {
    return std::ranges::any_of(machine.second, [this](const std::string& name) { return sampler_.has_answered(name); });
  };
  return keeper_machines_.empty() ||
         2 * std::ranges::count_if(keeper_machines_, has_answered) > std::ssize(keeper_machines_);
}

std::vector<TimeSourceAddress> SynchronizedClock::list_silent_machine_nodes() const {
  std::set<std::string> answered_machines = {get_machine_name(self_)};
  for (const auto& [address, name] : registered_names_) {
    if (sampler_.has_answered(name)) answered_machines.insert(registered_machines_.at(address));
  }
  const std::vector<Address> references = list_references();
  std::vector<TimeSourceAddress> nodes = registered_nodes_;
  std::erase_if(nodes, [&](const TimeSourceAddress& node) {
    const bool has_no_slot = node.is_reference && std::ranges::count(references, node.address) == 0;
    return has_no_slot || answered_machines.contains(registered_machines_.at(node.address));
  });
  return nodes;
}

// A keeper or merger registers a new address only once it has the time.
void SynchronizedClock::sample_silent_machines(std::vector<TimeSourceAddress> nodes) {
  for (const Address& address : waiting_peers_) {
    if (!sampler_.has_answered_at(address)) nodes.push_back({address});
  }
  sampler_.replace_random_peer(std::move(nodes));
}

std::optional<Timestamp> SynchronizedClock::select_cold_start_time(MonotonicTime now) {
  blocked_start_lead_ = {};
  std::vector<ClockReading> readings = sampler_.list_readings(now, clock_.get_time(now));
  const bool is_complete = readings.size() == sampler_.get_source_count();
  const Duration wait_duration = now - first_round_time_.value_or(now);
  if (!is_complete && wait_duration < kColdStartTimeout) return std::nullopt;
  // The saved time stops while etcd is down, but the keepers' logs do not.
  Timestamp stop_time = std::max(saved_time_.get_time(), recorded_time_);
  for (const ClockReading& reading : readings) stop_time = std::max(stop_time, reading.recorded_time);
  readings.push_back(read_own_clock(now));
  readings = select_machine_readings(std::move(readings));
  const WallClockVote vote = count_wall_clock_votes(readings, list_references().size(), options_);
  const Timestamp wall_time = clock_.get_time(now) + vote.offset;
  const Duration lead = wall_time - saved_time_.get_time();
  // A coordinator that reaches no other machine cannot tell whether the cluster is still running. If there is no other
  // machine it starts, so that `status` and appends can report that.
  const bool is_only_machine = is_complete && sampler_.have_answered_from(registered_nodes_, get_machine_id(self_));
  if (readings.size() == 1 && !is_only_machine) {
    STORYLOG_COVER("clock.unconfirmed_wall_clock");
    return std::nullopt;
  }
  // Machines that boot together may share a wrong clock, and the nodes that they cannot reach may still be running.
  const bool is_far_ahead = lead > options_.max_reference_offset;
  if (is_far_ahead && !is_start_accepted_ && !have_most_nodes_answered(wait_duration)) {
    blocked_start_lead_ = lead;
    blocked_start_cause_ = "most keepers and mergers do not answer";
    return std::nullopt;
  }
  if (stop_time != Timestamp() && wall_time - stop_time > kMaxUnattendedDowntime && !is_start_accepted_) {
    if (const std::vector<TimeSourceAddress> nodes = list_silent_machine_nodes(); !nodes.empty()) {
      blocked_start_lead_ = lead;
      blocked_start_cause_ =
          fmt::format("the wall clocks show a downtime of {}, but the nodes of machine {:?} do not answer",
                      wall_time - stop_time, registered_machines_.at(nodes.front().address));
      sample_silent_machines(nodes);
      return std::nullopt;
    }
  }
  if (!vote.has_majority && !is_complete && wait_duration < kTieBreakTimeout) return std::nullopt;
  if (wall_time - stop_time >= -options_.max_offset) return wall_time;
  // Ranges stay closed, so a cluster that started in its own past would accept no event until it had caught up.
  STORYLOG_COVER("clock.started_from_saved_time");
  STORYLOG_LOG(kWarning, "wall time {} precedes the saved cluster time {}; continuing from the latter", wall_time,
               stop_time);
  return stop_time + kMaxSaveDelay;
}

// The round after the write starts the clock, unless it finds a node that has started in the meantime.
void SynchronizedClock::prepare_cold_start(MonotonicTime now) {
  const std::optional<Timestamp> start_time = select_cold_start_time(now);
  // The sources may know only each other, and all be on this machine.
  if (!start_time) return sampler_.replace_random_peer(registered_nodes_);
  next_cold_start_time_ = MonotonicTime::max();
  clock_.set_time(now, *start_time);
  saved_time_.save_start_time(*start_time, [this](const Result<void>& saved) {
    has_saved_start_time_ = saved.has_value();
    next_cold_start_time_ = runtime_.get_monotonic_time() + kMaxSaveDelay;
    if (saved) STORYLOG_LOG(kInfo, "no running node has the cluster time; starting from wall clocks");
  });
}

void SynchronizedClock::adjust_clock(MonotonicTime now) {
  std::vector<ClockReading> readings = list_current_readings(now);
  if (!readings.empty() && readings.front().jump_count > jump_count_) {
    jump_count_ = readings.front().jump_count;
    is_absorbing_jump_ = true;
    ignored_wall_offset_ = {};
    fallback_clock_.reset();
    return step_forward(now, compute_majority_lead(readings));
  }
  // With fixed peers, two groups of nodes could each see a majority for their own time forever.
  const auto is_far_off = [&](const ClockReading& reading) {
    return std::chrono::abs(reading.offset) > options_.max_offset;
  };
  readings.push_back(read_own_clock(now));
  // Without a second reading, a suspected lead is neither confirmed nor corrected.
  const bool has_other_reading = readings.size() > 1;
  const bool needs_other_machine =
      has_other_reading && fallback_clock_ && select_machine_readings(readings).size() == 1;
  if (needs_other_machine || std::ranges::any_of(readings, is_far_off)) sampler_.replace_random_peer();
  const std::vector<ClockReading> unlimited_readings = readings;
  if (has_other_reading) readings = limit_unconfirmed_leads(readings, readings.back(), options_);
  if (const Duration lead = compute_majority_lead(readings); lead > kMinStep) {
    if (readings.size() >= kMinVoterCount) step_forward(now, lead);
    return;
  }
  ClockTarget target = select_target(readings);
  const Duration suspected_lead = target.offset < -options_.max_offset ? -target.offset : Duration::zero();
  if (has_other_reading) set_suspected_lead(now, suspected_lead);
  // The lead may be a pause, and time lost by slowing is regained only at kMaxWallCorrection per round. So the lead
  // stays suspected, but uncorrected, until another machine answers.
  if (needs_other_machine && suspected_lead > Duration::zero()) target = select_target(unlimited_readings);
  const bool is_ahead = target.offset < -options_.max_offset;
  if (is_ahead) {
    STORYLOG_LOG(kWarning,
                 "the cluster clock is {} ahead of other nodes; slowing it, but a restart corrects it at once",
                 -target.offset);
  }
  if (readings.size() >= kMinVoterCount) {
    confirmed_through_ = get_time() - compute_suspected_lead(now) + kConfirmationDuration;
    if (!is_ahead && (is_reference() || std::ranges::none_of(readings, &ClockReading::is_reference))) save_time();
  }
  if (target.plausible_wall_offset) {
    reference_error_ = target.error + std::chrono::abs(*target.plausible_wall_offset - target.offset);
    reference_time_ = now;
  }
  clock_.start_correction(now, target.offset + (is_reference() ? compute_wall_correction(target) : Duration::zero()));
}

ClockTarget SynchronizedClock::select_target(std::vector<ClockReading> readings) {
  const bool matches_wall_clock = std::chrono::abs(readings.back().wall_offset) <= kMaxFirstReadingError;
  if (!std::ranges::all_of(readings, &ClockReading::is_provisional))
    std::erase_if(readings, std::mem_fn(&ClockReading::is_provisional));
  const auto confirms_time = [](const ClockReading& reading) {
    return !reading.is_provisional && std::chrono::abs(reading.offset) + reading.error <= kMaxFirstReadingError;
  };
  if (matches_wall_clock || 2 * std::ranges::count_if(readings, confirms_time) > std::ssize(readings))
    is_provisional_ = false;
  return select_clock_target(readings, options_);
}

void SynchronizedClock::step_forward(MonotonicTime now, Duration step) {
  if (step <= Duration::zero()) return;
  STORYLOG_COVER("clock.step_forward");
  STORYLOG_LOG(kWarning, "stepping the cluster clock forward by {}", step);
  clock_.set_time(now, clock_.get_time(now) + step);
}

Duration SynchronizedClock::compute_wall_correction(const ClockTarget& target) {
  const Duration wall_lead = target.wall_offset.value_or(target.offset) - target.offset;
  const bool has_jumped = std::chrono::abs(wall_lead) > options_.max_reference_offset;
  is_absorbing_jump_ = is_absorbing_jump_ && wall_lead < -kJumpCorrection;
  if (is_absorbing_jump_) return -kJumpCorrection;
  if (has_jumped && std::chrono::abs(ignored_wall_offset_) <= options_.max_reference_offset) {
    STORYLOG_COVER("clock.reference_jump_ignored");
    STORYLOG_LOG(kWarning,
                 "ignoring the coordinators' wall clocks, which differ from cluster time by {}; correct them, or run "
                 "`storylog clock accept-jump`",
                 wall_lead);
  }
  ignored_wall_offset_ = has_jumped || wall_lead > options_.max_offset ? wall_lead : Duration::zero();
  return std::clamp(target.plausible_wall_offset.value_or(target.offset) - target.offset, -kMaxWallCorrection,
                    kMaxWallCorrection);
}

}  // namespace storylog
