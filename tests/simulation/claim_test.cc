// Claims, leases and conditions on a simulated cluster.
#include <gmock/gmock.h>

#include "client/claims/claim_operation.h"
#include "schema/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStory = "chronicle/story";
constexpr Duration kRetention = 20s;

Scenario make_scenario() {
  Scenario scenario{
      .keeper_count = 3, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
  scenario.node_options.coordinator.retention = kRetention;
  scenario.node_options.merger.merge_after = 500ms;
  scenario.node_options.merger.collect_interval = 1s;
  return scenario;
}

struct ClaimTest : testing::Test {
  // The session knows nothing of the claim.
  Session& start_session() {
    return sessions.emplace_back(simulator.start_process(fmt::format("agent-{}", sessions.size())),
                                 cluster.get_coordinators());
  }

  ClaimResult run_operation(
      Session& session, const ClaimRequest& request, const Task& during_call = [] {}) {
    std::optional<ClaimResult> result;
    const ClaimOperation operation(session, request, [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    during_call();
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  ClaimResult take_claim(Session& session, const std::string& owner, const ClaimOptions& options = {}) {
    return run_operation(session, {kStory, {claim_id, owner}, ClaimAction::kTake, options});
  }

  ClaimResult update_claim(Session& session, ClaimAction action, const ClaimOptions& options = {}) {
    return run_operation(session, {kStory, {claim_id, "first", 1}, action, options});
  }

  void renew_claim(size_t count, Duration interval) {
    for (; count > 0; --count) {
      simulator.run_for(interval);
      ASSERT_TRUE(update_claim(first, ClaimAction::kRenew));
    }
  }

  Timestamp append_event(const NewEvent& event) {
    std::optional<AppendResult> result;
    StoryWriter writer(second, kStory, {});
    writer.append_event(event, [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    return result.value()->timestamp;
  }

  // The keepers receive the requests of `first`, but it receives no reply.
  void cut_replies() {
    for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"}) simulator.get_network().cut_link(keeper, "agent-0");
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    second.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    return *reply.value();
  }

  const std::string claim_id = std::string(kMaxNameBytes, 'x');
  Simulator simulator;
  const Scenario scenario = make_scenario();
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  std::deque<Session> sessions;
  Session& first = start_session();
  Session& second = start_session();
};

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

TEST_F(ClaimTest, FindsTheNewestOfManyStepsInAFewLookups) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1h, .payload = "configuration"})->won);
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
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1h})->won);
  simulator.run_for(kRetention - 2s);
  ASSERT_TRUE(update_claim(first, ClaimAction::kFinish));
  simulator.run_for(kRetention - 2s);
  EXPECT_EQ(take_claim(second, "second")->state, ClaimState::kFinished);
}

TEST_F(ClaimTest, FinishOfALongClaimOutlastsTheRetentionOfThePreviousSteps) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1h})->won);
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
  ASSERT_TRUE(take_claim(second, "second", {.lease = 1h})->won);
  for (size_t count = 0; count < 8; ++count) {
    simulator.run_for(5s);
    ASSERT_TRUE(run_operation(second, {kStory, {claim_id, "second", 2}, ClaimAction::kRenew}));
  }
  const ClaimResult result = update_claim(first, ClaimAction::kFinish);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kLeaseLost);
}

TEST_F(ClaimTest, OwnerCannotFinishInARecreatedStory) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 1h})->won);
  call_coordinator(DeleteStoryRequest{kStory, call_coordinator(DescribeStoryRequest{kStory}).layout.story.id});
  call_coordinator(CreateStoryRequest{kStory});
  ASSERT_TRUE(take_claim(second, "second", {.lease = 1h})->won);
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

TEST_F(ClaimTest, StaleTakeIsNotReportedAsTheOwnerAfterItsRangeHasExpired) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 8s}});
  simulator.run_for(10s);
  const Timestamp view_time = append_event({}) - 6s;
  const ClaimOptions options{.unchanged_since = view_time, .kinds = {"probe"}, .timeout = 15s};
  const ClaimResult claim = run_operation(first, {kStory, {claim_id, "first"}, ClaimAction::kTake, options}, [&] {
    simulator.run_for(500ms);
    append_event({.kind = "probe", .timestamp = view_time});
  });
  ASSERT_TRUE(claim->stale);
  while (call_coordinator(DescribeStoryRequest{kStory}).layout.expired_through <= view_time + 2s)
    simulator.run_for(100ms);

  const ClaimResult result = take_claim(start_session(), "second");
  ASSERT_FALSE(result) << "owner=" << result->owner;
  EXPECT_EQ(result.error().code, ErrorCode::kExpired);
  std::optional<Result<std::vector<ClaimStatus>>> statuses;
  const ClaimListing listing(start_session(), kStory, std::nullopt, 10s,
                             [&](auto listed) { statuses = std::move(listed); });
  simulator.run_until([&] { return statuses.has_value(); });
  EXPECT_FALSE(statuses.value()->at(0).complete);
  simulator.run_for(10s);
  EXPECT_TRUE(take_claim(start_session(), "second")->won);
}

TEST_F(ClaimTest, ConditionThatCannotBeDecidedInTimeStoresNothing) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 5s}});
  const ClaimOptions options{.unchanged_since = append_event({}) + 1ns, .timeout = 1s};
  EXPECT_EQ(take_claim(first, "first", options).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(take_claim(second, "second")->won);
}

}  // namespace
}  // namespace storylog::simulation
