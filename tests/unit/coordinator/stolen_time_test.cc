// The balancer on 81 modeled keepers whose hosts steal CPU time. See journal/slow-machines.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "unit/coordinator/modeled_cluster.h"

namespace storylog {
namespace {

constexpr int kKeeperCount = 81;
// The modeled keepers are slower than the real ones, and are then about as busy as those at 1.2 million events/s.
constexpr double kPeakRate = 750'000;

// The stolen time has the distribution and the autocorrelation of the noisier runs on real machines: a third of them
// lose over 0.4 cores at any time, and half of the variance is permanent.
class StolenTimeRun {
 public:
  explicit StolenTimeRun(uint64_t seed) : cluster_(seed, /*has_zones=*/true), random_(seed) {
    for (Host& host : hosts_) host = {draw_normal(), draw_normal()};
  }

  ModeledCluster& get_cluster() { return cluster_; }

  ModeledCluster::Statistics run_for(Duration duration) {
    return cluster_.run_for(duration, [this] { update_stolen_cores(); });
  }

 private:
  struct Host {
    double permanent_load = 0;
    double varying_load = 0;
  };

  double draw_normal() { return std::normal_distribution()(random_); }

  void update_stolen_cores() {
    constexpr double kCorrelation = 0.92;  // After one second.
    for (int index = 0; index < kKeeperCount; ++index) {
      Host& host = hosts_.at(index);
      host.varying_load = kCorrelation * host.varying_load + std::sqrt(1 - kCorrelation * kCorrelation) * draw_normal();
      cluster_.set_stolen_cores(index, std::clamp(0.12 + 0.42 * (host.permanent_load + host.varying_load), 0.06, 1.3));
    }
  }

  ModeledCluster cluster_;
  std::mt19937_64 random_;
  std::array<Host, kKeeperCount> hosts_;
};

TEST(StolenTimeTest, ShardsLeaveTheMachinesThatLoseCpuTimeAndNoReplicaMoves) {
  constexpr int kSeedCount = 5;
  double late_share = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    StolenTimeRun run(seed);
    run.run_for(10s);
    run.get_cluster().add_zipf_stories(999, kPeakRate * 5 / 6, 5s);
    const StoryId hot_story = run.get_cluster().add_story(kPeakRate / 6, 5s);
    run.run_for(20s);
    const ModeledCluster::Statistics steady = run.run_for(40s);
    late_share += steady.late_event_count / steady.event_count / kSeedCount;
    fmt::print("seed={} late_share={:.3f} handoffs={} leader_moves={} hot_shards={}\n", seed,
               steady.late_event_count / steady.event_count, steady.handoff_count, steady.leader_move_count,
               run.get_cluster().count_shards(hot_story));
    EXPECT_EQ(steady.replica_move_count, 0U);
    EXPECT_LT(steady.handoff_count, 100U);
    EXPECT_LE(run.get_cluster().count_shards(hot_story), 20U);
  }
  EXPECT_LT(late_share, 0.15);  // It is 0.24 if such moves have the rate limit of the others.
}

// Returns the number of events that keeper 40 leads from 20 to 40 s after its host began to steal 0.8 cores. The hosts
// of `earlier_slow_count` other keepers steal 0.3 cores from the start, which `slow_event_count` does not include.
double count_events_of_a_later_slow_keeper(int earlier_slow_count) {
  ModeledCluster cluster(1, /*has_zones=*/true);
  for (int index = 0; index < kKeeperCount; ++index)
    cluster.set_stolen_cores(index, index < earlier_slow_count ? 0.3 : 0);
  cluster.run_for(20s);
  cluster.add_zipf_stories(999, 300'000, 5s);
  cluster.run_for(10s);
  cluster.set_stolen_cores(40, 0.8);
  cluster.run_for(20s);
  return cluster.run_for(20s).slow_event_count;
}

// See journal/bugs/sudden-load-and-slow-keepers.md.
TEST(StolenTimeTest, KnownIssueStoriesLeaveAKeeperThatBecomesSlowAfterOthers) {
  ASSERT_EQ(count_events_of_a_later_slow_keeper(0), 0);
  const double slow_event_count = count_events_of_a_later_slow_keeper(12);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(slow_event_count, 0), "slow_event_count");
}

}  // namespace
}  // namespace storylog
