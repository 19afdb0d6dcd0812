// The keepers' side of claims: retries, loads, the lease clock, conditions and pools.
#include "client/claims/claim_listing.h"
#include "runtime/periodic_timer.h"
#include "schema/keeper_peer_messages.h"
#include "simulation/claim_leader_fixture.h"
#include "simulation/harness/cluster_operator.h"
#include "storage/segment/segment_file.h"

namespace storylog::simulation {
namespace {

using enum ClaimAction;
using enum ClaimVerdict;

struct ClaimLeaderTest : ClaimLeaderFixture {
  using ClaimLeaderFixture::ClaimLeaderFixture;

  // Returns the time until a take by another owner wins. Tries every 100 ms, and runs `on_loss` after each try.
  Duration measure_takeover(const Task& on_loss = [] {}) {
    const Timestamp start = simulator.get_time();
    while (run_call({.owner = "second"}).verdict != kApplied && simulator.get_time() - start < 1min) {
      on_loss();
      simulator.run_for(100ms);
    }
    return simulator.get_time() - start;
  }

  void lose_merged_files() {
    for (const char* name : {"merger-0", "merger-1"}) {
      cluster.get_host(name).machine.cut_power();
      cluster.get_host(name).machine.get_disk().wipe();
    }
    simulator.run_for(10s);
  }

  // Starts a take whose condition waits for the story's window.
  std::shared_ptr<std::optional<Result<ChangeClaimReply>>> start_pending_take(ChangeClaimRequest request) {
    request.unchanged_since = append_event({}) + 1ns;
    pending_request = complete_request(std::move(request), 30s);
    auto reply = std::make_shared<std::optional<Result<ChangeClaimReply>>>();
    start_attempt(pending_request, [reply](Result<ChangeClaimReply> result) { *reply = std::move(result); });
    simulator.run_for(500ms);
    return reply;
  }

  ChangeClaimRequest pending_request;
};

TEST_F(ClaimLeaderTest, NewLeaderKnowsEveryState) {
  create_story();
  for (const char* claim_id : {"held", "released", "finished"})
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = 1h, .run_id = "run"}), HasVerdict(kApplied));
  for (const char* claim_id : {"unleased", "unleased-released"})
    ASSERT_THAT(run_call({.claim_id = claim_id}), HasVerdict(kApplied));
  for (const char* claim_id : {"released", "unleased-released"})
    ASSERT_THAT(run_call({.action = kRelease, .claim_id = claim_id}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.action = kFinish, .claim_id = "finished", .payload = "1"}), HasVerdict(kApplied));
  for (const Duration delay : {0s, 10s, 0s}) {  // The events are in the log, and then at the mergers.
    simulator.run_for(delay);
    delay == 0s ? reshard_story(layout.shards.size() == 1 ? 3 : 1) : kill_leader();
    for (const char* claim_id : {"held", "unleased", "finished"})
      EXPECT_THAT(run_call({.claim_id = claim_id, .owner = "second"}), HasVerdict(kTaken)) << claim_id;
    EXPECT_THAT(run_call({.action = kFinish, .claim_id = "finished", .payload = "1"}), HasVerdict(kApplied));
    const ListClaimsReply listing = list_claims();
    EXPECT_TRUE(listing.has_unleased_claims);
    ASSERT_EQ(listing.claims.size(), 3);
    EXPECT_EQ(listing.claims[0].record.run_id, "run");
  }
  for (const char* claim_id : {"released", "unleased-released"})
    EXPECT_EQ(run_call({.claim_id = claim_id, .owner = "second"}).claim.value().record.generation, 2);
}

TEST_F(ClaimLeaderTest, LoadStartsAtTheCheckpointOfAnIdleClaim) {
  create_story();
  for (const char* claim_id : {"idle", "job"})
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = 1h, .run_id = "run"}), HasVerdict(kApplied));
  for (int count = 0; count < 50; ++count, simulator.run_for(1s))
    ASSERT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  EXPECT_EQ(replay_events({.run_ids = {""}}).size(), 2);
  kill_leader();
  EXPECT_THAT(run_call({.claim_id = "idle", .owner = "second"}), HasVerdict(kTaken));
}

