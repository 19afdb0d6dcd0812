#include "simulation/harness/simulation.h"

#include <gmock/gmock.h>

#include "simulation/harness/fault_injector.h"

namespace storylog::simulation {
namespace {

using SeededSimulationTest = testing::TestWithParam<int>;

TEST_P(SeededSimulationTest, KeepsGuaranteesAndRecovers) {
  EXPECT_THAT(run_simulation(GetParam()).violations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, SeededSimulationTest, testing::Range(1, 41), testing::PrintToStringParamName());

TEST(SimulationTest, ChecksHistoryWhenRecoveryFails) {
  Simulator simulator;
  Simulation simulation(simulator, {.keeper_count = 3,
                                    .coordinator_count = 1,
                                    .client_count = 1,
                                    .node_options = {.data_directory = "/data"},
                                    .stories = {"chronicle/story"},
                                    .max_append_interval = 100ms,
                                    .max_read_interval = 1s,
                                    .max_payload_bytes = 100});
  simulator.run_for(5s);
  std::deque<AppendCall>& appends = simulation.get_cluster().get_workload().history.appends;
  const auto acknowledged = std::ranges::find_if(appends, [](const AppendCall& call) { return !call.error; });
  ASSERT_NE(acknowledged, appends.end());
  acknowledged->operation_id = "never-stored";

  const SimulationReport report = simulation.make_report(Error{ErrorCode::kUnavailable, "no leader"});
  EXPECT_THAT(report.violations, testing::Contains("recovery: no leader"));
  EXPECT_THAT(report.violations, testing::Contains(testing::ContainsRegex("^final: .*id=never-stored")));
}

TEST(SimulationTest, DamagedArchiveObjectsCauseDataLossButNoWrongAnswer) {
  Simulator simulator;
  Scenario scenario{.keeper_count = 3,
                    .coordinator_count = 1,
                    .merger_count = 2,
                    .client_count = 1,
                    .has_archive = true,
                    .node_options = {.data_directory = "/data"},
                    .stories = {"chronicle/story"},
                    .max_append_interval = 100ms,
                    .max_read_interval = 1s,
                    .max_payload_bytes = 100};
  scenario.node_options.merger = {.merge_after = 500ms, .archive_after = 500ms, .archive_grace = 1s};
  Simulation simulation(simulator, scenario);
  SimulatedCluster& cluster = simulation.get_cluster();
  simulator.run_for(10s);
  FaultInjector injector(simulator, scenario, cluster, simulation.get_operator());
  for (size_t count = simulator.get_object_store().get_objects().size(); count > 0; --count)
    injector.damage_archive(cluster.get_host("merger-0"), {});
  for (const char* name : {"merger-0", "merger-1"}) cluster.get_host(name).process->kill();  // Empties their caches.
  EXPECT_THAT(simulation.make_report(simulation.recover_from_loss()).violations, testing::IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(cluster.get_workload().history.reads, [](const ReadCall& read) {
    return read.error && read.error->code == ErrorCode::kDataLoss;
  }));
}

TEST(SimulationTest, HistoryDependsOnlyOnSeed) {
  constexpr size_t kSeedCount = 6;
  std::vector<uint64_t> hashes;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) hashes.push_back(run_simulation(seed).history_hash);
  for (uint64_t seed = 0; seed < kSeedCount; ++seed)
    EXPECT_EQ(run_simulation(seed).history_hash, hashes[seed]) << "seed=" << seed;
  EXPECT_NE(hashes[0], hashes[1]);
}

}  // namespace
}  // namespace storylog::simulation
