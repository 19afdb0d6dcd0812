#include "simulation/harness/large_cluster.h"

#include <numeric>

namespace storylog::simulation {
namespace {

constexpr size_t kCoordinatorCount = 3;
constexpr size_t kStoriesPerChronicle = 10;

Scenario make_scenario(size_t node_count) {
  const size_t merger_count = node_count / 5;
  Scenario scenario{.keeper_count = node_count - merger_count - kCoordinatorCount,
                    .coordinator_count = kCoordinatorCount,
                    .merger_count = merger_count,
                    .client_count = node_count / 20,
                    .has_archive = true,
                    .node_options = {.data_directory = "/data", .merger = {.archive_after = 2s}},
                    .max_append_interval = 100ms,
                    .max_read_interval = 5s,
                    .max_payload_bytes = 100};
  for (size_t index = 0; index < node_count; ++index)
    scenario.stories.push_back(fmt::format("chronicle-{}/story-{}", index / kStoriesPerChronicle, index));
  return scenario;
}

// Returns "MEAN/MAX" over the hosts with `role` of the number of connected machines named `peer_prefix`*.
std::string summarize_peer_counts(SimulatedNetwork& network, SimulatedCluster& cluster, NodeRole role,
                                  std::string_view peer_prefix) {
  std::vector<size_t> counts;
  for (const Host& host : cluster.get_hosts()) {
    if (host.role != role) continue;
    counts.push_back(std::ranges::count_if(network.list_peers(host.get_name()),
                                           [&](const std::string& peer) { return peer.starts_with(peer_prefix); }));
  }
  return fmt::format("{}/{}", std::reduce(counts.begin(), counts.end()) / counts.size(), std::ranges::max(counts));
}

std::map<std::string, uint64_t> read_counters(Simulator& simulator, SimulatedCluster& cluster) {
  const SimulatedMetadata& metadata = simulator.get_metadata();
  std::map<std::string, uint64_t> counters = {{"etcd_requests", metadata.get_traffic().request_count},
                                              {"etcd_sent_keys", metadata.get_traffic().sent_key_count},
                                              {"etcd_writes", metadata.get_revision().value}};
  for (const Host& host : cluster.get_hosts()) {
    if (!host.role) continue;
    counters[fmt::format("{}_requests", get_role_name(*host.role))] +=
        simulator.get_network().get_request_count(host.get_name());
  }
  return counters;
}

void measure_phase(Simulator& simulator, SimulatedCluster& cluster, std::string_view name, Duration duration) {
  const std::map<std::string, uint64_t> initial_counters = read_counters(simulator, cluster);
  simulator.run_for(duration);
  fmt::print("{} ({} s)\n  per second:", name, duration / 1s);
  for (const auto& [counter, value] : read_counters(simulator, cluster))
    fmt::print(" {}={}", counter, (value - initial_counters.at(counter)) / (duration / 1s));
  fmt::print("\n  peers (mean/max):");
  for (const NodeRole role : {NodeRole::kKeeper, NodeRole::kMerger}) {
    for (const std::string_view peer : {"keeper", "merger"}) {
      fmt::print(" {}_to_{}={}", get_role_name(role), peer,
                 summarize_peer_counts(simulator.get_network(), cluster, role, peer));
    }
  }
  fmt::print("\n");
  std::fflush(stdout);
}

}  // namespace

SimulationReport run_large_cluster(uint64_t seed, size_t node_count) {
  Simulator simulator(seed);
  Simulation simulation(simulator, make_scenario(node_count));
  SimulatedCluster& cluster = simulation.get_cluster();
  measure_phase(simulator, cluster, "start and story creation", 10s);
  measure_phase(simulator, cluster, "steady state", 5s);

  Host& keeper = cluster.get_host("keeper-0");
  keeper.machine.cut_power();
  keeper.restart_time = simulator.get_time() + 5s;
  measure_phase(simulator, cluster, "one keeper without power", 5s);
  measure_phase(simulator, cluster, "the keeper returns", 5s);
  return simulation.make_report(simulation.run_final_phase());
}

}  // namespace storylog::simulation
