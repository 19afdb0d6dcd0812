#include "unit/coordinator/modeled_cluster.h"

#include <cmath>

#include "coordinator/balancer/shard_planner.h"
#include "coordinator/cluster/load_averages.h"

namespace storylog {
namespace {

constexpr int kKeeperCount = 80;
constexpr Duration kStep = 100ms;
constexpr double kStepSeconds = 0.1;
constexpr Duration kHandoffDuration = 300ms;

constexpr double kSaturatedCores = 1.3;
constexpr double kThrottledCores = 0.35;  // Stolen from a saturated machine.
constexpr double kSaturatedLoopUtilization = 0.75;
constexpr double kBatchingExponent = 0.4;  // A third of the load already needs two thirds of the CPU time.
constexpr double kIdleCores = 0.25;
constexpr double kCoresPerLedEvent = 36e-6;
constexpr double kCoresPerFollowedEvent = 6e-6;
constexpr uint64_t kEventsPerRequest = 4;

// An event is late if it waits 100 ms longer than usual. journal/slow-machines.md has the measurements.
constexpr double kStallShare = 0.25;  // Of the time of a fully loaded machine that loses one core.
constexpr double kFreezeSeconds = 0.1;
constexpr double kFreezeSecondsPerStolenCore = 0.2;

AppendLoad make_append_load(uint64_t rate) { return {rate, rate * kKiB, rate / kEventsPerRequest}; }

}  // namespace

ModeledCluster::ModeledCluster(uint64_t seed, bool has_zones) : has_zones_(has_zones), random_(seed) {
  const int keeper_count = kKeeperCount + (has_zones ? 1 : 0);
  for (int index = 0; index < keeper_count; ++index) add_keeper(index, has_zones ? std::to_string(index % 3) : "");
  apply_all_plans();
  for (int index = 0; index < keeper_count; ++index) {
    machines_[get_name(index)] = {std::exp2(draw_number(-0.5, 0.5)), index % 8 == 7 ? draw_number(0.2, 0.7) : 0};
  }
}

StoryId ModeledCluster::add_story(double rate, Duration ramp_time, uint32_t writer_count) {
  // Five coordinators each place about 50 stories between two rounds.
  if (stories_.size() % 50 == 0) placement_model_ = LoadModel(get_view(), random_());
  const StoryId id{stories_.size() + 1};
  Story& story = stories_[id];
  story.record = {.story = {id}, .state = StoryState::kActive, .shards = place_shards(1, placement_model_)};
  story.record.shards.front().id = {++last_shard_id_};
  story.ramp_step_count = ramp_time / kStep;
  story.rate_step = rate / static_cast<double>(story.ramp_step_count);
  story.writer_count = writer_count;
  return id;
}

void ModeledCluster::add_zipf_stories(int story_count, double total_rate, Duration ramp_time) {
  double weight_sum = 0;
  for (int rank = 1; rank <= story_count; ++rank) weight_sum += 1.0 / rank;
  for (int rank = 1; rank <= story_count; ++rank) add_story(total_rate / weight_sum / rank, ramp_time);
}

void ModeledCluster::scale_rates(double factor, Duration ramp_time) {
  for (auto& [id, story] : stories_) {
    story.ramp_step_count = ramp_time / kStep;
    story.rate_step = story.rate * (factor - 1) / static_cast<double>(story.ramp_step_count);
  }
}

void ModeledCluster::set_keeper_live(int index, bool is_live) {
  for (auto& [id, story] : stories_) {
    for (const ShardDescriptor& shard : story.record.shards) {
      if (list_members(shard.partition).front().node.name == get_name(index))
        story.shards[shard.id].paused_seconds = 0.3;
    }
  }
  get_keeper(index).status.is_live = is_live;
  activate_epochs();
}

const std::vector<EpochMember>& ModeledCluster::list_members(PartitionId partition) {
  return get_view().partitions.at(partition).epochs.back().members;
}

ModeledCluster::Statistics ModeledCluster::run_for(Duration duration, const std::function<void()>& on_second) {
  for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += kStep) {
    if (now_.time_since_epoch() % 1s == 0s) on_second();
    for (auto& [name, machine] : machines_) machine.led_rate = 0;
    for (auto& [id, story] : stories_) offer_events(story);
    for (auto& [name, machine] : machines_) run_machine(machine, get_view().nodes.at(name).load);
    for (auto& [id, story] : stories_) store_events(story);
    if (now_ >= next_round_time_) run_balancer();
  }
  return std::exchange(statistics_, {});
}

