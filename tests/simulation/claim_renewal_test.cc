// A lease does not elapse while its renewals wait or are refused, and no change of the retention ends it.
#include <gtest/gtest-spi.h>

#include "core/coverage.h"
#include "runtime/periodic_timer.h"
#include "simulation/claim_leader_fixture.h"

namespace storylog::simulation {
namespace {

using enum ClaimAction;
using enum ClaimVerdict;

struct ClaimRenewalTest : ClaimLeaderFixture {
  using ClaimLeaderFixture::ClaimLeaderFixture;

  ClaimState get_state() { return list_claims({.claim_ids = {"job"}}).claims.at(0).state; }

  void expect_no_takeover(Duration duration) {
    for (const Timestamp end = simulator.get_time() + duration; simulator.get_time() < end; simulator.run_for(200ms))
      ASSERT_NE(run_call({.owner = "second"}, 100ms).verdict, kApplied);
  }

  void wait_for_takeover(Duration timeout) {
    const Timestamp end = simulator.get_time() + timeout;
    for (; run_call({.owner = "second"}).verdict != kApplied; simulator.run_for(100ms))
      ASSERT_LT(simulator.get_time(), end);
  }

  void start_call(const ChangeClaimRequest& request, Duration timeout) {
    start_attempt(complete_request(request, timeout), [](const Result<ChangeClaimReply>&) {});
  }
};

TEST_F(ClaimRenewalTest, ShorterRetentionEndsNoLease) {
  create_story();
  for (int index = 0; index < 300; ++index)  // More than one batch of extensions.
    ASSERT_THAT(run_call({.claim_id = std::to_string(index), .lease = 1min}), HasVerdict(kApplied));
  ASSERT_THAT(run_call({.lease = 20s}), HasVerdict(kApplied));
  simulator.run_for(3s);
  call_coordinator(SetRetentionRequest{kPath, 2s});
  expect_no_takeover(5s);
  kill_leader();
  expect_no_takeover(5s);
  EXPECT_EQ(list_claims({.states = {ClaimState::kHeld}}).claims.size(), 301);
  ASSERT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
  expect_no_takeover(19s);
  wait_for_takeover(3s);
}

TEST_F(ClaimRenewalTest, CallsSucceedWhileExtensionsTakeLongerThanTheRetention) {
  constexpr int kClaimCount = 3000;
  create_story();
  for (int index = 0; index < kClaimCount; ++index, simulator.run_for(100us))
    start_call({.claim_id = std::to_string(index), .lease = 1min}, 10s);
  simulator.run_for(1s);
  call_coordinator(SetRetentionRequest{kPath, 1s});
  // The leader stores one batch of 128 extensions in each period.
  SimulatedProcess& leader = *cluster.get_host(get_route().keepers.front().name).process;
  const PeriodicTimer pause_timer(session.get_runtime(), 50ms, [&] {
    leader.resume();
    session.schedule_task(1ms, [&leader] { leader.pause(); });
  });
  simulator.run_for(4s);
  EXPECT_THAT(run_call({.lease = 400ms}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.claim_id = "999", .owner = "second"}), HasVerdict(kTaken));
  EXPECT_GE(list_claims({.states = {ClaimState::kHeld}}).claims.size(), kClaimCount);
}

TEST_F(ClaimRenewalTest, ShorterRetentionLiftsNoFence) {
  create_story();
  for (const ClaimAction action : {kRelease, kFinish}) {
    call_coordinator(SetRetentionRequest{kPath, 1h});
    const std::string claim_id = action == kRelease ? "released" : "finished";
    const uint64_t generation = run_call({.claim_id = claim_id, .lease = 1min}).claim.value().record.generation;
    const Timestamp bound =
        run_call({.action = kRenew, .claim_id = claim_id, .generation = generation, .requests_bound = true})
            .stamp_bound;
    ASSERT_THAT(run_call({.action = action, .claim_id = claim_id, .generation = generation}), HasVerdict(kApplied));
    call_coordinator(SetRetentionRequest{kPath, 2s});
    simulator.run_for(5s);
    kill_leader();
    ChangeClaimReply take;
    for (; (take = run_call({.claim_id = claim_id, .owner = "second"})).verdict != kApplied; simulator.run_for(1s))
      ASSERT_LT(simulator.get_time(), bound + 10s);
    EXPECT_GE(take.claim.value().record.taken_at, bound) << claim_id;
  }
}

TEST_F(ClaimRenewalTest, RenewalPassesAFinishThatWaits) {
  create_story();
  ASSERT_THAT(run_call({.lease = 3s}), HasVerdict(kApplied));
  start_call({.min_timestamp = simulator.get_time() + 1h, .action = kFinish}, 10s);
  start_call({.owner = "second"}, 30s);
  for (int count = 0; count < 12; ++count, simulator.run_for(1s))
    ASSERT_THAT(run_call({.action = kRenew}, 100ms), HasVerdict(kApplied));
  wait_for_takeover(3s);
}

TEST_F(ClaimRenewalTest, WaitingRenewalKeepsOnlyItsOwnLease) {
  create_story({.retention = 1min});
  for (const char* claim_id : {"job", "dead"})
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = 2s}), HasVerdict(kApplied));
  start_call({.min_timestamp = simulator.get_time() + 1h, .action = kRenew}, 1min);
  simulator.run_for(10s);
  EXPECT_EQ(get_state(), ClaimState::kHeld);
  EXPECT_THAT(run_call({.claim_id = "dead", .owner = "second"}), HasVerdict(kApplied));
  kill_leader();
  EXPECT_EQ(get_state(), ClaimState::kHeld);
  wait_for_takeover(3s);
}

