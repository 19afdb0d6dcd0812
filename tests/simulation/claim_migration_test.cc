// The full load of claims that a release before 0.5.0 has stored.
#include <gtest/gtest-spi.h>

#include "client/claims/claim_listing.h"
#include "core/running_time.h"
#include "metadata/keys.h"
#include "schema/keeper_control_messages.h"
#include "simulation/claim_leader_fixture.h"

namespace storylog::simulation {
namespace {

using enum ClaimAction;
using enum ClaimVerdict;

struct ClaimMigrationTest : ClaimLeaderFixture {
  ClaimMigrationTest()
      : ClaimLeaderFixture([] {
          Scenario legacy = make_scenario();
          legacy.node_options.keeper.accepts_claim_events = true;
          return legacy;
        }()) {}

  static std::string format_step_id(const std::string& claim_id, int number) {
    return number == 0 ? claim_id : format_finish_id(claim_id).substr(0, 39) + std::to_string(number);
  }

  // Each step has a new writer, so the steps of a split story are spread over its shards.
  Timestamp append_step(const std::string& claim_id, int number, std::string members = {}) {
    if (number > 0) members = fmt::format(R"(,"id":"{}"{})", claim_id, members);
    return append_event({.payload = fmt::format(R"({{"owner":"first","nonce":"0"{}}})", members),
                         .kind = "claim",
                         .operation_id = format_step_id(claim_id, number)});
  }

  void append_update(const std::string& claim_id, std::string_view action, std::string_view members = {}) {
    const Timestamp taken_at = append_step(claim_id, 0, R"(,"payload":"configuration")");
    append_step(claim_id, 1,
                fmt::format(R"(,"action":"{}","generation":1,"take_step":"0","taken_at":"{}"{})", action,
                            format_timestamp(taken_at), members));
  }

  static std::string format_condition(Timestamp start) {
    return fmt::format(R"(,"unchanged_since":"{}","kinds":["probe"])", format_timestamp(start));
  }

  // Leaves the shard's record as an earlier release has logged it.
  void remove_claim_summary() {
    const AcceptShardLossRequest request{get_shard().partition, get_shard().id, {}, /*may_have_lost_range=*/true};
    ASSERT_TRUE(wait_for_result<ControlReply>(
        [&](auto callback) { session.call_leader(request.partition, request, 10s, callback); }));
  }

  // Also leaves the running time as the first start after that release has converted it.
  void simulate_upgrade() {
    auto& metadata = simulator.get_metadata();
    RunningTime running_time = *deserialize_versioned<RunningTime>(metadata.get_key(kRunningTimeKey).value().value);
    running_time.legacy_end = simulator.get_time();
    metadata.put_key(kRunningTimeKey, serialize_versioned(running_time));
    simulator.run_for(2s);  // The next step applies it.
    remove_claim_summary();
  }

  ClaimState get_state(const std::string& claim_id) {
    // No claim has this owner, so the call changes nothing.
    const ChangeClaimReply reply = run_call({.action = kRenew, .claim_id = claim_id, .owner = "nobody"});
    EXPECT_THAT(reply, HasClaimError(ErrorCode::kLeaseLost));
    return reply.claim ? reply.claim->state : ClaimState::kFree;
  }

