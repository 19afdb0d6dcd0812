// Claims whose events expire.
#include "schema/keeper_control_messages.h"
#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

struct ClaimExpiryTest : ClaimTest {
  void set_retention(Duration retention) { call_coordinator(SetRetentionRequest{kStory, retention}); }

  // Returns the stamp of the last renewal.
  Timestamp hold_claim(Duration lease, size_t renewal_count, Duration interval) {
    EXPECT_TRUE(take_claim(first, "first", {.lease = lease})->won);
    renew_claim(renewal_count - 1, interval);
    simulator.run_for(interval);
    return update_claim(first, ClaimAction::kRenew)->expires_at.value() - lease;
  }

  // Appends through the session `first`, and runs `inject_fault` during the call.
  AppendResult append_with_new_writer(std::string_view operation_id, const std::function<void()>& inject_fault) {
    std::optional<AppendResult> result;
    StoryWriter writer(first, kStory, {});
    writer.append_event({.operation_id = operation_id}, [&](AppendResult appended) { result = std::move(appended); });
    inject_fault();
    simulator.run_until([&] { return result.has_value(); });
    return result.value();
  }

  AppendResult append_with_lost_reply() {
    cut_replies();
    return append_with_new_writer("new", [this] {
      simulator.run_for(100ms);
      simulator.get_network().reset_connections("agent-0");
      simulator.get_network().heal_all();
    });
  }

  // Leaves the session `first` with open connections and the layout from before a shorter retention.
  void shorten_cached_retention() {
    call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}});
    ASSERT_TRUE(append_with_new_writer("first", [] {}));
    set_retention(3s);
    append_event({.operation_id = "expired"});
    simulator.run_for(6s);
    append_event({.operation_id = "expired"});  // The keeper learns of the expiry.
  }
};

TEST_F(ClaimExpiryTest, ReplacedOwnerCannotFinishAfterItsStepsHaveExpired) {
  for (const uint32_t shard_count : {1, 4, 2}) {
    claim_id = fmt::format("job-{}", shard_count);
    wait_for_expiry(hold_claim(10s, 12, 9s));
    ASSERT_TRUE(take_claim(second, "second", {.lease = 10s})->won);
    call_coordinator(ReshardStoryRequest{kStory, shard_count});
    const ClaimResult result = update_claim(first, ClaimAction::kFinish);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kLeaseLost);
  }
}

TEST_F(ClaimExpiryTest, FormerOwnerWithTheNewOwnersNameCannotFinish) {
  Claim former = *take_claim(first, "first");
  EXPECT_EQ(former.generation, 1);
  for (int round = 0; round < 2; ++round) {
    wait_for_expiry(former.timestamp);
    const Claim claim = *take_claim(start_session(), "first");
    ASSERT_TRUE(claim.won);
    EXPECT_GT(claim.generation, former.generation);
    EXPECT_LT(claim.generation, uint64_t{1} << 53);
    for (const ClaimHolder& holder : {ClaimHolder{claim_id, "first", former.generation},
                                      ClaimHolder{claim_id, "first", claim.generation, former.timestamp}})
      EXPECT_EQ(run_operation(start_session(), {kStory, holder, ClaimAction::kFinish}).error().code,
                ErrorCode::kLeaseLost);
    former = claim;
  }
  EXPECT_TRUE(run_operation(first, {kStory, {claim_id, "first", former.generation}, ClaimAction::kFinish}));
}

TEST_F(ClaimExpiryTest, GenerationRisesInARecreatedStory) {
  uint64_t generation = take_claim(first, "first")->generation;
  ASSERT_TRUE(run_operation(second, {kStory, {"other", "second"}}));  // Caches the layout of the first story.
  for (Session* session : {&second, &start_session()}) {
    call_coordinator(DeleteStoryRequest{kStory, call_coordinator(DescribeStoryRequest{kStory}).layout.story.id});
    call_coordinator(CreateStoryRequest{kStory});
    const ClaimResult claim = take_claim(*session, "first");
    ASSERT_TRUE(claim) << claim.error().message;
    EXPECT_GT(claim->generation, generation);
    generation = claim->generation;
  }
}

TEST_F(ClaimExpiryTest, EitherAFinishOrAConcurrentTakeSucceedsAfterTheExpiry) {
  call_coordinator(CreateStoryRequest{kStory, {.retention = 2s}});
  constexpr size_t kRoundCount = 30;
  Duration take_duration{};
  for (size_t round = 0; round < kRoundCount; ++round) {
    claim_id = fmt::format("job-{}", round);
    wait_for_expiry(hold_claim(1s, 10, 900ms));
    std::optional<ClaimResult> finish;
    const Timestamp start_time = simulator.get_time();
    const ClaimResult take = run_operation(second, {kStory, {claim_id, "second"}}, [&] {
      if (round == 0) return;
      simulator.run_for(take_duration * (round - 1) / (kRoundCount - 2));
      finish.emplace(update_claim(first, ClaimAction::kFinish));
    });
    ASSERT_TRUE(take) << take.error().message;
    if (round == 0) take_duration = simulator.get_time() - start_time;
    const bool is_finished = finish && *finish;
    ASSERT_NE(take->won, is_finished) << "round=" << round;
  }
}

