// Claims, leases and conditions on a simulated cluster.
#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

TEST_F(ClaimTest, LoserLearnsTheOwner) {
  const std::string owner = R"(agent "17" \ é)";
  const Claim winner = *take_claim(first, owner);
  const Claim loser = *take_claim(second, "agent-18");
  EXPECT_TRUE(winner.won);
  EXPECT_FALSE(loser.won);
  EXPECT_EQ(loser.owner, owner);
  EXPECT_EQ(loser.timestamp, winner.timestamp);
}

TEST_F(ClaimTest, WinsOnceEvenIfItsAcknowledgementIsLost) {
  ASSERT_TRUE(run_operation(first, {kStory, {"other", "first"}}));
  cut_replies();
  const ClaimResult claim = run_operation(first, {kStory, {claim_id, "first"}}, [&] {
    simulator.run_for(100ms);
    EXPECT_EQ(take_claim(second, "second")->owner, "first");
    simulator.get_network().reset_connections("agent-0");
    simulator.get_network().heal_all();
  });
  EXPECT_TRUE(claim->won);
  EXPECT_FALSE(take_claim(first, "first")->won);
}

TEST_F(ClaimTest, FailsIfTheIdBelongsToAnotherKindOfEvent) {
  const Timestamp timestamp = append_event({.kind = "probe", .operation_id = claim_id});
  const AppendError error = take_claim(first, "first").error();
  EXPECT_EQ(error.code, ErrorCode::kOperationIdConflict);
  EXPECT_EQ(error.timestamp, timestamp);
  EXPECT_THAT(error.message, testing::HasSubstr("not a claim"));
}

TEST_F(ClaimTest, RefusesInvalidOwners) {
  for (const std::string& owner : {std::string(), std::string("line\nbreak"), std::string(129, 'x')})
    EXPECT_EQ(take_claim(first, owner).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ClaimTest, TakeoverFollowsTheExpiryAndEndsTheOldLease) {
  const Claim original = *take_claim(first, "first", {.lease = 1s});
  Claim takeover = *take_claim(second, "first");
  EXPECT_FALSE(takeover.won);
  while (!takeover.won) takeover = *take_claim(second, "first");
  EXPECT_EQ(takeover.generation, 2);
  EXPECT_GE(takeover.timestamp, original.timestamp + 1s);
  for (const ClaimAction action : {ClaimAction::kFinish, ClaimAction::kRenew, ClaimAction::kRelease})
    EXPECT_EQ(update_claim(first, action).error().code, ErrorCode::kLeaseLost);
}

TEST_F(ClaimTest, FinishWithUnknownOutcomeCanBeRepeated) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1s})->won);
  cut_replies();
  EXPECT_EQ(update_claim(first, ClaimAction::kFinish, {.payload = "1", .timeout = 500ms}).error().code,
            ErrorCode::kOutcomeUnknown);
  simulator.get_network().heal_all();
  EXPECT_EQ(update_claim(first, ClaimAction::kFinish, {.payload = "1"})->result, "1");
  EXPECT_EQ(update_claim(first, ClaimAction::kFinish, {.payload = "2"}).error().code, ErrorCode::kLeaseLost);
}

TEST_F(ClaimTest, LoserLearnsTheStateOfALongClaimQuickly) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = kRetention - 1s, .payload = "configuration"})->won);
  const Timestamp start_time = simulator.get_time();
  renew_claim(1000, 0ms);
  const Duration renewal_duration = (simulator.get_time() - start_time) / 1000;
  const Claim renewed = *update_claim(first, ClaimAction::kRenew);

  const Timestamp call_time = simulator.get_time();
  const Claim loser = *take_claim(second, "second");
  EXPECT_LT(simulator.get_time() - call_time, 30 * renewal_duration);
  EXPECT_EQ(loser.expires_at, renewed.expires_at);
  EXPECT_EQ(loser.payload, "configuration");
}

TEST_F(ClaimTest, LeaseOutlastsTheRetentionOfItsEarlySteps) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 5s})->won);
  for (size_t round = 0; round < 20; ++round) {
    renew_claim(7, 500ms);
    ASSERT_EQ(take_claim(start_session(), "second")->owner, "first") << "round=" << round;
  }
  ASSERT_TRUE(update_claim(start_session(), ClaimAction::kFinish));
  simulator.run_for(kRetention - 3s);
  EXPECT_EQ(take_claim(start_session(), "second")->state, ClaimState::kFinished);
  simulator.run_for(15s);
  EXPECT_TRUE(take_claim(start_session(), "second")->won);
}

