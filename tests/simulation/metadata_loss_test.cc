// Losses of etcd that random faults rarely produce: with outdated mirrors, and together with every disk.
#include <gmock/gmock.h>

#include "clock/saved_time.h"
#include "recovery/time_recorder.h"
#include "simulation/harness/simulation.h"

namespace storylog::simulation {
namespace {

class MetadataLossTest : public testing::TestWithParam<int> {
 protected:
  Scenario make_scenario(bool has_archive) {
    Scenario scenario{.keeper_count = 5,
                      .coordinator_count = 2,
                      .merger_count = 3,
                      .client_count = 2,
                      .has_archive = has_archive,
                      .node_options = {.data_directory = "/data"},
                      .stories = {"alpha/one", "alpha/two", "beta/one"},
                      .max_append_interval = 50ms,
                      .max_read_interval = 300ms,
                      .max_payload_bytes = 20,
                      .has_resharding = true};
    scenario.node_options.merger.merge_after = random_.draw_choice<Duration>({100ms, 1s});
    scenario.node_options.merger.archive_after = random_.draw_choice<Duration>({100ms, 1s});
    scenario.node_options.merger.collect_interval = 1s;
    scenario.node_options.keeper.replication.leader_return_delay = 300ms;
    return scenario;
  }

  void stop_host(Host& host, Duration duration) {
    host.machine.cut_power();
    host.restart_time = simulator_.get_time() + duration;
  }

  void recover_metadata(MetadataLoss& loss, bool has_archive) {
    loss.destroy_metadata(10ms, has_archive);
    ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }));
  }

  Simulator simulator_{static_cast<uint64_t>(GetParam())};
  SeededRandom& random_ = simulator_.get_random();
};

TEST_P(MetadataLossTest, KeepsEveryPromiseIfEpochsAndSegmentsChangedAfterTheLastMirror) {
  Scenario scenario = make_scenario(random_.draw_bool());
  scenario.temporary_story = "alpha/two";
  scenario.retention = random_.draw_choice<std::optional<Duration>>({{}, 1s});
  Simulation simulation(simulator_, scenario);
  SimulatedCluster& cluster = simulation.get_cluster();
  simulator_.run_for(random_.draw_duration({3s, 6s}));
  std::vector<Host*> keepers;
  for (Host& host : cluster.get_hosts()) {
    if (host.role == NodeRole::kKeeper) keepers.push_back(&host);
    if (host.role == NodeRole::kCoordinator) host.machine.get_disk().get_faults().is_hung = true;
  }
  // The first merger, which mirrors the metadata too, stays live for the others.
  simulator_.get_network().cut_link(SimulatedMetadata::kMachineName, "merger-0");
  for (int count = 0; count < 4; ++count) {
    simulator_.run_for(random_.draw_duration({500ms, 1500ms}));
    stop_host(*random_.draw_element(keepers), random_.draw_duration({0ms, 400ms}));
  }
  simulator_.run_for(random_.draw_duration({0ms, 400ms}));
  for (Host& host : cluster.get_hosts()) {
    if (!host.role) continue;
    host.machine.cut_power(0);
    host.machine.get_disk().get_faults() = host.healthy_disk;
  }
  simulator_.get_network().heal_all();
  if (random_.draw_bool()) random_.draw_element(keepers)->machine.get_disk().wipe();
  MetadataLoss loss(simulator_, cluster);
  recover_metadata(loss, scenario.has_archive);
  simulator_.run_for(5s);
  EXPECT_THAT(simulation.make_report(simulation.run_final_phase()).violations, testing::IsEmpty());
}

TEST_P(MetadataLossTest, ContradictsNoAnswerAfterARecoveryFromTheArchiveAlone) {
  // Then the cluster time stays ahead of the corrected wall clocks, and nothing hastens the mirroring of its saved
  // value.
  const bool is_clock_ahead = GetParam() % 2 == 0;
  Scenario scenario = make_scenario(true);
  scenario.has_resharding = !is_clock_ahead;
  Simulation simulation(simulator_, scenario);
  SimulatedCluster& cluster = simulation.get_cluster();
  const Duration clock_offset = is_clock_ahead ? 8h : 0h;
  for (Host& host : cluster.get_hosts()) host.machine.get_clock().step_wall_time(clock_offset);
  simulator_.run_for(random_.draw_duration({10s, 20s}));
  for (Host& host : cluster.get_hosts()) {
    if (!host.role) continue;
    host.machine.get_clock().step_wall_time(-clock_offset);
    stop_host(host, random_.draw_duration({0s, 1s}));
    host.machine.get_disk().wipe();
  }
  MetadataLoss loss(simulator_, cluster);
  recover_metadata(loss, true);
  EXPECT_THAT(simulation.make_report(simulation.recover_from_loss()).violations, testing::IsEmpty());
}

// A recovery that resumes from an earlier time finds all logs in the future, and no partition gets a leader.
TEST_P(MetadataLossTest, EveryNodeRecordsTheClusterTimeWhenItStarts) {
  Simulation simulation(simulator_, make_scenario(false));
  SimulatedCluster& cluster = simulation.get_cluster();
  const auto restart_nodes = [&](Duration clock_step) {
    for (Host& host : cluster.get_hosts()) {
      if (!host.role) continue;
      stop_host(host, 0s);
      host.machine.get_clock().step_wall_time(clock_step);
    }
  };
  simulator_.run_for(4s);
  restart_nodes(kClockJump);
  const auto has_recorded_jump = [&](const Host& host) {
    return !host.role || (host.process->is_alive() && read_recorded_time(host.process->get_file_system(), "/data") >
                                                          simulator_.get_time() + kClockJump / 2);
  };
  simulator_.run_for(kSaveInterval - 100ms);
  ASSERT_TRUE(std::ranges::all_of(cluster.get_hosts(), has_recorded_jump));
  restart_nodes(-kClockJump);
  cluster.get_workload().history.has_clock_jumps = true;
  MetadataLoss loss(simulator_, cluster);
  recover_metadata(loss, false);
  simulator_.run_for(5s);
  EXPECT_THAT(simulation.make_report(simulation.run_final_phase()).violations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, MetadataLossTest, testing::Range(1, 7));

}  // namespace
}  // namespace storylog::simulation
