#include "coordinator/cluster/load_averages.h"

#include <algorithm>
#include <utility>

#include "core/logging.h"

namespace storylog {
namespace {

constexpr Duration kUtilizationTimeConstant = 1500ms;
constexpr Duration kSlownessTimeConstant = 5s;
// These limit what one stall of a keeper, or of this process, adds to an average.
constexpr Duration kMaxInterval = 500ms;
constexpr double kMaxStolenShare = 0.4;
constexpr double kMaxBacklogSeconds = 0.5;
constexpr double kMaxLatencySeconds = 0.08;

constexpr Duration kEpochSettlingTime = 1s;

// A keeper is slow if an average exceeds both its threshold and this multiple of the cluster's median.
constexpr double kSlowMedianFactor = 2.5;
constexpr double kSlowStolenShare = 0.125;
constexpr double kSlowLatencySeconds = 0.025;
constexpr size_t kKeepersPerSlowKeeper = 8;  // The others must carry their load.
// A keeper without load looks faster than it is, so it stays slow until its averages have been below this share of the
// limits for this long.
constexpr double kSlowEndShare = 0.5;
constexpr Duration kSlowDuration = 2min;

void add_sample(double& average, double sample, Duration interval, Duration time_constant) {
  average += (sample - average) * (1.0 * std::min(interval, kMaxInterval) / time_constant);
}

void add_report(NodeView& keeper, double work_rate, const LoadAverages& cluster_mean, Duration interval) {
  const KeeperLoad& load = keeper.load;
  LoadAverages& averages = keeper.averages;
  const double own_utilization = is_overloaded(load) ? 1 : load.own_utilization;
  // The keeper competes for the CPU time that other processes use, and would get about half of it.
  add_sample(averages.utilization, own_utilization + std::max(load.cpu_utilization - own_utilization, 0.0) / 2,
             interval, kUtilizationTimeConstant);
  add_sample(averages.work_rate, work_rate, interval, kUtilizationTimeConstant);

  // A keeper's own overload also delays commits and makes its host throttle it. Any other keeper would do no better.
  constexpr double kMaxUtilization = 0.6;
  constexpr double kMaxWorkFactor = 1.5;
  constexpr double kMaxUtilizationFactor = 1.2;
  const bool is_load_normal =
      own_utilization <= std::max(kMaxUtilization, kMaxUtilizationFactor * cluster_mean.utilization) &&
      work_rate <= kMaxWorkFactor * cluster_mean.work_rate;
  Duration commit_latency{};
  for (const PartitionLoad& replica : load.partitions)
    commit_latency = std::max(commit_latency, replica.commit_latency);
  const double stolen_share = std::min(load.stolen_share, kMaxStolenShare);
  add_sample(averages.stolen_share, stolen_share, interval, kUtilizationTimeConstant);
  if (!is_load_normal) return;
  add_sample(averages.normal_stolen_share, stolen_share, interval, kSlownessTimeConstant);
  add_sample(averages.normal_latency_seconds,
             std::min(1.0 * (load.timer_delay + commit_latency) / 1s, kMaxLatencySeconds), interval,
             kSlownessTimeConstant);
}

double compute_backlog_seconds(const AppendLoad& load) {
  const double rate = std::max(static_cast<double>(load.events_per_second), 1.0);
  return std::min(static_cast<double>(load.backlog_event_count) / rate, kMaxBacklogSeconds);
}

std::vector<std::reference_wrapper<const ShardLoad>> list_shards(const NodeView* keeper) {
  std::vector<std::reference_wrapper<const ShardLoad>> shards;
  for (const PartitionLoad& partition : keeper->load.partitions) {
    shards.insert(shards.end(), partition.busiest_shards.begin(), partition.busiest_shards.end());
  }
  return shards;
}

// A backlog that all shards of a story have is due to its id owner or its writers, and not to their keepers.
void add_backlogs(const std::vector<NodeView*>& keepers, Duration interval) {
  std::unordered_map<StoryId, double> common_seconds;
  for (const NodeView* keeper : keepers) {
    for (const ShardLoad& shard : list_shards(keeper)) {
      if (shard.shard.hash_range.contains(0)) continue;
      double& seconds = common_seconds.try_emplace(shard.story, kMaxBacklogSeconds).first->second;
      seconds = std::min(seconds, compute_backlog_seconds(shard.load));
    }
  }
  for (NodeView* keeper : keepers) {
    double weighted_sum = 0;
    double total_rate = 1;
    for (const ShardLoad& shard : list_shards(keeper)) {
      const auto rate = static_cast<double>(shard.load.events_per_second);
      const double common = shard.shard.hash_range.contains(0) ? 0 : common_seconds.at(shard.story);
      weighted_sum += rate * (compute_backlog_seconds(shard.load) - common);
      total_rate += rate;
    }
    constexpr double kMinBacklogUtilization = 0.5;
    // Writers also have a backlog if their own limits hold them back, but the keeper is then not busy.
    add_sample(keeper->averages.backlog_seconds,
               keeper->load.own_utilization >= kMinBacklogUtilization ? weighted_sum / total_rate : 0, interval,
               kUtilizationTimeConstant);
  }
}

void mark_slow_keepers(std::vector<NodeView*> keepers, double LoadAverages::*average, double threshold) {
  std::ranges::stable_sort(keepers, std::greater(), [&](const NodeView* keeper) { return keeper->averages.*average; });
  threshold = std::max(threshold, kSlowMedianFactor * keepers[keepers.size() / 2]->averages.*average);
  size_t slow_count = std::ranges::count_if(keepers, &NodeView::is_slow);
  for (NodeView* keeper : keepers) {
    if (keeper->averages.*average <= threshold * (keeper->is_slow() ? kSlowEndShare : 1)) continue;
    if (!keeper->is_slow()) {
      if (++slow_count > keepers.size() / kKeepersPerSlowKeeper) continue;
      STORYLOG_LOG(kInfo, "keeper={} is slow: stolen_share={:.2f} latency_seconds={:.3f}", keeper->status.node.name,
                   keeper->averages.normal_stolen_share, keeper->averages.normal_latency_seconds);
    }
    keeper->remaining_slow_time = kSlowDuration;
  }
}

bool is_settled(const PartitionLoad& report, const SettledLoad& settled) {
  return report.is_leader && report.epoch == settled.epoch && settled.epoch_age >= kEpochSettlingTime;
}

void update_settled_loads(ClusterView& view, Duration interval) {
  for (const auto& [id, partition] : view.partitions) {
    const PartitionLoad* report = view.find_leader_load(partition);
    if (report == nullptr || !report->is_leader) continue;
    SettledLoad& settled = view.settled_loads[id];
    settled.epoch_age =
        std::exchange(settled.epoch, report->epoch) == report->epoch ? settled.epoch_age + interval : 0s;
    if (is_settled(*report, settled)) settled.work_rate = compute_work_rate(report->load);
  }
}

}  // namespace

double compute_work_rate(const AppendLoad& load) {
  constexpr uint64_t kWorkPerRequest = 8;
  // The reported requests include those that stored nothing.
  const uint64_t request_rate = std::min(load.requests_per_second, load.events_per_second);
  const uint64_t work_rate = load.events_per_second + load.bytes_per_second / kKiB + request_rate * kWorkPerRequest;
  return static_cast<double>(work_rate);
}

double compute_work_rate(const ClusterView& view, const PartitionLoad& report) {
  const auto settled = view.settled_loads.find(report.partition);
  const bool is_current = settled == view.settled_loads.end() || is_settled(report, settled->second);
  return std::max(compute_work_rate(report.load), is_current ? 0 : settled->second.work_rate);
}

std::unordered_map<std::string_view, double> compute_keeper_work_rates(const ClusterView& view) {
  std::unordered_map<std::string_view, double> work_rates;
  for (const auto& [id, partition] : view.partitions) {
    const PartitionLoad* load = view.find_leader_load(partition);
    if (load == nullptr) continue;
    double share = 1;
    for (const EpochMember& member : partition.epochs.back().members) {
      work_rates[member.node.name] += compute_work_rate(view, *load) * std::exchange(share, kFollowerShare);
    }
  }
  return work_rates;
}

// Admission control also acts when the disk or the network is the limit. A full disk is not solved by a split.
bool is_overloaded(const KeeperLoad& load) {
  return load.back_pressure_cause.empty() && std::ranges::any_of(load.partitions, [](const PartitionLoad& partition) {
           return std::ranges::any_of(partition.busiest_shards, &ShardLoad::is_overloaded);
         });
}

void update_load_averages(ClusterView& view, Duration interval) {
  update_settled_loads(view, interval);
  std::unordered_map<std::string_view, double> work_rates = compute_keeper_work_rates(view);
  std::vector<NodeView*> keepers;
  for (auto& [name, node] : view.nodes) {
    node.remaining_slow_time -= std::min(node.remaining_slow_time, interval);
    if (node.status.node.role != NodeRole::kKeeper || !node.status.is_live) continue;
    keepers.push_back(&node);
  }
  if (keepers.empty()) return;
  LoadAverages mean;
  for (const NodeView* keeper : keepers) {
    mean.utilization += keeper->load.own_utilization / static_cast<double>(keepers.size());
    mean.work_rate += work_rates[keeper->status.node.name] / static_cast<double>(keepers.size());
  }
  for (NodeView* keeper : keepers) add_report(*keeper, work_rates[keeper->status.node.name], mean, interval);
  add_backlogs(keepers, interval);
  mark_slow_keepers(keepers, &LoadAverages::normal_stolen_share, kSlowStolenShare);
  mark_slow_keepers(keepers, &LoadAverages::normal_latency_seconds, kSlowLatencySeconds);
}

}  // namespace storylog
