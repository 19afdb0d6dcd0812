#include <gmock/gmock.h>

#include "coordinator/balancer/handoff_scheduler.h"
#include "coordinator/balancer/shard_planner.h"
#include "coordinator/cluster/load_averages.h"
#include "unit/coordinator/cluster_view_builder.h"

namespace storylog {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// A new story has one shard, which keeper 0 leads.
class OverloadPlannerTest : public testing::Test, public ClusterViewBuilder {
 protected:
  OverloadPlannerTest() { start_keepers(100); }

  PartitionLoad& get_led_partition(int keeper_index = 0) {
    return *std::ranges::find(get_keeper(keeper_index).load.partitions, true, &PartitionLoad::is_leader);
  }

  StoryRecord& add_story(uint64_t stored_rate, uint64_t offered_rate, uint32_t writer_count = 64) {
    PartitionLoad& partition = get_led_partition();
    const StoryId story{stories_.size() + 1};
    const ShardDescriptor shard{{story.value}, partition.partition};
    partition.busiest_shards.push_back({.story = story,
                                        .shard = shard,
                                        .load = {.events_per_second = stored_rate},
                                        .offered_events_per_second = offered_rate,
                                        .writer_count = writer_count});
    partition.load.events_per_second += stored_rate;
    return stories_[story] = {.story = {story}, .state = StoryState::kActive, .shards = {shard}};
  }

  void repeat_reports(Duration duration) {
    for (; duration > 0s; duration -= 250ms) update_load_averages(get_view(), 250ms);
  }

  // Returns the first handoffs that are planned within `duration`.
  std::vector<HandoffIntent> plan_handoffs(double utilization, size_t max_shard_count = 256, Duration duration = 10s) {
    get_keeper(0).load.loop_utilization = get_keeper(0).load.own_utilization = utilization;
    repeat_reports(10s);
    const CoordinatorOptions options{.max_shard_count = max_shard_count};
    const StoryFinder find_story = [this](StoryId story) { return &stories_.at(story); };
    HandoffScheduler scheduler;
    std::vector<HandoffIntent> handoffs;
    for (MonotonicTime now; handoffs.empty() && now < MonotonicTime(duration); now += 250ms) {
      if (before_round_) before_round_(now);
      LoadModel model(get_view(), 1);
      OverloadPlanner planner(get_view(), model, find_story, options);
      scheduler.schedule_handoffs(planner, find_story, now);
      for (const auto& [story, plan] : planner.get_plans())
        handoffs.insert(handoffs.end(), plan.handoffs.begin(), plan.handoffs.end());
    }
    return handoffs;
  }

  bool is_leader(int keeper_index) {
    return std::ranges::any_of(get_keeper(keeper_index).load.partitions, &PartitionLoad::is_leader);
  }

  std::function<void(MonotonicTime)> before_round_;