TEST_F(ClaimLeaderTest, LoadNeedsNoCoordinator) {
  create_story();
  reshard_story(2);
  ASSERT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  simulator.run_for(10s);
  simulator.get_network().isolate_machine("coordinator-0");
  kill_leader();
  EXPECT_THAT(run_call({.action = kRenew}, 2s), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, RetryAtTheNextLeaderWins) {
  create_story();
  for (const std::optional<Duration> lease : {std::optional<Duration>(), {1h}}) {
    const ChangeClaimRequest take = complete_request({.claim_id = lease ? "leased" : "unleased", .lease = lease});
    const ClaimRecord record = run_call(take).claim.value().record;
    kill_leader();
    const ChangeClaimReply retry = run_call(take);
    EXPECT_THAT(retry, HasVerdict(kApplied));
    EXPECT_EQ(retry.claim.value().record, record);
    simulator.run_for(5s);
  }
}

TEST_F(ClaimLeaderTest, DelayedAttemptDoesNotWinAfterItsCallHasLost) {
  create_story();
  ASSERT_THAT(run_call({}), HasVerdict(kApplied));
  const ChangeClaimRequest take = complete_request({.owner = "second"}, 5s);
  ASSERT_THAT(*send_attempt(take), HasVerdict(kTaken));
  ASSERT_THAT(run_call({.action = kRelease}), HasVerdict(kApplied));
  EXPECT_THAT(*send_attempt(take), HasVerdict(kTaken));
  simulator.run_for(6s);
  EXPECT_TRUE(send_attempt(take)->rejection);
  EXPECT_EQ(list_claims().claims.at(0).state, ClaimState::kFree);
}

TEST_F(ClaimLeaderTest, RejectsAnAttemptOfAnEarlierEpoch) {
  create_story();
  const ChangeClaimRequest take = complete_request({});
  kill_leader();
  list_claims();
  EXPECT_EQ(send_attempt(take)->rejection.value().reason, RejectionReason::kWrongKeeper);
}

TEST_F(ClaimLeaderTest, LeaseRunsWithoutCallsAndAcrossHandoffs) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  const Timestamp start = simulator.get_time();
  for (const uint32_t shard_count : {2, 1, 4}) {
    simulator.run_for(2s);
    reshard_story(shard_count);
  }
  simulator.run_for(1s);
  measure_takeover();
  EXPECT_GE(simulator.get_time() - start, 9990ms);
  EXPECT_LT(simulator.get_time() - start, 11s);
}

TEST_F(ClaimLeaderTest, FailoversDoNotPostponeATakeoverForever) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  Timestamp failover_time = simulator.get_time();
  const Duration duration = measure_takeover([&] {
    if (simulator.get_time() - failover_time < 2s) return;
    failover_time = simulator.get_time();
    kill_leader();
  });
  EXPECT_GE(duration, 9990ms);
  EXPECT_LT(duration, 20s);
}

TEST_F(ClaimLeaderTest, LeasePausesWithoutALeader) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  for (int outage = 0; outage < 2; ++outage) {
    for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) simulator.get_network().isolate_machine(name);
    simulator.run_for(35s);
    simulator.get_network().heal_all();
    EXPECT_THAT(run_call({.owner = "second"}, 30s), HasVerdict(kTaken));
  }
  EXPECT_LT(measure_takeover(), 12s);
}

TEST_F(ClaimLeaderTest, LeasePausesWhileTheLogDoesNotCommit) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  // Without the metadata store, the leader keeps its epoch.
  simulator.get_metadata().get_faults().is_stalled = true;
  for (const NodeEndpoint& follower : std::span(get_route().keepers).subspan(1))
    simulator.get_network().cut_link(get_route().keepers.front().name, follower.name);
  simulator.run_for(35s);
  simulator.get_network().heal_all();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
}

TEST_F(ClaimLeaderTest, LeasePausesWithoutACoordinator) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  simulator.get_network().isolate_machine("coordinator-0");
  simulator.run_for(35s);
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  simulator.get_network().heal_all();
  EXPECT_LT(measure_takeover(), 12s);
}

TEST_F(ClaimLeaderTest, LeaseRunsWhileOnlyTheLeaderReachesNoCoordinator) {
  create_story();
  ASSERT_THAT(run_call({.lease = 3s}), HasVerdict(kApplied));
  simulator.get_network().cut_link(get_route().keepers.front().name, "coordinator-0");
  EXPECT_LT(measure_takeover(), 5s);
}

