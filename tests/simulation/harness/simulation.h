#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/harness/cluster_operator.h"
#include "simulation/harness/cutoff_checker.h"

namespace storylog::simulation {

struct SimulationReport {
  std::vector<std::string> violations;
  uint64_t history_hash = 0;  // Of everything that the clients observed, and when.
};

// Runs a cluster with a random shape, workload and fault schedule; heals it; requires that it recovers; and checks
// the clients' history. The result depends only on `seed`.
SimulationReport run_simulation(uint64_t seed);

// A cluster under load, and the phases that a run consists of.
class Simulation {
 public:
  Simulation(Simulator& simulator, Scenario scenario);

  SimulatedCluster& get_cluster() { return cluster_; }
  ClusterOperator& get_operator() { return operator_; }

  // Fails if the cluster does not recover from the faults.
  Result<void> run_all_phases();
  // Follows the status's advice, and requires that every story accepts appends and serves them again.
  Result<void> recover_from_loss(int max_round_count = 3);
  // Ends the workload, waits until all events are in the lowest tier, and replays them.
  Result<void> run_final_phase();
  // Checks the history. `recovered` is the first failure of a phase, if any; after one, it first replays what it can.
  SimulationReport make_report(const Result<void>& recovered);

 private:
  void run_fault_phase();
  // Waits for the removal of a node, and then damages some disks, each at the first healthy status.
  Result<void> replace_disks();
  Result<void> wait_for_repair();
  void read_remaining_data();
  // Reads the timestamp of each event whose id was stored again, which the checker requires to be lost.
  void read_repeated_events();
  // Gives up the segments that hold back the removal of a node, as the status advises.
  Result<void> finish_removal_after_loss();
  Result<void> wait_for_clients(std::string_view failure, const std::function<bool(const SimulatedClient&)>& predicate);
  Result<void> wait_for_progress();
  Result<void> drain_clients();
  Result<void> wait_for_lowest_tier();
  Result<void> replay_all_stories(const ReplayOptions& options);
  Result<void> replay_stories(const std::vector<std::string>& stories, const ReplayOptions& options);
  uint64_t compute_history_hash() const;

  Simulator& simulator_;
  Scenario scenario_;
  WorkloadState workload_;
  SimulatedCluster cluster_;
  ClusterOperator operator_{simulator_, cluster_};
  std::optional<CutoffChecker> cutoff_checker_;  // Present if a story has a short retention.
};

}  // namespace storylog::simulation
