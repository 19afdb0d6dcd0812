#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulation/harness/simulated_client.h"

namespace storylog::simulation {

// A machine that runs one node or one client.
struct Host {
  SimulatedMachine& machine;
  std::optional<NodeRole> role;  // Absent for a client.
  SimulatedProcess* process = nullptr;
  SimulatedClient* client = nullptr;  // Valid while `process` is alive.
  Timestamp restart_time;             // An ended process is not restarted before it.
  bool may_terminate = false;         // A fault justifies a call of terminate_process.
  bool has_damaged_disk = false;      // The disk was wiped, rolled back or corrupted.

  const std::string& get_name() const { return machine.get_name(); }
};

// Runs the production nodes and the clients of a scenario, and restarts each process that ends.
class SimulatedCluster {
 public:
  SimulatedCluster(Simulator& simulator, const Scenario& scenario, WorkloadState& workload);
  ~SimulatedCluster();

  std::vector<Host>& get_hosts() { return hosts_; }
  const std::vector<Address>& get_coordinators() const { return coordinators_; }
  // Describes each process that ended itself although no fault justified that.
  const std::vector<std::string>& get_unexpected_exits() const { return unexpected_exits_; }

 private:
  void add_hosts(std::optional<NodeRole> role, size_t host_count);
  void restart_ended_processes();
  void handle_termination(Host& host, const Error& error);
  void start_process(Host& host);

  Simulator& simulator_;
  const Scenario& scenario_;
  WorkloadState& workload_;
  std::vector<Host> hosts_;
  std::vector<Address> coordinators_;
  std::vector<std::string> unexpected_exits_;
};

}  // namespace storylog::simulation