TEST_F(ClaimTest, LateTakeoverOutlastsTheRetentionOfThePreviousSteps) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1s})->won);
  renew_claim(100, 1ms);
  simulator.run_for(kRetention - 2s);
  const Claim takeover = *take_claim(second, "second", {.lease = kRetention / 2, .payload = "configuration"});
  ASSERT_TRUE(takeover.won);
  simulator.run_for(kRetention / 2 - 1s);
  const Claim loser = *take_claim(start_session(), "third");
  EXPECT_EQ(loser.owner, "second");
  EXPECT_EQ(loser.expires_at, takeover.expires_at);
  EXPECT_EQ(loser.payload, "configuration");
}

TEST_F(ClaimTest, LateRenewalOutlastsTheRetentionOfThePreviousSteps) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = kRetention / 2})->won);
  renew_claim(100, 1ms);
  renew_claim(1, kRetention - 2s);
  simulator.run_for(kRetention / 2 - 1s);
  EXPECT_EQ(take_claim(second, "second")->owner, "first");
}

TEST_F(ClaimTest, FinishOutlastsTheRetentionOfItsTake) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = kRetention - 1s})->won);
  simulator.run_for(kRetention - 2s);
  ASSERT_TRUE(update_claim(first, ClaimAction::kFinish));
  simulator.run_for(kRetention - 2s);
  EXPECT_EQ(take_claim(second, "second")->state, ClaimState::kFinished);
}

TEST_F(ClaimTest, FinishOfALongClaimOutlastsTheRetentionOfThePreviousSteps) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = kRetention - 1s})->won);
  renew_claim(100, 1ms);
  simulator.run_for(kRetention - 2s);
  ASSERT_EQ(update_claim(first, ClaimAction::kFinish, {.payload = "1"})->state, ClaimState::kFinished);
  simulator.run_for(kRetention - 2s);
  const Claim loser = *take_claim(second, "second");
  EXPECT_FALSE(loser.won);
  EXPECT_EQ(loser.result, "1");
}

TEST_F(ClaimTest, ReplacedOwnerCannotFinishAfterTheTakeoverHasExpired) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1ms})->won);
  simulator.run_for(10ms);  // A call can take less than the lease.
  ASSERT_TRUE(take_claim(second, "second", {.lease = kRetention - 1s})->won);
  for (size_t count = 0; count < 8; ++count) {
    simulator.run_for(5s);
    ASSERT_TRUE(run_operation(second, {kStory, {claim_id, "second", 2}, ClaimAction::kRenew}));
  }
  const ClaimResult result = update_claim(first, ClaimAction::kFinish);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kLeaseLost);
}

TEST_F(ClaimTest, OwnerCannotFinishInARecreatedStory) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = kRetention - 1s})->won);
  call_coordinator(DeleteStoryRequest{kStory, call_coordinator(DescribeStoryRequest{kStory}).layout.story.id});
  call_coordinator(CreateStoryRequest{kStory});
  ASSERT_TRUE(take_claim(second, "second", {.lease = kRetention - 1s})->won);
  const ClaimResult result = update_claim(first, ClaimAction::kFinish);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kLeaseLost) << result.error().message;
}

TEST_F(ClaimTest, LateEventBeforeTheStampMakesAStoredTakeStale) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1s}});
  const Timestamp view_time = append_event({.kind = "probe"}) + 1ns;
  const ClaimOptions options{.unchanged_since = view_time, .kinds = {"probe"}};
  const ClaimResult claim = run_operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [&] {
    simulator.run_for(500ms);
    append_event({.kind = "probe", .timestamp = view_time});
  });
  EXPECT_TRUE(claim->stale);
  EXPECT_FALSE(claim->won);
  EXPECT_EQ(update_claim(start_session(), ClaimAction::kFinish).error().code, ErrorCode::kLeaseLost);
  const Claim winner = *take_claim(second, "second");
  EXPECT_TRUE(winner.won);
  EXPECT_EQ(winner.generation, 1);
}

TEST_F(ClaimTest, StaleTakeLeavesTheClaimFreeAfterItsRangeHasExpired) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 8s}});
  simulator.run_for(10s);
  const Timestamp view_time = append_event({}) - 6s;
  const ClaimOptions options{.unchanged_since = view_time, .kinds = {"probe"}, .timeout = 15s};
  const ClaimResult claim = run_operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [&] {
    simulator.run_for(500ms);
    append_event({.kind = "probe", .timestamp = view_time});
  });
  ASSERT_TRUE(claim->stale);
  wait_for_expiry(view_time + 2s);
  EXPECT_TRUE(get_status().complete);
  EXPECT_EQ(get_status().state, ClaimState::kFree);
  EXPECT_TRUE(take_claim(start_session(), "second")->won);
}

