// Partitions that lose their logs while their stories are being resharded.
#include <gmock/gmock.h>

#include "client/write/story_writer.h"
#include "schema/protocol/route_messages.h"
#include "simulation/harness/simulation.h"

namespace storylog::simulation {
namespace {

using PartitionLossTest = testing::TestWithParam<int>;

TEST_P(PartitionLossTest, StoriesRecoverFromALossAtAnyStageOfAHandoff) {
  Simulator simulator(GetParam());
  SeededRandom& random = simulator.get_random();
  Scenario scenario{.keeper_count = 6,
                    .coordinator_count = 1,
                    .merger_count = random.draw_choice<size_t>({0, 2, 2, 2}),
                    .client_count = 2,
                    .has_archive = true,
                    .node_options = {.data_directory = "/data"},
                    .stories = {"alpha/one", "alpha/two", "alpha/three"},
                    .max_append_interval = 20ms,
                    .max_read_interval = 200ms,
                    .max_payload_bytes = 20};
  scenario.node_options.merger.merge_after = random.draw_choice<Duration>({200ms, 2s});
  Simulation simulation(simulator, scenario);
  SimulatedCluster& cluster = simulation.get_cluster();
  Session session(simulator.start_process("administrator"), cluster.get_coordinators());
  const auto reshard_stories = [&] {
    for (const std::string& story : scenario.stories) {
      session.call_coordinator(ReshardStoryRequest{story, random.draw_integer(1, 6)}, 1s,
                               [](const Result<StorySummary>&) {});
    }
  };
  simulator.run_for(5s);
  reshard_stories();
  simulator.run_for(1s);

  // The isolated keeper survives with a log that ends before the second resharding.
  std::vector<Host*> keepers;
  for (Host& host : cluster.get_hosts()) {
    if (host.role == NodeRole::kKeeper) keepers.push_back(&host);
  }
  const std::string survivor_name = random.draw_element(keepers)->get_name();
  if (random.draw_bool()) simulator.get_network().isolate_machine(survivor_name);
  reshard_stories();
  simulator.run_for(random.draw_duration({0ms, random.draw_choice<Duration>({30ms, 100ms, 1s})}));
  for (Host* keeper : keepers) {
    if (keeper->get_name() == survivor_name || random.draw_bool(0.4)) continue;
    keeper->machine.cut_power();
    keeper->machine.get_disk().wipe();
  }
  simulator.get_network().reconnect_machine(survivor_name);
  simulator.run_for(random.draw_duration({0s, 3s}));
  EXPECT_THAT(simulation.make_report(simulation.recover_from_loss()).violations, testing::IsEmpty());

  for (const std::string& story : scenario.stories) {
    std::optional<Result<StorySummary>> summary;
    session.call_coordinator(ReshardStoryRequest{story, 2}, 30s, [&](Result<StorySummary> reply) { summary = reply; });
    simulator.run_until([&] { return summary.has_value(); }, 1min);
    ASSERT_TRUE(summary.value()) << summary->error().message;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionLossTest, testing::Range(1, 25));

TEST(KeeperLossTest, DeletionThatBeganDuringALossFinishes) {
  Simulator simulator;
  Simulation simulation(simulator, {.keeper_count = 3,
                                    .coordinator_count = 1,
                                    .merger_count = 2,
                                    .client_count = 1,
                                    .has_archive = true,
                                    .node_options = {.data_directory = "/data"},
                                    .stories = {"alpha/one"},
                                    .max_append_interval = 100ms,
                                    .max_read_interval = 1s,
                                    .max_payload_bytes = 20});
  SimulatedCluster& cluster = simulation.get_cluster();
  SimulatedProcess& process = simulator.start_process("administrator");
  Session session(process, cluster.get_coordinators());
  const auto call_coordinator = [&]<typename Request>(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); }, 1min);
    return reply.value();
  };
  simulator.run_for(5s);
  std::map<std::string, StoryId> stories;
  for (int index = 0; index < 6; ++index) {
    const std::string path = fmt::format("beta/old-{}", index);
    stories[path] = call_coordinator(ResolveStoryRequest{path, true})->layout.story.id;
    StoryWriter writer(session, path, {});
    writer.append_event({.payload = "event"}, [](const AppendResult& result) { EXPECT_TRUE(result); });
    simulator.run_for(1s);
  }
  simulator.run_for(30s);
  for (const char* name : {"keeper-0", "keeper-1"}) {
    cluster.get_host(name).machine.cut_power();
    cluster.get_host(name).machine.get_disk().wipe();
  }
  simulator.run_for(10s);
  for (const auto& [path, story] : stories) std::ignore = call_coordinator(DeleteStoryRequest{path, story});
  simulator.run_for(2min);  // The mergers mark the catalogs as deleted.
  EXPECT_THAT(simulation.make_report(simulation.recover_from_loss()).violations, testing::IsEmpty());
  for (const auto& [path, story] : stories) {
    const auto created = call_coordinator(CreateStoryRequest{path});
    EXPECT_TRUE(created) << created.error().message;
  }
}

// The coordinator waits for the lost keepers, which only a running coordinator can remove.
TEST(KeeperLossTest, StoppedClusterRecoversWithNewKeepersAfterTheClockJumpIsAccepted) {
  Simulator simulator;
  Simulation simulation(simulator, {.keeper_count = 3,
                                    .coordinator_count = 1,
                                    .client_count = 1,
                                    .node_options = {.data_directory = "/data"},
                                    .stories = {"alpha/one"},
                                    .max_append_interval = 100ms,
                                    .max_read_interval = 1s,
                                    .max_payload_bytes = 20});
  SimulatedCluster& cluster = simulation.get_cluster();
  simulator.run_for(5s);
  Host& coordinator = cluster.get_host("coordinator-0");
  coordinator.machine.cut_power();
  coordinator.restart_time = simulator.get_time() + 20s;
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"})
    simulation.get_operator().replace_node(cluster.get_host(name), NodeChange::kRemoveLost);
  simulator.run_for(2min);
  EXPECT_THAT(simulation.get_operator().fetch_problems(), testing::ElementsAre(testing::HasSubstr("it is starting")));
  EXPECT_THAT(simulation.make_report(simulation.recover_from_loss()).violations, testing::IsEmpty());
}

}  // namespace
}  // namespace storylog::simulation