  std::optional<ClaimListing> listing;
};

TEST_F(ClaimMigrationTest, EveryClaimKeepsItsState) {
  create_story();
  reshard_story(3);
  const std::string generated_id = format_generated_id({simulator.get_time(), WriterId{7}});
  for (const std::string& claim_id : {std::string("unleased"), generated_id}) append_step(claim_id, 0);
  append_update("expired", "renew", R"(,"lease":"1ms")");
  simulator.run_for(1s);
  append_update("held", "renew", R"(,"lease":"30s")");
  append_update("released", "release");
  for (const char* claim_id : {"finished", "foreign-finish-id"}) append_update(claim_id, "finish", R"(,"payload":1)");
  append_event({.operation_id = format_finish_id("foreign-finish-id")});
  const Timestamp probe_time = append_event({.kind = "probe"});
  append_step("won", 0, format_condition(probe_time + 1ns));
  append_step("stale", 0, format_condition(probe_time));
  const std::string previous =
      fmt::format(R"(,"generation":1,"previous":{{"owner":"first","action":"take",)"
                  R"("generation":1,"take_step":"0","taken_at":"{0}","timestamp":"{0}"}})",
                  format_timestamp(append_step("checkpointed", 0, format_condition(probe_time))));
  append_step("checkpointed", 1, R"(,"action":"checkpoint")" + previous);
  append_step("stale-checkpointed", 0, format_condition(probe_time));
  append_step("stale-checkpointed", 1, R"(,"action":"checkpoint","generation":0)");
  simulator.run_for(1min);  // Longer than the lease of "held".
  remove_claim_summary();

  for (int round = 0; round < 3; ++round) {
    for (const std::string& claim_id :
         std::vector<std::string>{"unleased", generated_id, "held", "won", "checkpointed"})
      EXPECT_EQ(get_state(claim_id), ClaimState::kHeld) << claim_id;
    for (const char* claim_id : {"released", "stale", "stale-checkpointed"})
      EXPECT_EQ(get_state(claim_id), ClaimState::kFree) << claim_id;
    EXPECT_EQ(get_state("expired"), ClaimState::kExpired);
    for (const char* claim_id : {"finished", "foreign-finish-id"}) {
      const ChangeClaimReply finish = run_call({.action = kFinish, .claim_id = claim_id, .payload = "1"});
      ASSERT_THAT(finish, HasVerdict(kApplied));
      EXPECT_EQ(finish.claim.value().record.result_id,
                claim_id == std::string("finished") ? format_finish_id(claim_id) : format_step_id(claim_id, 1));
      EXPECT_EQ(finish.claim.value().record.payload_id, claim_id);
    }
    EXPECT_TRUE(list_claims().has_unleased_claims);
    round == 0 ? kill_leader() : remove_claim_summary();
  }
  for (const std::string& claim_id : std::vector<std::string>{"unleased", generated_id, "held"})
    EXPECT_THAT(run_call({.action = kFinish, .claim_id = claim_id}), HasVerdict(kApplied)) << claim_id;
  EXPECT_EQ(run_call({.claim_id = "released"}).claim.value().record.generation, 2);
  EXPECT_EQ(run_call({.claim_id = "stale"}).claim.value().record.generation, 1);
}

// No event records whether the take won, and the event that decides it has expired.
TEST_F(ClaimMigrationTest, KnownIssueStaleTakeStaysFreeAfterItsRangeHasExpired) {
  create_story({.retention = 1min});
  const Timestamp probe_time = append_event({.kind = "probe"});
  simulator.run_for(40s);
  append_step("stale", 0, format_condition(probe_time));
  simulator.run_for(30s);
  simulate_upgrade();
  const ClaimState state = get_state("stale");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, ClaimState::kFree), "kFree");
}

TEST_F(ClaimMigrationTest, LoadNeedsNoCallAndLeasesWaitForTheFirst) {
  create_story();
  append_update("job", "renew", R"(,"lease":"30s")");
  remove_claim_summary();
  simulator.run_for(10s);
  ASSERT_EQ(replay_events({.kinds = {std::string(kClaimRenewalKind)}}).size(), 1);  // The checkpoint.
  kill_leader();
  simulator.run_for(2min);
  EXPECT_EQ(get_state("job"), ClaimState::kHeld);
  simulator.run_for(31s);
  EXPECT_EQ(get_state("job"), ClaimState::kExpired);
}

TEST_F(ClaimMigrationTest, LeasesWaitForTheFirstCallAlthoughTheyHoldBackTheMergers) {
  create_story({.retention = 12s});
  append_update("job", "renew", R"(,"lease":"11s")");
  simulator.run_for(3s);
  simulate_upgrade();
  simulator.run_for(1min);
  kill_leader();
  simulator.run_for(30s);
  reshard_story(2);
  simulator.run_for(1min);
  EXPECT_EQ(get_state("job"), ClaimState::kHeld);
  simulator.run_for(12s);
  EXPECT_NE(get_state("job"), ClaimState::kHeld);
}

