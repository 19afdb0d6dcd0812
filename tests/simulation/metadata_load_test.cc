// The requests that etcd gets when a campaign starts.
#include <gtest/gtest.h>

#include <list>

#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

TEST(MetadataLoadTest, MergersReadTheCatalogRecordsOfNewStoriesInFewRequests) {
  constexpr size_t kStoryCount = 600;
  Simulator simulator;
  const Scenario scenario{
      .keeper_count = 12, .coordinator_count = 1, .merger_count = 6, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("writer"), cluster.get_coordinators()};
  simulator.run_for(10s);

  std::list<StoryWriter> writers;
  size_t stored_count = 0;
  while (writers.size() < kStoryCount) {
    writers.emplace_back(session, fmt::format("campaign/{}", writers.size()), StoryWriterOptions())
        .append_event({.operation_id = "first"}, [&](const AppendResult& result) { stored_count += result ? 1 : 0; });
    simulator.run_for(5ms);
  }
  simulator.run_for(10s);
  EXPECT_EQ(stored_count, kStoryCount);
  EXPECT_GE(simulator.get_metadata().list_keys("catalog/").entries.size(), kStoryCount);
  EXPECT_LT(simulator.get_metadata().get_traffic().at("catalog").read_count, 30U);
}

}  // namespace
}  // namespace storylog::simulation