TEST_F(ClaimTest, WinnerIsReportedAsTheOwnerAfterItsRangeHasExpired) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 8s}});
  simulator.run_for(10s);
  const Timestamp view_time = append_event({}) - 6s;
  ASSERT_TRUE(take_claim(first, "first", {.unchanged_since = view_time, .kinds = {"probe"}, .timeout = 15s})->won);
  wait_for_expiry(view_time + 2s);
  const ClaimResult loser = take_claim(start_session(), "second", {.timeout = 1s});
  ASSERT_TRUE(loser) << loser.error().message;
  EXPECT_EQ(loser->owner, "first");
  EXPECT_TRUE(loser->complete);
}

// The take is stored, and its range closes after the timeout of the other calls.
struct PendingClaimTest : ClaimTest {
  PendingClaimTest() {
    call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 30s, .retention = 1h}});
    view_time = append_event({});
    EXPECT_TRUE(run_operation(second, {kStory, {"other", "second"}})->won);
    const ClaimOptions options{.unchanged_since = view_time, .kinds = {"probe"}, .timeout = 1min};
    const ClaimCall operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [](auto) {});
    simulator.run_for(1s);
  }

  Timestamp view_time;
};

TEST_F(PendingClaimTest, ListingReportsThePreviousStateAsIncomplete) {
  const ClaimListResult statuses = list_claims(std::nullopt);
  ASSERT_TRUE(statuses) << statuses.error().message;
  EXPECT_EQ(statuses->at(0).owner, "second");
  EXPECT_TRUE(statuses->at(0).complete);
  for (const ClaimStatus& status : {statuses->at(1), get_status()}) {
    EXPECT_EQ(status.state, ClaimState::kFree);
    EXPECT_EQ(status.generation, 0);
    EXPECT_FALSE(status.complete);
  }
  EXPECT_FALSE(statuses->complete);
  simulator.run_for(30s);  // The range is now closed.
  const ClaimStatus status = get_status();
  EXPECT_EQ(status.owner, "first");
  EXPECT_TRUE(status.complete);
}

TEST_F(PendingClaimTest, NoCallChangesTheClaimBeforeTheRangeCloses) {
  for (int round = 0; round < 2; ++round) {  // The second round would use a cached view.
    for (const ClaimResult& result :
         {take_claim(second, "second", {.timeout = 3s}), update_claim(second, ClaimAction::kFinish, {.timeout = 3s})}) {
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
    }
  }
  append_event({.kind = "probe", .timestamp = view_time});
  const Claim winner = *take_claim(second, "second");
  EXPECT_TRUE(winner.won);
  EXPECT_EQ(winner.generation, 1);
}

TEST_F(PendingClaimTest, TakeFailsAtItsTimeout) {
  const Timestamp start_time = simulator.get_time();
  const ClaimResult result = take_claim(second, "second", {.timeout = 10s});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("whose range closes at"));
  EXPECT_THAT(result.error().message, testing::HasSubstr("timeout=10s"));
  EXPECT_GE(simulator.get_time() - start_time, 9900ms);
  EXPECT_LE(simulator.get_time() - start_time, 10100ms);
}

TEST_F(PendingClaimTest, WaitingTakeWinsOnceThePendingOneIsStale) {
  const ClaimResult result = run_operation(start_session(), {kStory, {claim_id, "second"}}, [&] {
    simulator.run_for(3s);
    append_event({.kind = "probe", .timestamp = view_time});
  });
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_TRUE(result->won);
  EXPECT_EQ(result->generation, 1);
}

// The caller dies before it learns that its take is stale, and the take's range then expires.
struct AbandonedClaimTest : ClaimTest {
  AbandonedClaimTest() {
    call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 8s}});
    simulator.run_for(10s);
    const Timestamp view_time = append_event({}) - 6s;
    {
      const ClaimOptions options{.unchanged_since = view_time, .kinds = {"probe"}, .timeout = 15s};
      const ClaimCall operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [](auto) {});
      simulator.run_for(500ms);
      append_event({.kind = "probe", .timestamp = view_time});
    }
    wait_for_expiry(view_time + 2s);
  }
};

TEST_F(AbandonedClaimTest, StaleTakeBlocksNoOtherTake) {
  const ClaimStatus status = get_status();
  EXPECT_EQ(status.state, ClaimState::kFree);
  EXPECT_TRUE(status.complete);
  const ClaimResult result = take_claim(start_session(), "second", {.timeout = 1s});
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_TRUE(result->won);
}

