// Leases, pools and conditions while many jobs run and parts of the cluster fail.
#include "client/claims/lease_renewer.h"
#include "node/node.h"
#include "simulation/claim_fixture.h"

namespace storylog::simulation {
namespace {

// The parameter is the simulator's seed.
struct ClaimOutageTest : testing::WithParamInterface<uint64_t>, ClaimTest {
  ClaimOutageTest() : ClaimTest(GetParam()) { call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}}); }

  void start_jobs(size_t job_count, Duration lease) {
    for (size_t index = 0; index < job_count; ++index) {
      const ClaimHolder holder{fmt::format("job-{}", index), "job", 1};
      Session& session = index < 50 ? start_session() : first;
      ASSERT_TRUE(run_operation(session, {kStory, holder, ClaimAction::kTake, {.lease = lease}})->won);
      renewers.emplace_back(session, kStory, holder, [this](const Result<void>&) { ++ended_count; });
    }
  }

  // An agent takes over every expired claim, and asks again at once.
  void poll_expired_claims() {
    listing.emplace(second, kStory, std::nullopt, ClaimListOptions{.states = {ClaimState::kExpired}, .timeout = 1s},
                    [this](const ClaimListResult& statuses) {
                      for (const ClaimStatus& status : statuses ? *statuses : ClaimList()) {
                        calls.emplace_back(
                            second, ClaimRequest{kStory, {status.operation_id, "agent"}},
                            [this](const ClaimResult& claim) { takeover_count += claim && claim->won ? 1 : 0; });
                      }
                      second.schedule_task(20ms, scope.bind([this] { poll_expired_claims(); }));
                    });
  }

  void expect_no_takeover() {
    simulator.run_for(40s);
    EXPECT_EQ(takeover_count, 0);
    EXPECT_EQ(ended_count, 0);
    EXPECT_EQ(list_claims({}, {.states = {ClaimState::kHeld}})->size(), renewers.size());
  }

  void stop_machines(const std::vector<std::string>& names, Duration duration) {
    for (const Timestamp end = simulator.get_time() + duration; simulator.get_time() < end; simulator.run_for(50ms)) {
      for (const std::string& name : names) cluster.get_host(name).machine.cut_power();
    }
  }

  std::string find_leader() {
    const StoryLayout layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
    return layout.routes.at(0).keepers.at(0).name;
  }

  std::deque<LeaseRenewer> renewers;
  std::deque<ClaimCall> calls;
  std::optional<ClaimListing> listing;
  size_t ended_count = 0;
  size_t takeover_count = 0;
  CallbackScope scope;
};

TEST_P(ClaimOutageTest, NoTakeoverAfterAnOutageOfTheCluster) {
  start_jobs(50, 30s);
  poll_expired_claims();
  simulator.run_for(9s);
  stop_machines({"keeper-0", "keeper-1", "keeper-2", "merger-0", "merger-1", "coordinator-0"}, 35s);
  expect_no_takeover();
}

TEST_P(ClaimOutageTest, NoTakeoverAfterAnOutageOfThePartition) {
  start_jobs(50, 30s);
  poll_expired_claims();
  simulator.run_for(9s);
  const std::string leader = find_leader();
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    if (name != leader) simulator.get_network().isolate_machine(name);
  }
  simulator.run_for(35s);
  simulator.get_network().heal_all();
  expect_no_takeover();
}

TEST_P(ClaimOutageTest, NoTakeoverWhileNewClientsReachNoCoordinator) {
  start_jobs(50, 30s);
  poll_expired_claims();
  simulator.run_for(9s);
  renewers.clear();
  simulator.get_network().isolate_machine("coordinator-0");
  for (size_t index = 0; index < 50; ++index) {
    renewers.emplace_back(start_session(), kStory, ClaimHolder{fmt::format("job-{}", index), "job", 1},
                          [this](const Result<void>&) { ++ended_count; });
  }
  simulator.run_for(35s);
  simulator.get_network().heal_all();
  expect_no_takeover();
}