TEST_F(ClaimRenewalTest, KeepAliveRenewsWithAnyDeadline) {
  create_story();
  ASSERT_THAT(run_call({.lease = 1min}), HasVerdict(kApplied));
  for (const Duration offset : {-1h, 1h}) {
    const Timestamp deadline = simulator.get_time() + offset;
    EXPECT_THAT(*send_attempt(complete_request({.deadline = deadline, .action = kRenew, .keeps_alive = true})),
                HasVerdict(kApplied));
    const ChangeClaimReply finish = *send_attempt(complete_request({.deadline = deadline, .action = kFinish}));
    EXPECT_THAT(finish, HasClaimError(ErrorCode::kUnavailable));
    EXPECT_GT(finish.time, simulator.get_time() - 1s);
  }
}

TEST_F(ClaimRenewalTest, ShortLeaseOutlastsAStallOfTheLog) {
  create_story();
  simulator.get_metadata().get_faults().is_stalled = true;  // The leader then keeps its epoch.
  for (const Duration stall : {700ms, 3000ms}) {
    const std::string claim_id = fmt::format("job-{}", stall);
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = 400ms}), HasVerdict(kApplied));
    for (const NodeEndpoint& follower : std::span(get_route().keepers).subspan(1))
      simulator.get_network().cut_link(get_route().keepers.front().name, follower.name);
    simulator.run_for(600ms);
    start_call({.claim_id = claim_id, .owner = "second"}, 10s);
    simulator.run_for(stall - 600ms);
    simulator.get_network().heal_all();
    EXPECT_THAT(run_call({.action = kRenew, .claim_id = claim_id}), HasVerdict(kApplied)) << claim_id;
    simulator.run_for(3s);
    EXPECT_THAT(run_call({.claim_id = claim_id, .owner = "second"}), HasVerdict(kApplied)) << claim_id;
  }
}