TEST_F(ClaimTest, StaleTakeLeavesAnExpiredLeaseToItsOwner) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1s}});
  const Claim original = *take_claim(first, "first", {.lease = 1ms, .run_id = "run", .payload = "configuration"});
  for (const bool is_abandoned : {true, true, false}) {
    const Timestamp view_time = append_event({}) + 1ns;
    std::optional<ClaimResult> result;
    const ClaimOptions options{.lease = 5s, .unchanged_since = view_time, .kinds = {"probe"}, .payload = "other"};
    const ClaimCall operation(start_session(), {kStory, {claim_id, "second"}, ClaimAction::kTake, options},
                              [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    simulator.run_for(500ms);
    append_event({.kind = "probe", .timestamp = view_time});
    if (is_abandoned) continue;
    simulator.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(result.value()->stale);
  }
  for (const ClaimStatus& status : {get_status(), list_claims(std::nullopt)->at(0)}) {
    EXPECT_EQ(status.state, ClaimState::kExpired);
    EXPECT_EQ(std::tie(status.owner, status.generation, status.expires_at, status.run_id, status.payload),
              std::tie(original.owner, original.generation, original.expires_at, original.run_id, original.payload));
  }
  const ClaimResult finished = update_claim(first, ClaimAction::kFinish, {.payload = "1"});
  ASSERT_TRUE(finished) << finished.error().message;
  EXPECT_EQ(finished->payload, "configuration");
}

TEST_F(ClaimTest, LeaseOfAConditionalTakeStartsWhenItsRangeIsFinal) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 8s}});
  const ClaimOptions options{.lease = 3s, .unchanged_since = append_event({}) + 1ns, .kinds = {"probe"}};
  const Claim claim = *run_operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [&] {
    simulator.run_for(4s);
    EXPECT_FALSE(take_claim(second, "second")->won);
  });
  EXPECT_TRUE(claim.won);
  EXPECT_EQ(claim.state, ClaimState::kHeld);
  EXPECT_GT(claim.expires_at, append_event({}) + 2s);
}

TEST_F(ClaimTest, EventWithTheTimestampOfATakeCountsIfItIsOrderedBeforeIt) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1s}});
  for (const bool should_win : {false, true}) {
    const char* probe_id = should_win ? "z" : "a";
    claim_id = fmt::format("m{}", probe_id);
    const ClaimOptions options{.unchanged_since = append_event({}), .kinds = {"probe"}};
    const ClaimResult claim = run_operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [&] {
      simulator.run_for(200ms);
      const Timestamp timestamp = replay_events({.operation_ids = std::vector{claim_id}}).at(0).timestamp;
      append_event({.kind = "probe", .operation_id = probe_id, .timestamp = timestamp});
    });
    EXPECT_EQ(claim->won, should_win);
  }
}

TEST_F(ClaimTest, RefusesAFutureConditionOnANewStory) {
  const ClaimResult result = take_claim(first, "first", {.unchanged_since = *parse_timestamp("2200-01-01T00:00:00Z")});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ClaimTest, ConflictWithAFutureEventDoesNotDelayLaterStamps) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1h}});
  const Timestamp timestamp = append_event({.operation_id = claim_id, .timestamp = append_event({}) + 9s});
  const AppendError error = take_claim(second, "second").error();
  EXPECT_EQ(error.code, ErrorCode::kOperationIdConflict);
  EXPECT_EQ(error.timestamp, timestamp);
  EXPECT_TRUE(run_operation(second, {kStory, {"other", "second"}}));
  EXPECT_LT(simulator.get_time(), timestamp - 7s);
}

TEST_F(ClaimTest, ReportsADeletedStoryAtOnce) {
  ASSERT_TRUE(take_claim(first, "first")->won);
  call_coordinator(DeleteStoryRequest{kStory, call_coordinator(DescribeStoryRequest{kStory}).layout.story.id});
  const auto is_deleted = testing::AnyOf(ErrorCode::kExpired, ErrorCode::kNotFound);
  EXPECT_THAT(list_claims(std::nullopt).error().code, is_deleted);
  EXPECT_THAT(list_claims(std::vector{claim_id}).error().code, is_deleted);
  EXPECT_THAT(take_claim(first, "first").error().code, is_deleted);
}

TEST_F(ClaimTest, ConditionThatCannotBeDecidedInTimeStoresNothing) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 5s}});
  const ClaimOptions options{.unchanged_since = append_event({}) + 1ns, .timeout = 1s};
  EXPECT_EQ(take_claim(first, "first", options).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(take_claim(second, "second")->won);
}

}  // namespace
}  // namespace storylog::simulation
