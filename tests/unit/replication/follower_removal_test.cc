// The removal of a failed follower from the active epoch.
#include "core/coverage.h"
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

// Idle entries are 40 ms apart.
constexpr int64_t kMaxCommitGapMs = 50;

class FollowerRemovalTest : public PartitionFixture {
 protected:
  size_t count_members() { return get_active_epoch(get_record()).members.size(); }
  bool wait_until_removed() {
    return simulator_.run_until([&] { return count_members() == 2; }, 10s);
  }
  bool wait_until_excluded() {
    const auto get_count = [] { return get_coverage_counts().at("replication.follower_excluded"); };
    return simulator_.run_until([&, count = get_count()] { return get_count() > count; }, 10s);
  }

  // Keeper 2 stops while it has committed entries that `lagging_index` has not synced.
  void expect_removal_to_wait_for(size_t lagging_index) {
    const Epoch epoch = get_record().last_claimed_epoch;
    get_machine(lagging_index).get_disk().get_faults().is_hung = true;
    ASSERT_TRUE(simulator_.run_until([&, size = applied_log_.size()] { return applied_log_.size() > size + 1; }));
    get_keeper(2).get_service().prepare_shutdown([] {});
    ASSERT_TRUE(wait_until_excluded());
    simulator_.run_for(50ms);
    EXPECT_EQ(count_members(), 3);
    get_machine(lagging_index).get_disk().get_faults().is_hung = false;
    EXPECT_TRUE(wait_until_removed());
    EXPECT_EQ(get_record().last_claimed_epoch, epoch);
  }
};

TEST_F(FollowerRemovalTest, KeepsTheEpochAndUpdatesTheRoute) {
  const Epoch epoch = get_record().last_claimed_epoch;
  get_machine(1).cut_power();
  EXPECT_LT(measure_freeze(3s) / 1ms, kMaxCommitGapMs);
  EXPECT_EQ(get_record().last_claimed_epoch, epoch);
  for (const size_t index : {0, 2}) EXPECT_EQ(get_keeper(index).get_announced_route().member_count, 2);
}

TEST_F(FollowerRemovalTest, StoppingFollowerLeavesWithoutAFreeze) {
  simulator_.get_metadata().get_faults().transaction_delay = 300ms;
  bool is_stopped = false;
  get_keeper(2).get_service().prepare_shutdown([&] { is_stopped = true; });
  EXPECT_LT(measure_freeze(1200ms) / 1ms, kMaxCommitGapMs);
  EXPECT_TRUE(is_stopped);
}

TEST_F(FollowerRemovalTest, RemainingFollowerTakesOverAlthoughTheLeaderNeverAnnouncedTheRemoval) {
  get_machine(2).cut_power();
  ASSERT_TRUE(wait_until_removed());
  get_machine(0).cut_power();
  EXPECT_LT(measure_freeze(3s) / 1ms, 1000);
  EXPECT_TRUE(get_keeper(1).is_leading());
}

TEST_F(FollowerRemovalTest, RemainingMembersRestartWithoutTheRemovedOne) {
  get_machine(2).cut_power();
  ASSERT_TRUE(wait_until_removed());
  wipe_keeper(0);
  get_machine(1).cut_power();
  for (const size_t index : {0, 1}) start_keeper(index);
  EXPECT_LT(measure_freeze(5s) / 1ms, 1500);
}

TEST_F(FollowerRemovalTest, RemovedFollowerRejoins) {
  get_process(2).pause();
  ASSERT_TRUE(wait_until_removed());
  get_process(2).resume();
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FollowerRemovalTest, FollowerThatReturnsDuringAnOutageOfTheStoreStillCounts) {
  simulator_.get_metadata().get_faults().is_stalled = true;
  get_process(2).pause();
  simulator_.run_for(5s);
  get_process(2).resume();
  simulator_.run_for(1s);
  get_machine(1).cut_power();
  EXPECT_LT(measure_freeze(5s) / 1ms, kMaxCommitGapMs);
}

TEST_F(FollowerRemovalTest, FollowerDoesNotCountWhileItsRemovalMayCommit) {
  simulator_.get_metadata().get_faults().transaction_delay = 1s;
  get_process(2).pause();
  ASSERT_TRUE(wait_until_excluded());
  simulator_.run_for(100ms);
  get_process(2).resume();
  simulator_.run_for(200ms);
  get_process(1).pause();
  simulator_.run_for(10ms);
  EXPECT_EQ(measure_freeze(600ms), 600ms);
  EXPECT_TRUE(wait_until_removed());
}

TEST_F(FollowerRemovalTest, WaitsForTheOtherFollowersSync) { expect_removal_to_wait_for(1); }

// Keeper 1 needs many seconds to receive entries that keepers 0 and 2 have committed.
struct BacklogRemovalTest : FollowerRemovalTest {
  void create_backlog(size_t bytes_per_second, Duration duration) {
    simulator_.get_network().set_link_faults(get_name(1), {.bytes_per_second = 2'500'000});
    get_keeper(0).set_padding_bytes_per_second(bytes_per_second);
    simulator_.run_for(duration);
    get_keeper(0).set_padding_bytes_per_second(0);
    simulator_.run_for(100ms);
  }
};

TEST_F(BacklogRemovalTest, CommitsDoNotWaitForTheBacklogAfterAFailure) {
  create_backlog(20'000'000, 4s);
  get_machine(2).cut_power();
  EXPECT_LT(measure_freeze(40s) / 1ms, 8000);
}

TEST_F(BacklogRemovalTest, CommitsDoNotWaitForTheBacklogAfterAnExclusion) {
  create_backlog(20'000'000, 1500ms);
  get_keeper(2).get_service().prepare_shutdown([] {});
  ASSERT_TRUE(wait_until_excluded());
  EXPECT_LT(measure_freeze(20s) / 1ms, 8000);
}

TEST_F(FollowerRemovalTest, KeepsTheEpochIfTheOtherFollowerIsSlightlyBehind) {
  const Epoch epoch = get_record().last_claimed_epoch;
  get_machine(1).get_disk().get_faults().job_latency = {40ms, 50ms};
  simulator_.run_for(2s);
  get_machine(2).cut_power();
  ASSERT_TRUE(wait_until_removed());
  EXPECT_EQ(get_record().last_claimed_epoch, epoch);
}

TEST_F(FollowerRemovalTest, SurvivesAConcurrentChangeByTheBalancer) {
  simulator_.get_metadata().get_faults().transaction_delay = 300ms;
  get_machine(2).cut_power();
  ASSERT_TRUE(wait_until_excluded());
  simulator_.run_for(100ms);
  write_record(get_record());
  EXPECT_LT(measure_freeze(550ms) / 1ms, kMaxCommitGapMs);
  EXPECT_EQ(count_members(), 2);
}

// A leader hands over once its sync has stalled for failover_timeout.
struct LongTimeoutRemovalTest : FollowerRemovalTest {
  LongTimeoutRemovalTest() { options_.failover_timeout = 1s; }
};

TEST_F(LongTimeoutRemovalTest, WaitsForTheLeadersSync) { expect_removal_to_wait_for(0); }

}  // namespace
}  // namespace storylog
