// Claims whose steps are lost with the keepers' logs or the mergers' files.
#include <gtest/gtest-spi.h>

#include <list>

#include "schema/merger_messages.h"
#include "simulation/claim_fixture.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

MATCHER_P(FailsWith, code, "") { return !arg && arg.error().code == code; }

// The parameter is the story's shard count.
struct ClaimLossTest : ClaimTest, testing::WithParamInterface<uint32_t> {
  // The take is merged, so it survives.
  void SetUp() override {
    call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}});
    call_coordinator(ReshardStoryRequest{kStory, GetParam()});
    ASSERT_TRUE(take_claim(first, "first", {.lease = 1s, .payload = "configuration"})->won);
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

  // Sends the request with which a coordinator starts an acceptance.
  Result<EmptyReply> mark_segments_lost() {
    const StoryLayout layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
    std::optional<Result<EmptyReply>> reply;
    second.get_rpc_client().call(layout.mergers.at(0).address,
                                 AbandonLostSegmentsRequest{layout.story.id, layout.shards, simulator.get_time()}, 20s,
                                 [&](const Result<EmptyReply>& result) { reply = result; });
    simulator.run_until([&] { return reply.has_value(); });
    return reply.value();
  }

  // A loss starts the surviving lease again.
  void take_over_claim(Session& session) {
    ASSERT_FALSE(take_claim(session, "second")->won);
    simulator.run_for(1200ms);
    ASSERT_TRUE(take_claim(session, "second")->won);
  }

  void expect_take_to_lose(ClaimState expected_state) {
    const ClaimResult take = take_claim(start_session(), "second", {.timeout = 1min});
    ASSERT_TRUE(take) << take.error().message;
    EXPECT_FALSE(take->won);
    EXPECT_EQ(take->owner, "first");
    EXPECT_EQ(take->state, expected_state);
  }

  ClusterOperator cluster_operator{simulator, cluster};
};

TEST_P(ClaimLossTest, OwnerWithLostRenewalsDoesNotEvictTheNewOwner) {
  renew_claim(2, 0ms);
  lose_all_logs();
  take_over_claim(second);
  reconnect_owner();
  EXPECT_EQ(update_claim(first, ClaimAction::kFinish).error().code, ErrorCode::kLeaseLost);
  EXPECT_EQ(get_status().owner, "second");
}

TEST_P(ClaimLossTest, LostGenerationDoesNotRepeatAfterACallOfTheSurvivingOwner) {
  const uint64_t lost_generation = take_claim(second, "second", {.lease = 1s})->generation;
  lose_all_logs();
  ASSERT_TRUE(update_claim(start_session(), ClaimAction::kRelease));
  const ClaimResult take = take_claim(start_session(), "second");
  ASSERT_TRUE(take->won);
  EXPECT_GT(take->generation, lost_generation);
}

TEST_P(ClaimLossTest, LostFencePermitsNoEventAfterTheNextTake) {
  claim_id = "fenced";
  const auto append_events = [this](std::list<StoryWriter>& writers) {
    std::vector<std::optional<ErrorCode>> errors;
    for (StoryWriter& writer : writers) {
      writer.append_event({}, [&](const AppendResult& result) {
        errors.push_back(result ? std::nullopt : std::optional(result.error().code));
      });
    }
    EXPECT_TRUE(simulator.run_until([&] { return errors.size() == writers.size(); }));
    return errors;
  };
  const auto create_writers = [this](Session& session, const ClaimResult& take) {
    std::list<StoryWriter> writers;  // Each sends to one shard.
    const ClaimHolder holder{claim_id, take->owner, take->generation};
    while (writers.size() < 8)
      writers.emplace_back(session, kStory, StoryWriterOptions{.timeout = 1min, .claim = holder});
    return writers;
  };
  std::list<StoryWriter> former_writers = create_writers(first, take_claim(first, "first", {.lease = 1min}));
  ASSERT_THAT(append_events(former_writers), testing::Each(std::nullopt));
  lose_all_logs();
  const ClaimResult take = take_claim(start_session(), "second", {.lease = 1s});
  ASSERT_TRUE(take->won);

  const Timestamp start = simulator.get_time();
  std::list<StoryWriter> writers = create_writers(second, take);
  EXPECT_THAT(append_events(writers), testing::Each(std::nullopt));
  EXPECT_LT(simulator.get_time() - start, 1s);
  EXPECT_THAT(append_events(former_writers), testing::Each(testing::Ne(std::nullopt)));
  // The previous events had an unanswered attempt, on a connection from before the loss.
  EXPECT_THAT(append_events(former_writers), testing::Each(ErrorCode::kLeaseLost));
  EXPECT_LT(simulator.get_time() - start, 5s);  // Their revoked bound is later.
}

