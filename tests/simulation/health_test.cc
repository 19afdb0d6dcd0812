#include <gmock/gmock.h>

#include "client/admin_operations.h"
#include "simulation/harness/simulation.h"

namespace storylog::simulation {
namespace {

Scenario make_scenario(size_t merger_count) {
  Scenario scenario{.keeper_count = 3,
                    .coordinator_count = 2,
                    .merger_count = merger_count,
                    .client_count = 2,
                    .node_options = {.data_directory = "/data"},
                    .stories = {"alpha/one", "alpha/two", "beta/one"},
                    .max_append_interval = 100ms,
                    .max_read_interval = 1s,
                    .max_payload_bytes = 300};
  scenario.node_options.merger.merge_after = 200ms;
  return scenario;
}

using DiskReplacementTest = testing::TestWithParam<std::tuple<NodeRole, DiskChange>>;

TEST_P(DiskReplacementTest, NextDiskCanBeLostAtTheFirstHealthyStatus) {
  const auto [role, change] = GetParam();
  Simulator simulator;
  Simulation simulation(simulator, make_scenario(role == NodeRole::kMerger ? 2 : 0));
  ClusterOperator cluster_operator(simulator, simulation.get_cluster());
  simulator.run_for(3s);
  cluster_operator.save_disks();
  simulator.run_for(5s);
  for (int round = 0; round < 3; ++round) {
    for (Host& host : simulation.get_cluster().get_hosts()) {
      if (host.role != role) continue;
      ASSERT_TRUE(cluster_operator.wait_for_repair(60s));
      cluster_operator.restart_with_disk(host, change);
    }
  }
  EXPECT_THAT(simulation.make_report(simulation.run_final_phase()).violations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Roles, DiskReplacementTest,
                         testing::Combine(testing::Values(NodeRole::kKeeper, NodeRole::kMerger),
                                          testing::Values(DiskChange::kWipe, DiskChange::kRollBack,
                                                          DiskChange::kFlipBit)));

struct StatusTest : testing::Test {
  StatusTest() { simulator.run_for(5s); }

  std::vector<std::string> fetch_problems() {
    std::optional<Result<ClusterStatus>> reply;
    session.call_coordinator(GetClusterStatusRequest{}, 5s,
                             [&](const Result<ClusterStatus>& status) { reply = status; });
    simulator.run_until([&] { return reply.has_value(); });
    return reply.value() ? reply.value()->problems : std::vector{reply->error().message};
  }

  Simulator simulator;
  Simulation simulation{simulator, make_scenario(2)};
  Session session{simulator.start_process("monitor"), {"coordinator-0:7400"}};
};

TEST_F(StatusTest, StaysHealthyWhileFilesAreWrittenAndDiscarded) {
  for (int index = 0; index < 1000; ++index) ASSERT_THAT(fetch_problems(), testing::IsEmpty());
}

TEST_F(StatusTest, CoordinatorWithoutEtcdIsNotHealthy) {
  simulator.get_network().cut_link("coordinator-0", SimulatedMetadata::kMachineName);
  EXPECT_THAT(fetch_problems(), testing::Contains("etcd does not answer coordinator-0"));
}

TEST_F(StatusTest, HungDiskIsAProblemAtOnce) {
  simulation.get_cluster().get_host("merger-1").machine.get_disk().get_faults().is_hung = true;
  EXPECT_THAT(fetch_problems(), testing::Contains(testing::StartsWith("node merger-1 ")));
}

// A merger's health check takes several seconds, as with a busy archive, and there are three coordinators to ask.
struct SlowStatusTest : testing::Test {
  SlowStatusTest() {
    simulator.run_for(5s);
    cluster.get_host("merger-1").machine.get_disk().get_faults().job_latency = {1500ms, 1500ms};
    simulator.run_for(40s);
  }

  Result<ClusterStatus> fetch_status(Duration wait) {
    std::optional<Result<ClusterStatus>> reply;
    fetch_cluster_status(session, scope, wait, 10s, [&](const Result<ClusterStatus>& status) { reply = status; });
    simulator.run_until([&] { return reply.has_value(); });
    return reply.value();
  }

  Simulator simulator;
  const Scenario scenario{.keeper_count = 3,
                          .coordinator_count = 3,
                          .merger_count = 2,
                          .has_archive = true,
                          .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("monitor"), cluster.get_coordinators()};
  CallbackScope scope;
};

TEST_F(SlowStatusTest, ShortWaitYieldsAStatusThatNamesTheSlowNode) {
  const Result<ClusterStatus> status = fetch_status(2s);
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_THAT(status->problems, testing::Contains(testing::StartsWith("node merger-1 did not confirm its health")));
}

TEST_F(SlowStatusTest, ReplyToTheFirstAttemptCountsHoweverLateItIs) {
  const Timestamp start = simulator.get_time();
  const Result<ClusterStatus> status = fetch_status(0s);
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_THAT((simulator.get_time() - start) / 1ms, testing::AllOf(testing::Gt(2000), testing::Lt(5000)));
}

TEST_F(SlowStatusTest, ThirdCoordinatorAnswersWhileTwoArePaused) {
  cluster.get_host("merger-1").machine.get_disk().get_faults().job_latency = DiskFaults().job_latency;
  simulator.run_for(5s);
  for (const size_t index : {0, 1}) {
    const Address& address = session.get_coordinators()[index].address;
    cluster.get_host(address.substr(0, address.find(':'))).process->pause();
  }
  const Result<ClusterStatus> status = fetch_status(0s);
  EXPECT_TRUE(status) << status.error().message;
}

TEST_F(StatusTest, ConcurrentRequestsShareProbes) {
  constexpr size_t kRequestCount = 200;
  const uint64_t initial_read_count = simulator.get_metadata().get_traffic().at("partitions").read_count;
  size_t reply_count = 0;
  for (size_t index = 0; index < kRequestCount; ++index) {
    session.call_coordinator(GetClusterStatusRequest{}, 5s,
                             [&](const Result<ClusterStatus>& status) { reply_count += status ? 1 : 0; });
  }
  ASSERT_TRUE(simulator.run_until([&] { return reply_count == kRequestCount; }, 1s));
  EXPECT_LT(simulator.get_metadata().get_traffic().at("partitions").read_count - initial_read_count, kRequestCount / 5);
}

}  // namespace
}  // namespace storylog::simulation
