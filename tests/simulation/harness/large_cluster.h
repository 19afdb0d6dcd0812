#pragma once

#include "simulation/harness/simulation.h"

namespace storylog::simulation {

// Runs `node_count` nodes under a light workload, and cuts the power of one keeper for a while. Before that fault,
// `active_story_count` further stories, if any, receive events for three minutes.
// Prints the connections and control traffic of each phase to standard output.
SimulationReport run_large_cluster(uint64_t seed, size_t node_count, size_t active_story_count);

}  // namespace storylog::simulation