// See journal/bugs/replaced-writer-waits-for-revoked-bound.md.
TEST_P(ClaimLossTest, KnownIssueWriterOfALostClaimIsRefusedAtOnceWithoutALaterTake) {
  claim_id = "fenced";
  const ClaimResult take = take_claim(first, "first", {.lease = 1min});
  StoryWriter writer(first, kStory, {.timeout = 1min, .claim = ClaimHolder{claim_id, "first", take->generation}});
  const auto append_event = [&] {
    std::optional<AppendResult> result;
    writer.append_event({}, [&](const AppendResult& appended) { result = appended; });
    simulator.run_until([&] { return result.has_value(); });
    return result.value();
  };
  ASSERT_TRUE(append_event());
  lose_all_logs();
  const Timestamp start = simulator.get_time();
  ASSERT_FALSE(append_event());
  ASSERT_EQ(append_event().error().code, ErrorCode::kLeaseLost);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(simulator.get_time() - start, 5s), "5s");
}

TEST_P(ClaimLossTest, FencedWriterOfASurvivingClaimContinuesAfterALoss) {
  ASSERT_TRUE(update_claim(first, ClaimAction::kRenew, {.lease = 1min}));
  lose_merged_files();
  StoryWriter writer(first, kStory, {.timeout = 2s, .claim = ClaimHolder{claim_id, "first", 1}});
  for (const bool accepts_loss : {false, true}) {
    if (accepts_loss) call_coordinator(AcceptStoryLossRequest{kStory});
    std::optional<AppendResult> result;
    writer.append_event({}, [&](const AppendResult& appended) { result = appended; });
    simulator.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(result.value()) << result.value().error().message;
  }
}

TEST_P(ClaimLossTest, OwnerWithAbandonedSegmentsDoesNotEvictTheNewOwner) {
  renew_claim(2, 0ms);
  lose_merged_files();
  call_coordinator(AcceptStoryLossRequest{kStory});
  const ClaimResult take = take_claim(second, "second");
  ASSERT_TRUE(take) << take.error().message;
  ASSERT_TRUE(take->won);
  ASSERT_GT(take->generation, 1);
  const ClaimResult finish = update_claim(first, ClaimAction::kFinish);
  ASSERT_FALSE(finish);
  EXPECT_EQ(finish.error().code, ErrorCode::kLeaseLost);
  EXPECT_EQ(get_status().owner, "second");
}

TEST_P(ClaimLossTest, InterruptedAcceptanceRefusesClaimsUntilItIsRepeated) {
  renew_claim(2, 0ms);
  lose_merged_files();
  ASSERT_TRUE(mark_segments_lost());
  for (const uint32_t shard_count : {3, 1}) {
    ASSERT_THAT(take_claim(second, "second"), FailsWith(ErrorCode::kDataLoss));
    ASSERT_THAT(update_claim(first, ClaimAction::kFinish), FailsWith(ErrorCode::kDataLoss));
    call_coordinator(ReshardStoryRequest{kStory, shard_count});
  }
  append_event({.operation_id = "no-claim"});

  call_coordinator(AcceptStoryLossRequest{kStory});
  ASSERT_TRUE(take_claim(second, "second")->won);
  EXPECT_THAT(update_claim(first, ClaimAction::kFinish), FailsWith(ErrorCode::kLeaseLost));
}

TEST_P(ClaimLossTest, MergerAbandonsNoSegmentUnlessTheShardsKnow) {
  lose_merged_files();
  for (const char* merger : {"merger-0", "merger-1"}) {
    for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) simulator.get_network().cut_link(merger, keeper);
  }
  EXPECT_THAT(mark_segments_lost(), FailsWith(ErrorCode::kUnavailable));
}

TEST_P(ClaimLossTest, MergerAnnouncesALossAcrossACutLinkToTheLeader) {
  lose_merged_files();
  reconnect_owner();
  const PartitionId partition = call_coordinator(ResolveStoryRequest{kStory}).layout.shards.front().partition;
  for (const char* merger : {"merger-0", "merger-1"})
    simulator.get_network().cut_link(merger, first.find_route(partition)->keepers.front().name);
  const Result<EmptyReply> reply = mark_segments_lost();
  EXPECT_TRUE(reply) << reply.error().message;
}

TEST_P(ClaimLossTest, ClaimWithALostTakeAndASurvivingRenewalIsNotWonAgain) {
  lose_merged_files();
  ASSERT_TRUE(update_claim(first, ClaimAction::kRenew, {.lease = 10min}));
  call_coordinator(AcceptStoryLossRequest{kStory});
  for (int round = 0; round < 2; ++round, simulator.run_for(5s)) expect_take_to_lose(ClaimState::kHeld);
  ASSERT_TRUE(update_claim(first, ClaimAction::kFinish));
  expect_take_to_lose(ClaimState::kFinished);
}

