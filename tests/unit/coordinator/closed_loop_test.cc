#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "unit/coordinator/modeled_cluster.h"

namespace storylog {
namespace {

void start_normal_load(ModeledCluster& cluster) {
  cluster.run_for(5s);
  cluster.add_zipf_stories(1000, 300'000, 100ms);
}

// Moves the load to new stories, at 1.2 M events/s. Returns the hot story.
StoryId move_load_to_campaign(ModeledCluster& cluster, int seed) {
  cluster.scale_rates(0, 5s);
  cluster.add_zipf_stories(999, 1'000'000, 5s);
  return cluster.add_story(200'000, seed % 2 == 0 ? 2s : 5s);
}

// The cluster has carried 300,000 events/s for 15 s. The parameter is the seed.
class ClosedLoopTest : public testing::TestWithParam<int> {
 protected:
  ClosedLoopTest() {
    start_normal_load(cluster_);
    run_phase("normal load", 15s);
  }

  ModeledCluster::Statistics run_phase(std::string_view name, Duration duration) {
    const ModeledCluster::Statistics statistics = cluster_.run_for(duration);
    fmt::print("{:12} handoffs={} leader_moves={} max_delay_seconds={:.2f} delayed_share={:.4f} slow_share={:.4f}\n",
               name, statistics.handoff_count, statistics.leader_move_count, statistics.max_delay_seconds,
               statistics.delayed_event_count / statistics.event_count,
               statistics.slow_event_count / statistics.event_count);
    return statistics;
  }

  StoryId start_campaign() { return move_load_to_campaign(cluster_, GetParam()); }

  ModeledCluster cluster_{static_cast<uint64_t>(GetParam())};
};

TEST_P(ClosedLoopTest, SettlesAfterACampaignStartAndAfterAKeeperFailure) {
  const StoryId hot_story = start_campaign();
  EXPECT_LT(run_phase("ramp", 8s).max_delay_seconds, 3);
  run_phase("settling", 12s);

  const ModeledCluster::Statistics steady = run_phase("steady", 60s);
  EXPECT_LT(steady.handoff_count, 20U);
  EXPECT_LT(steady.slow_event_count, 0.005 * steady.event_count);
  EXPECT_LE(cluster_.count_shards(hot_story), 22U);

  cluster_.set_keeper_live(GetParam(), false);
  const ModeledCluster::Statistics failure = run_phase("failure", 10s);
  cluster_.set_keeper_live(GetParam(), true);
  EXPECT_LT(failure.handoff_count + run_phase("return", 10s).handoff_count, 20U);
  EXPECT_LT(failure.max_delay_seconds, 3);
}

// The share varies a hundredfold between seeds, so the limits apply to its distribution. See journal/zones.md.
TEST(ClosedLoopDistributionTest, DelaysFewEventsAfterACampaignStart) {
  constexpr int kSeedCount = 16;
  std::vector<double> shares;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    ModeledCluster cluster(seed);
    start_normal_load(cluster);
    cluster.run_for(15s);
    move_load_to_campaign(cluster, seed);
    cluster.run_for(8s);
    cluster.run_for(12s);
    const ModeledCluster::Statistics steady = cluster.run_for(60s);
    shares.push_back(steady.delayed_event_count / steady.event_count);
    fmt::print("seed={} delayed_share={:.4f}\n", seed, shares.back());
  }
  EXPECT_LT(std::reduce(shares.begin(), shares.end()) / kSeedCount, 0.011);
  EXPECT_LE(std::ranges::count_if(shares, [](double share) { return share >= 0.02; }), 2);
  EXPECT_LT(std::ranges::max(shares), 0.025);
}

TEST_P(ClosedLoopTest, MovesLittleWhileTheWholeClusterIsOverloaded) {
  const StoryId hot_story = start_campaign();
  cluster_.run_for(20s);
  cluster_.scale_rates(2, 2s);
  EXPECT_LT(run_phase("overload", 20s).handoff_count, 80U);
  EXPECT_LT(run_phase("saturated", 60s).handoff_count, 20U);
  EXPECT_LE(cluster_.count_shards(hot_story), 24U);
}

TEST_P(ClosedLoopTest, LeavesAStoryWithOneWriterWhole) {
  const StoryId story = cluster_.add_story(30'000, 1s, /*writer_count=*/1);
  run_phase("one writer", 15s);
  EXPECT_LT(run_phase("afterwards", 30s).handoff_count, 5U);
  EXPECT_EQ(cluster_.count_shards(story), 1U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClosedLoopTest, testing::Range(1, 5));

}  // namespace
}  // namespace storylog
