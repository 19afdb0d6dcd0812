#include "coordinator/balancer/shard_planner.h"

#include <gtest/gtest.h>

#include "unit/coordinator/cluster_view_builder.h"

namespace storylog {
namespace {

void expect_whole_hash_space(const std::vector<ShardDescriptor>& shards) {
  uint64_t next_hash = 0;
  for (const ShardDescriptor& shard : shards) {
    EXPECT_EQ(shard.hash_range.first, next_hash);
    next_hash += get_hash_count(shard.hash_range);
  }
  EXPECT_EQ(next_hash, get_hash_count({}));
}

size_t count_partitions(const std::vector<ShardDescriptor>& shards) {
  std::set<PartitionId> partitions;
  for (const ShardDescriptor& shard : shards) partitions.insert(shard.partition);
  return partitions.size();
}

class ShardPlannerTest : public testing::Test, public ClusterViewBuilder {
 protected:
  ShardPlannerTest() { start_keepers(8); }

  // Returns the number of steps.
  int reshard_story(std::vector<ShardDescriptor>& shards, size_t target_count) {
    LoadModel model(get_view(), target_count);
    int step_count = 0;
    for (; shards.size() != target_count && step_count < 10; ++step_count) {
      for (const HandoffIntent& handoff : plan_resharding(shards, target_count, model)) {
        EXPECT_EQ(count_partitions(handoff.sources), 1U);
        apply_handoff(shards, handoff);
      }
      expect_whole_hash_space(shards);
      EXPECT_EQ(shards.front().partition, PartitionId{1}) << "the id owner moved";
    }
    return step_count;
  }
};

TEST_F(ShardPlannerTest, ReachesAnyCountInAtMostTwoSteps) {
  std::vector<ShardDescriptor> shards = divide_shard({}, {PartitionId{1}});
  for (const size_t target_count : {7, 3, 4, 256, 255, 5, 1, 2}) EXPECT_LE(reshard_story(shards, target_count), 2);
}

TEST_F(ShardPlannerTest, KeepsShardsOnDistinctPartitions) {
  std::vector<ShardDescriptor> shards = divide_shard({}, {PartitionId{1}});
  for (const size_t target_count : {3, 8, 4, 6, 2}) {
    reshard_story(shards, target_count);
    EXPECT_EQ(count_partitions(shards), target_count);
  }
}

TEST_F(ShardPlannerTest, GivesTheIdOwnerOfALargeStoryASmallHashRange) {
  const std::vector<ShardDescriptor> shards = divide_shard({}, std::vector<PartitionId>(16));
  expect_whole_hash_space(shards);
  EXPECT_EQ(get_hash_count(shards[15].hash_range) / (get_hash_count(shards[0].hash_range) - 1), 32U);
  const std::vector<ShardDescriptor> parts = divide_shard({.hash_range = {16, 31}}, std::vector<PartitionId>(16));
  for (const ShardDescriptor& part : parts) EXPECT_EQ(get_hash_count(part.hash_range), 1U);
}

TEST_F(ShardPlannerTest, PlacesNoShardInANearlyFullTable) {
  for (auto& [name, node] : get_view().nodes) {
    for (PartitionLoad& load : node.load.partitions) load.is_table_nearly_full = load.partition != PartitionId{8};
  }
  get_view().nodes.at(get_view().partitions.at(PartitionId{8}).assignees.front().name).averages.utilization = 0.9;
  LoadModel model(get_view(), 1);
  EXPECT_EQ(model.count_partitions_with_table_space(), 1U);
  for (const ShardDescriptor& shard : place_shards(20, model)) EXPECT_EQ(shard.partition, PartitionId{8});
  EXPECT_EQ(model.find_destination({}), PartitionId{8});
}

TEST_F(ShardPlannerTest, SpreadsNewStoriesAndAvoidsBusySlowAndAbsentLeaders) {
  get_keeper(0).averages.utilization = 0.95;
  stop_keeper(1, 1s);
  get_keeper(2).remaining_slow_time = 1s;
  get_keeper(3).averages.utilization = 0.1;
  std::map<std::string, int> story_counts;
  // Each coordinator builds a new model every round, from reports that lack the new stories.
  for (uint64_t seed = 0; seed < 200; ++seed) {
    LoadModel model(get_view(), seed);
    for (int index = 0; index < 5; ++index) {
      ++story_counts[get_view().partitions.at(place_shards(1, model).front().partition).assignees.front().name];
    }
  }
  for (int index = 0; index < 3; ++index) EXPECT_LT(story_counts[get_name(index)], 5) << index;
  for (int index = 3; index < 8; ++index) EXPECT_NEAR(story_counts[get_name(index)], 200, 90) << index;
}

}  // namespace
}  // namespace storylog
