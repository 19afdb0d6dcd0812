// How soon a failed leader is replaced, and that a leader on an unsteady machine is not.
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class FailureDetectorTest : public PartitionFixture, public testing::WithParamInterface<int> {
 protected:
  FailureDetectorTest() : PartitionFixture(GetParam()) {}

  // A new keeper starts with the longest timeout.
  void wait_until_steady() { simulator_.run_for(30s + simulator_.get_random().draw_duration({0ms, 100ms})); }

  void pause_leader(Duration duration) {
    get_process(0).pause();
    simulator_.run_for(duration);
    get_process(0).resume();
  }

  uint64_t get_claim_count() { return get_record().last_claimed_epoch.value; }
};

TEST_P(FailureDetectorTest, ReplacesAKilledLeaderAtOnce) {
  simulator_.run_for(1s);
  get_process(0).kill();
  EXPECT_LT(measure_freeze(1s) / 1ms, 45);
}

TEST_P(FailureDetectorTest, ReplacesAPausedLeaderAfterTheSilenceTimeout) {
  wait_until_steady();
  get_process(0).pause();
  EXPECT_LT(measure_freeze(1s) / 1ms, 110);
}

TEST_P(FailureDetectorTest, ReplacesAPausedLeaderOfANewSteadyCluster) {
  simulator_.run_for(7s);
  get_process(0).pause();
  EXPECT_LT(measure_freeze(1s) / 1ms, 110);
}

TEST_P(FailureDetectorTest, ReplacesALeaderWithoutPowerAfterTheSilenceTimeout) {
  wait_until_steady();
  get_machine(0).cut_power();
  EXPECT_LT(measure_freeze(1s) / 1ms, 110);
}

TEST_P(FailureDetectorTest, KeepsALeaderWhoseConnectionsAreReset) {
  wait_until_steady();
  const uint64_t claim_count = get_claim_count();
  for (int round = 0; round < 20; ++round) {
    simulator_.get_network().reset_connections(get_name(0));
    simulator_.run_for(simulator_.get_random().draw_duration({200ms, 1s}));
  }
  EXPECT_EQ(get_claim_count(), claim_count);
}

TEST_P(FailureDetectorTest, KeepsALeaderThatIsOftenPausedFromItsStart) {
  const uint64_t claim_count = get_claim_count();
  for (int round = 0; round < 200; ++round) {
    pause_leader(simulator_.get_random().draw_duration({0ms, 140ms}));
    simulator_.run_for(simulator_.get_random().draw_duration({100ms, 2s}));
  }
  EXPECT_EQ(get_claim_count(), claim_count);
}

TEST_P(FailureDetectorTest, ExpectsALongPauseAfterRecurringShortOnes) {
  wait_until_steady();
  const uint64_t claim_count = get_claim_count();
  for (int round = 0; round < 12; ++round) {
    pause_leader(32ms);
    simulator_.run_for(simulator_.get_random().draw_duration({2s, 3s}));
  }
  simulator_.run_for(20s);
  pause_leader(110ms);
  simulator_.run_for(5s);
  EXPECT_EQ(get_claim_count(), claim_count);
}

TEST_P(FailureDetectorTest, ForgetsASingleShortPause) {
  wait_until_steady();
  pause_leader(30ms);
  wait_until_steady();
  get_process(0).pause();
  EXPECT_LT(measure_freeze(1s) / 1ms, 110);
}

TEST_P(FailureDetectorTest, LearnsFromANeedlessFailover) {
  wait_until_steady();
  for (int round = 0; round < 3; ++round) {
    pause_leader(130ms);
    simulator_.run_for(15s);
    ASSERT_TRUE(wait_until_stable());
  }
  const uint64_t claim_count = get_claim_count();
  for (int round = 0; round < 20; ++round) {
    pause_leader(130ms);
    simulator_.run_for(15s);
  }
  EXPECT_EQ(get_claim_count(), claim_count);
}

TEST_P(FailureDetectorTest, KeepsALeaderThatAnswersWhileAllDisksStall) {
  wait_until_steady();
  const uint64_t claim_count = get_claim_count();
  for (size_t index = 0; index < kKeeperCount; ++index) get_machine(index).get_disk().get_faults().is_hung = true;
  simulator_.run_for(120ms);
  for (size_t index = 0; index < kKeeperCount; ++index) get_machine(index).get_disk().get_faults().is_hung = false;
  simulator_.run_for(5s);
  EXPECT_EQ(get_claim_count(), claim_count);
}

TEST_P(FailureDetectorTest, KeepsALeaderThatItsHypervisorStopsForLongerThanTheFailoverTimeout) {
  wait_until_steady();
  get_keeper(0).set_stolen_cpu_share(0.4);
  const uint64_t claim_count = get_claim_count();
  for (int round = 0; round < 20; ++round) {
    simulator_.run_for(simulator_.get_random().draw_duration({200ms, 2s}));
    pause_leader(simulator_.get_random().draw_duration({200ms, 400ms}));
  }
  simulator_.run_for(1s);
  EXPECT_EQ(get_claim_count(), claim_count);
  get_process(0).pause();
  EXPECT_LT(measure_freeze(2s) / 1ms, 550);
}

TEST_P(FailureDetectorTest, ReplacesAKilledLeaderAtOnceDespiteStolenTime) {
  get_keeper(0).set_stolen_cpu_share(0.6);
  simulator_.run_for(1s);
  get_process(0).kill();
  EXPECT_LT(measure_freeze(1s) / 1ms, 45);
}

TEST_P(FailureDetectorTest, FollowersThatLoseCpuTimeWaitAtMostForTheFailoverTimeout) {
  get_keeper(1).set_stolen_cpu_share(0.6);
  get_keeper(2).set_stolen_cpu_share(0.6);
  wait_until_steady();
  get_process(0).pause();
  EXPECT_LT(measure_freeze(1s) / 1ms, 240);
}

TEST_P(FailureDetectorTest, ForgetsStolenTime) {
  get_keeper(0).set_stolen_cpu_share(0.6);
  simulator_.run_for(5s);
  get_keeper(0).set_stolen_cpu_share(0);
  simulator_.run_for(15s);
  wait_until_steady();
  get_process(0).pause();
  EXPECT_LT(measure_freeze(1s) / 1ms, 110);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailureDetectorTest, testing::Range(1, 13));

}  // namespace
}  // namespace storylog