 private:
  std::map<StoryId, StoryRecord> stories_;
};

TEST_F(OverloadPlannerTest, SplitsForTheOfferedRateInOneStep) {
  add_story(50'000, 200'000);
  const std::vector<HandoffIntent> handoffs = plan_handoffs(1);
  ASSERT_THAT(handoffs, SizeIs(1));
  std::set<PartitionId> partitions;
  for (const ShardDescriptor& shard : handoffs.front().successors) partitions.insert(shard.partition);
  EXPECT_THAT(handoffs.front().successors, SizeIs(partitions.size()));
  EXPECT_THAT(partitions, SizeIs(12));
  EXPECT_EQ(handoffs.front().successors.front().partition, handoffs.front().sources.front().partition);
}

TEST_F(OverloadPlannerTest, SizesTheSplitOfAStartingStoryForItsGrowthAndMovesItsIdOwner) {
  add_story(20'000, 20'000);
  get_led_partition().busiest_shards.front().offered_rate_growth = 100'000;
  const HandoffIntent handoff = plan_handoffs(0.5).at(0);
  EXPECT_THAT(handoff.successors, SizeIs(15));
  EXPECT_NE(handoff.successors.front().partition, handoff.sources.front().partition);
}

TEST_F(OverloadPlannerTest, DoesNotSplitASmallStoryForItsGrowthAlone) {
  add_story(3000, 3000);
  get_led_partition().busiest_shards.front().offered_rate_growth = 30'000;
  for (const HandoffIntent& handoff : plan_handoffs(0.15)) EXPECT_THAT(handoff.successors, SizeIs(1));
}

TEST_F(OverloadPlannerTest, DoesNotSplitASmallStoryWhoseWritersConnectAndSendSingleEvents) {
  add_story(7000, 7000);
  ShardLoad& shard = get_led_partition().busiest_shards.front();
  get_led_partition().load =
      shard.load = {.events_per_second = 7000, .bytes_per_second = 7000 * kKiB, .requests_per_second = 7000};
  shard.offered_rate_growth = 18'000;
  for (const HandoffIntent& handoff : plan_handoffs(0.35)) EXPECT_THAT(handoff.successors, SizeIs(1));
}

TEST_F(OverloadPlannerTest, SplitsForTheEndOfASteepRampWhileTheStoryIsStillSmall) {
  add_story(20'000, 20'000);
  get_led_partition().busiest_shards.front().offered_rate_growth = 60'000;
  EXPECT_THAT(plan_handoffs(0.2).at(0).successors, SizeIs(11));
}

TEST_F(OverloadPlannerTest, DoesNotSplitAStoryThatFitsOneKeeper) {
  add_story(20'000, 20'000);
  for (const HandoffIntent& handoff : plan_handoffs(0.6)) EXPECT_THAT(handoff.successors, SizeIs(1));
}

TEST_F(OverloadPlannerTest, DoesNotSplitAShardAgainBecauseOfAStall) {
  for (int index = 1; index < 100; ++index) get_led_partition(index).load.events_per_second = 50'000;
  for (auto& [name, node] : get_view().nodes) node.load.loop_utilization = node.load.own_utilization = 0.9;
  StoryRecord& record = add_story(1000, 10'000);
  ShardLoad& shard = get_led_partition().busiest_shards.front();
  record.shards.front().hash_range = shard.shard.hash_range = {0, 1000};
  record.shards.push_back({ShardId{2}, PartitionId{2}});
  record.target_shard_count = 2;
  shard.load.requests_per_second = 3000;
  shard.offered_rate_growth = 100'000;
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, SecondSplitTakesTheWritersFromTheIdOwner) {
  StoryRecord& record = add_story(50'000, 60'000);
  std::vector<PartitionId> partitions;
  for (int index = 5; index >= 0; --index) partitions.push_back(get_led_partition(index).partition);
  record.shards = divide_shard({}, partitions);
  for (ShardDescriptor& shard : record.shards) shard.routes_by_writer = true;
  record.target_shard_count = partitions.size();
  get_led_partition().busiest_shards.front().shard = record.shards.back();
  for (int index = 1; index <= 5; ++index) {
    get_led_partition(index).busiest_shards.push_back({.story = record.story.id,
                                                       .shard = record.shards[5 - index],
                                                       .load = {.events_per_second = 10'000},
                                                       .offered_events_per_second = 10'000,
                                                       .writer_count = 50});
  }
  const std::vector<HandoffIntent> handoffs = plan_handoffs(1);
  ASSERT_THAT(handoffs, SizeIs(2));
  for (const HandoffIntent& handoff : handoffs) apply_handoff(record.shards, handoff);
  EXPECT_LT(get_hash_count(record.shards.front().hash_range), get_hash_count({}) / 200);
}

TEST_F(OverloadPlannerTest, HalvesAllShardsForSustainedGrowthButNotForAStep) {
  StoryRecord& record = add_story(15'000, 15'000);
  std::vector<PartitionId> partitions(4);
  for (int index = 0; index < 4; ++index) partitions[index] = get_led_partition(index).partition;
  record.shards = divide_shard({}, partitions);
  for (ShardDescriptor& shard : record.shards) shard.routes_by_writer = true;
  record.target_shard_count = partitions.size();
  const auto set_shard_rates = [&](uint64_t rate) {
    for (int index = 0; index < 4; ++index) {
      get_led_partition(index).busiest_shards = {{.story = record.story.id,
                                                  .shard = record.shards[index],
                                                  .load = {.events_per_second = 15'000},
                                                  .offered_events_per_second = rate,
                                                  .writer_count = 50}};
    }
  };
  before_round_ = [&](MonotonicTime now) { set_shard_rates(now < MonotonicTime(2s) ? 15'000 : 30'000); };
  EXPECT_THAT(plan_handoffs(0.15), IsEmpty());
  before_round_ = [&](MonotonicTime now) {
    set_shard_rates(std::min<uint64_t>(15'000 + 10 * (now.time_since_epoch() / 1ms), 30'000));
  };
  EXPECT_THAT(plan_handoffs(0.15), SizeIs(4));
}

TEST_F(OverloadPlannerTest, MovesNothingToASaturatedKeeper) {
  for (auto& [name, node] : get_view().nodes) node.load.own_utilization = 0.95;
  get_keeper(0).load.stolen_share = 0.1;
  for (int index = 0; index < 20; ++index) add_story(2500, 2500);
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, BacklogCountsUnlessAllShardsOfTheStoryHaveIt) {
  for (uint32_t index = 0; index < 3; ++index) {
    get_keeper(static_cast<int>(index)).load.own_utilization = 0.6;
    get_led_partition(static_cast<int>(index))
        .busiest_shards.push_back({.story = {1},
                                   .shard = {.hash_range = {index + 1, index + 1}},
                                   .load = {.events_per_second = 1000, .backlog_event_count = 400}});
  }
  repeat_reports(10s);
  EXPECT_EQ(get_keeper(0).averages.backlog_seconds, 0);
  get_led_partition(2).busiest_shards.front().load.backlog_event_count = 0;
  repeat_reports(10s);
  EXPECT_NEAR(get_keeper(0).averages.backlog_seconds, 0.4, 0.01);
}

TEST_F(OverloadPlannerTest, StopsSplittingAtTheShardLimit) {
  add_story(50'000, 200'000);
  EXPECT_THAT(plan_handoffs(1, 5).at(0).successors, SizeIs(5));
}

TEST_F(OverloadPlannerTest, KeepsShardOnKeeperThatIsFastEnough) {
  add_story(200'000, 200'000);
  EXPECT_THAT(plan_handoffs(0.4), IsEmpty());
}

TEST_F(OverloadPlannerTest, KeepsShardIfAllKeepersAreEquallyBusy) {
  for (auto& [name, node] : get_view().nodes) node.load.loop_utilization = node.load.own_utilization = 0.9;
  for (int index = 1; index < 100; ++index) get_led_partition(index).load.events_per_second = 45'000;
  add_story(50'000, 50'000);
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, SplitsForASaturatedLoopOnAMachineThatAllKeepersShare) {
  for (auto& [name, node] : get_view().nodes) node.load.cpu_utilization = 1;
  add_story(50'000, 50'000);
  EXPECT_THAT(plan_handoffs(1).at(0).successors, SizeIs(3));
}

TEST_F(OverloadPlannerTest, SplitsOnlyOntoPartitionsWithoutTheStory) {
  StoryRecord& record = add_story(50'000, 400'000);
  for (uint64_t id = 4; id <= 100; ++id) record.shards.push_back({ShardId{id}, PartitionId{id}});
  for (ShardDescriptor& shard : record.shards) shard.routes_by_writer = true;
  get_led_partition().busiest_shards.front().shard = record.shards.front();
  record.target_shard_count = record.shards.size();
  const std::vector<HandoffIntent> handoffs = plan_handoffs(1);
  ASSERT_THAT(handoffs, SizeIs(1));
  EXPECT_THAT(handoffs.front().successors, SizeIs(3));
  for (const ShardDescriptor& shard : handoffs.front().successors) EXPECT_LT(shard.partition.value, 4U);
}

TEST_F(OverloadPlannerTest, KeepsLowRateShardOfKeeperThatIsBusyForAnotherReason) {
  add_story(100, 100);
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, DoesNotSplitPinnedStoryOrMoveItWithoutGain) {
  add_story(50'000, 50'000).is_shard_count_pinned = true;
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, DoesNotSplitShardWithOneDominantWriter) {
  add_story(50'000, 200'000, 1);
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, SplitsIntoNoMoreShardsThanWriters) {
  add_story(50'000, 200'000, 3);
  EXPECT_THAT(plan_handoffs(1).at(0).successors, SizeIs(3));
}

TEST_F(OverloadPlannerTest, MovesOnlyEnoughSmallShards) {
  for (int index = 0; index < 8; ++index) add_story(5000, 5000);
  const std::vector<HandoffIntent> handoffs = plan_handoffs(0.8);
  EXPECT_THAT(handoffs, SizeIs(3));
  for (const HandoffIntent& handoff : handoffs) {
    ASSERT_THAT(handoff.successors, SizeIs(1));
    EXPECT_NE(handoff.successors.front().partition, handoff.sources.front().partition);
  }
}

TEST_F(OverloadPlannerTest, MovesTinyShardsOnlyOffAKeeperThatOneStorySaturates) {
  for (int index = 1; index < 100; ++index) {
    get_led_partition(index).load.events_per_second = 130'000;
    get_keeper(index).load.loop_utilization = get_keeper(index).load.own_utilization = 0.6;
  }
  add_story(200'000, 200'000).is_shard_count_pinned = true;
  for (int index = 0; index < 8; ++index) add_story(3000, 3000);
  EXPECT_THAT(plan_handoffs(0.75), IsEmpty());
  const std::vector<HandoffIntent> handoffs = plan_handoffs(1);
  EXPECT_THAT(handoffs, testing::Not(IsEmpty()));
  for (const HandoffIntent& handoff : handoffs) EXPECT_NE(handoff.sources.front().id, ShardId{1});
}

TEST_F(OverloadPlannerTest, MovesNoTinyShardOffASaturatedKeeperWithSeveralLargeOnes) {
  for (int index = 1; index < 100; ++index) {
    get_led_partition(index).load.events_per_second = 130'000;
    get_keeper(index).load.loop_utilization = get_keeper(index).load.own_utilization = 0.6;
  }
  for (int index = 0; index < 2; ++index) add_story(110'000, 110'000).is_shard_count_pinned = true;
  for (int index = 0; index < 8; ++index) add_story(3000, 3000);
  EXPECT_THAT(plan_handoffs(1), IsEmpty());
}

TEST_F(OverloadPlannerTest, MovesTinyShardsOffTheKeeperOfALargeStorysIdOwner) {
  constexpr int kShardCount = 14;
  for (int index = 1; index < 100; ++index) {
    get_led_partition(index).load.events_per_second = 40'000;
    get_keeper(index).load.loop_utilization = get_keeper(index).load.own_utilization = 0.6;
  }
  StoryRecord& record = add_story(500, 500);
  for (int index = 0; index < 30; ++index) add_story(1500, 1500);
  EXPECT_THAT(plan_handoffs(0.95, 256, 15s), IsEmpty());

  std::vector<PartitionId> partitions(kShardCount);
  for (int index = 0; index < kShardCount; ++index) partitions[index] = get_led_partition(index).partition;
  record.shards = divide_shard({}, partitions);
  for (ShardDescriptor& shard : record.shards) shard.routes_by_writer = true;
  record.target_shard_count = kShardCount;
  get_led_partition().busiest_shards.front().shard = record.shards.front();
  for (int index = 1; index < kShardCount; ++index) {
    get_led_partition(index).busiest_shards.push_back({.story = record.story.id,
                                                       .shard = record.shards[index],
                                                       .load = {.events_per_second = 20'000},
                                                       .offered_events_per_second = 20'000});
  }
  EXPECT_THAT(plan_handoffs(0.95), IsEmpty());  // The load counts as rising for the first 10 s.
  const std::vector<HandoffIntent> handoffs = plan_handoffs(0.95, 256, 15s);
  EXPECT_THAT(handoffs, testing::Not(IsEmpty()));
  for (const HandoffIntent& handoff : handoffs) EXPECT_EQ(handoff.sources.front().hash_range, HashRange());
}

TEST_F(OverloadPlannerTest, AssumesTheEarlierLoadOfAPartitionDuringAChangeOfEpoch) {
  for (int index = 0; index < 100; ++index) {
    get_led_partition(index).load.events_per_second = 100'000;
    get_keeper(index).load.loop_utilization = get_keeper(index).load.own_utilization = 0.6;
  }
  repeat_reports(10s);
  const LoadModel before(get_view(), 1);
  PartitionLoad& report = get_led_partition();
  const auto estimate_change = [&] {
    return LoadModel(get_view(), 1).get_leader_utilization(report.partition) -
           before.get_leader_utilization(report.partition);
  };
  report.is_leader = false;  // The epoch is fenced.
  report.load = {};
  repeat_reports(750ms);
  EXPECT_NEAR(estimate_change(), 0, 0.01);
  report.is_leader = true;
  ++report.epoch.value;
  repeat_reports(750ms);
  EXPECT_NEAR(estimate_change(), 0, 0.01);
  repeat_reports(500ms);
  EXPECT_LT(estimate_change(), -0.2);
}

TEST_F(OverloadPlannerTest, MovesShardOffSlowKeeperThatIsNotBusy) {
  for (int index = 1; index < 100; ++index) get_led_partition(index).load.events_per_second = 5000;
  for (auto& [name, node] : get_view().nodes) node.load.loop_utilization = node.load.own_utilization = 0.2;
  add_story(5000, 5000);
  EXPECT_THAT(plan_handoffs(0.2), IsEmpty());
  get_led_partition().commit_latency = 50ms;
  EXPECT_THAT(plan_handoffs(0.2), SizeIs(1));
}

TEST_F(OverloadPlannerTest, TakesLeadershipFromSlowKeeperAndReturnsItLater) {
  get_keeper(0).load.stolen_share = 0.3;
  repeat_reports(5s);
  EXPECT_EQ(apply_plan(), 1U);
  EXPECT_FALSE(is_leader(0));
  get_keeper(0).load.stolen_share = 0.1;  // Too little to become slow, but enough to stay slow.
  repeat_reports(3min);
  EXPECT_EQ(apply_plan(), 0U);
  get_keeper(0).load.stolen_share = 0;
  repeat_reports(1min);
  EXPECT_EQ(apply_plan(), 0U);
  repeat_reports(2min);
  EXPECT_EQ(apply_plan(), 1U);
  EXPECT_TRUE(is_leader(0));
}

TEST_F(OverloadPlannerTest, KeeperIsNotSlowBecauseOfOneStallOrItsOwnLoad) {
  get_keeper(1).load.stolen_share = 0.3;
  get_keeper(1).load.own_utilization = 0.7;
  repeat_reports(20s);
  get_keeper(0).load.stolen_share = 1;
  get_led_partition().commit_latency = 1s;
  repeat_reports(1s);
  EXPECT_THAT(plan_changes(), IsEmpty());
}

TEST_F(OverloadPlannerTest, NoKeeperIsSlowIfAllLoseTime) {
  for (auto& [name, node] : get_view().nodes) node.load.stolen_share = 0.2;
  repeat_reports(20s);
  for (const auto& [name, node] : get_view().nodes) EXPECT_FALSE(node.is_slow());
}

}  // namespace
}  // namespace storylog
