// A claim whose lease is paused outlasts its story's retention, whatever else happens before a leader loads it.
#include <gtest/gtest-spi.h>

#include <array>
#include <random>

#include "schema/keeper_control_messages.h"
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

TEST_F(ClaimRetentionTest, ManyClaimsEndAroundARunningLease) {
  constexpr int kClaimCount = 1200;
  constexpr int kRunningIndex = 700;
  call_coordinator(SetRetentionRequest{kPath, 1h});
  for (int index = 0; index < kClaimCount; ++index) {
    ASSERT_THAT(run_call({.claim_id = std::to_string(index), .lease = index == kRunningIndex ? 10min : 1s}),
                HasVerdict(kApplied));
  }
  simulator.run_for(5s);
  call_coordinator(SetRetentionRequest{kPath, 3s});
  for (int leader_index = 0; leader_index < 2; ++leader_index) {
    simulator.run_for(5s);
    EXPECT_THAT(run_call({.claim_id = std::to_string(kRunningIndex), .owner = "second"}), HasVerdict(kTaken));
    for (const int index : {0, kRunningIndex - 1, kRunningIndex + 1, kClaimCount - 1})
      EXPECT_THAT(run_call({.action = kRenew, .claim_id = std::to_string(index)}), HasClaimError(ErrorCode::kLeaseLost))
          << index;
    kill_leader();
  }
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

struct ClaimLossRetentionTest : ClaimRetentionTest {
  void wipe_keepers() {
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
      cluster.get_host(name).machine.cut_power();
      cluster.get_host(name).machine.get_disk().wipe();
    }
    simulator.run_for(5s);
    ASSERT_TRUE(ClusterOperator(simulator, cluster).reopen_partitions(2min));
  }

  // Also true of an event that has expired, until the mergers delete it.
  bool is_stored(Timestamp timestamp) {
    RangeReader reader(session, layout.story, {.start = timestamp, .end = timestamp + 1ns});
    const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
    EXPECT_TRUE(batch || batch.error().code == ErrorCode::kExpired);
    return batch.has_value();
  }
};

TEST_F(ClaimLossRetentionTest, ClaimSurvivesUntilALossIsAccepted) {
  wipe_keepers();
  ASSERT_EQ(list_claims().claims.size(), 1);  // The take has survived the loss.
  simulator.run_for(1min);
  ASSERT_THAT(run_call({.owner = "second"}), HasClaimError(ErrorCode::kDataLoss));
  const ListClaimsReply listing = list_claims();
  ASSERT_EQ(listing.claims.size(), 1);
  EXPECT_EQ(listing.claims[0].state, ClaimState::kHeld);
  EXPECT_GT(listing.lost_through, listing.claims[0].record.updated_at);  // The lost range has expired too.
  call_coordinator(AcceptStoryLossRequest{kPath});
  expect_claim_is_held();
}

TEST_F(ClaimLossRetentionTest, ClaimSurvivesASplitAndFailoversBeforeALossIsAccepted) {
  wipe_keepers();
  simulator.run_for(1min);
  reshard_story(3);
  kill_leader();
  simulator.run_for(1min);
  call_coordinator(AcceptStoryLossRequest{kPath});
  // From here on, a merger's request for the claim floor may start the lease of 15 s.
  simulator.run_for(7s);
  kill_leader();
  simulator.run_for(7s);
  expect_claim_is_held();
}

TEST_F(ClaimLossRetentionTest, ClaimSurvivesASecondLoss) {
  for (int round = 0; round < 2; ++round) {
    wipe_keepers();
    simulator.run_for(1min);
  }
  call_coordinator(AcceptStoryLossRequest{kPath});
  expect_claim_is_held();
}

TEST_F(ClaimLossRetentionTest, ClaimSurvivesAnOutageOfTheMergersAfterALossIsAccepted) {
  wipe_keepers();
  call_coordinator(AcceptStoryLossRequest{kPath});
  isolate_mergers();
  ASSERT_THAT(run_call({.action = kRenew}, 50s), HasClaimError(ErrorCode::kUnavailable));
  simulator.get_network().heal_all();
  expect_claim_is_held();
}

TEST_F(ClaimLossRetentionTest, FullLoadSkipsDeletedEvents) {
  const Timestamp taken_at = list_claims().claims.at(0).record.taken_at;
  while (is_stored(taken_at)) {
    simulator.run_for(5s);
    ASSERT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  }
  simulator.run_for(3s);
  wipe_keepers();
  simulator.run_for(1min);
  call_coordinator(AcceptStoryLossRequest{kPath});
  expect_claim_is_held();
}

