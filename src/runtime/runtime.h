// The interfaces through which protocol logic reaches time, randomness, threads, the network and the disk.
// Production uses runtime/linux; tests use the seeded simulator.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "core/cluster_version.h"
#include "core/identifiers.h"
#include "core/units.h"
#include "runtime/file_system.h"
#include "runtime/network.h"
#include "storylog/timestamp.h"

namespace storylog {

// Time since boot, including suspension. Not comparable between machines.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// The time of a machine's CPUs since boot, summed over those on which this process may run.
struct MachineCpuTime {
  Duration busy{};    // In any process, or in the kernel.
  Duration stolen{};  // A virtual CPU had work, but its host did not run it.
  Duration idle{};
};

using Task = std::function<void()>;

// The rule for completion callbacks on the event loop: one runs once, and never inside the call that received it, so a
// caller may finish updating its state after that call. Destroying the object that received it discards it.
// CallbackScope discards it if the object that it refers to is destroyed first.
template <typename T>
using Callback = std::function<void(Result<T>)>;

// A reusable one-shot timer. Destruction cancels it. Its task may restart or destroy it.
class Timer {
 public:
  virtual ~Timer() = default;

  // Runs `task` on the event loop after `delay`, replacing any pending task.
  virtual void start(Duration delay, Task task) = 0;
  virtual void cancel() = 0;
  virtual bool is_pending() const = 0;
};

// Background threads for blocking or CPU-intensive work. With one thread, jobs run and complete in order.
// Destruction waits for running jobs, and discards queued jobs and undelivered completions.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  // Runs `job` on a background thread, then `on_complete` on the event loop. A job must not wait for another job
  // or for the event loop, and must not use the Runtime, except for its FileSystem.
  virtual void submit_job(Task job, Task on_complete) = 0;

  // Lets the machine's other threads run first whenever they have work.
  virtual void lower_priority() {}

  // Like submit_job, and passes the result of `job` to `on_complete`.
  template <typename Job, typename Completion>
  void compute_result(Job job, Completion on_complete) {
    auto result = std::make_shared<std::optional<decltype(job())>>();
    submit_job([result, job = std::move(job)]() mutable { result->emplace(job()); },
               [result, on_complete = std::move(on_complete)]() mutable { on_complete(std::move(**result)); });
  }
};

// One single-threaded event loop. It outlives everything created from it. Every method, and every callback of the
// objects that it creates, runs on the loop's thread.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual MonotonicTime get_monotonic_time() = 0;
  // The host's wall clock, which may be wrong and may step. It serves the cluster clock's reference and occurred_at.
  virtual Timestamp get_wall_time() = 0;
  // Returns the total time for which the loop has not been sleeping.
  virtual Duration get_busy_time() = 0;
  // Costs about 0.1 ms, and has a resolution of 10 ms per CPU. All fields are zero if the system does not report them.
  virtual MachineCpuTime read_machine_cpu_time() = 0;
  // Returns a uniformly distributed, non-zero value. Distinct runtimes yield independent sequences.
  virtual uint64_t generate_random() = 0;

  // Runs `task` after the I/O events that are ready now, before the loop sleeps. This is the batching point.
  virtual void post_task(Task task) = 0;
  virtual std::unique_ptr<Timer> create_timer() = 0;
  virtual std::unique_ptr<WorkerPool> create_worker_pool(std::string_view name, size_t thread_count) = 0;

  virtual Network& get_network() = 0;
  virtual FileSystem& get_file_system() = 0;

  // Ends the process after an unrecoverable error, such as a failed fsync. In the simulator the call returns,
  // and no further callback of the process runs.
  virtual void terminate_process(const Error& error) = 0;

  // The wire id and the last recovery of the cluster whose node runs on this loop; zero in a client. The loop's
  // RpcClients send them, and its RpcServer refuses the senders of other ones.
  ClusterId get_cluster_id() const { return cluster_; }
  RecoveryId get_recovery_id() const { return recovery_; }
  void set_cluster_id(ClusterId cluster, RecoveryId recovery = {}) {
    cluster_ = cluster;
    recovery_ = recovery;
  }

  // The versions that this process can read and write. Only tests change them, to stand in for another release.
  VersionRange get_supported_versions() const { return supported_versions_; }
  void set_supported_versions(VersionRange versions) {
    supported_versions_ = versions;
    cluster_version_ = versions.newest;
  }
  // The highest version of the content that this loop may write or accept. A node follows its cluster's, which never
  // decreases. A client has its newest one, because servers refuse what the cluster does not permit.
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  void set_cluster_version(ClusterVersion version) { cluster_version_ = version; }

 private:
  VersionRange supported_versions_ = get_release_versions();
  ClusterVersion cluster_version_ = supported_versions_.newest;
  ClusterId cluster_;
  RecoveryId recovery_;
};

}  // namespace storylog
