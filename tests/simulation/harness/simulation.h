#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace storylog {

struct SimulationReport {
  std::vector<std::string> violations;
  uint64_t history_hash = 0;  // Of everything that the clients observed, and when.
};

// Runs a cluster with a random shape, workload and fault schedule; heals it; requires that it recovers; and checks
// the clients' history. The result depends only on `seed`.
SimulationReport run_simulation(uint64_t seed);

}  // namespace storylog