TEST_F(ClaimLossRetentionTest, AbandonedClaimEndsAfterALossIsAccepted) {
  const Timestamp taken_at = list_claims().claims.at(0).record.taken_at;
  wipe_keepers();
  simulator.run_for(1min);
  ASSERT_TRUE(is_stored(taken_at));
  call_coordinator(AcceptStoryLossRequest{kPath});
  simulator.run_for(3min);
  EXPECT_FALSE(is_stored(taken_at));
  EXPECT_THAT(list_claims().claims, testing::IsEmpty());
}

TEST_F(ClaimLossRetentionTest, UnacceptedLossKeepsNoExpiredFilesWithoutAPausedLease) {
  ASSERT_THAT(run_call({.action = kRelease}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.claim_id = "unleased"}), HasVerdict(kApplied));
  simulator.run_for(3s);
  wipe_keepers();
  simulator.run_for(1min);
  const Timestamp appended_at = append_event({});
  simulator.run_for(1min);
  EXPECT_FALSE(is_stored(appended_at));
  EXPECT_THAT(list_claims().claims, testing::IsEmpty());
}

TEST_F(ClaimLossRetentionTest, UnacceptedLossKeepsNoExpiredFilesBeforeThePausedLease) {
  const Timestamp taken_at = list_claims().claims.at(0).record.taken_at;
  const ChangeClaimReply renewal = run_call({.action = kRenew});
  simulator.run_for(3s);
  wipe_keepers();
  simulator.run_for(2min);
  EXPECT_FALSE(is_stored(taken_at));
  EXPECT_TRUE(is_stored(renewal.claim.value().record.updated_at));
}

TEST_F(ClaimLossRetentionTest, FullLoadDoesNotReviveAnEndedClaim) {
  const Timestamp taken_at = list_claims().claims.at(0).record.taken_at;
  while (!list_claims().claims.empty()) simulator.run_for(100ms);
  const AcceptShardLossRequest request{get_shard().partition, get_shard().id, {}, /*may_have_lost_range=*/true};
  ASSERT_TRUE(wait_for_result<ControlReply>(
      [&](auto callback) { session.call_leader(request.partition, request, 10s, callback); }));
  EXPECT_THAT(list_claims().claims, testing::IsEmpty());
  EXPECT_TRUE(is_stored(taken_at));
}

// Only the lost log had the cutoff that ended the claim.
TEST_F(ClaimLossRetentionTest, KnownIssueLossOfTheLogRevivesNoEndedClaim) {
  while (!list_claims().claims.empty()) simulator.run_for(100ms);
  wipe_keepers();
  call_coordinator(AcceptStoryLossRequest{kPath});
  const ListClaimsReply listing = list_claims();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(listing.claims, testing::IsEmpty()), "is empty");
}

TEST_F(ClaimRetentionTest, KnownIssueFinishedClaimIsNotWonAfterItsEventsHaveExpired) {
  ASSERT_THAT(run_call({.action = kFinish}), HasVerdict(kApplied));
  simulator.run_for(3min);
  const ChangeClaimReply take = run_call({.owner = "second"});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(take, HasVerdict(kTaken)), "take");
}

// The parameter is the seed of the faults.
struct ClaimLossSequenceTest : ClaimLossRetentionTest, testing::WithParamInterface<int> {
  void inject_fault(int index) {
    const auto cut_power = [&](const char* name) { cluster.get_host(name).machine.cut_power(); };
    const std::vector<Task> faults = {
        [&] { wipe_keepers(); },
        [&] { kill_leader(); },
        [&] { reshard_story(1 + index % 3); },
        [&] { list_claims(); },
        [&] { cut_power("coordinator-0"); },
        [&] {
          std::ranges::for_each(std::array{"merger-0", "merger-1"}, cut_power);
        },
        [&] {
          call_coordinator(SetRetentionRequest{kPath, 16s + 1s * (index % 40)});
        },
        [&] { append_event({}); },
        [&] {
          isolate_mergers();
          simulator.run_for(30s);
          simulator.get_network().heal_all();
        },
    };
    faults[index % faults.size()]();
  }
};

TEST_P(ClaimLossSequenceTest, OnlyThePausedLeaseOutlastsTheRetention) {
  ASSERT_THAT(run_call({.claim_id = "released", .lease = 15s}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.action = kRelease, .claim_id = "released"}), HasVerdict(kApplied));
  simulator.run_for(3s);
  wipe_keepers();
  std::mt19937 generator(GetParam());
  for (int step = 0; step < 8; ++step) {
    inject_fault(static_cast<int>(generator() % 3600));
    simulator.run_for(5s + 1s * (generator() % 30));
  }
  call_coordinator(AcceptStoryLossRequest{kPath});
  simulator.run_for(1ms * (generator() % 50));
  if (generator() % 2 == 0) kill_leader();
  expect_claim_is_held();
  EXPECT_THAT(run_call({.claim_id = "released", .owner = "second", .lease = 15s}, 30s), HasVerdict(kApplied));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimLossSequenceTest, testing::Range(0, 4));

}  // namespace
}  // namespace storylog::simulation
