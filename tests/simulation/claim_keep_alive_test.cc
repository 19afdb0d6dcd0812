// While only servers fail or are overloaded, no kept-alive claim expires or is taken over, and no keep-alive ends.
#include "client/claims/lease_renewer.h"
#include "core/logging.h"
#include "runtime/periodic_timer.h"
#include "schema/keeper_peer_messages.h"
#include "simulation/claim_leader_fixture.h"

namespace storylog::simulation {
namespace {

// The parameter is the seed. STORYLOG_KEEP_ALIVE_SEED_COUNT selects more seeds.
struct ClaimKeepAliveTest : testing::WithParamInterface<uint64_t>, ClaimLeaderFixture {
  static constexpr int kJobCount = 4;

  // The limits are about a thousandth of the defaults.
  static Scenario make_small_scenario() {
    Scenario small = make_scenario();
    small.node_options.keeper.claim_nonce_count = 4000;
    small.node_options.keeper.claim_table_bytes = 256 * kKiB;
    small.node_options.keeper.append_queue_bytes = 64 * kKiB;
    return small;
  }

  ClaimKeepAliveTest() : ClaimLeaderFixture(make_small_scenario(), GetParam()) {}

  void start_call(
      ClaimRequest request, ClaimCallback callback = [](const ClaimResult&) {}) {
    request.story_path = kPath;
    const auto call = calls.emplace(calls.end());
    call->emplace(session, std::move(request), [this, call, callback = std::move(callback)](const ClaimResult& result) {
      callback(result);
      session.schedule_task(0ms, scope.bind([this, call] { calls.erase(call); }));
    });
  }

  // A rival asks for each kept-alive claim, and for a slot in their full pool.
  void start_rival_calls() {
    if (calls.size() > 50) return;
    const std::string claim_id = fmt::format("job-{}", random.draw_integer(0, kJobCount));
    start_call(
        {.holder = {claim_id, "rival"}, .options = {.lease = 1s, .timeout = 2s, .pool = "gpus", .limit = kJobCount}},
        [](const ClaimResult& claim) {
          if (!claim) return;
          EXPECT_FALSE(claim->won) << claim->operation_id;
          EXPECT_NE(claim->state, ClaimState::kExpired) << claim->operation_id;
        });
  }

  void flood_story(Duration duration) {
    const PeriodicTimer timer(session.get_runtime(), 10ms, [this] {
      for (int count = 0; count < 10 && calls.size() < 40; ++count)
        start_call({.holder = {fmt::format("flood-{}", random.draw_integer(0, 400)), "rival"},
                    .options = {.lease = 1s, .timeout = 30s}});
    });
    simulator.run_for(duration);
  }

  void stop_hosts(const std::vector<Host*>& hosts, Duration duration) {
    for (Host* host : hosts) {
      host->machine.cut_power();
      host->restart_time = simulator.get_time() + duration;
    }
    simulator.run_for(duration);
  }

  std::vector<Host*> draw_servers() {
    const auto role =
        random.draw_choice({NodeRole::kKeeper, NodeRole::kKeeper, NodeRole::kMerger, NodeRole::kCoordinator});
    std::vector<Host*> hosts;
    for (Host& host : cluster.get_hosts()) {
      if (host.role == role && random.draw_bool(0.7)) hosts.push_back(&host);
    }
    return hosts;
  }

  void step_cluster_time(Duration duration) {
    std::vector<Host*> hosts;
    for (Host& host : cluster.get_hosts()) {
      if (host.role) hosts.push_back(&host);
    }
    for (Host* host : hosts) host->machine.get_clock().step_wall_time(1h);
    stop_hosts(hosts, duration);
  }

  void apply_back_pressure(Duration duration) {
    const PeriodicTimer timer(session.get_runtime(), 100ms, [this] {
      for (const PartitionRoute& route : layout.routes) {
        for (const NodeEndpoint& keeper : route.keepers)
          session.get_rpc_client().notify(keeper.address,
                                          BackPressureNotice{route.partition, "the disk is full", kPath});
      }
    });
    simulator.run_for(duration);
  }

  void inject_fault() {
    const Duration duration = random.draw_duration({200ms, 8s});
    const uint64_t fault_index = random.draw_integer(0, 8);
    STORYLOG_LOG(kInfo, "fault_index={} duration={}", fault_index, duration);
    switch (fault_index) {
      case 0:
      case 1:
        return stop_hosts(draw_servers(), duration);
      case 2:
        for (const Host* host : draw_servers()) simulator.get_network().isolate_machine(host->get_name());
        simulator.run_for(duration);
        return simulator.get_network().heal_all();
      case 3:
        simulator.get_metadata().get_faults().is_stalled = true;
        stop_hosts(draw_servers(), duration);
        simulator.get_metadata().get_faults().is_stalled = false;
        return;
      case 4:
        return flood_story(duration);
      case 5:
        return apply_back_pressure(duration);
      case 6:
        return step_cluster_time(duration);
      case 7:
        return session.call_coordinator(SetRetentionRequest{kPath, random.draw_choice<Duration>({2s, 10s, 1h})}, 10s,
                                        [](auto) {});
      default:
        return session.call_coordinator(ReshardStoryRequest{kPath, random.draw_choice<uint32_t>({1, 3})}, 10s,
                                        [](auto) {});
    }
  }

  SeededRandom random{GetParam()};
  std::list<std::optional<ClaimCall>> calls;
  std::deque<Session> job_sessions;
  std::deque<LeaseRenewer> renewers;
  CallbackScope scope;
};

TEST_P(ClaimKeepAliveTest, OnlyTheLeasesOfDeadOwnersExpire) {
  create_story();
  for (int index = 0; index < kJobCount; ++index) {
    const std::string claim_id = fmt::format("job-{}", index);
    ASSERT_THAT(
        run_call(
            {.claim_id = claim_id, .lease = random.draw_duration({4s, 8s}), .pool = "gpus", .pool_limit = kJobCount}),
        HasVerdict(ClaimVerdict::kApplied));
    Session& job = job_sessions.emplace_back(simulator.start_process(claim_id), cluster.get_coordinators());
    renewers.emplace_back(job, kPath, ClaimHolder{claim_id, "first", 1}, [claim_id](const Result<void>& end) {
      ADD_FAILURE() << "the keep-alive of " << claim_id << " has ended: " << (end ? "" : end.error().message);
    });
  }
  {
    const PeriodicTimer rival_timer(session.get_runtime(), 50ms, [this] { start_rival_calls(); });
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      inject_fault();
      simulator.run_for(random.draw_duration({10ms, 4s}));
    }
    simulator.run_for(10s);
  }
  ASSERT_TRUE(simulator.run_until([this] { return calls.empty(); }));
  renewers.clear();
  update_layout();
  list_claims();
  simulator.run_for(20s);
  EXPECT_THAT(list_claims({.states = {ClaimState::kHeld}}).claims, testing::IsEmpty());
}

uint64_t get_seed_count() {
  const char* text = std::getenv("STORYLOG_KEEP_ALIVE_SEED_COUNT");
  return text == nullptr ? 8 : std::stoull(text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimKeepAliveTest, testing::Range<uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace storylog::simulation
