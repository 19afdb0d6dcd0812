#include <gtest/gtest.h>

#include "client/write/story_writer.h"
#include "schema/keeper_control_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

// The parameter is whether the mergers restart, which isolates the keepers' behavior.
using CoordinatorAdditionTest = testing::TestWithParam<bool>;

TEST_P(CoordinatorAdditionTest, NodesUseACoordinatorThatStartedAfterThem) {
  Simulator simulator;
  Scenario scenario{
      .keeper_count = 3, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
  scenario.node_options.merger.merge_after = 100ms;
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  simulator.run_for(5s);
  cluster.start_host(NodeRole::kCoordinator);
  simulator.run_for(5s);
  if (GetParam()) {
    for (const char* name : {"merger-0", "merger-1"}) cluster.get_host(name).machine.kill_processes();
  }
  simulator.run_for(5s);
  cluster.get_host("coordinator-0").machine.cut_power();
  cluster.get_host("coordinator-0").restart_time = Timestamp::max();

  // The retry needs a merger's lookup, because the original has been merged.
  Session session(simulator.start_process("client"), {"coordinator-1:7400"});
  for (const bool is_retry : {false, true}) {
    std::optional<AppendResult> result;
    StoryWriter writer(session, "lab/story", {});
    writer.append_event({.payload = "payload", .operation_id = "launch"},
                        [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    ASSERT_TRUE(result.value()) << result.value().error().message;
    EXPECT_EQ(result.value()->duplicate, is_retry);
    simulator.run_for(1min);
  }

  // Mergers need a coordinator before they let the keepers trim.
  ShardDescription description;
  session.resolve_story({"lab/story"}, 1s, [&](const Result<StoryLayout>& layout) {
    const ShardDescriptor& shard = layout->shards.front();
    session.call_leader(shard.partition, DescribeShardRequest{shard.partition, shard.id}, 1s,
                        [&](const Result<DescribeShardReply>& reply) { description = reply->description; });
  });
  simulator.run_for(2s);
  EXPECT_GT(description.trimmed_through, description.highest_timestamp);
}

INSTANTIATE_TEST_SUITE_P(Restarts, CoordinatorAdditionTest, testing::Bool());

}  // namespace
}  // namespace storylog::simulation