void ModeledCluster::offer_events(Story& story) {
  if (story.ramp_step_count-- > 0) story.rate = std::max(story.rate + story.rate_step, 0.0);
  const auto get_share = [](const ShardDescriptor& shard, HashRange range) {
    return static_cast<double>(get_hash_count(shard.hash_range)) / static_cast<double>(get_hash_count(range));
  };
  if (now_ >= story.handoff_end_time) {
    for (const HandoffIntent& handoff : std::exchange(story.record.handoffs, {})) {
      const ShardDescriptor& source = handoff.sources.front();
      for (const ShardDescriptor& successor : handoff.successors) {
        story.shards[successor.id] = {.backlog_event_count = story.shards[source.id].backlog_event_count *
                                                             get_share(successor, source.hash_range),
                                      .paused_seconds = 0.05};
      }
      apply_handoff(story.record.shards, handoff);
      const Machine& machine = machines_[list_members(source.partition).front().node.name];
      story.frozen_seconds =
          std::max(story.frozen_seconds, kFreezeSeconds + kFreezeSecondsPerStolenCore * machine.stolen_cores);
    }
    story.record.target_shard_count = story.record.shards.size();
  }
  for (const ShardDescriptor& descriptor : story.record.shards) {
    Shard& shard = story.shards[descriptor.id];
    const double event_count =
        story.rate * get_share(descriptor, {}) * (kStepSeconds + std::exchange(shard.paused_seconds, 0));
    shard.offered_rate =
        std::max(event_count + draw_noise(std::sqrt(kEventsPerRequest * event_count)), 0.0) / kStepSeconds;
    shard.trend.add_sample(shard.offered_rate);
    machines_[list_members(descriptor.partition).front().node.name].led_rate +=
        shard.offered_rate + shard.backlog_event_count / kStepSeconds;
  }
}

void ModeledCluster::run_machine(Machine& machine, KeeperLoad& report) {
  if (draw_number(0, 20) < kStepSeconds) machine.burst_end_time = now_ + 500ms;
  double stolen_cores =
      machine.permanent_stolen_cores * draw_number(0, 2) + (now_ < machine.burst_end_time ? 0.5 : 0.04);
  const double base_cores =
      machine.cost_factor * (kIdleCores + kCoresPerFollowedEvent * std::exchange(machine.followed_rate, 0));
  const double leader_cores = machine.cost_factor * kCoresPerLedEvent * machine.led_rate;
  const double available_cores = std::max(kSaturatedCores * (1 - machine.permanent_stolen_cores / 2) - base_cores, 0.1);
  machine.served_share = leader_cores > available_cores ? available_cores / leader_cores : 1;
  if (machine.served_share < 1) stolen_cores += kThrottledCores;
  const double stall_factor = machine.permanent_stolen_cores * std::min(leader_cores / available_cores + 0.2, 1.0);
  machine.late_share = machine.served_share < 0.5 ? 1 : kStallShare * stall_factor * stall_factor;
  const double load_share = (base_cores + leader_cores * machine.served_share) / kSaturatedCores;
  const double busy_cores = kSaturatedCores * std::pow(load_share, kBatchingExponent) + draw_noise(0.15);
  report.loop_utilization = std::clamp(kSaturatedLoopUtilization * load_share + draw_noise(0.05), 0.0, 1.0);
  machine.busy_cores = (machine.busy_cores + std::max(busy_cores, 0.0)) / 2;
  machine.stolen_cores = (machine.stolen_cores + stolen_cores) / 2;
  report.own_utilization = report.cpu_utilization = machine.busy_cores / 2;
  if (has_zones_) {
    // The loop's busy time is measured by a clock that includes stolen time.
    report.loop_utilization = std::min(report.loop_utilization / (1 - machine.permanent_stolen_cores / 2), 1.0);
    report.own_utilization = report.cpu_utilization = std::max(report.cpu_utilization, report.loop_utilization);
  }
  report.stolen_share = machine.stolen_cores / 2;
  for (PartitionLoad& partition : report.partitions) {
    partition.load = {};
    partition.shard_count = 0;
    partition.busiest_shards.clear();
  }
}