TEST_F(ClaimLeaderTest, ConditionAndFinishNeedNoCoordinator) {
  create_story();
  reshard_story(3);
  ASSERT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  const Timestamp probe_time = append_event({.kind = "probe"});
  simulator.run_for(10s);
  simulator.get_network().isolate_machine("coordinator-0");
  kill_leader();
  EXPECT_THAT(run_call({.claim_id = "new", .unchanged_since = probe_time}), HasVerdict(kStale));
  EXPECT_THAT(run_call({.claim_id = "new", .unchanged_since = probe_time + 1ns}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.action = kFinish}), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, OutagesOfTheCoordinatorsCostALeaseNoTime) {
  create_story();
  ASSERT_THAT(run_call({.lease = 1s}), HasVerdict(kApplied));
  for (const Duration outage : {1500ms, 4000ms, 2000ms}) {
    simulator.get_network().isolate_machine("coordinator-0");
    for (const Timestamp end = simulator.get_time() + outage; simulator.get_time() < end; simulator.run_for(100ms))
      ASSERT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
    simulator.get_network().heal_all();
    simulator.run_for(250ms);
    ASSERT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  }
  EXPECT_LT(measure_takeover(), 3s);
}

TEST_F(ClaimLeaderTest, ClaimOutlastsTheRetentionAndALeaderWhileItsLeaseIsPaused) {
  create_story({.retention = 4s});
  ASSERT_THAT(run_call({.lease = 3s}), HasVerdict(kApplied));
  {
    const BackPressureNotice notice{get_shard().partition, "the disk is full", kPath};
    const PeriodicTimer timer(session.get_runtime(), 100ms,
                              [&] { session.get_rpc_client().notify(get_route().keepers.front().address, notice); });
    simulator.run_for(200ms);
    EXPECT_THAT(run_call({.action = kRenew}, 30s), HasClaimError(ErrorCode::kOverloaded));
    EXPECT_LE(replay_events().size(), 3);
  }
  kill_leader();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_LT(measure_takeover(), 3500ms);
}

TEST_F(ClaimLeaderTest, LeasePausesDuringBackPressure) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  {
    const BackPressureNotice notice{get_shard().partition, "the disk is full", kPath};
    const PeriodicTimer timer(session.get_runtime(), 100ms,
                              [&] { session.get_rpc_client().notify(get_route().keepers.front().address, notice); });
    simulator.run_for(1s);
    EXPECT_THAT(run_call({.action = kRenew}, 35s), HasClaimError(ErrorCode::kOverloaded));
  }
  simulator.run_for(1s);
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_LT(measure_takeover(), 10s);
}

TEST_F(ClaimLeaderTest, RenewalsOfManyClaimsResumeWithinASecondOfAFailoverOrASplit) {
  constexpr int kClaimCount = 6000;
  create_story();
  int applied_count = 0;
  for (int index = 0; index < 5 * kClaimCount; ++index, simulator.run_for(1667us)) {
    const ChangeClaimRequest request{
        .action = index < kClaimCount ? kTake : kRenew, .claim_id = std::to_string(index % kClaimCount), .lease = 30s};
    start_attempt(complete_request(request),
                  [&](const Result<ChangeClaimReply>& reply) { applied_count += reply->verdict == kApplied ? 1 : 0; });
  }
  ASSERT_TRUE(simulator.run_until([&] { return applied_count == 5 * kClaimCount; }));
  for (const bool is_split : {false, true}) {
    const Timestamp start = simulator.get_time();
    is_split ? reshard_story(2) : kill_leader();
    EXPECT_THAT(run_call({.action = kRenew, .claim_id = "0"}), HasVerdict(kApplied));
    EXPECT_LT(simulator.get_time() - start, 1s);
    EXPECT_THAT(list_claims({.states = {ClaimState::kExpired}}).claims, testing::IsEmpty());
    simulator.run_for(5s);
  }
}

TEST_F(ClaimLeaderTest, LeasePausesWhileTheLoadLacksAMerger) {
  create_story();
  ASSERT_THAT(run_call({.lease = 20s}), HasVerdict(kApplied));
  simulator.run_for(8s);
  isolate_mergers();
  kill_leader();
  const ChangeClaimReply renewal = run_call({.action = kRenew}, 35s);
  ASSERT_THAT(renewal, HasClaimError(ErrorCode::kUnavailable));
  EXPECT_THAT(renewal.error.value().message, testing::HasSubstr("cannot read story lab/claims from the mergers"));
  simulator.get_network().heal_all();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_LT(measure_takeover(), 13s);
}