// The cutoff rises once a second, so the rounds start at every offset from the step that ends the claim.
TEST_F(ClaimExpiryTest, EitherAFinishOrAConcurrentTakeSucceedsAroundTheExpiry) {
  call_coordinator(CreateStoryRequest{kStory, {.retention = 2s}});
  constexpr int kRoundCount = 40;
  int finish_count = 0;
  int intermediate_expiry_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    claim_id = fmt::format("job-{}", round);
    ASSERT_TRUE(take_claim(first, "first")->won);  // Only its expiry frees a claim without a lease.
    simulator.run_for(1800ms + 60ms * round);
    std::optional<ClaimResult> finish;
    const ClaimResult take = run_operation(second, {kStory, {claim_id, "second"}}, [&] {
      simulator.run_for(100us * (round % 8));
      finish.emplace(update_claim(first, ClaimAction::kFinish));
    });
    ASSERT_TRUE(take) << take.error().message;
    ASSERT_FALSE(take->won && finish.value().has_value()) << "round=" << round;
    finish_count += finish.value().has_value() ? 1 : 0;
    if (take->won || finish.value().has_value()) continue;
    // The cutoff has passed the claim after the take and before the finish, which are a few milliseconds apart.
    ASSERT_EQ(++intermediate_expiry_count, 1) << "round=" << round;
    EXPECT_EQ(take->owner, "first");
    EXPECT_EQ(finish.value().error().code, ErrorCode::kLeaseLost);
    EXPECT_GT(call_coordinator(DescribeStoryRequest{kStory}).layout.expired_through, take->timestamp);
    EXPECT_TRUE(take_claim(second, "second")->won);
  }
  EXPECT_GT(finish_count, 0);
  EXPECT_LT(finish_count, kRoundCount);
}

TEST_F(ClaimExpiryTest, LeaseOfALongClaimHoldsAfterEveryPause) {
  call_coordinator(CreateStoryRequest{kStory, {.retention = 3s}});
  for (Duration pause = 0ms; pause < 2500ms; pause += 200ms) {
    claim_id = fmt::format("job-{}", pause);
    hold_claim(2500ms, 80, 1ms);
    renew_claim(1, pause);
    simulator.run_for(2400ms);
    ASSERT_EQ(take_claim(start_session(), "second")->owner, "first") << claim_id;
  }
}

TEST_F(ClaimExpiryTest, ReportedLeaseHoldsWhereverItsCallEnds) {
  size_t abandoned_win_count = 0;
  Duration duration = 1ms;
  for (size_t round = 0; abandoned_win_count < 3; ++round) {
    ASSERT_LT(round, 100);
    claim_id = fmt::format("job-{}", round);
    bool has_returned = false;
    hold_claim(1s, 80, 1ms);
    simulator.run_for(kRetention - 2s);
    {
      const ClaimCall operation(second, {kStory, {claim_id, "second"}, ClaimAction::kTake, {.lease = 10s}},
                                [&](const ClaimResult&) { has_returned = true; });
      simulator.run_for(duration);
    }
    duration = has_returned ? duration * 3 / 4 : duration * 9 / 8;
    simulator.run_for(100ms);
    if (get_status().owner != "second") continue;
    abandoned_win_count += has_returned ? 0 : 1;
    simulator.run_for(9s);
    ASSERT_EQ(take_claim(start_session(), "third")->owner, "second") << claim_id;
  }
}

TEST_F(ClaimExpiryTest, CheckpointDoesNotMakeItsOwnCallStale) {
  hold_claim(1s, 80, 1ms);
  simulator.run_for(10s);
  EXPECT_TRUE(take_claim(second, "second", {.unchanged_since = append_event({}) + 1ns})->won);
}

TEST_F(ClaimExpiryTest, CheckpointDoesNotMakeAnotherClaimStale) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 1s}});
  const Timestamp start = append_event({}) + 1ns;
  simulator.run_for(2s);
  const Claim claim = *take_claim(first, "first", {.unchanged_since = start});
  ASSERT_TRUE(claim.won);
  claim_id = "other";
  EXPECT_TRUE(take_claim(first, "first", {.unchanged_since = claim.timestamp})->stale);
  EXPECT_TRUE(take_claim(first, "first", {.unchanged_since = claim.timestamp + 1ns})->won);
}

