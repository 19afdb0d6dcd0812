// Disks whose syncs take longer than the follower timeout.
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

// The parameter is the keeper with the slow disk. Keeper 0 leads at first.
class SlowDiskTest : public PartitionFixture, public testing::WithParamInterface<size_t> {
 protected:
  void slow_down_disk() { get_machine(GetParam()).get_disk().get_faults().job_latency = {2200ms, 2300ms}; }

  void expect_commits_in_one_epoch() {
    EXPECT_LT(measure_freeze(60s), 30s);
    const Epoch epoch = get_record().last_claimed_epoch;
    EXPECT_LT(measure_freeze(60s), 6s);
    EXPECT_EQ(get_record().last_claimed_epoch, epoch);
  }
};

TEST_P(SlowDiskTest, OneOfTheLastTwoKeepersBecomesSlow) {
  for (const size_t index : {2, 3}) get_machine(index).kill_processes();
  simulator_.run_for(5s);
  slow_down_disk();
  expect_commits_in_one_epoch();
}

TEST_P(SlowDiskTest, SlowKeeperBecomesNeeded) {
  get_machine(3).kill_processes();
  slow_down_disk();
  simulator_.run_for(10s);
  get_machine(2).kill_processes();
  expect_commits_in_one_epoch();
}

TEST_P(SlowDiskTest, ReturningKeeperEndsTheDelay) {
  for (const size_t index : {2, 3}) get_machine(index).kill_processes();
  slow_down_disk();
  simulator_.run_for(30s);
  start_keeper(2);
  simulator_.run_for(15s);
  EXPECT_LT(measure_freeze(10s), 500ms);
}

TEST_P(SlowDiskTest, ReturningKeeperEndsAnAttemptOfTheSlowOne) {
  get_machine(3).kill_processes();
  get_machine(GetParam()).get_disk().get_faults().job_latency = {8000ms, 8100ms};
  Duration max_freeze{};
  for (const Duration downtime : {4s, 8s, 12s, 16s}) {
    simulator_.run_for(60s);
    get_machine(2).kill_processes();
    simulator_.run_for(downtime);
    start_keeper(2);
    max_freeze = std::max(max_freeze, measure_freeze(60s));
  }
  EXPECT_LT(max_freeze / 1ms, 5000);
}

INSTANTIATE_TEST_SUITE_P(Keepers, SlowDiskTest, testing::Values(0, 1));

}  // namespace
}  // namespace storylog