TEST_F(ClaimRenewalTest, OnlyADeadOwnersLeaseExpiresWithSlowDisks) {
  create_story();
  ASSERT_THAT(run_call({.lease = 400ms}), HasVerdict(kApplied));
  const auto renew_lease = [this] {
    ASSERT_THAT(run_call({.action = kRenew}), HasVerdict(kApplied));
    simulator.run_for(130ms);
  };
  const PeriodicTimer rival_timer(session.get_runtime(), 50ms, [this] { start_call({.owner = "second"}, 1s); });
  for (const DurationRange latency : {DurationRange{100ms, 500ms}, {600ms, 600ms}, {700ms, 900ms}}) {
    const std::string claim_id = fmt::format("dead-{}", call_count);
    for (const NodeEndpoint& keeper : get_route().keepers)
      cluster.get_host(keeper.name).machine.get_disk().get_faults().job_latency = latency;
    for (int count = 0; count < 3; ++count) renew_lease();
    start_call({.claim_id = claim_id, .lease = 3s}, 10s);
    for (const Timestamp end = simulator.get_time() + 8s; simulator.get_time() < end && !HasFailure();) renew_lease();
    start_call({.action = kRenew}, 10s);
    EXPECT_THAT(run_call({.claim_id = claim_id, .owner = "second"}, 2s), HasVerdict(kApplied)) << latency.max;
  }
}

TEST_F(ClaimRenewalTest, OwnerThatRenewsAThirdOfItsLeaseAfterEachReplyKeepsItWhileDisksSlowDown) {
  static constexpr Duration kLease = 3900ms;
  create_story();
  int renewal_count = 0;
  std::function<void(const std::string&)> renew_lease = [&](const std::string& claim_id) {
    start_attempt(complete_request({.action = kRenew, .claim_id = claim_id}, 1min),
                  [&, claim_id](const Result<ChangeClaimReply>& reply) {
                    const bool is_decided = reply && !reply->rejection;
                    ASSERT_FALSE(is_decided && reply->error) << reply->error->message;
                    is_decided ? void(++renewal_count) : session.refresh_route(get_shard().partition);
                    session.schedule_task(is_decided ? kLease / 3 : 50ms, [&, claim_id] { renew_lease(claim_id); });
                  });
  };
  const std::array<std::string, 4> claim_ids = {"a", "b", "c", "d"};
  for (const std::string& claim_id : claim_ids) {
    ASSERT_THAT(run_call({.claim_id = claim_id, .lease = kLease}), HasVerdict(kApplied));
    renew_lease(claim_id);
    simulator.run_for(500ms);
  }
  const PeriodicTimer rival_timer(session.get_runtime(), 100ms, [&] {
    for (const std::string& claim_id : claim_ids) start_call({.claim_id = claim_id, .owner = "second"}, 30s);
  });
  const auto set_disk_latency = [this](DurationRange latency) {
    for (const NodeEndpoint& keeper : get_route().keepers)
      cluster.get_host(keeper.name).machine.get_disk().get_faults().job_latency = latency;
  };
  for (Duration latency = 100ms; latency <= 2500ms && !HasFailure(); latency += 100ms) {
    set_disk_latency({latency, latency});
    simulator.run_for(2s);
  }
  // The commit lag then falls just after some replies.
  for (int count = 0; count < 6 && !HasFailure(); ++count) {
    set_disk_latency(DiskFaults().job_latency);
    simulator.run_for(6s);
    for (const Duration latency : {800ms, 1600ms, 2500ms}) {
      set_disk_latency({latency, latency});
      simulator.run_for(5s + count * 400ms);
    }
  }
  EXPECT_GT(renewal_count, 60);
}