TEST_F(ClaimMigrationTest, ResultLastsAsLongAsItsClaim) {
  create_story({.retention = 1min});
  append_update("job", "finish", R"(,"payload":0.93)");
  simulator.run_for(30s);
  simulate_upgrade();
  simulator.run_for(40s);
  const ClaimList statuses = *wait_for_result<ClaimList>([&](auto callback) {
    listing.emplace(session, kPath, std::vector<std::string>{"job"}, ClaimListOptions(), callback);
  });
  EXPECT_EQ(statuses.at(0).state, ClaimState::kFinished);
  EXPECT_EQ(statuses.at(0).result, "0.93");
}

TEST_F(ClaimMigrationTest, LoadWithoutACallIsRepeatedAfterAnOutageOfTheMergers) {
  create_story();
  append_update("job", "renew", R"(,"lease":"30s")");
  simulator.run_for(10s);
  isolate_mergers();
  remove_claim_summary();
  simulator.run_for(3min);
  simulator.get_network().heal_all();
  simulator.run_for(1min);
  EXPECT_EQ(replay_events({.kinds = {std::string(kClaimRenewalKind)}}).size(), 1);
}

TEST_F(ClaimMigrationTest, ClaimOutlastsTheRetentionWhileItsLoadLacksAMerger) {
  create_story({.retention = 1min});
  append_update("job", "renew", R"(,"lease":"30s")");
  simulator.run_for(10s);
  isolate_mergers();
  simulate_upgrade();
  ASSERT_THAT(run_call({.action = kRenew}), HasClaimError(ErrorCode::kUnavailable));
  simulator.run_for(1min);
  simulator.get_network().heal_all();
  EXPECT_EQ(get_state("job"), ClaimState::kHeld);
  kill_leader();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
}

TEST_F(ClaimMigrationTest, InterruptedLoadIsRepeated) {
  constexpr int kClaimCount = 1500;
  create_story();
  for (int index = 0; index < kClaimCount; ++index)
    append_update(std::to_string(index), index % 2 == 0 ? "finish" : "renew");
  simulator.run_for(10s);
  remove_claim_summary();
  const auto count_references = [this] {
    return std::ranges::count_if(replay_events({.kinds = {"claim"}}), [](const Event& event) {
      return decode_claim_event(event).value().type == ClaimEventType::kFinishReference;
    });
  };
  FollowOptions options{.start = Now{}};
  RangeReader follower(session, std::vector<std::string>{kPath}, options);
  wait_for_result<EventBatch>([&](auto callback) { follower.read_batch(callback); }).has_value();
  start_attempt(complete_request({.claim_id = "0"}), [](const auto&) {});
  while (wait_for_result<EventBatch>([&](auto callback) { follower.read_batch(callback); })->events.empty()) {
  }
  kill_leader();
  ASSERT_LT(count_references(), kClaimCount / 2);

  EXPECT_EQ(list_claims().claims.size(), kClaimCount / 2);
  EXPECT_EQ(count_references(), kClaimCount / 2);
  simulator.run_for(5s);
  kill_leader();
  for (int index = 0; index < kClaimCount; index += 7)
    ASSERT_EQ(get_state(std::to_string(index)), index % 2 == 0 ? ClaimState::kFinished : ClaimState::kHeld) << index;
}

TEST_F(ClaimMigrationTest, LeaseOfALongClaimOutlastsItsExpiredTake) {
  create_story({.retention = 20s});
  const Timestamp taken_at = append_step("job", 0, R"(,"lease":"15s")");
  append_step("ended", 0, R"(,"lease":"15s")");
  simulator.run_for(14s);
  append_step("job", 1,
              fmt::format(R"(,"action":"renew","generation":1,"take_step":"0","taken_at":"{}","lease":"15s")",
                          format_timestamp(taken_at)));
  simulator.run_for(10s);
  simulate_upgrade();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.action = kRenew, .claim_id = "ended"}), HasClaimError(ErrorCode::kLeaseLost));
}

}  // namespace
}  // namespace storylog::simulation