TEST_P(ClaimOutageTest, FailoversDoNotPostponeTheTakeoverOfADeadOwner) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 10s})->won);
  const Timestamp start_time = simulator.get_time();
  poll_expired_claims();
  while (takeover_count == 0) {
    ASSERT_LT(simulator.get_time() - start_time, 20s);
    const std::string leader = find_leader();
    simulator.get_network().isolate_machine(leader);
    simulator.run_for(1s);
    simulator.get_network().reconnect_machine(leader);
    simulator.run_for(1s);
  }
  EXPECT_GE(get_status().timestamp - start_time, 9900ms);
}

TEST_P(ClaimOutageTest, RenewalsResumeWithinASecondOfALeaderKillOrASplit) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 30s})->won);
  start_jobs(600, 3s);
  simulator.run_for(5s);
  cluster.get_host(find_leader()).machine.cut_power();
  EXPECT_TRUE(update_claim(first, ClaimAction::kRenew, {.timeout = 1s}));
  simulator.run_for(5s);
  second.call_coordinator(ReshardStoryRequest{kStory, 4}, 10s, [](const auto& reply) { EXPECT_TRUE(reply); });
  for (const Timestamp end = simulator.get_time() + 2s; simulator.get_time() < end;)
    ASSERT_TRUE(update_claim(first, ClaimAction::kRenew, {.timeout = 1s}));
  EXPECT_EQ(ended_count, 0);
}

TEST_P(ClaimOutageTest, ConditionIgnoresRenewalsAndOtherRuns) {
  start_jobs(194, 3s);
  for (int index = 0; index < 100; ++index) {
    const bool selects_runs = index % 2 == 0;
    ClaimOptions options{.lease = 1min,
                         .unchanged_since = append_event({.kind = "result", .run_id = "compared"}) + 1ns};
    if (selects_runs) {
      options.run_ids = {"compared"};
      append_event({.kind = "result", .run_id = "other"});
    }
    simulator.run_for(50ms);
    claim_id = std::to_string(index);
    ASSERT_TRUE(take_claim(first, "first", options)->won) << index;
  }
  claim_id = "stale";
  const Timestamp result_time = append_event({.kind = "result", .run_id = "compared"});
  EXPECT_TRUE(take_claim(first, "first", {.unchanged_since = result_time, .run_ids = {"compared"}})->stale);
}

TEST_P(ClaimOutageTest, PoolReachesItsLimitAndNeverExceedsIt) {
  constexpr size_t kTakerCount = 900;
  constexpr size_t kLimit = 64;
  const ClaimOptions options{.lease = 10min, .pool = "gpus", .limit = kLimit};
  const std::string leader = find_leader();
  size_t won_count = 0;
  size_t full_count = 0;
  for (size_t index = 0; index < kTakerCount; ++index, simulator.run_for(100us)) {
    if (index == kLimit) cluster.get_host(leader).machine.cut_power();
    calls.emplace_back(index % 2 == 0 ? first : second,
                       ClaimRequest{kStory, {std::to_string(index), "first"}, ClaimAction::kTake, options},
                       [&](const ClaimResult& claim) {
                         ASSERT_TRUE(claim) << claim.error().message;
                         won_count += claim->won ? 1 : 0;
                         full_count += claim->pool_full ? 1 : 0;
                       });
  }
  ASSERT_TRUE(simulator.run_until([&] { return won_count + full_count == kTakerCount; }));
  EXPECT_EQ(won_count, kLimit);
  const ClaimListResult held = list_claims({}, {.states = {ClaimState::kHeld}});
  ASSERT_EQ(held->size(), kLimit);

  EXPECT_TRUE(take_claim(first, "first", options)->pool_full);
  ASSERT_TRUE(run_operation(first, {kStory, {held->front().operation_id, "first", 1}, ClaimAction::kFinish}));
  EXPECT_TRUE(take_claim(first, "first", options)->won);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimOutageTest, testing::Values(1, 2, 3));