// journal/bugs/retention-ends-paused-lease.md
TEST_F(ClaimLeaderTest, ClaimOutlastsTheRetentionWhileItsLoadLacksAMerger) {
  create_story({.retention = 20s});
  ASSERT_THAT(run_call({.lease = 15s}), HasVerdict(kApplied));
  simulator.run_for(8s);
  isolate_mergers();
  kill_leader();
  ASSERT_THAT(run_call({.action = kRenew}, 35s), HasClaimError(ErrorCode::kUnavailable));
  simulator.get_network().heal_all();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, MergersKeepTheEventsOfATableThatCannotBeLoaded) {
  create_story({.retention = 20s});
  ASSERT_THAT(run_call({.lease = 15s}), HasVerdict(kApplied));
  append_event({});
  simulator.run_for(8s);
  for (const char* keeper : {"keeper-0", "keeper-1", "keeper-2"})
    for (const char* merger : {"merger-0", "merger-1"}) simulator.get_network().cut_link(keeper, merger);
  kill_leader();
  ASSERT_THAT(run_call({.action = kRenew}, 50s), HasClaimError(ErrorCode::kUnavailable));
  simulator.run_for(2min);  // The leader gives up the load.
  update_layout();
  EXPECT_GT(layout.expired_through, simulator.get_time() - 25s);
  simulator.get_network().heal_all();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, AbandonedClaimDoesNotKeepExpiredFiles) {
  create_story({.retention = 20s});
  ASSERT_THAT(run_call({.lease = 1s}), HasVerdict(kApplied));
  kill_leader();  // No call makes the next one load the table.
  simulator.run_for(1min);
  RangeReader reader(session, layout.story, {.start = layout.story.created_at, .wait = 0s});
  const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
  ASSERT_FALSE(batch);
  EXPECT_EQ(batch.error().code, ErrorCode::kExpired);
}

TEST_F(ClaimLeaderTest, NextLeaderDoesNotReviveAnEndedClaim) {
  create_story({.retention = 30s});
  for (const char* claim_id : {"job", "other"})
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = 1s}), HasVerdict(kApplied));
  const Timestamp taken_at = list_claims().claims.at(0).record.taken_at;
  simulator.run_for(25s);
  ASSERT_THAT(run_call({.action = kRenew, .claim_id = "other"}), HasVerdict(kApplied));  // With a checkpoint of "job".
  ASSERT_THAT(run_call({.action = kRenew, .claim_id = "other"}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.claim_id = "last", .lease = 1s}), HasVerdict(kApplied));
  simulator.run_for(2s);
  kill_leader();
  while (call_coordinator(DescribeStoryRequest{kPath}).layout.expired_through <= taken_at) simulator.run_for(20ms);
  ASSERT_THAT(run_call({.action = kFinish}), HasClaimError(ErrorCode::kLeaseLost));
  simulator.get_network().isolate_machine("coordinator-0");
  kill_leader();
  EXPECT_THAT(list_claims({.claim_ids = {"job"}}).claims, testing::IsEmpty());
  simulator.get_network().heal_all();
  EXPECT_GT(run_call({}).claim.value().record.generation, 1'000'000);
}

TEST_F(ClaimLeaderTest, FinishStoresItsResultAsAnEventOfTheRun) {
  create_story();
  ASSERT_THAT(run_call({.run_id = "run"}), HasVerdict(kApplied));
  for (int count = 0; count < 2; ++count)
    ASSERT_THAT(run_call({.action = kFinish, .payload = "0.9", .result_kind = "result"}), HasVerdict(kApplied));
  const std::vector<Event> results = replay_events({.kinds = {"result"}});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(std::tie(results[0].run_id, results[0].payload), std::tuple("run", "0.9"));
}

TEST_F(ClaimLeaderTest, RepeatedFinishFailsIfItAddsAKind) {
  create_story();
  ASSERT_THAT(run_call({}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.action = kFinish, .payload = "0.9"}), HasVerdict(kApplied));
  const ChangeClaimReply reply = run_call({.action = kFinish, .payload = "0.9", .result_kind = "result"});
  ASSERT_THAT(reply, HasClaimError(ErrorCode::kLeaseLost));
  EXPECT_THAT(reply.error.value().message, testing::HasSubstr(R"(no event of kind "result")"));
}

TEST_F(ClaimLeaderTest, OnlyTheHoldersFirstReleaseStoresItsEvent) {
  create_story();
  ASSERT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  const ChangeClaimRequest release{.action = kRelease, .result_kind = "exit", .event_payload = "1"};
  for (int count = 0; count < 2; ++count, kill_leader()) ASSERT_THAT(run_call(release), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.owner = "second"}), HasVerdict(kApplied));
  EXPECT_THAT(run_call(release), HasClaimError(ErrorCode::kLeaseLost));
  EXPECT_THAT(replay_events({.kinds = {"exit"}}), testing::ElementsAre(testing::Field(&Event::payload, "1")));
}

