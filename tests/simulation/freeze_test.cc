// Measures, in simulated time and with default settings, how long a keeper's failure stops a story from closing.
#include <gtest/gtest.h>

#include <list>

#include "schema/protocol/tick.h"
#include "simulation/freeze_meter.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

Duration measure_freeze(uint64_t seed, Duration min_tick, const std::function<void(Simulator&, Host&)>& inject_fault) {
  Simulator simulator(seed);
  const Scenario scenario{.keeper_count = 3 + seed % 3,
                          .coordinator_count = 1,
                          .merger_count = 2,
                          .client_count = 1,
                          .node_options = {.data_directory = "/data", .keeper = {.min_tick = min_tick}},
                          .stories = {"c/1", "c/2", "c/3", "c/4", "c/5", "c/6"},
                          .max_append_interval = 50ms,
                          .max_read_interval = 1s,
                          .max_payload_bytes = 100};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  simulator.run_for(10s);

  Session session(simulator.start_process("follower"), cluster.get_coordinators());
  std::list<FreezeMeter> meters;
  for (const std::string& story : scenario.stories) meters.emplace_back(simulator, session, story);
  if (seed % 2 == 0) workload.end_timestamp = simulator.get_time();  // The stories become idle.
  simulator.run_for(simulator.get_random().draw_duration({1s, 2s}));
  inject_fault(simulator, cluster.get_host("keeper-0"));
  simulator.run_for(10s);

  Duration longest_freeze{};
  for (const FreezeMeter& meter : meters) longest_freeze = std::max(longest_freeze, meter.get_longest_freeze());
  return longest_freeze;
}

void expect_short_freezes(const std::function<void(Simulator&, Host&)>& inject_fault) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    EXPECT_LE(measure_freeze(seed, {}, inject_fault) / 1ms, 500) << "seed=" << seed;
    EXPECT_LE(measure_freeze(seed, kLongTick, inject_fault) / 1ms, 500) << "long tick, seed=" << seed;
    if (seed >= 2) continue;
    EXPECT_LE(measure_freeze(seed, 2 * kLongTick, inject_fault) / 1ms, 500) << "overload tick, seed=" << seed;
  }
}

TEST(FreezeTest, IsShortWhenKeeperPausesAndResumes) {
  expect_short_freezes([](Simulator& simulator, Host& keeper) {
    keeper.process->pause();
    simulator.run_for(30s);
    keeper.process->resume();
  });
}

TEST(FreezeTest, IsShortWhenKeeperRestartsAtOnce) {
  expect_short_freezes([](Simulator&, Host& keeper) { keeper.process->kill(); });
}

TEST(FreezeTest, IsShortWhenKeeperLosesPowerAndDisk) {
  expect_short_freezes([](Simulator& simulator, Host& keeper) {
    keeper.machine.cut_power();
    keeper.machine.get_disk().wipe();
    keeper.restart_time = simulator.get_time() + 1s;
  });
}

TEST(FreezeTest, IsShortWhenKeeperIsIsolated) {
  expect_short_freezes([](Simulator& simulator, Host& keeper) {
    simulator.get_network().isolate_machine(keeper.get_name());
    simulator.run_for(5s);
    simulator.get_network().heal_all();
  });
}

TEST(FreezeTest, IsShortWhenDiskHangs) {
  expect_short_freezes([](Simulator&, Host& keeper) { keeper.machine.get_disk().get_faults().is_hung = true; });
}

TEST(FreezeTest, IsShortWhenSuspendedKeeperResumesWithLateClock) {
  expect_short_freezes([](Simulator& simulator, Host& keeper) {
    keeper.process->pause();
    keeper.machine.get_clock().set_rate(0);
    simulator.run_for(5s);
    keeper.machine.get_clock().set_rate(1);
    keeper.process->resume();
  });
}

}  // namespace
}  // namespace storylog::simulation