struct LeaseRenewerTest : ClaimTest {
  LeaseRenewerTest() {
    EXPECT_TRUE(take_claim(first, "first", {.lease = 1s, .pool = "gpus", .limit = 1})->won);
    renewer.emplace(first, kStory, ClaimHolder{claim_id, "first", 1}, [this](Result<void> result) { end = result; });
    simulator.run_for(5s);
  }

  ErrorCode wait_for_error() {
    simulator.run_until([this] { return end.has_value(); });
    return end.value().error().code;
  }

  std::optional<LeaseRenewer> renewer;
  std::optional<Result<void>> end;
};

TEST_F(LeaseRenewerTest, ReportsATakeoverAfterItsOwnIsolation) {
  EXPECT_FALSE(take_claim(second, "second")->won);
  simulator.get_network().isolate_machine("agent-0");
  simulator.run_for(2s);
  ASSERT_TRUE(take_claim(second, "second")->won);
  simulator.get_network().heal_all();
  EXPECT_EQ(wait_for_error(), ErrorCode::kLeaseLost);
}

TEST_F(LeaseRenewerTest, ReportsTheLossOfItsPoolSlot) {
  const ClaimRequest request{
      kStory, {"other", "second"}, ClaimAction::kTake, {.lease = 10s, .pool = "gpus", .limit = 1}};
  EXPECT_TRUE(run_operation(second, request)->pool_full);
  simulator.get_network().isolate_machine("agent-0");
  simulator.run_for(2s);
  ASSERT_TRUE(run_operation(second, request)->won);
  simulator.get_network().heal_all();
  EXPECT_EQ(wait_for_error(), ErrorCode::kLeaseLost);
}

TEST_F(LeaseRenewerTest, ReportsTheDeletionOfItsStory) {
  call_coordinator(DeleteStoryRequest{kStory, call_coordinator(DescribeStoryRequest{kStory}).layout.story.id});
  EXPECT_THAT(wait_for_error(), testing::AnyOf(ErrorCode::kExpired, ErrorCode::kNotFound));
}

TEST_F(LeaseRenewerTest, EndsWithoutAnErrorAfterAFinishByAnotherProcess) {
  ASSERT_TRUE(update_claim(second, ClaimAction::kFinish));
  simulator.run_for(1s);
  EXPECT_TRUE(end.value());
}

TEST_F(LeaseRenewerTest, EndsWithoutAnErrorIfAnotherOwnerFollowsItsRelease) {
  ASSERT_TRUE(update_claim(first, ClaimAction::kRelease));
  ASSERT_TRUE(take_claim(second, "second")->won);
  simulator.run_for(1s);
  EXPECT_TRUE(end.value());
}

TEST_F(LeaseRenewerTest, RecognizesAReleaseByAnotherProcessWithoutAnyRead) {
  simulator.get_network().isolate_machine("agent-0");
  ASSERT_TRUE(update_claim(second, ClaimAction::kRelease));
  for (int count = 0; count < 3; ++count, simulator.run_for(5s))
    ASSERT_TRUE(take_claim(second, "second", {.lease = 1s})->won);
  for (const char* name : {"merger-0", "merger-1"}) simulator.get_network().isolate_machine(name);
  simulator.get_network().reconnect_machine("agent-0");
  simulator.run_until([this] { return end.has_value(); });
  EXPECT_TRUE(end.value());
}

// The parameters are the call that ends the claim, and whether the renewer's session makes it.
struct EndedClaimTest : LeaseRenewerTest, testing::WithParamInterface<std::tuple<ClaimAction, bool>> {
  void end_claim() { ASSERT_TRUE(update_claim(std::get<1>(GetParam()) ? first : second, std::get<0>(GetParam()))); }
  void start_renewer() {
    renewer.emplace(first, kStory, ClaimHolder{claim_id, "first", 1}, [this](Result<void> result) { end = result; });
  }
};

TEST_P(EndedClaimTest, RenewerThatStartsAfterTheEndReportsALoss) {
  renewer.reset();
  end_claim();
  simulator.run_for(100ms);
  start_renewer();
  simulator.run_for(1s);
  ASSERT_FALSE(end.value());
  EXPECT_EQ(end.value().error().code, ErrorCode::kLeaseLost);
}

