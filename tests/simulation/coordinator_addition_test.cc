#include <gtest/gtest.h>

#include "client/claims/claim_operation.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

TEST(CoordinatorAdditionTest, KeepersAndMergersUseACoordinatorThatStartedAfterThem) {
  Simulator simulator;
  Scenario scenario{
      .keeper_count = 3, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
  scenario.node_options.merger.merge_after = 100ms;
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  simulator.run_for(5s);
  cluster.start_host(NodeRole::kCoordinator);
  simulator.run_for(5s);
  cluster.get_host("coordinator-0").machine.cut_power();
  cluster.get_host("coordinator-0").restart_time = Timestamp::max();

  // The second claim needs a merger's lookup, because the first has been merged and trimmed.
  for (const std::string owner : {"first", "second"}) {
    Session session(simulator.start_process(owner), {"coordinator-1:7400"});
    std::optional<ClaimResult> result;
    const ClaimOperation operation(session, {"lab/story", {"launch", owner}},
                                   [&](ClaimResult claim) { result.emplace(std::move(claim)); });
    simulator.run_until([&] { return result.has_value(); });
    ASSERT_TRUE(result.value()) << result.value().error().message;
    EXPECT_EQ(result.value()->won, owner == "first");
    simulator.run_for(1min);
  }
}

}  // namespace
}  // namespace storylog::simulation
