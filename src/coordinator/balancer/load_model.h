#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/cluster/cluster_view.h"

namespace storylog {

// How many shards of one story each partition has.
using ShardCounts = std::map<PartitionId, uint32_t>;

// Estimates the utilization that the offered events will cause on each keeper, including the placements made since its
// construction. It covers the partitions that have a live leader. A cost is a fraction of a typical keeper's event
// loop.
//
// An estimate is the keeper's average utilization, plus the cost of the work that exceeds its average work. So it
// follows the writers at once, and noisy measurements of CPU time only slowly.
class LoadModel {
 public:
  // For this long, the rising rate of an unsplit story is assumed to keep rising.
  static constexpr Duration kForecastTime = 1s;

  LoadModel() = default;
  // `seed` varies the order of placements, so that several coordinators do not all choose the same partitions.
  LoadModel(const ClusterView& view, uint64_t seed);

  size_t get_partition_count() const { return partitions_.size(); }
  size_t count_partitions_with_table_space() const;
  bool has_partition(PartitionId partition) const { return partitions_.contains(partition); }
  // Of the leaders that are not slow.
  double compute_mean_utilization() const;
  // Means over the partitions: the work of the stored events, and the cost of the offered ones.
  double get_mean_work_rate() const { return mean_work_rate_; }
  double get_mean_cost() const { return mean_cost_; }

  // Returns what the events that are offered to `shard` after `forecast_time` will cost its leader.
  double estimate_cost(const ShardLoad& shard, Duration forecast_time = kForecastTime) const;

  // Chooses a partition for a shard of unknown rate, among those with the fewest `shard_counts`, and counts it there.
  // Successive calls spread shards in proportion to the keepers' spare capacity. A partition whose shard table
  // is nearly full is chosen only if all are. Requires a partition.
  PartitionId place_shard(ShardCounts& shard_counts);
  // Returns the least loaded partition that has room for a shard, and whose leader is not slow and leads none of
  // `excluded`.
  std::optional<PartitionId> find_destination(const ShardCounts& excluded) const;

  // These require has_partition(`partition`).
  double get_leader_utilization(PartitionId partition) const;
  // Returns the utilization of the member with `member_index` in the active epoch if it became the leader.
  double estimate_promoted_utilization(PartitionId partition, size_t member_index) const;
  // `cost` is negative for load that leaves the partition.
  void add_cost(PartitionId partition, double cost);

 private:
  struct KeeperEstimate {
    double utilization = 0;
    bool is_slow = false;
    bool is_full = false;  // It rejects appends for lack of disk space or memory.
    int led_partition_count = 0;
  };
  struct PartitionEstimate {
    std::vector<size_t> member_indexes;  // Into keepers_. The first is the leader.
    double cost = 0;
    bool is_table_nearly_full = false;
    uint64_t shard_count = 0;
    double placed_count = 0;  // Starts at a random fraction.
  };

  void correct_for_batching();
  double compute_load(const PartitionEstimate& partition) const;
  double compute_placement_weight(const PartitionEstimate& partition) const;

  std::vector<KeeperEstimate> keepers_;
  std::map<PartitionId, PartitionEstimate> partitions_;
  double unit_cost_ = 0;  // Of one unit of work per second.
  double mean_work_rate_ = 0;
  double mean_cost_ = 0;
  uint64_t max_shard_count_ = 1;
};

}  // namespace storylog
