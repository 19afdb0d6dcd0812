#pragma once

#include <memory>
#include <vector>

#include "bench/activity.h"
#include "bench/log_client.h"

namespace storylog::bench {

// How one process takes part in a run. Processes of the same run may differ in everything here.
struct ProcessOptions {
  uint64_t process_index = 0;
  uint64_t thread_count = 1;
  uint64_t reader_thread_count = 0;  // With 0, readers share the threads of the writers.
  uint64_t max_pending_mib = 1024;   // Of unacknowledged payloads in an open loop, divided among the writers.
};

// Identifies one thread among all threads of a run.
struct ThreadAssignment {
  uint64_t process_index = 0;
  uint64_t process_count = 1;
  uint64_t thread_index = 0;
  uint64_t thread_count = 1;

  // Returns this thread's part of [0, count).
  std::vector<uint32_t> list_indexes(uint32_t count) const;
  double get_share() const { return 1.0 / process_count / thread_count; }
};

// The system under test.
class BenchTarget {
 public:
  virtual ~BenchTarget() = default;

  // Applies to the network of every thread.
  virtual NetworkDecorator get_network_decorator() const { return {}; }
  // Returns a lower bound on the connections that each writer opens.
  virtual size_t get_min_connection_count() const { return 0; }
  virtual std::unique_ptr<LogClient> create_client(ThreadContext& context) = 0;
  // Returns the activities that accompany a thread's writers and followers.
  virtual ActivityList create_probes(ThreadContext& /*context*/, const ThreadAssignment& /*assignment*/) { return {}; }
  // Returns the activities of a thread without load. They set RunState::reference_clock_epoch when they prepare.
  virtual ActivityList create_monitors(ThreadContext& context, uint32_t process_index) = 0;
};

// Runs this process's share of a valid workload, and blocks until it has ended. Once the load has started, it fails
// only at the limit on open files. The histories in the result are not yet verified.
Result<Measurements> run_workload(const Workload& workload, const ProcessOptions& options, BenchTarget& target);

}  // namespace storylog::bench