TEST_F(ClaimLeaderTest, ConditionCountsOnlyItsRunsAndNoRenewal) {
  create_story();
  ASSERT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  const Timestamp start = append_event({.run_id = "a"}) + 1ns;
  ASSERT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.claim_id = "all", .unchanged_since = start}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.claim_id = "after-take", .unchanged_since = start}), HasVerdict(kStale));
  append_event({.run_id = "b"});
  EXPECT_THAT(run_call({.claim_id = "a", .unchanged_since = start, .unchanged_run_ids = {"a"}}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.claim_id = "b", .unchanged_since = start, .unchanged_run_ids = {"b"}}), HasVerdict(kStale));
}

TEST_F(ClaimLeaderTest, ConditionWaitsForATimeThatItsClientHasSeen) {
  create_story();
  const Timestamp seen_time = simulator.get_time() + 3s;
  EXPECT_THAT(run_call({.unchanged_since = seen_time}), HasClaimError(ErrorCode::kInvalidArgument));
  EXPECT_THAT(run_call({.min_timestamp = seen_time, .unchanged_since = seen_time}), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, LateEventMakesAPendingTakeStale) {
  create_story({.acceptance_window = 5s});
  const auto reply = start_pending_take({.lease = 1h, .pool = "gpus", .pool_limit = 1});
  EXPECT_THAT(list_claims().pending_claim_ids, testing::ElementsAre("job"));
  const ChangeClaimRequest other{.claim_id = "other", .lease = 1h, .pool = "gpus", .pool_limit = 1};
  EXPECT_THAT(run_call(other), HasVerdict(kPoolFull));
  append_event({.timestamp = pending_request.unchanged_since});
  simulator.run_for(1s);
  EXPECT_THAT(*reply->value(), HasVerdict(kStale));
  EXPECT_THAT(run_call(other), HasVerdict(kApplied));
  EXPECT_EQ(run_call({.owner = "second"}).claim.value().record.generation, 1);
}

TEST_F(ClaimLeaderTest, PendingTakeRevokesAMemberOnlyOnceItWins) {
  create_story({.acceptance_window = 5s});
  ASSERT_THAT(run_call({.claim_id = "member", .lease = 1ms, .pool = "gpus", .pool_limit = 1}), HasVerdict(kApplied));
  const ChangeClaimRequest renewal{.action = kRenew, .claim_id = "member", .lease = 8s};
  for (const ClaimVerdict verdict : {kStale, kPoolFull, kApplied}) {
    simulator.run_for(9s);
    const auto reply = start_pending_take({.lease = 1h, .pool = "gpus", .pool_limit = 1});
    if (verdict == kStale) append_event({.timestamp = pending_request.unchanged_since});
    if (verdict == kPoolFull) {
      ASSERT_THAT(run_call(renewal), HasVerdict(kApplied));
    }
    simulator.run_until([&] { return reply->has_value(); });
    EXPECT_THAT(*reply->value(), HasVerdict(verdict));
    EXPECT_THAT(run_call(renewal), HasVerdict(verdict == kApplied ? kFailed : kApplied));
  }
}

TEST_F(ClaimLeaderTest, FailoverCancelsAPendingTakeAndItsRetryWins) {
  create_story({.acceptance_window = 5s});
  ASSERT_THAT(run_call({.claim_id = "other", .lease = 1h}), HasVerdict(kApplied));
  start_pending_take({.lease = 1s, .payload = "configuration"});
  kill_leader();
  EXPECT_THAT(list_claims({.claim_ids = {"job"}}).claims, testing::IsEmpty());
  const ChangeClaimReply retry = run_call(pending_request);
  ASSERT_THAT(retry, HasVerdict(kApplied));
  EXPECT_EQ(retry.claim.value().state, ClaimState::kHeld);
  EXPECT_EQ(retry.claim.value().record.payload_id, replay_events({.kinds = {"claim"}}).back().operation_id);
}

TEST_F(ClaimLeaderTest, PoolAdmitsExactlyItsLimitOfConcurrentTakers) {
  create_story();
  for (int round = 0; round < 2; ++round, kill_leader()) {
    list_claims();
    std::map<ClaimVerdict, int> counts;
    int reply_count = 0;
    for (int index = 0; index < 900; ++index) {
      const std::string claim_id = fmt::format("job-{}-{}", round, index);
      start_attempt(complete_request({.claim_id = claim_id, .lease = 1h, .pool = "gpus", .pool_limit = 64}),
                    [&](const Result<ChangeClaimReply>& reply) {
                      ++counts[reply->verdict];
                      ++reply_count;
                    });
    }
    ASSERT_TRUE(simulator.run_until([&] { return reply_count == 900; }));
    EXPECT_EQ(counts[kApplied], round == 0 ? 64 : 0);
    EXPECT_EQ(counts[kApplied] + counts[kPoolFull], 900);
  }
}

TEST_F(ClaimLeaderTest, LossOfTheTakesAllowsListingsButNoChangeUntilItIsAccepted) {
  create_story();
  for (const char* claim_id : {"lost", "job"})
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = 1s}), HasVerdict(kApplied));
  simulator.run_for(5s);  // The keepers trim the takes, and the renewal comes too early for a checkpoint.
  lose_merged_files();
  ASSERT_THAT(run_call({.action = kRenew, .lease = 1h}), HasVerdict(kApplied));
  kill_leader();
  EXPECT_THAT(run_call({.claim_id = "lost", .owner = "second"}), HasClaimError(ErrorCode::kDataLoss));
  const ListClaimsReply listing = list_claims();
  EXPECT_EQ(listing.claims.size(), 1);
  EXPECT_GT(listing.lost_through, Timestamp());

  call_coordinator(AcceptStoryLossRequest{kPath});
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_GT(run_call({.claim_id = "lost", .owner = "second"}).claim.value().record.generation, 1'000'000);
  EXPECT_THAT(run_call({.action = kFinish, .claim_id = "lost"}), HasClaimError(ErrorCode::kLeaseLost));
}