TEST_P(ClaimLossTest, StatusWithALostTakeIsIncompleteUntilTheNextTake) {
  lose_merged_files();
  ASSERT_TRUE(update_claim(first, ClaimAction::kRenew, {.lease = 10min}));
  call_coordinator(AcceptStoryLossRequest{kStory});
  EXPECT_FALSE(get_status().complete);
  EXPECT_FALSE(list_claims(std::nullopt)->at(0).complete);
  EXPECT_FALSE(update_claim(second, ClaimAction::kRenew)->complete);

  ASSERT_TRUE(update_claim(second, ClaimAction::kRelease));
  EXPECT_TRUE(get_status().complete);
  EXPECT_TRUE(take_claim(second, "second")->complete);
  EXPECT_TRUE(get_status().complete);
}

TEST_P(ClaimLossTest, StatusWithAnIntactTakeIsCompleteAfterAnUpdateThatFollowsTheLoss) {
  renew_claim(2, 0ms);
  lose_all_logs();
  reconnect_owner();
  EXPECT_FALSE(get_status().complete);

  const ClaimResult renewal = update_claim(first, ClaimAction::kRenew, {.lease = 10min});
  ASSERT_TRUE(renewal) << renewal.error().message;
  EXPECT_TRUE(renewal->complete);
  EXPECT_EQ(get_status().state, ClaimState::kHeld);
  EXPECT_TRUE(get_status().complete);
}

TEST_P(ClaimLossTest, IdleShardsProtectALongClaimWhoseFinishSurvives) {
  renew_claim(30, 100ms);
  lose_merged_files();
  ASSERT_TRUE(update_claim(first, ClaimAction::kFinish));
  simulator.run_for(10s);  // The keepers trim the finish, so no later watermark reaches them.
  call_coordinator(AcceptStoryLossRequest{kStory});
  expect_take_to_lose(ClaimState::kFinished);
}

TEST_P(ClaimLossTest, FinishBetweenTwoLostRangesIsFound) {
  renew_claim(30, 100ms);
  lose_merged_files();
  renew_claim(30, 10ms);
  ASSERT_TRUE(update_claim(first, ClaimAction::kFinish));
  call_coordinator(AcceptStoryLossRequest{kStory});
  simulator.run_for(10min);
  append_event({});
  simulator.run_for(10s);
  lose_all_logs();
  expect_take_to_lose(ClaimState::kFinished);
}

TEST_P(ClaimLossTest, NewClaimSurvivesABrokenConnectionAfterALoss) {
  lose_merged_files();
  call_coordinator(AcceptStoryLossRequest{kStory});
  reconnect_owner();
  cut_replies();
  const ClaimResult take = run_operation(first, {kStory, {"new", "first"}}, [&] {
    simulator.run_for(100ms);
    simulator.get_network().reset_connections("agent-0");
    simulator.get_network().heal_all();
  });
  ASSERT_TRUE(take) << take.error().message;
  EXPECT_TRUE(take->won);
}

TEST_P(ClaimLossTest, ClaimsNeedNoMergerAfterAnAcceptanceWithoutALoss) {
  renew_claim(2, 0ms);
  simulator.run_for(5s);  // The keepers trim all steps.
  call_coordinator(AcceptStoryLossRequest{kStory});
  for (const char* name : {"merger-0", "merger-1"}) simulator.get_network().isolate_machine(name);
  const ClaimResult renewal = update_claim(first, ClaimAction::kRenew);
  EXPECT_TRUE(renewal) << renewal.error().message;
  const ClaimResult take = run_operation(second, {kStory, {"new", "second"}});
  EXPECT_TRUE(take) << take.error().message;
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

TEST_P(ClaimLossTest, PausedCallNoticesAnotherLoss) {
  lose_all_logs();
  reconnect_owner();
  auto& process = dynamic_cast<SimulatedProcess&>(first.get_runtime());
  const ClaimRequest request{kStory, {claim_id, "first", 1}, ClaimAction::kFinish, {.timeout = 5min}};
  const ClaimResult finish = run_operation(first, request, [&] {
    process.pause();
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(update_claim(second, ClaimAction::kRenew));
    lose_all_logs();
    take_over_claim(start_session());
    process.resume();
  });
  EXPECT_FALSE(finish);
  EXPECT_EQ(get_status().owner, "second");
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, ClaimLossTest, testing::Values(1, 2));

}  // namespace
}  // namespace storylog::simulation
