#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "schema/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

TEST(NodeRemovalTest, ConcurrentCancellationOfADrainKeepsTheNodeLost) {
  Simulator simulator;
  const Scenario scenario{.keeper_count = 3, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  simulator.run_for(2s);
  simulator.get_network().isolate_machine("keeper-0");
  simulator.run_for(5s);

  simulator.get_metadata().get_faults().latency = {20ms, 20ms};
  Session session(simulator.start_process("operator"), cluster.get_coordinators());
  for (const NodeChange change : {NodeChange::kRemoveLost, NodeChange::kCancelDrain}) {
    session.call_coordinator(ChangeNodeRequest{"keeper-0", change}, 5s, [](const Result<ChangeNodeReply>&) {});
    simulator.run_for(10ms);
  }
  simulator.run_for(1s);
  const KeyValue entry = simulator.get_metadata().get_key(make_node_state_key("keeper-0")).value();
  EXPECT_EQ(deserialize_versioned<NodeStateRecord>(entry.value)->state, NodeState::kLost);
}

}  // namespace
}  // namespace storylog::simulation