TEST_F(ClaimLeaderTest, AcceptanceDoesNotApplyToSegmentsThatAreLostBeforeTheLoad) {
  create_story();
  for (const bool needs_full_load : {false, true}) {
    const ChangeClaimRequest take{.claim_id = needs_full_load ? "full" : "partial", .lease = 1h};
    ASSERT_THAT(run_call(take), HasVerdict(kApplied));
    simulator.run_for(5s);
    const AcceptShardLossRequest acceptance{get_shard().partition, get_shard().id, {}, needs_full_load};
    ASSERT_TRUE(wait_for_result<ControlReply>(
        [&](auto callback) { session.call_leader(acceptance.partition, acceptance, 10s, callback); }));
    lose_merged_files();
    kill_leader();
    EXPECT_THAT(run_call({.action = kRenew, .claim_id = take.claim_id}), HasClaimError(ErrorCode::kDataLoss));
    EXPECT_THAT(run_call({.claim_id = "new"}), HasClaimError(ErrorCode::kDataLoss));
    call_coordinator(AcceptStoryLossRequest{kPath});
  }
  EXPECT_THAT(run_call({.claim_id = "new"}), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, AcceptanceDoesNotApplyToBlocksThatAreDamagedBeforeTheLoad) {
  create_story();
  ASSERT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  simulator.run_for(5s);
  const AcceptShardLossRequest acceptance{get_shard().partition, get_shard().id, {}, /*may_have_lost_range=*/true};
  ASSERT_TRUE(wait_for_result<ControlReply>(
      [&](auto callback) { session.call_leader(acceptance.partition, acceptance, 10s, callback); }));
  for (const char* name : {"merger-0", "merger-1"}) {
    SimulatedMachine& machine = cluster.get_host(name).machine;
    machine.cut_power();
    for (const auto& [path, content] : machine.get_disk().take_snapshot().files) {
      const SegmentFileId file = parse_segment_file_name(path.substr(path.rfind('/') + 1));
      if (!file) continue;
      const auto read_range = [&bytes = content](ByteRange range) {
        return bytes.substr(range.offset, range.size_bytes);
      };
      const SegmentFileTable table = *read_file_table(file, content.size(), read_range);
      for (const SegmentFileEntry& entry : table.entries) {
        // A segment starts with its first block, and its index stays intact.
        if (entry.story == layout.story.id) machine.get_disk().find_file(path)->flip_bit(8 * entry.extent.bytes.offset);
      }
    }
  }
  simulator.run_for(10s);
  EXPECT_THAT(run_call({.owner = "second"}), HasClaimError(ErrorCode::kDataLoss));
  EXPECT_THAT(run_call({.claim_id = "new"}), HasClaimError(ErrorCode::kDataLoss));
  call_coordinator(AcceptStoryLossRequest{kPath});
  EXPECT_THAT(run_call({.claim_id = "new"}), HasVerdict(kApplied));
}

TEST_F(ClaimLeaderTest, LeaseRestartsAfterTheLossOfItsRenewals) {
  create_story();
  ASSERT_THAT(run_call({.lease = 10s}), HasVerdict(kApplied));
  simulator.run_for(9s);
  isolate_mergers();
  ASSERT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    cluster.get_host(name).machine.cut_power();
    cluster.get_host(name).machine.get_disk().wipe();
  }
  simulator.get_network().heal_all();
  simulator.run_for(5s);
  ASSERT_TRUE(ClusterOperator(simulator, cluster).reopen_partitions(2min));
  EXPECT_THAT(run_call({.owner = "second"}), HasClaimError(ErrorCode::kDataLoss));
  call_coordinator(AcceptStoryLossRequest{kPath});
  const Duration duration = measure_takeover();
  EXPECT_GE(duration, 10s);
  EXPECT_LT(duration, 15s);
}

