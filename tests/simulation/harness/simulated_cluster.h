#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/harness/simulated_client.h"

namespace storylog {
class Node;
}

namespace storylog::simulation {

enum class DiskDamage {
  kNone,
  kReplaced,   // By an empty disk or an old copy.
  kCorrupted,  // The node may not have noticed it yet.
};

// One node or one client, with its own disk, clock and address. Hosts with one `machine_name` also fail together.
struct Host {
  SimulatedMachine& machine;
  std::optional<NodeRole> role;  // Absent for a client.
  std::string machine_name;
  std::string zone;       // Empty for a client, and without zones.
  size_t boot_count = 0;  // Equal on all hosts of a machine.
  SimulatedProcess* process = nullptr;
  SimulatedClient* client = nullptr;  // Valid while `process` is alive.
  Timestamp restart_time;             // An ended process is not restarted before it.
  bool may_terminate = false;         // A fault justifies a call of terminate_process.
  DiskDamage disk_damage = DiskDamage::kNone;
  DiskFaults healthy_disk = machine.get_disk().get_faults();
  Node* node = nullptr;  // Like `client`.

  const std::string& get_name() const { return machine.get_name(); }
  // Returns the name of what may fail as a whole.
  const std::string& get_failure_domain() const { return zone.empty() ? machine_name : zone; }
};

// Runs the production nodes and the clients of a scenario, and restarts each process that ends.
class SimulatedCluster {
 public:
  SimulatedCluster(Simulator& simulator, const Scenario& scenario, WorkloadState& workload);
  ~SimulatedCluster();

  // Adding a host keeps references to the others valid.
  std::deque<Host>& get_hosts() { return hosts_; }
  Host& get_host(const std::string& name) { return *std::ranges::find(hosts_, name, &Host::get_name); }
  WorkloadState& get_workload() { return workload_; }
  // Adds a host and starts its process at once. It shares the machine of `neighbor`, if there is one.
  // An empty `zone` selects the next in turn.
  void start_host(std::optional<NodeRole> role, const Host* neighbor = nullptr, const std::string& zone = "");
  // While set, no node that has ended is restarted.
  void suspend_node_starts(bool is_suspended) { are_node_starts_suspended_ = is_suspended; }
  const std::vector<Address>& get_coordinators() const { return coordinators_; }
  // Describes each process that ended itself although no fault justified that.
  const std::vector<std::string>& get_unexpected_exits() const { return unexpected_exits_; }

 private:
  void add_hosts(std::optional<NodeRole> role, size_t host_count);
  void restart_ended_processes();
  void write_back_archive();
  void handle_termination(Host& host, const Error& error);
  void start_process(Host& host);

  Simulator& simulator_;
  const Scenario& scenario_;
  WorkloadState& workload_;
  std::deque<Host> hosts_;
  std::vector<Address> coordinators_;
  std::vector<std::string> unexpected_exits_;
  bool are_node_starts_suspended_ = false;
};

}  // namespace storylog::simulation