// The live owner keeps its lease. See journal/bugs/lease-runs-while-renewal-waits.md.
TEST_F(ClaimRenewalTest, KnownIssueADeadOwnersLeaseExpiresWhileCommitsAreSecondsApart) {
  create_story();
  ASSERT_THAT(run_call({.lease = 400ms}), HasVerdict(kApplied));
  const auto renew_lease = [this] {
    ASSERT_THAT(run_call({.action = kRenew}, 20s), HasVerdict(kApplied));
    simulator.run_for(130ms);
  };
  const PeriodicTimer rival_timer(session.get_runtime(), 50ms, [this] { start_call({.owner = "second"}, 1s); });
  int takeover_count = 0;
  for (const DurationRange latency : {DurationRange{1200ms, 1500ms}, {1s, 3s}, {3s, 3s}}) {
    const std::string claim_id = fmt::format("dead-{}", call_count);
    for (const NodeEndpoint& keeper : get_route().keepers)
      cluster.get_host(keeper.name).machine.get_disk().get_faults().job_latency = latency;
    for (int count = 0; count < 3; ++count) renew_lease();
    start_call({.claim_id = claim_id, .lease = 3s}, 10s);
    for (const Timestamp end = simulator.get_time() + 15s; simulator.get_time() < end && !HasFailure();) renew_lease();
    start_call({.action = kRenew}, 10s);
    takeover_count += testing::Matches(HasVerdict(kApplied))(run_call({.claim_id = claim_id, .owner = "second"}, 2s));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(takeover_count, 3), "takeover_count");
}

struct SmallClaimLimitsTest : ClaimRenewalTest {
  static constexpr int kNonceCount = 300;

  SmallClaimLimitsTest()
      : ClaimRenewalTest([] {
          Scenario small = make_scenario();
          small.node_options.keeper.claim_nonce_count = kNonceCount;
          small.node_options.keeper.append_queue_bytes = 256 * kKiB;
          return small;
        }()) {
    create_story();
    for (int index = 0; other_layout.shards.empty() || other_layout.shards[0].partition != get_shard().partition;
         ++index) {
      const std::string path = fmt::format("other/{}", index);
      call_coordinator(CreateStoryRequest{path});
      other_layout = call_coordinator(DescribeStoryRequest{path}).layout;
    }
  }

  void expect_other_chronicle_to_win() {
    std::swap(layout, other_layout);
    EXPECT_THAT(run_call({.lease = 1min}, 100ms), HasVerdict(kApplied));
    std::swap(layout, other_layout);
  }

  StoryLayout other_layout;  // In the same partition.
};

