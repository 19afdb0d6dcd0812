// A seeded, single-threaded simulation of machines, their network, etcd and the archive.
//
//   Simulator simulator(seed);
//   SimulatedMachine& machine = simulator.get_machine("keeper-1");
//   SimulatedProcess& process = machine.start_process();  // A Runtime.
//   RpcServer& server = process.emplace<RpcServer>(process);
//   Result<Address> address = server.listen("keeper-1:7000");
//   simulator.run_until([&] { return is_done; });
//   machine.cut_power();
//
// The simulator must outlive every object that uses it. Setting the environment variable STORYLOG_SIMULATOR_LOG to
// "info" or "debug" prints log messages with the simulated time and the process name.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "simulator/simulated_metadata.h"
#include "simulator/simulated_network.h"
#include "simulator/simulated_object_store.h"
#include "simulator/simulated_process.h"

namespace storylog {

// A disk, a pair of clocks and a host name, shared by the processes that run on it.
class SimulatedMachine {
 public:
  SimulatedMachine(Simulator& simulator, std::string name);

  const std::string& get_name() const { return name_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedClock& get_clock() { return clock_; }
  SimulatedLockTable& get_file_locks() { return file_locks_; }

  // Restores power if it was cut. The process is named after the machine by default.
  SimulatedProcess& start_process(const std::string& process_name = {});

  // Calls SimulatedProcess::kill on every process.
  void kill_processes(std::optional<uint64_t> job_operation_count = std::nullopt);
  // Like kill_processes, but peers are not notified, and a random part of the unsynced data is lost.
  // The machine answers no packet until the next start_process.
  void cut_power(std::optional<uint64_t> job_operation_count = std::nullopt);

 private:
  Simulator& simulator_;
  std::string name_;
  SimulatedDisk disk_;
  SimulatedClock clock_;
  SimulatedLockTable file_locks_;
  std::deque<SimulatedProcess> processes_;
};

class Simulator final : public Scheduler {
 public:
  explicit Simulator(uint64_t seed = 1);
  ~Simulator();

  // Creates the machine on first use.
  SimulatedMachine& get_machine(const std::string& name);
  SimulatedProcess& start_process(const std::string& machine_name) { return get_machine(machine_name).start_process(); }

  SimulatedNetwork& get_network() { return network_; }
  SimulatedMetadata& get_metadata() { return metadata_; }
  SimulatedObjectStore& get_object_store() { return object_store_; }

 private:
  SimulatedNetwork network_;
  SimulatedMetadata metadata_;
  SimulatedObjectStore object_store_;
  std::map<std::string, SimulatedMachine> machines_;
};

}  // namespace storylog
