#pragma once

#include <memory>
#include <optional>
#include <string>

#include "keeper/cpu_meter.h"
#include "keeper/keeper_options.h"
#include "role/node_context.h"

namespace storylog::keeper {

// Samples the CPU time of a keeper and of its machine, and its free disk space.
class ResourceMonitor {
 public:
  ResourceMonitor(const NodeContext& node, const KeeperOptions& options);

  // Call it from a timer with `timer_interval`. Returns the time since the previous sample.
  Duration take_sample(Duration timer_interval);

  const CpuMeter& get_cpu_meter() const { return cpu_meter_; }
  Duration get_timer_delay() const { return timer_delay_; }
  // Returns why the keeper cannot take more events, or an empty string.
  std::string find_back_pressure_cause(size_t index_bytes) const;

 private:
  void refresh_disk_space();

  const NodeContext& node_;
  const KeeperOptions& options_;
  MonotonicTime sample_time_;
  CpuMeter cpu_meter_;
  Duration timer_delay_{};
  std::optional<DiskSpace> disk_space_;
  bool is_reading_disk_space_ = false;
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog::keeper