TEST_F(SmallClaimLimitsTest, AnsweredCallsBlockNoOtherChronicleAndNoRenewal) {
  ASSERT_THAT(run_call({.lease = 2s}), HasVerdict(kApplied));
  const ChangeClaimRequest lost_take = complete_request({.owner = "second"}, 5min);
  ASSERT_THAT(*send_attempt(lost_take), HasVerdict(kTaken));
  for (int count = 0; !send_attempt(complete_request({.owner = "second"}, 5min))->rejection; ++count) {
    ASSERT_LT(count, kNonceCount);
    ASSERT_THAT(run_call({.action = kRenew}, 5min), HasVerdict(kApplied));
  }
  expect_other_chronicle_to_win();
  // A renewal that names a lease is refused, so the lease must not elapse.
  for (int count = 0; count < 25; ++count, simulator.run_for(200ms))
    ASSERT_TRUE(send_attempt(complete_request({.action = kRenew, .lease = 2s}))->rejection);
  EXPECT_EQ(get_state(), ClaimState::kHeld);
  simulator.run_for(3s);
  EXPECT_THAT(*send_attempt(lost_take), HasClaimError(ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(get_state(), ClaimState::kExpired);
  simulator.run_for(5min);
  wait_for_takeover(1s);
}

TEST_F(SmallClaimLimitsTest, WaitingCallsBlockNoOtherChronicleAndNoRenewal) {
  ASSERT_THAT(run_call({.lease = 1min}), HasVerdict(kApplied));
  for (int count = 0; count < 200; ++count)
    start_call({.min_timestamp = simulator.get_time() + 1h, .claim_id = "waiting"}, 1min);
  simulator.run_for(100ms);
  EXPECT_TRUE(send_attempt(complete_request({.claim_id = "new"}))->rejection);
  EXPECT_THAT(run_call({.action = kRenew}, 100ms), HasVerdict(kApplied));
  expect_other_chronicle_to_win();
}

TEST_F(ClaimRenewalTest, RevocationsOfOneTakeSpanSeveralEntries) {
  constexpr int kMemberCount = 8000;
  // Each byte of these names needs six in an event, so all revocations exceed the limit of an entry.
  const auto make_name = [](int index) { return fmt::format("{:\x01<{}}", index, kMaxNameBytes); };
  create_story();
  int won_count = 0;
  for (int index = 0; index < kMemberCount; ++index, simulator.run_for(200us)) {
    start_attempt(complete_request({.claim_id = make_name(index),
                                    .lease = 1s,
                                    .run_id = make_name(index),
                                    .pool = make_name(0),
                                    .pool_limit = kMemberCount}),
                  [&](const Result<ChangeClaimReply>& reply) { won_count += reply->verdict == kApplied ? 1 : 0; });
  }
  ASSERT_TRUE(simulator.run_until([&] { return won_count == kMemberCount; }));
  simulator.run_for(3s);
  ASSERT_THAT(run_call({.lease = 1min, .pool = make_name(0), .pool_limit = 2}), HasVerdict(kApplied));
  EXPECT_THAT(run_call({.action = kRenew, .claim_id = make_name(0)}), HasClaimError(ErrorCode::kLeaseLost));
  EXPECT_THAT(run_call({.action = kRenew, .claim_id = make_name(kMemberCount - 1)}), HasVerdict(kApplied));
}

TEST_F(ClaimRenewalTest, PendingTakesShareABudgetOfReads) {
  constexpr int kTakeCount = 400;
  create_story({.acceptance_window = 10s});
  const auto count_reads = [] { return get_coverage_counts().at("keeper.condition_checked"); };
  const uint64_t initial_count = count_reads();
  int won_count = 0;
  int stale_count = 0;
  simulator.run_for(1s);
  const Timestamp unchanged_since = simulator.get_time() - 100ms;
  for (int index = 0; index < kTakeCount; ++index, simulator.run_for(1ms)) {
    const ChangeClaimRequest take{.claim_id = std::to_string(index),
                                  .lease = 1min,
                                  .unchanged_since = unchanged_since,
                                  .unchanged_kinds = {index % 2 == 0 ? "result" : "other"}};
    start_attempt(complete_request(take, 1min), [&](const Result<ChangeClaimReply>& reply) {
      won_count += reply->verdict == kApplied ? 1 : 0;
      stale_count += reply->verdict == kStale ? 1 : 0;
    });
  }
  simulator.run_for(9s);
  append_event({.kind = "result", .timestamp = unchanged_since});
  simulator.run_for(2s);
  EXPECT_EQ(won_count, kTakeCount / 2);
  EXPECT_EQ(stale_count, kTakeCount / 2);
  EXPECT_LT(count_reads() - initial_count, 2 * kTakeCount + 1200);
}

TEST_F(ClaimRenewalTest, LargeListingsArePacedAndDelayNoCall) {
  constexpr int kListingCount = 50;
  create_story();
  ListClaimsRequest request{.partition = get_shard().partition, .shard = get_shard().id};
  for (int index = 0; index < 1000; ++index) {
    request.claim_ids.push_back(std::to_string(index));
    start_call({.claim_id = request.claim_ids.back(), .lease = 1h}, 10s);
  }
  simulator.run_for(2s);
  int listed_count = 0;
  for (int count = 0; count < kListingCount; ++count) {
    session.get_rpc_client().call(get_route().keepers.front().address, request, 1min,
                                  [&](const Result<ListClaimsReply>& reply) {
                                    EXPECT_EQ(reply->claims.size(), 1000);
                                    ++listed_count;
                                  });
  }
  ASSERT_THAT(run_call({.lease = 1h}), HasVerdict(kApplied));
  EXPECT_LT(listed_count, kListingCount / 2);
  EXPECT_TRUE(simulator.run_until([&] { return listed_count == kListingCount; }));
}

}  // namespace
}  // namespace storylog::simulation
