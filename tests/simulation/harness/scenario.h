#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/node_options.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_network.h"

namespace storylog::simulation {

// The randomized shape of one simulation.
struct Scenario {
  size_t keeper_count = 0;
  size_t coordinator_count = 0;
  size_t merger_count = 0;
  size_t client_count = 0;
  bool has_archive = false;
  NodeOptions node_options;
  // High latencies make a scan last long enough to overlap with moves of its segments.
  DurationRange network_latency = NetworkFaults().latency;
  DurationRange merger_job_latency = DiskFaults().job_latency;
  uint64_t keeper_disk_bytes = DiskFaults().capacity_bytes;
  double keeper_utilization = 0;                     // What keepers report without a fault.
  std::map<std::string, std::string> machine_names;  // By host name. Any other host has a machine of its own.
  bool has_machine_labels = false;                   // Otherwise only the boot id identifies a machine.
  size_t zone_count = 0;  // The nodes of each role take the zones in turn. Excludes `machine_names`.

  std::vector<std::string> stories;
  std::string temporary_story;        // The element of `stories` that may be deleted, or that may expire. May be empty.
  std::optional<Duration> retention;  // If set, `temporary_story` expires and is not deleted.
  bool has_recreation = false;        // `temporary_story` is created again.
  Duration max_append_interval{};     // Per client, as is the next.
  Duration max_read_interval{};
  size_t max_payload_bytes = 0;
  Duration supplied_timestamp_delay{};  // Until then all events get keeper stamps, so default windows stay narrow.
  bool has_hot_story = false;           // The first story gets enough events for an automatic split.
  bool has_permanent_follows = false;
  bool has_summaries = false;
  bool has_resharding = false;
  bool has_drains = false;
  bool has_leases = false;
  // The first stories are resharded often, and several writers send them the same operation id at about the same time.
  size_t contended_story_count = 0;

  size_t fault_phase_count = 1;  // The cluster repairs itself between them.
  Duration fault_phase_duration{};
  Duration max_fault_interval{};
  bool exceeds_fault_model = false;
};

Scenario draw_scenario(SeededRandom& random);
// Scales the keepers' budgets down so far that the workload reaches them during faults.
void draw_small_limits(SeededRandom& random, Scenario& scenario);

}  // namespace storylog::simulation
