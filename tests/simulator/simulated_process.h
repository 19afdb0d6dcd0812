#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "metadata/guarded_store.h"
#include "simulator/simulated_clock.h"
#include "simulator/simulated_file_system.h"

namespace storylog {

class SimulatedMachine;
class Simulator;

// One start of one program. The object stays valid after the process ends, for as long as the simulator exists.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(Simulator& simulator, SimulatedMachine& machine, std::string name);

  MonotonicTime get_monotonic_time() override;
  Timestamp get_wall_time() override;
  Duration get_busy_time() override;
  MachineCpuTime read_machine_cpu_time() override;
  uint64_t generate_random() override;
  void post_task(Task task) override;
  std::unique_ptr<Timer> create_timer() override;
  std::unique_ptr<WorkerPool> create_worker_pool(std::string_view name, size_t thread_count) override;
  Network& get_network() override { return *network_; }
  FileSystem& get_file_system() override { return file_system_; }
  void terminate_process(const Error& error) override;

  const std::string& get_name() const { return loop_.process_name; }
  SimulatedMachine& get_machine() { return machine_; }
  GuardedStore& get_metadata() { return *metadata_; }
  ClusterClock& get_cluster_clock() { return cluster_clock_; }

  // Constructs an object that the process owns. When it ends, its objects are destroyed in reverse order.
  template <typename T, typename... Arguments>
  T& emplace(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    objects_.push_back(object);
    return *object;
  }

  // Like SIGSTOP and SIGCONT.
  void pause() { loop_.is_paused = true; }
  void resume();
  // Sets the fraction of time that the loop and the machine count as busy from now on. It delays no task.
  void set_utilization(double utilization);
  // Likewise for the fraction of the remaining time that the machine's host steals.
  void set_stolen_share(double share);

  // Like SIGKILL: no further callback runs; connections, listeners and locks are released; unsynced writes survive.
  // Each running worker job stops after `job_operation_count` file operations, by default a random number.
  // Must not be called from a callback of this process.
  void kill(std::optional<uint64_t> job_operation_count = std::nullopt);

  bool is_alive() const { return loop_.is_alive; }
  // Returns the argument of terminate_process, if the process called it.
  const std::optional<Error>& get_termination_error() const { return termination_error_; }

 private:
  class LoopTimer;
  class JobQueue;

  // Accumulates a changing share of a time that never decreases.
  struct CpuCounter {
    double share = 0;
    Duration offset{};

    Duration get_total(Duration time) const { return offset + std::chrono::duration_cast<Duration>(time * share); }
    void set_share(double new_share, Duration time);
  };

  Simulator& simulator_;
  SimulatedMachine& machine_;
  SimulatedLoop loop_;
  CpuCounter busy_counter_;
  CpuCounter stolen_counter_;
  SimulatedFileSystem file_system_;
  SimulatedClusterClock cluster_clock_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<GuardedStore> metadata_;
  std::vector<JobQueue*> job_queues_;
  std::vector<std::shared_ptr<void>> objects_;
  std::optional<Error> termination_error_;
};

}  // namespace storylog
