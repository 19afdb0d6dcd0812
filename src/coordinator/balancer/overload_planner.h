#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "coordinator/balancer/load_model.h"
#include "coordinator/coordinator_options.h"
#include "schema/protocol/story.h"

namespace storylog {

struct StoryHandoffs {
  std::vector<HandoffIntent> handoffs;
  std::map<PartitionId, double> costs;  // Of the story afterwards, in each partition that gains or loses a shard.
  std::string description;              // The measurements behind each handoff, for the log.
};

// Returns null for a story that is unknown or must not change.
using StoryFinder = std::function<const StoryRecord*(StoryId)>;

// Chooses, from one round of load reports, the shards to split or move and their destinations. HandoffScheduler decides
// when. The arguments of the constructor outlive it.
class OverloadPlanner {
 public:
  OverloadPlanner(const ClusterView& view, LoadModel& model, StoryFinder find_story, const CoordinatorOptions& options);

  // Returns the number of shards to which the story can be joined without being split again after a small rise.
  uint32_t count_required_shards(StoryId story) const;

  // Returns whether the appends keep the cluster so busy that optional handoffs should wait.
  bool is_cluster_busy() const;

  // Replaces the story's reported costs by those of handoffs that the reports do not reflect yet, and plans no other
  // handoffs of that story.
  void assume_costs(StoryId story, const std::map<PartitionId, double>& costs);

  double get_mean_work_rate() const { return model_.get_mean_work_rate(); }
  // From this excess, a keeper probably cannot keep up.
  static constexpr double kUrgentExcess = 0.25;

  // Returns the keepers that lead a shard with traffic, busiest first. The following functions require one of them.
  std::vector<std::string_view> list_leaders() const;
  // Returns by how much the keeper's utilization exceeds both balancer.max_utilization and the cluster's normal range.
  // It is always positive for a slow keeper.
  double compute_excess(std::string_view keeper) const;
  // Splits each story of which the keeper leads a shard that is too large for one keeper.
  void split_large_shards(std::string_view keeper, bool is_load_steady);
  // Returns the offered events per second of each story that is split or worth a handoff.
  std::map<StoryId, uint64_t> compute_story_rates() const;
  // Splits all shards of such a story if its rate, which rises by the share `relative_growth` per second, will soon
  // exceed their capacity. A whole story is only kept from moving until split_large_shards splits it.
  void split_growing_story(StoryId story, double relative_growth);
  // Moves one shard, or else half of one, to a keeper with room for it. Returns whether that is possible.
  bool move_shard(std::string_view keeper, bool is_load_steady);

  const std::map<StoryId, StoryHandoffs>& get_plans() const { return plans_; }

 private:
  using ShardList = std::vector<const ShardLoad*>;

  double get_utilization(std::string_view keeper) const;
  double get_target_shard_cost() const;
  double compute_utilization_limit() const;
  // Returns the story of `source` if that shard has at least `min_cost`, and can have one in this round.
  const StoryRecord* find_changeable_story(const ShardLoad& source, double min_cost) const;
  // Returns the story's shards as they will be after the planned handoffs.
  std::vector<ShardDescriptor> list_planned_shards(const StoryRecord& record) const;
  void split_whole_story(const ShardLoad& shard, bool is_load_steady, bool is_keeper_overloaded);
  // Plans up to `successor_count` successors, as far as the story and the keepers allow. Returns whether it split.
  bool split_shard(const ShardLoad& source, size_t successor_count, double cost);
  // Returns the best partition without a shard of the story, if its leader has at most `max_utilization`.
  std::optional<PartitionId> find_move_destination(const StoryRecord& record, double max_utilization) const;
  // `cost` is that of all successors together.
  void add_handoff(const ShardLoad& source, const std::vector<PartitionId>& partitions, double cost);

  const ClusterView& view_;
  LoadModel& model_;
  StoryFinder find_story_;
  const CoordinatorOptions& options_;
  std::map<std::string_view, ShardList> keeper_shards_;  // By descending cost.
  std::map<StoryId, ShardList> story_shards_;
  std::set<const ShardLoad*> large_id_owners_;
  std::set<StoryId> unreported_stories_;
  std::set<StoryId> soon_split_stories_;  // A move of one of their shards would delay the split.
  std::map<StoryId, StoryHandoffs> plans_;
};

}  // namespace storylog
