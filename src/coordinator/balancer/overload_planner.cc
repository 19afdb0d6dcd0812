#include "coordinator/balancer/overload_planner.h"

#include <algorithm>
#include <cmath>

#include "coordinator/balancer/shard_planner.h"
#include "coordinator/cluster/load_averages.h"
#include "coordinator/stories/story_record.h"

namespace storylog {
namespace {

// A shard below either limit is not worth a handoff.
constexpr double kMinShardCost = 0.035;
constexpr double kMinShardWorkRate = 2000;
// A story that nearly fills a saturated keeper fits nowhere else, so even its smallest neighbors make room for it.
constexpr double kMinNeighborShardCost = kMinShardCost / 6;
constexpr double kMinDominantShardCost = 0.6;
constexpr double kSaturatedUtilization = 0.95;

// A split's successors each cost this share of balancer.max_utilization, or of the mean partition if that is more.
constexpr double kTargetShardShare = 0.55;
constexpr double kMinTargetPartitionShare = 0.8;
// These are relative to that cost. The gap between them keeps a story from being split and joined in turn.
constexpr double kLargeStoryFactor = 2;  // The first split adds a registration to each append.
// A later first split has a better forecast, so a growing story must have this cost, or this forecast rise of it.
constexpr double kMinGrowingStoryFactor = 1.5;
constexpr double kSteepRampFactor = 9;
constexpr double kLargeShardFactor = 1.6;
constexpr double kJoinedShardFactor = 0.8;

// During a ramp, a story with few shards has probably outgrown its first split, and is split again earlier.
constexpr double kLargeShardFactorInRamp = 1.25;
constexpr size_t kMaxEarlySplitShardCount = 8;
constexpr double kMinRelativeGrowth = 0.2;  // Per second.
constexpr double kSplitStoryForecastSeconds = 1.5;

// Every append of a story waits for its id owner, whose keeper therefore keeps this share of the story's cost free.
constexpr double kIdOwnerReserveShare = 0.07;
constexpr double kMaxIdOwnerReserve = 0.3;
// From this reserve, the story is so large that even the smallest neighbors of its id owner make room for it.
constexpr double kMinLargeIdOwnerReserve = kMaxIdOwnerReserve / 2;
constexpr size_t kMaxShardCountOfSharedIdOwner = 4;

// A story's first split is sized for the end of a linear ramp from zero, so that the ramp needs no second one.
constexpr Duration kAssumedRampDuration = 6s;
constexpr Duration kMinForecastTime = 2s;
// Below this work rate, without requests, growth is unreliable: writers that connect one by one look like a ramp.
constexpr double kMinGrowingWorkRate = 20'000;
constexpr double kMaxForecastShardCount = 14;  // Limits the damage of a wrong forecast.

constexpr double kNormalDeviation = 0.08;  // From the mean utilization.
// A move must leave its destination this far below the limit, or else this far below the source.
constexpr double kLimitMargin = 0.02;
constexpr double kMinUtilizationGap = 0.12;
constexpr double kSlowKeeperExcess = 0.05;
// Above these, a keeper is saturated, and moves would only add load.
constexpr double kMaxDestinationUtilization = 0.8;
constexpr double kMaxUrgentDestinationUtilization = 0.95;

size_t count_successors(double cost, double target_cost) {
  return std::lround(std::clamp<double>(cost / target_cost, 2, kMaxShardCount));
}

// Returns zero if the growth of `shard` is not to be extrapolated.
Duration choose_forecast_time(const ShardLoad& shard, bool is_load_steady) {
  const uint64_t rate = shard.offered_events_per_second;
  const uint64_t event_bytes = shard.load.bytes_per_second / std::max<uint64_t>(shard.load.events_per_second, 1);
  if (compute_work_rate({.events_per_second = rate, .bytes_per_second = rate * event_bytes}) < kMinGrowingWorkRate)
    return 0s;
  // In a steady cluster, all but the steepest growth is more likely the recovery from a stall.
  if (shard.offered_rate_growth <= (is_load_steady ? rate : 0)) return 0s;
  const std::chrono::milliseconds ramp_age(1000 * rate / shard.offered_rate_growth);
  return std::max<Duration>(kAssumedRampDuration - ramp_age, kMinForecastTime);
}

ShardCounts count_shards(const std::vector<ShardDescriptor>& shards) {
  ShardCounts shard_counts;
  for (const ShardDescriptor& shard : shards) ++shard_counts[shard.partition];
  return shard_counts;
}

}  // namespace

OverloadPlanner::OverloadPlanner(const ClusterView& view, LoadModel& model, StoryFinder find_story,
                                 const CoordinatorOptions& options)
    : view_(view), model_(model), find_story_(std::move(find_story)), options_(options) {
  for (const auto& [id, partition] : view.partitions) {
    const PartitionLoad* load = view.find_leader_load(partition);
    if (load == nullptr || !model.has_partition(id)) continue;
    for (const ShardLoad& shard : load->busiest_shards) {
      keeper_shards_[partition.epochs.back().members.front().node.name].push_back(&shard);
      story_shards_[shard.story].push_back(&shard);
    }
  }
  for (const auto& [story, shards] : story_shards_) {
    const auto id_owner =
        std::ranges::find_if(shards, [](const ShardLoad* shard) { return shard->shard.hash_range.contains(0); });
    if (id_owner == shards.end()) continue;
    double sibling_cost = 0;
    for (const ShardLoad* shard : shards) sibling_cost += shard == *id_owner ? 0 : model.estimate_cost(*shard);
    const double reserve = std::min(kIdOwnerReserveShare * sibling_cost, kMaxIdOwnerReserve);
    model.add_cost((*id_owner)->shard.partition, reserve);
    if (reserve >= kMinLargeIdOwnerReserve) large_id_owners_.insert(*id_owner);
  }
  for (auto& [keeper, shards] : keeper_shards_) {
    std::ranges::stable_sort(shards, std::greater(),
                             [&](const ShardLoad* shard) { return model.estimate_cost(*shard); });
  }
}

double OverloadPlanner::get_target_shard_cost() const {
  return std::max(kTargetShardShare * options_.max_utilization, kMinTargetPartitionShare * model_.get_mean_cost());
}

double OverloadPlanner::compute_utilization_limit() const {
  return std::max(options_.max_utilization, model_.compute_mean_utilization() + kNormalDeviation);
}

uint32_t OverloadPlanner::count_required_shards(StoryId story) const {
  const auto shards = story_shards_.find(story);
  if (shards == story_shards_.end()) return 1;
  double cost = 0;
  for (const ShardLoad* shard : shards->second) cost += model_.estimate_cost(*shard);
  return 1 +
         static_cast<uint32_t>(std::min<double>(cost / (kJoinedShardFactor * get_target_shard_cost()), kMaxShardCount));
}

bool OverloadPlanner::is_cluster_busy() const {
  constexpr double kBusyShare = 0.2;
  return model_.get_mean_cost() > kBusyShare * options_.max_utilization;
}

void OverloadPlanner::assume_costs(StoryId story, const std::map<PartitionId, double>& costs) {
  unreported_stories_.insert(story);
  for (const auto& [partition, cost] : costs) {
    if (model_.has_partition(partition)) model_.add_cost(partition, cost);
  }
  for (const ShardLoad* shard : story_shards_[story]) {
    if (costs.contains(shard->shard.partition)) model_.add_cost(shard->shard.partition, -model_.estimate_cost(*shard));
  }
}

std::vector<std::string_view> OverloadPlanner::list_leaders() const {
  std::vector<std::string_view> keepers;
  keepers.reserve(keeper_shards_.size());
  for (const auto& [keeper, shards] : keeper_shards_) keepers.push_back(keeper);
  std::ranges::stable_sort(keepers, std::greater(),
                           [this](std::string_view keeper) { return get_utilization(keeper); });
  return keepers;
}

double OverloadPlanner::get_utilization(std::string_view keeper) const {
  return model_.get_leader_utilization(keeper_shards_.at(keeper).front()->shard.partition);
}

double OverloadPlanner::compute_excess(std::string_view keeper) const {
  const double excess = get_utilization(keeper) - compute_utilization_limit();
  return view_.find_node(keeper)->is_slow() ? std::max(excess, kSlowKeeperExcess) : excess;
}

std::vector<ShardDescriptor> OverloadPlanner::list_planned_shards(const StoryRecord& record) const {
  std::vector<ShardDescriptor> shards = record.shards;
  if (const auto plan = plans_.find(record.story.id); plan != plans_.end()) {
    for (const HandoffIntent& handoff : plan->second.handoffs) apply_handoff(shards, handoff);
  }
  return shards;
}

const StoryRecord* OverloadPlanner::find_changeable_story(const ShardLoad& source, double min_cost) const {
  if (source.offered_events_per_second == 0 || model_.estimate_cost(source) < min_cost ||
      compute_work_rate(source.load) < kMinShardWorkRate * min_cost / kMinShardCost ||
      unreported_stories_.contains(source.story)) {
    return nullptr;
  }
  const StoryRecord* record = find_story_(source.story);
  const bool is_changeable =
      record != nullptr && is_settled(*record) && std::ranges::count(list_planned_shards(*record), source.shard) > 0;
  return is_changeable ? record : nullptr;
}

void OverloadPlanner::split_whole_story(const ShardLoad& shard, bool is_load_steady, bool is_keeper_overloaded) {
  const double target_cost = get_target_shard_cost();
  const double current_cost = model_.estimate_cost(shard, 0s);
  const Duration forecast_time = choose_forecast_time(shard, is_load_steady);
  const double cost =
      std::min(model_.estimate_cost(shard, forecast_time), current_cost + kMaxForecastShardCount * target_cost);
  const bool is_large =
      current_cost > kMinGrowingStoryFactor * target_cost &&
      model_.estimate_cost(shard, std::min(forecast_time, LoadModel::kForecastTime)) > kLargeStoryFactor * target_cost;
  // Such a ramp would saturate the keeper between the report of an overload and the end of the handoff.
  const bool is_steep_ramp = cost - current_cost > kSteepRampFactor * target_cost;
  if (shard.offered_rate_growth > shard.offered_events_per_second) soon_split_stories_.insert(shard.story);
  if (is_steep_ramp || (is_large && is_keeper_overloaded))
    split_shard(shard, count_successors(cost, target_cost), cost);
}

std::map<StoryId, uint64_t> OverloadPlanner::compute_story_rates() const {
  std::map<StoryId, uint64_t> rates;
  for (const auto& [story, shards] : story_shards_) {
    if (shards.size() < 2 && (shards.empty() || model_.estimate_cost(*shards.front()) < kMinShardCost)) continue;
    for (const ShardLoad* shard : shards) rates[story] += shard->offered_events_per_second;
  }
  return rates;
}

void OverloadPlanner::split_growing_story(StoryId story, double relative_growth) {
  const std::vector<const ShardLoad*>& shards = story_shards_.at(story);
  if (relative_growth < kMinRelativeGrowth || shards.size() > kMaxEarlySplitShardCount) return;
  const double growth_factor = 1 + relative_growth * kSplitStoryForecastSeconds;
  double mean_cost = 0;
  for (const ShardLoad* shard : shards)
    mean_cost += growth_factor * model_.estimate_cost(*shard) / static_cast<double>(shards.size());
  if (mean_cost > kJoinedShardFactor * get_target_shard_cost()) soon_split_stories_.insert(story);
  if (shards.size() == 1 || mean_cost <= kLargeShardFactorInRamp * get_target_shard_cost()) return;
  for (const ShardLoad* shard : shards)
    split_shard(*shard, count_successors(mean_cost, get_target_shard_cost()), mean_cost);
}

void OverloadPlanner::split_large_shards(std::string_view keeper, bool is_load_steady) {
  const double target_cost = get_target_shard_cost();
  for (const ShardLoad* large_shard : keeper_shards_.at(keeper)) {
    const bool is_busy = get_utilization(keeper) > options_.max_utilization;
    if (large_shard->shard.hash_range == HashRange()) {
      if (model_.estimate_cost(*large_shard) > target_cost)
        split_whole_story(*large_shard, is_load_steady, is_busy && compute_excess(keeper) > 0);
      continue;
    }
    const std::vector<const ShardLoad*>& shards = story_shards_.at(large_shard->story);
    const bool is_early = !is_load_steady && shards.size() <= kMaxEarlySplitShardCount;
    const double max_cost = (is_early ? kLargeShardFactorInRamp : kLargeShardFactor) * target_cost;
    if (model_.estimate_cost(*large_shard) <= max_cost || !is_busy || large_shard->writer_count <= 1) continue;
    if (!is_early && compute_excess(keeper) <= 0) continue;
    // Each set of handoffs stalls the story, so the shards that are almost as large are split too.
    constexpr double kSiblingShare = 0.8;
    for (const ShardLoad* shard : shards) {
      const double cost = model_.estimate_cost(*shard);
      // The id owner of a large story passes nearly all of its writers to a new shard.
      const bool is_busy_id_owner =
          shard->shard.hash_range.contains(0) && shards.size() > kMaxShardCountOfSharedIdOwner;
      if (cost > kSiblingShare * max_cost || is_busy_id_owner)
        split_shard(*shard, count_successors(cost, target_cost), cost);
    }
  }
}

bool OverloadPlanner::split_shard(const ShardLoad& source, size_t successor_count, double cost) {
  const StoryRecord* record = find_changeable_story(source, kMinShardCost);
  // The load of a registry comes in short bursts.
  if (record == nullptr || record->is_shard_count_pinned || is_registry_path(record->story.path)) return false;
  const std::vector<ShardDescriptor> shards = list_planned_shards(*record);
  // A writer's events go to one shard, so a successor without a writer would stay idle.
  successor_count = std::min<size_t>({successor_count, source.writer_count, get_hash_count(source.shard.hash_range)});
  // A second shard of the story in one partition adds no capacity, and doubles the requests of the story's readers.
  ShardCounts excluded = count_shards(shards);
  const double forecast_rise = std::max(cost - model_.estimate_cost(source), 0.0);
  const double max_utilization =
      model_.get_leader_utilization(source.shard.partition) + forecast_rise - kMinUtilizationGap;
  // The first successor stays, since it needs no copy of the ids, and may be the story's id owner.
  std::vector<PartitionId> partitions = {source.shard.partition};
  while (partitions.size() < successor_count && shards.size() + partitions.size() <= options_.max_shard_count) {
    const std::optional<PartitionId> destination = model_.find_destination(excluded);
    if (!destination || model_.get_leader_utilization(*destination) > max_utilization) break;
    partitions.push_back(*destination);
    ++excluded[*destination];
  }
  // Only now is it cheap to give the id owner the best keeper: a story that is starting has few ids to copy.
  if (shards.size() == 1 && partitions.size() > 2 &&
      source.offered_rate_growth > source.offered_events_per_second / 2) {
    std::swap(partitions[0], partitions[1]);
  }
  if (partitions.size() > 1) add_handoff(source, partitions, cost);
  return partitions.size() > 1;
}

std::optional<PartitionId> OverloadPlanner::find_move_destination(const StoryRecord& record,
                                                                  double max_utilization) const {
  const std::optional<PartitionId> destination = model_.find_destination(count_shards(list_planned_shards(record)));
  return destination && model_.get_leader_utilization(*destination) <= max_utilization ? destination : std::nullopt;
}

bool OverloadPlanner::move_shard(std::string_view keeper, bool is_load_steady) {
  const bool is_slow = view_.find_node(keeper)->is_slow();
  const bool is_urgent = compute_excess(keeper) >= kUrgentExcess;
  const double limit = compute_utilization_limit();
  // A move must lower the peak, or the shard would move back and forth. Nothing moves back to a slow keeper.
  const double max_utilization = std::min(
      std::max(is_slow ? limit + kNormalDeviation : limit - kLimitMargin, get_utilization(keeper) - kMinUtilizationGap),
      std::clamp(is_urgent ? limit : 0, kMaxDestinationUtilization, kMaxUrgentDestinationUtilization));
  const bool may_change_split_story = is_slow || is_urgent;  // A handoff stalls the readers of all of its shards.
  const double sufficient_cost = is_slow ? 1 : compute_excess(keeper) + 2 * kLimitMargin;
  const ShardLoad& largest = *keeper_shards_.at(keeper).front();
  const double largest_cost = model_.estimate_cost(largest, 0s);
  const bool is_dominated = largest_cost > kMinDominantShardCost && get_utilization(keeper) > kSaturatedUtilization;
  const auto is_large_id_owner = [this](const ShardLoad* shard) { return large_id_owners_.contains(shard); };
  // So many small handoffs would delay the splits of a rising load, and exhaust the rate of moves that are not urgent.
  const bool relieves_id_owner =
      is_load_steady && is_urgent && std::ranges::any_of(keeper_shards_.at(keeper), is_large_id_owner);
  const double min_moved_cost = is_dominated || relieves_id_owner ? kMinNeighborShardCost : kMinShardCost;
  // Chooses the smallest shard that removes the excess, or else the largest that fits.
  std::optional<std::pair<const ShardLoad*, PartitionId>> move;
  for (const ShardLoad* shard : keeper_shards_.at(keeper)) {
    const double cost = model_.estimate_cost(*shard);
    if (move && cost < sufficient_cost) break;
    const StoryRecord* record = find_changeable_story(*shard, min_moved_cost);
    if (record == nullptr || model_.estimate_cost(*shard, 0s) < min_moved_cost) continue;
    if (record->shards.size() > 1 && (!may_change_split_story || soon_split_stories_.contains(shard->story))) continue;
    // Moving the id owner of a split story would copy the registrations of all of its shards.
    const bool is_id_owner = record->shards.size() > 1 && shard->shard.hash_range.contains(0);
    if (const auto destination = find_move_destination(*record, max_utilization - cost); destination && !is_id_owner) {
      move.emplace(shard, *destination);
    }
  }
  if (move) {
    add_handoff(*move->first, {move->second}, model_.estimate_cost(*move->first));
    return true;
  }
  const StoryRecord* record = find_changeable_story(largest, kMinShardCost);
  if (record == nullptr || !is_urgent || soon_split_stories_.contains(largest.story)) return false;
  // A story that fits on no other keeper must still be split if its keeper's backlog keeps growing.
  constexpr double kMaxBacklogSeconds = 0.2;
  const bool avoids_first_split =
      record->shards.size() == 1 && view_.find_node(keeper)->averages.backlog_seconds < kMaxBacklogSeconds;
  const double min_cost = get_target_shard_cost() * (avoids_first_split ? 1 : 0.5);
  return largest_cost > min_cost && find_move_destination(*record, max_utilization - largest_cost / 2) &&
         split_shard(largest, 2, largest_cost);
}

void OverloadPlanner::add_handoff(const ShardLoad& source, const std::vector<PartitionId>& partitions, double cost) {
  StoryHandoffs& plan = plans_[source.story];
  plan.handoffs.push_back({{source.shard}, divide_shard(source.shard, partitions)});
  plan.description += fmt::format(
      " [partition={} utilization={:.2f} limit={:.2f} offered_rate={} growth={} cost={:.2f} successor_count={}]",
      source.shard.partition, model_.get_leader_utilization(source.shard.partition), compute_utilization_limit(),
      source.offered_events_per_second, source.offered_rate_growth, cost, partitions.size());
  plan.costs.try_emplace(source.shard.partition);
  model_.add_cost(source.shard.partition, -model_.estimate_cost(source));
  // Registrations make up for the id owner's smaller hash range.
  const double successor_cost = cost / static_cast<double>(partitions.size());
  for (const PartitionId partition : partitions) {
    plan.costs[partition] += successor_cost;
    model_.add_cost(partition, successor_cost);
  }
}

}  // namespace storylog
