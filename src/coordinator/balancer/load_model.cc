#include "coordinator/balancer/load_model.h"

#include <algorithm>
#include <limits>
#include <unordered_map>

#include "coordinator/cluster/load_averages.h"
#include "core/bytes.h"
#include "core/hash.h"
#include "core/logging.h"

namespace storylog {
namespace {

// A stolen millisecond delays every request. The event loop's utilization already includes part of it.
constexpr double kStolenTimeWeight = 1.5;

// A least-squares fit, in which the overhead of keepers with little work has little weight. It uses the event loop's
// time, because that of a small machine is far from proportional to its work.
double fit_unit_cost(const ClusterView& view) {
  // The slowest keeper does this much work. It keeps an idle cluster's overhead from being attributed to its shards.
  constexpr double kMinKeeperWorkRate = 30'000;
  std::unordered_map<std::string_view, double> work_rates = compute_keeper_work_rates(view);
  double product_sum = 0;
  double square_sum = 1;
  for (const auto& [name, node] : view.nodes) {
    const double work_rate = node.status.is_live ? work_rates[name] : 0;
    product_sum += work_rate * (is_overloaded(node.load) ? 1 : node.load.loop_utilization);
    square_sum += work_rate * work_rate;
  }
  return std::min(product_sum / square_sum, 1 / kMinKeeperWorkRate);
}

}  // namespace

LoadModel::LoadModel(const ClusterView& view, uint64_t seed) : unit_cost_(fit_unit_cost(view)) {
  std::unordered_map<std::string_view, size_t> keeper_indexes;
  keepers_.emplace_back();  // Index 0 stands for every member that is not registered.
  for (const auto& [name, node] : view.nodes) {
    if (node.status.node.role != NodeRole::kKeeper) continue;
    const LoadAverages& averages = node.averages;
    // A backlog of 100 ms counts as 10%. The cost of the current work is added below.
    const double utilization = averages.utilization + kStolenTimeWeight * averages.stolen_share +
                               averages.backlog_seconds - unit_cost_ * averages.work_rate;
    keeper_indexes[name] = keepers_.size();
    keepers_.push_back({utilization, node.is_slow(), !node.load.back_pressure_cause.empty()});
  }
  for (const auto& [id, record] : view.partitions) {
    if (!view.has_live_leader(record)) continue;
    PartitionEstimate& partition = partitions_[id];
    partition.placed_count = 1.0 * static_cast<uint32_t>(compute_hash64(view_bytes(id), seed)) / UINT32_MAX;
    for (const EpochMember& member : record.epochs.back().members) {
      partition.member_indexes.push_back(keeper_indexes[member.node.name]);
    }
    ++keepers_[partition.member_indexes.front()].led_partition_count;
    const PartitionLoad* load = view.find_leader_load(record);
    if (load == nullptr) continue;
    partition.shard_count = load->shard_count;
    partition.is_table_nearly_full = load->is_table_nearly_full;
    max_shard_count_ = std::max(max_shard_count_, partition.shard_count);
    mean_work_rate_ += compute_work_rate(view, *load) / static_cast<double>(view.partitions.size());
    double cost = unit_cost_ * compute_work_rate(view, *load);
    for (const ShardLoad& shard : load->busiest_shards) {
      cost += estimate_cost(shard) - unit_cost_ * compute_work_rate(shard.load);
    }
    add_cost(id, cost);
    mean_cost_ += cost / static_cast<double>(view.partitions.size());
  }
  correct_for_batching();
}

// A busy machine absorbs further work in larger batches, so in a busy cluster all show about the same CPU time.
void LoadModel::correct_for_batching() {
  constexpr double kHiddenCostShare = 0.4;  // At a mean utilization of 1.
  const double hidden_share = kHiddenCostShare * std::clamp(compute_mean_utilization(), 0.0, 1.0);
  for (KeeperEstimate& keeper : keepers_) keeper.utilization -= hidden_share * get_mean_cost();
  for (const auto& [id, partition] : partitions_) {
    keepers_[partition.member_indexes.front()].utilization += hidden_share * partition.cost;
  }
}

size_t LoadModel::count_partitions_with_table_space() const {
  return std::ranges::count_if(partitions_, [](const auto& entry) { return !entry.second.is_table_nearly_full; });
}

double LoadModel::compute_mean_utilization() const {
  double sum = 0;
  int leader_count = 0;
  for (const KeeperEstimate& keeper : keepers_) {
    if (keeper.is_slow || keeper.led_partition_count == 0) continue;
    sum += keeper.utilization;
    ++leader_count;
  }
  return sum / std::max(leader_count, 1);
}

double LoadModel::estimate_cost(const ShardLoad& shard, Duration forecast_time) const {
  // A new or rarely used shard has no steady offered rate.
  if (shard.offered_events_per_second == 0) return unit_cost_ * compute_work_rate(shard.load);
  const auto offered_rate = static_cast<double>(shard.offered_events_per_second);
  // The requests are not scaled, since those of a stalled shard store nothing.
  AppendLoad load = shard.load;
  load.events_per_second = std::max(load.events_per_second, shard.offered_events_per_second);
  load.bytes_per_second =
      load.bytes_per_second / std::max<uint64_t>(shard.load.events_per_second, 1) * load.events_per_second;
  // The first split has allowed for growth. Afterwards, the recovery from a stall of the id owner would look like it.
  const double rise =
      shard.shard.hash_range == HashRange() ? static_cast<double>(shard.offered_rate_growth) * forecast_time / 1s : 0;
  return unit_cost_ * compute_work_rate(load) * (offered_rate + rise) / static_cast<double>(load.events_per_second);
}

// The busiest member matters too, because it serves reads and can delay commits.
double LoadModel::compute_load(const PartitionEstimate& partition) const {
  double max_utilization = 0;
  bool is_full = false;
  for (const size_t index : partition.member_indexes) {
    max_utilization = std::max(max_utilization, keepers_[index].utilization);
    is_full |= keepers_[index].is_full;
  }
  const double leader_utilization = keepers_[partition.member_indexes.front()].utilization;
  return (1 - kFollowerShare) * leader_utilization + kFollowerShare * max_utilization + (is_full ? 1 : 0);
}

// The shard count matters because idle stories can become busy.
double LoadModel::compute_placement_weight(const PartitionEstimate& partition) const {
  constexpr double kMinSpareCapacity = 0.01;
  const KeeperEstimate& leader = keepers_[partition.member_indexes.front()];
  const double spare_capacity = std::max(leader.is_slow ? 0 : 1 - compute_load(partition), kMinSpareCapacity);
  const double shard_share = static_cast<double>(partition.shard_count) / static_cast<double>(max_shard_count_);
  // A faster machine has more capacity left, and also needs less of it for each shard.
  return spare_capacity * spare_capacity * (3 - shard_share) / leader.led_partition_count;
}

PartitionId LoadModel::place_shard(ShardCounts& shard_counts) {
  STORYLOG_CHECK(!partitions_.empty());
  PartitionId best_partition;
  std::tuple<bool, uint32_t, double> best_rank(true, std::numeric_limits<uint32_t>::max(), 0);
  for (const auto& [id, partition] : partitions_) {
    const auto count = shard_counts.find(id);
    const std::tuple rank(partition.is_table_nearly_full, count == shard_counts.end() ? 0 : count->second,
                          partition.placed_count / compute_placement_weight(partition));
    if (rank >= best_rank) continue;
    best_partition = id;
    best_rank = rank;
  }
  ++shard_counts[best_partition];
  ++partitions_.at(best_partition).placed_count;
  return best_partition;
}

std::optional<PartitionId> LoadModel::find_destination(const ShardCounts& excluded) const {
  std::vector<bool> is_keeper_excluded(keepers_.size());
  for (const auto& [id, shard_count] : excluded) {
    if (has_partition(id)) is_keeper_excluded[partitions_.at(id).member_indexes.front()] = true;
  }
  std::optional<PartitionId> destination;
  double min_load = std::numeric_limits<double>::max();
  for (const auto& [id, partition] : partitions_) {
    const double load = compute_load(partition);
    const KeeperEstimate& leader = keepers_[partition.member_indexes.front()];
    if (load >= min_load || leader.is_slow || leader.is_full || partition.is_table_nearly_full ||
        is_keeper_excluded[partition.member_indexes.front()])
      continue;
    destination = id;
    min_load = load;
  }
  return destination;
}

double LoadModel::get_leader_utilization(PartitionId partition) const {
  return keepers_[partitions_.at(partition).member_indexes.front()].utilization;
}

double LoadModel::estimate_promoted_utilization(PartitionId partition, size_t member_index) const {
  const PartitionEstimate& estimate = partitions_.at(partition);
  return keepers_[estimate.member_indexes.at(member_index)].utilization + (1 - kFollowerShare) * estimate.cost;
}

void LoadModel::add_cost(PartitionId partition, double cost) {
  PartitionEstimate& estimate = partitions_.at(partition);
  estimate.cost += cost;
  double share = 1;
  for (const size_t index : estimate.member_indexes) {
    keepers_[index].utilization += cost * std::exchange(share, kFollowerShare);
  }
}

}  // namespace storylog