struct SmallClaimTableTest : ClaimLeaderTest {
  SmallClaimTableTest()
      : ClaimLeaderTest([] {
          Scenario small = make_scenario();
          small.node_options.keeper.claim_table_bytes = 6 * kKiB;
          return small;
        }()) {}

  ClaimList run_listing(std::optional<std::vector<std::string>> claim_ids, const ClaimListOptions& options = {},
                        ClaimListing::Mode mode = ClaimListing::Mode::kWhole) {
    std::optional<ClaimListing> listing;
    return *wait_for_result<ClaimList>(
        [&](auto callback) { listing.emplace(session, kPath, claim_ids, options, callback, mode); });
  }

  void take_and_release_claims(int count, std::optional<Duration> lease, std::string_view id_prefix = {}) {
    for (int index = 0; index < count; ++index) {
      const std::string claim_id = fmt::format("{}{}", id_prefix, index);
      const ChangeClaimReply take = run_call({.claim_id = claim_id, .lease = lease});
      ASSERT_THAT(take, HasVerdict(kApplied));
      ASSERT_THAT(
          run_call({.action = kRelease, .claim_id = claim_id, .generation = take.claim.value().record.generation}),
          HasVerdict(kApplied));
    }
  }
};

TEST_F(SmallClaimTableTest, ReleasedClaimsAreEvictedButStayListedAndRepeatNoGeneration) {
  constexpr int kClaimCount = 20;
  create_story();
  simulator.run_for(1s);  // The leader logs the cluster version.
  ASSERT_THAT(run_call({.claim_id = "unleased"}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.action = kRelease, .claim_id = "unleased"}), HasVerdict(kApplied));
  for (int index = 0; index < kClaimCount; ++index) {
    ChangeClaimRequest take{.claim_id = std::to_string(index), .lease = 1h};
    if (index == 0) take.unchanged_since = append_event({}) + 1ns;
    ASSERT_THAT(run_call(take), HasVerdict(kApplied));
    ASSERT_THAT(run_call({.action = kRelease, .claim_id = take.claim_id}), HasVerdict(kApplied));
  }
  simulator.run_for(2s);
  kill_leader();
  for (const char* claim_id : {"0", "1", "unleased"}) {
    const ChangeClaimReply take = run_call({.claim_id = claim_id, .lease = 1h});
    ASSERT_THAT(take, HasVerdict(kApplied));
    EXPECT_GT(take.claim.value().record.generation, 1);
  }
  std::optional<ClaimListing> listing;
  const ClaimList free_claims = *wait_for_result<ClaimList>([&](auto callback) {
    listing.emplace(session, kPath, std::nullopt, ClaimListOptions{.states = {ClaimState::kFree}}, callback);
  });
  EXPECT_EQ(free_claims.size(), kClaimCount - 2);
  EXPECT_TRUE(free_claims.complete);
}

TEST_F(SmallClaimTableTest, SearchReadsOnlyTheTableAfterAnEviction) {
  create_story();
  simulator.run_for(1s);
  take_and_release_claims(20, 1h);
  simulator.run_for(10s);  // The keepers trim the events.
  isolate_mergers();
  const ClaimList free_claims =
      run_listing(std::nullopt, {.states = {ClaimState::kFree}}, ClaimListing::Mode::kTableOnly);
  EXPECT_EQ(free_claims.size(), list_claims().claims.size());
  EXPECT_THAT(free_claims, testing::Contains(testing::Field(&ClaimStatus::operation_id, "19")));
  EXPECT_FALSE(free_claims.complete);
}

