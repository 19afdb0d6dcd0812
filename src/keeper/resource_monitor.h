#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>

#include "keeper/keeper_options.h"
#include "role/node_context.h"

namespace storylog::keeper {

// Samples the CPU time of a keeper and of its machine, and its free disk space.
class ResourceMonitor {
 public:
  ResourceMonitor(const NodeContext& node, const KeeperOptions& options);

  // Returns the time since the previous sample.
  Duration take_sample();

  // These are averages over the last few samples, between 0 and 1.
  // The busy share of the event loop or of the machine, whichever is higher.
  double get_cpu_utilization() const { return std::max(loop_utilization_, machine_utilization_); }
  // The part of that which the keeper's own work can explain, including what the kernel and the network do for it.
  double get_own_utilization() const;
  // The share of time in which the host did not run the machine's virtual CPUs.
  double get_stolen_share() const { return stolen_share_; }
  // The CPU utilization plus the weighted stolen share.
  double get_utilization() const;

  // Returns why the keeper cannot take more events, or an empty string.
  std::string find_back_pressure_cause(size_t index_bytes) const;

 private:
  void sample_machine(Duration interval);
  void refresh_disk_space();

  const NodeContext& node_;
  const KeeperOptions& options_;
  MonotonicTime sample_time_;
  Duration busy_time_;
  MachineCpuTime machine_time_;
  double loop_utilization_ = 0;
  double machine_utilization_ = 0;
  double stolen_share_ = 0;
  double core_count_ = 1;
  std::optional<DiskSpace> disk_space_;
  bool is_reading_disk_space_ = false;
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog::keeper