void ModeledCluster::store_events(Story& story) {
  double punctual_share = 1;
  for (const ShardDescriptor& descriptor : story.record.shards) {
    Shard& shard = story.shards[descriptor.id];
    const std::string& leader = list_members(descriptor.partition).front().node.name;
    const Machine& machine = machines_[leader];
    const double pending_count = shard.backlog_event_count + shard.offered_rate * kStepSeconds;
    const double stored_rate = pending_count * machine.served_share / kStepSeconds;
    shard.backlog_event_count = pending_count * (1 - machine.served_share);
    shard.stored_rate = (shard.stored_rate + stored_rate) / 2;
    for (const EpochMember& member : list_members(descriptor.partition)) {
      if (member.node.name != leader) machines_[member.node.name].followed_rate += stored_rate;
    }

    punctual_share *= 1 - machine.late_share;
    const double event_count = shard.offered_rate * kStepSeconds;
    statistics_.event_count += event_count;
    if (machine.served_share < 1) statistics_.delayed_event_count += event_count;
    if (machine.permanent_stolen_cores > 0.3) statistics_.slow_event_count += event_count;
    statistics_.max_delay_seconds =
        std::max(statistics_.max_delay_seconds, kStepSeconds * (1 / machine.served_share - 1));

    PartitionLoad& report = *std::ranges::find(get_view().nodes.at(leader).load.partitions, descriptor.partition,
                                               &PartitionLoad::partition);
    ++report.shard_count;
    const auto reported_rate = static_cast<uint64_t>(shard.stored_rate);
    if (reported_rate == 0) continue;
    report.load = make_append_load(report.load.events_per_second + reported_rate);
    report.busiest_shards.push_back({.story = story.record.story.id,
                                     .shard = descriptor,
                                     .load = make_append_load(reported_rate),
                                     .offered_events_per_second = static_cast<uint64_t>(shard.trend.compute_rate()),
                                     .offered_rate_growth = static_cast<uint64_t>(shard.trend.compute_growth(kStep)),
                                     .writer_count = story.writer_count});
    report.busiest_shards.back().load.backlog_event_count = static_cast<uint64_t>(shard.backlog_event_count);
  }
  statistics_.late_event_count +=
      story.rate * (kStepSeconds * (1 - punctual_share) + std::exchange(story.frozen_seconds, 0));
}

void ModeledCluster::run_balancer() {
  next_round_time_ += 250ms;
  const StoryFinder find_story = [this](StoryId story) { return &stories_.at(story).record; };
  LoadModel model(get_view(), 0);
  OverloadPlanner planner(get_view(), model, find_story, options_);
  scheduler_.schedule_handoffs(planner, find_story, now_);
  for (const auto& [id, plan] : planner.get_plans()) {
    Story& story = stories_.at(id);
    story.record.handoffs = plan.handoffs;
    story.handoff_end_time = now_ + kHandoffDuration;
    statistics_.handoff_count += plan.handoffs.size();
    for (HandoffIntent& handoff : story.record.handoffs) {
      for (ShardDescriptor& successor : handoff.successors) {
        successor.id = {++last_shard_id_};
        successor.routes_by_writer = handoff.sources.front().routes_by_writer || handoff.successors.size() > 1;
      }
    }
  }
  update_load_averages(get_view(), 250ms);
  move_partitions();
}

void ModeledCluster::move_partitions() {
  const std::vector<PartitionRecord> changes = plan_changes();
  for (const PartitionRecord& partition : changes) {
    const std::vector<NodeEndpoint>& assignees = get_view().partitions.at(partition.id).assignees;
    if (!std::ranges::is_permutation(assignees, partition.assignees)) ++statistics_.replica_move_count;
    if (assignees.front() != partition.assignees.front()) ++statistics_.leader_move_count;
    if (assignees == partition.assignees) continue;
    for (auto& [id, story] : stories_) {
      if (std::ranges::count(story.record.shards, partition.id, &ShardDescriptor::partition) > 0)
        story.frozen_seconds = std::max(story.frozen_seconds, kFreezeSeconds);
    }
  }
  if (!changes.empty()) apply_plan();
}

}  // namespace storylog
