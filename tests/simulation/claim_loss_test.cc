// Claims whose steps are lost with the keepers' logs or the mergers' files.
#include <gtest/gtest-spi.h>

#include "client/read/shared_read_state.h"
#include "schema/merger_messages.h"
#include "simulation/claim_fixture.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

// The parameter is the story's shard count.
struct ClaimLossTest : ClaimTest, testing::WithParamInterface<uint32_t> {
  // The take is merged, so it survives.
  void SetUp() override {
    call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}});
    call_coordinator(ReshardStoryRequest{kStory, GetParam()});
    ASSERT_TRUE(take_claim(first, "first", {.lease = 1s})->won);
    simulator.run_for(10s);
  }

  void lose_all_logs() {
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
      cluster.get_host(name).machine.cut_power();
      cluster.get_host(name).machine.get_disk().wipe();
    }
    simulator.run_for(5s);
    ASSERT_TRUE(cluster_operator.reopen_partitions(2min));
    simulator.run_for(2s);
    cluster_operator.accept_story_loss(kStory);
    simulator.run_for(2s);
  }

  void lose_merged_files() {
    simulator.run_for(5s);  // The keepers trim all steps.
    for (const char* name : {"merger-0", "merger-1"}) {
      cluster.get_host(name).machine.cut_power();
      cluster.get_host(name).machine.get_disk().wipe();
    }
    simulator.run_for(10s);
  }

  // Otherwise the next call would have an unanswered attempt, and end with kOutcomeUnknown if it is refused.
  void reconnect_owner() {
    for (int index = 0; index < 8; ++index)
      ASSERT_TRUE(run_operation(first, {kStory, {std::to_string(index), "first"}}));
  }

  ClusterOperator cluster_operator{simulator, cluster};
};

TEST_P(ClaimLossTest, OwnerWithLostRenewalsDoesNotEvictTheNewOwner) {
  renew_claim(2, 0ms);
  lose_all_logs();
  ASSERT_TRUE(take_claim(second, "second")->won);
  reconnect_owner();
  EXPECT_EQ(update_claim(first, ClaimAction::kFinish).error().code, ErrorCode::kLeaseLost);
  EXPECT_EQ(get_status().owner, "second");
}

TEST_P(ClaimLossTest, OwnerWithAbandonedSegmentsDoesNotEvictTheNewOwner) {
  renew_claim(2, 0ms);
  lose_merged_files();
  call_coordinator(AcceptStoryLossRequest{kStory});
  const ClaimResult take = take_claim(second, "second");
  ASSERT_TRUE(take) << take.error().message;
  ASSERT_TRUE(take->won);
  ASSERT_EQ(take->generation, 1);
  const ClaimResult finish = update_claim(first, ClaimAction::kFinish);
  ASSERT_FALSE(finish);
  EXPECT_EQ(finish.error().code, ErrorCode::kLeaseLost);
  EXPECT_EQ(get_status().owner, "second");
}

// See journal/bug-cached-claim-after-abandoned-segments.md.
TEST_P(ClaimLossTest, KnownIssueFormerOwnerFinishesAfterAnInterruptedAcceptance) {
  renew_claim(2, 0ms);
  lose_merged_files();
  // The coordinator sends this request first, and may fail before it calls the shards.
  const StoryLayout layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
  second.get_rpc_client().call(layout.mergers.at(0).address, AbandonLostSegmentsRequest{layout.story.id}, 5s,
                               [](const Result<EmptyReply>& reply) { EXPECT_TRUE(reply); });
  simulator.run_for(5s);
  const ClaimResult take = take_claim(second, "second");
  const bool has_two_owners = take && take->won && update_claim(first, ClaimAction::kFinish);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_two_owners), "has_two_owners");
}

// See journal/bug-lost-take-with-surviving-steps.md.
TEST_P(ClaimLossTest, KnownIssueClaimWithLostTakeAndSurvivingRenewalIsWonAgain) {
  lose_merged_files();
  ASSERT_TRUE(update_claim(first, ClaimAction::kRenew, {.lease = 10min}));
  call_coordinator(AcceptStoryLossRequest{kStory});
  simulator.run_for(5s);
  const ClaimStatus status = get_status();
  ASSERT_EQ(status.state, ClaimState::kHeld);
  ASSERT_TRUE(status.complete);
  const ClaimResult take = take_claim(second, "second");
  ASSERT_TRUE(take) << take.error().message;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(take->won), "take->won");
}

TEST_P(ClaimLossTest, KnownIssueOwnerRenewsWithoutMergersAfterAnAcceptanceWithoutALoss) {
  renew_claim(2, 0ms);
  simulator.run_for(5s);  // The keepers trim all steps.
  call_coordinator(AcceptStoryLossRequest{kStory});
  for (const char* name : {"merger-0", "merger-1"}) simulator.get_network().isolate_machine(name);
  const ClaimResult renewal = update_claim(first, ClaimAction::kRenew);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(renewal), "renewal");
  ASSERT_FALSE(renewal);
  EXPECT_EQ(renewal.error().code, ErrorCode::kUnavailable) << renewal.error().message;
}

TEST_P(ClaimLossTest, OwnerContinuesAfterAnAcceptanceWithoutALoss) {
  for (const ClaimAction action : {ClaimAction::kRenew, ClaimAction::kFinish}) {
    call_coordinator(AcceptStoryLossRequest{kStory});
    const ClaimResult update = update_claim(first, action);
    EXPECT_TRUE(update) << update.error().message;
  }
}

TEST_P(ClaimLossTest, OwnerFinishesAfterALoss) {
  renew_claim(2, 0ms);
  lose_all_logs();
  reconnect_owner();
  const ClaimResult finish = update_claim(first, ClaimAction::kFinish);
  EXPECT_TRUE(finish) << finish.error().message;
}

TEST_P(ClaimLossTest, CallThatWasRefusedOnceNoticesAnotherLoss) {
  lose_all_logs();
  reconnect_owner();
  auto& process = dynamic_cast<SimulatedProcess&>(first.get_runtime());
  const auto get_cached_number = [&] {
    return first.get_read_state().claims.find_view(kStory, claim_id)->newest.value().number;
  };
  const ClaimRequest request{kStory, {claim_id, "first", 1}, ClaimAction::kFinish, {.timeout = 5min}};
  const ClaimResult finish = run_operation(first, request, [&] {
    // The step is sent at once, and refused because of the first loss.
    simulator.run_for(50us);
    process.pause();
    simulator.run_for(100ms);
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(update_claim(second, ClaimAction::kRenew));
    process.resume();
    // The search finds the renewals, which are then lost.
    ASSERT_TRUE(simulator.run_until([&] { return get_cached_number() == 2; }));
    process.pause();
    lose_all_logs();
    ASSERT_TRUE(take_claim(start_session(), "second")->won);
    process.resume();
  });
  EXPECT_FALSE(finish);
  EXPECT_EQ(get_status().owner, "second");
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, ClaimLossTest, testing::Values(1, 2));

}  // namespace
}  // namespace storylog::simulation