TEST_P(EndedClaimTest, EndBeforeTheFirstRenewalIsNoLoss) {
  simulator.get_network().isolate_machine("agent-0");
  start_renewer();
  simulator.run_for(3s);
  if (std::get<1>(GetParam())) simulator.get_network().heal_all();
  end_claim();
  simulator.get_network().heal_all();
  simulator.run_until([this] { return end.has_value(); });
  EXPECT_TRUE(end.value());
}

INSTANTIATE_TEST_SUITE_P(Ends, EndedClaimTest,
                         testing::Combine(testing::Values(ClaimAction::kRelease, ClaimAction::kFinish),
                                          testing::Bool()));

TEST_F(ClaimTest, RestartedOwnerKeepsItsLeaseWhileItsPayloadIsUnreadable) {
  ASSERT_TRUE(take_claim(first, "first", {.lease = 2s, .payload = "configuration"})->won);
  renew_claim(5, 1s);
  for (const char* name : {"merger-0", "merger-1"}) simulator.get_network().isolate_machine(name);
  renew_claim(1, 0s);
  const ClaimResult claim = take_claim(start_session(), "first", {.lease = 2s});
  EXPECT_EQ(claim->owner, "first");
  EXPECT_FALSE(claim->complete);
  EXPECT_FALSE(take_claim(second, "second")->won);
}

TEST_F(LeaseRenewerTest, DoesNotCountAnOutageTowardsALaterRefusal) {
  // As for a revoked token.
  const auto refuse_renewals = [this](bool is_refused) {
    const RpcServer::RequestObserver send_refusal = [](std::string_view /*body*/, ReplyChannel& channel) {
      channel.send_error({ErrorCode::kPermissionDenied, "refused"});
    };
    for (Host& host : cluster.get_hosts()) {
      if (host.role == NodeRole::kKeeper)
        host.node->get_server().set_request_observer(ChangeClaimRequest::kMethod, is_refused ? send_refusal : nullptr);
    }
  };
  ASSERT_TRUE(update_claim(second, ClaimAction::kRenew, {.lease = 10s}));
  simulator.run_for(1s);
  simulator.get_network().isolate_machine("agent-0");
  simulator.run_for(15s);
  ASSERT_TRUE(update_claim(second, ClaimAction::kRenew));
  refuse_renewals(true);
  simulator.get_network().reconnect_machine("agent-0");
  simulator.run_for(4s);
  refuse_renewals(false);
  simulator.run_for(20s);
  ASSERT_FALSE(end);
  refuse_renewals(true);
  simulator.run_for(4s);
  ASSERT_FALSE(end);
  EXPECT_EQ(wait_for_error(), ErrorCode::kPermissionDenied);
}

// The parameter is the claim's first lease.
struct LeaseChangeTest : ClaimTest, testing::WithParamInterface<std::optional<Duration>> {};

TEST_P(LeaseChangeTest, RenewerFollowsALeaseThatAnotherClientSets) {
  call_coordinator(CreateStoryRequest{kStory, {.retention = 1h}});
  ASSERT_TRUE(take_claim(first, "first", {.lease = GetParam()})->won);
  std::optional<LeaseRenewer> renewer;
  renewer.emplace(first, kStory, ClaimHolder{claim_id, "first", 1}, [](const Result<void>&) { ADD_FAILURE(); });
  simulator.run_for(61s);
  if (GetParam() == 10min) {
    EXPECT_EQ(replay_events({.filter = {.kinds = {"claim-renewal"}}}).size(), 1);
  }
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(update_claim(second, ClaimAction::kRenew, {.lease = 1s}));
  for (int count = 0; count < 200; ++count, simulator.run_for(200ms)) ASSERT_FALSE(take_claim(second, "second")->won);
  renewer.reset();
  simulator.run_for(1300ms);
  EXPECT_TRUE(take_claim(second, "second")->won);
}

INSTANTIATE_TEST_SUITE_P(Leases, LeaseChangeTest, testing::Values(std::nullopt, 20s, 10min));

}  // namespace
}  // namespace storylog::simulation
