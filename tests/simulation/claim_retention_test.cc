// A claim whose lease is paused outlasts its story's retention, whatever else happens before a leader loads it.
#include <gtest/gtest-spi.h>

#include "simulation/claim_leader_fixture.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

using enum ClaimAction;
using enum ClaimVerdict;

struct ClaimRetentionTest : ClaimLeaderFixture {
  void SetUp() override {
    create_story({.retention = 20s});
    ASSERT_THAT(run_call({.lease = 15s}), HasVerdict(kApplied));
    simulator.run_for(8s);
  }

  // Returns once the cutoff has passed the take, which the new leader has been unable to load.
  void block_load_beyond_retention() {
    isolate_mergers();
    kill_leader();
    ASSERT_THAT(run_call({.action = kRenew}, 35s), HasClaimError(ErrorCode::kUnavailable));
  }

  void expect_claim_is_held() {
    EXPECT_THAT(run_call({.owner = "second"}, 30s), HasVerdict(kTaken));
    EXPECT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  }
};

TEST_F(ClaimRetentionTest, ClaimSurvivesAnExtensionOfTheRetentionBeforeItsLoad) {
  block_load_beyond_retention();
  call_coordinator(SetRetentionRequest{kPath, 1h});
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

TEST_F(ClaimRetentionTest, ClaimSurvivesTheRemovalOfTheRetentionBeforeItsLoad) {
  block_load_beyond_retention();
  call_coordinator(SetRetentionRequest{kPath, 0s});
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

TEST_F(ClaimRetentionTest, ClaimSurvivesASplitBeforeItsLoad) {
  block_load_beyond_retention();
  reshard_story(3);
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

TEST_F(ClaimRetentionTest, ClaimSurvivesAJoinDuringTheOutage) {
  reshard_story(3);
  block_load_beyond_retention();
  reshard_story(1);
  ASSERT_THAT(run_call({.action = kRenew}, 35s), HasClaimError(ErrorCode::kUnavailable));
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

TEST_F(ClaimRetentionTest, ClaimSurvivesARestartOfAllKeepersBeforeItsLoad) {
  block_load_beyond_retention();
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) cluster.get_host(name).machine.cut_power();
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

TEST_F(ClaimRetentionTest, ClaimSurvivesAFailoverRightAfterItsLoad) {
  block_load_beyond_retention();
  simulator.get_network().heal_all();
  list_claims();
  kill_leader();
  expect_claim_is_held();
}

TEST_F(ClaimRetentionTest, ClaimSurvivesARestartOfTheMergers) {
  block_load_beyond_retention();
  for (const char* name : {"merger-0", "merger-1"}) cluster.get_host(name).machine.cut_power();
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

// See journal/bugs/full-load-ends-paused-lease.md.
TEST_F(ClaimRetentionTest, KnownIssueClaimSurvivesUntilALossIsAccepted) {
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    cluster.get_host(name).machine.cut_power();
    cluster.get_host(name).machine.get_disk().wipe();
  }
  simulator.run_for(5s);
  ASSERT_TRUE(ClusterOperator(simulator, cluster).reopen_partitions(2min));
  ASSERT_EQ(list_claims().claims.size(), 1);  // The take has survived the loss.
  simulator.run_for(1min);
  ASSERT_THAT(run_call({.owner = "second"}), HasClaimError(ErrorCode::kDataLoss));
  call_coordinator(AcceptStoryLossRequest{kPath});
  const ChangeClaimReply take = run_call({.owner = "second"});
  ASSERT_FALSE(take.rejection || take.error);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(take.verdict, kTaken), "take.verdict");
}

}  // namespace
}  // namespace storylog::simulation