TEST_F(SmallClaimTableTest, ReleasedClaimsWithoutALeaseAreEvictedAndStayFree) {
  create_story();
  simulator.run_for(1s);
  ASSERT_THAT(run_call({.claim_id = "held"}), HasVerdict(kApplied));
  for (int round = 0; round < 2; ++round) {  // The second round's releases have generated ids.
    ASSERT_NO_FATAL_FAILURE(take_and_release_claims(10, std::nullopt));
    ASSERT_LT(list_claims().claims.size(), 5);
    simulator.run_for(10s);
    kill_leader();
    const ClaimList statuses = run_listing(std::vector<std::string>{"0", "held"});
    EXPECT_EQ(statuses.at(0).state, ClaimState::kFree);
    EXPECT_EQ(statuses.at(1).state, ClaimState::kHeld);
    EXPECT_TRUE(statuses.complete);
    EXPECT_EQ(run_listing(std::nullopt, {.states = {ClaimState::kFree}}).size(), 10);
    EXPECT_EQ(run_listing(std::nullopt, {.states = {ClaimState::kHeld}}).size(), 1);
    EXPECT_THAT(run_call({.action = kFinish, .claim_id = "0"}), HasClaimError(ErrorCode::kLeaseLost));
    EXPECT_THAT(run_call({.claim_id = "held", .owner = "second"}), HasVerdict(kTaken));
  }
  EXPECT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  EXPECT_GT(run_call({.claim_id = "0"}).claim.value().record.generation, 2);
  EXPECT_THAT(run_call({.claim_id = "0", .owner = "second"}), HasVerdict(kTaken));
  EXPECT_EQ(run_listing(std::vector<std::string>{"0"}).at(0).state, ClaimState::kHeld);
}

TEST_F(SmallClaimTableTest, ReleaseOfAnExpiredTakeFreesNoLaterTake) {
  create_story({.retention = 30s});
  simulator.run_for(1s);
  ASSERT_THAT(run_call({}), HasVerdict(kApplied));
  simulator.run_for(20s);
  ASSERT_THAT(run_call({.action = kRelease}), HasVerdict(kApplied));
  take_and_release_claims(10, 1s);
  simulator.run_for(15s);
  const ClaimRecord take = run_call({.payload = "payload"}).claim.value().record;
  ASSERT_EQ(take.payload_id, "job");  // The take has the claim's id again.
  kill_leader();
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kTaken));
  EXPECT_EQ(run_listing(std::vector<std::string>{"job"}).at(0).state, ClaimState::kHeld);
  ASSERT_THAT(run_call({.action = kRelease, .generation = take.generation}), HasVerdict(kApplied));
  take_and_release_claims(10, 1s, "later-");
  EXPECT_EQ(run_listing(std::vector<std::string>{"job"}).at(0).state, ClaimState::kFree);
  EXPECT_THAT(run_call({.owner = "second"}), HasVerdict(kApplied));
}

TEST_F(SmallClaimTableTest, ClientOfRelease050GetsNoCompleteStatusOfAnEvictedClaimWithoutALease) {
  create_story();
  simulator.run_for(1s);
  take_and_release_claims(10, std::nullopt);
  Runtime& process = simulator.start_process("old-agent");
  process.set_supported_versions({kBaseClusterVersion, kBaseClusterVersion});
  Session old_session(process, cluster.get_coordinators());
  const auto get_lost_through = [&](const std::string& claim_id) {
    const ListClaimsRequest request{get_shard().partition, get_shard().id, {claim_id}};
    return wait_for_result<ListClaimsReply>([&](auto callback) {
             old_session.get_rpc_client().call(get_route().keepers.front().address, request, 10s, callback);
           })
        ->lost_through;
  };
  EXPECT_GT(get_lost_through("0"), replay_events().back().timestamp);
  EXPECT_EQ(get_lost_through("9"), Timestamp());
}

TEST_F(SmallClaimTableTest, FullTableRefusesOnlyNewClaimsAndSurvivesItsEviction) {
  create_story();
  int claim_count = 0;
  while (run_call({.claim_id = std::to_string(claim_count), .lease = 1h}).verdict == kApplied)
    ASSERT_LT(++claim_count, 10);
  simulator.run_for(10s);
  EXPECT_THAT(run_call({.lease = 1h}), HasClaimError(ErrorCode::kOverloaded));
  EXPECT_EQ(list_claims().claims.size(), claim_count);
  ASSERT_THAT(run_call({.action = kFinish, .claim_id = "0"}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
}

}  // namespace
}  // namespace storylog::simulation