TEST_F(ClaimExpiryTest, RefusesALeaseThatOutlastsTheRetention) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 10s})->won);
  const auto expect_refusal = [](const ClaimResult& result) {
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(result.error().message, testing::HasSubstr("needs a retention of at least"));
  };
  expect_refusal(run_operation(first, {kStory, {"other", "first"}, ClaimAction::kTake, {.lease = kRetention}}));
  expect_refusal(update_claim(first, ClaimAction::kRenew, {.lease = 1min}));
  set_retention(1h);
  EXPECT_TRUE(update_claim(first, ClaimAction::kRenew, {.lease = 1min}));
  set_retention(30s);
  expect_refusal(update_claim(first, ClaimAction::kRenew, {.lease = 2min}));
  EXPECT_TRUE(update_claim(first, ClaimAction::kRenew));
  EXPECT_TRUE(update_claim(first, ClaimAction::kFinish));
}

TEST_F(ClaimExpiryTest, LayoutFromBeforeAShorterRetentionAdmitsNoLease) {
  append_event({});
  for (const uint32_t shard_count : {1, 3, 1}) {
    set_retention(1h);
    ASSERT_TRUE(
        run_operation(
            first, {kStory, {fmt::format("other-{}", sessions.size()), "first"}, ClaimAction::kTake, {.lease = 10min}})
            ->won);
    set_retention(3s);
    call_coordinator(ReshardStoryRequest{kStory, shard_count});
    simulator.get_network().cut_link("agent-0", "coordinator-0");
    const ClaimResult result = take_claim(first, "first", {.lease = 10min});
    ASSERT_FALSE(result) << "shard_count=" << shard_count;
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
    simulator.get_network().heal_all();
    EXPECT_EQ(get_status().state, ClaimState::kFree);
  }
}

TEST_F(ClaimExpiryTest, LayoutFromAfterALongerRetentionAdmitsALeaseWithoutCoordinators) {
  append_event({});
  set_retention(3s);
  set_retention(1h);
  ASSERT_TRUE(take_claim(first, "first", {.lease = 10min})->won);
  simulator.get_network().isolate_machine("coordinator-0");
  EXPECT_TRUE(update_claim(first, ClaimAction::kRenew));
}

TEST_F(ClaimExpiryTest, ShorterRetentionThatWasNeverStoredRefusesNoLease) {
  append_event({});
  const StoryLayout layout = call_coordinator(DescribeStoryRequest{kStory}).layout;
  const ShardDescriptor& shard = layout.shards.at(0);
  bool is_lowered = false;
  second.call_leader(shard.partition, LowerMinRetentionRequest{shard.partition, shard.id, 3s}, 10s,
                     [&](const Result<ControlReply>& reply) { is_lowered = reply && !reply->rejection; });
  ASSERT_TRUE(simulator.run_until([&] { return is_lowered; }));
  const ClaimResult result = take_claim(first, "first", {.lease = 10s});
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_TRUE(result->won);
}

TEST_F(ClaimExpiryTest, EventThatReusesTheIdOfAnExpiredFirstStepDoesNotAffectTheClaim) {
  call_coordinator(CreateStoryRequest{kStory, {.acceptance_window = 5s}});
  for (const Duration lead : {0s, 4s}) {
    claim_id = fmt::format("job-{}", lead);
    hold_claim(10s, 3, 9s);
    append_event({.operation_id = claim_id, .timestamp = append_event({}) + lead});
    const ClaimResult loser = take_claim(start_session(), "second");
    ASSERT_TRUE(loser) << loser.error().message;
    EXPECT_EQ(loser->owner, "first");
    EXPECT_TRUE(update_claim(start_session(), ClaimAction::kFinish));
  }
}

TEST_F(ClaimExpiryTest, NewClientRetriesItsFirstAppendAfterALostReply) {
  wait_for_expiry(append_event({.operation_id = "expired"}));
  append_event({.operation_id = "expired"});                        // The keeper learns of the expiry.
  ASSERT_TRUE(run_operation(first, {kStory, {"other", "first"}}));  // Opens the connections.
  const AppendResult result = append_with_lost_reply();
  EXPECT_TRUE(result) << result.error().message;
}

TEST_F(ClaimExpiryTest, NewWriterRetriesAfterAnotherHasMetTheShortenedRetention) {
  shorten_cached_retention();
  ASSERT_TRUE(append_with_new_writer("refused once", [] {}));
  simulator.run_for(100ms);
  const AppendResult result = append_with_lost_reply();
  EXPECT_TRUE(result) << result.error().message;
}

TEST_F(ClaimExpiryTest, FirstAppendAfterAShortenedRetentionIsRetried) {
  shorten_cached_retention();
  const AppendResult result = append_with_lost_reply();
  EXPECT_TRUE(result) << result.error().message;
}

TEST_F(ClaimExpiryTest, AppendSucceedsIfTheEstimatedClusterTimeIsAhead) {
  ASSERT_TRUE(append_with_new_writer("first", [] {}));
  for (const Duration lead : {600ms, 60'000ms}) {
    first.observe_cluster_time(first.estimate_cluster_time() + lead);
    const Timestamp start_time = simulator.get_time();
    ASSERT_TRUE(append_with_new_writer(std::to_string(lead.count()), [] {}));
    EXPECT_LT(simulator.get_time() - start_time, 300ms);
  }
}

}  // namespace
}  // namespace storylog::simulation
