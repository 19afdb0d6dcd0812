#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "keeper/admission/resource_holders.h"
#include "keeper/cpu_meter.h"
#include "keeper/keeper_options.h"
#include "replication/failover/hold_down_timer.h"
#include "replication/log/disk_reserve.h"
#include "role/node_context.h"
#include "schema/resource_level.h"

namespace storylog::keeper {

// Samples the CPU time of a keeper and of its machine, and its free disk space.
class ResourceMonitor {
 public:
  ResourceMonitor(const NodeContext& node, const KeeperOptions& options);

  // Call it from a timer with `timer_interval`. Returns the time since the previous sample.
  Duration take_sample(Duration timer_interval);

  const CpuMeter& get_cpu_meter() const { return cpu_meter_; }
  Duration get_timer_delay() const { return timer_delay_; }

  // Returns whether the disk has `size_bytes` of free space above its reserve.
  bool has_disk_space(uint64_t size_bytes) const;
  DiskReserve get_disk_reserve() const;
  // `size_bytes` is what an excluded keeper would copy if it rejoined. It stays at kExhausted until that fits.
  void set_missing_log_bytes(uint64_t size_bytes) { missing_log_bytes_ = size_bytes; }
  // Describes the lack of disk space for those bytes, or returns an empty string.
  std::string find_missing_log_cause() const;

  // Updates the results below. `is_share_low` is whether some holder is at or near its share of a resource.
  // `share_cause` is not empty if one exceeds it on this keeper, and is not near it on any peer.
  void update_resource_level(size_t index_bytes, bool is_share_low, const std::string& share_cause);
  // Stays at kExhausted for a while after the cause has ended.
  ResourceLevel get_resource_level() const { return resource_level_; }
  // Returns why the keeper cannot take more events, or an empty string.
  const std::string& get_exhaustion_cause() const { return exhaustion_cause_; }
  // Returns the last `share_cause` while the keeper is at kExhausted because of it, or an empty string.
  const std::string& get_share_cause() const { return share_cause_; }
  // Returns whether the partitions that have not excluded this keeper in time must refuse events.
  bool needs_back_pressure() const;

  std::vector<ResourceUsage> list_resource_usage(uint64_t index_bytes, uint64_t wal_bytes) const;

 private:
  void refresh_disk_space();
  uint64_t get_disk_reserve_bytes() const;
  std::string find_exhaustion_cause(size_t index_bytes) const;

  const NodeContext& node_;
  const KeeperOptions& options_;
  MonotonicTime sample_time_;
  CpuMeter cpu_meter_;
  Duration timer_delay_{};
  std::optional<DiskSpace> disk_space_;
  bool is_reading_disk_space_ = false;
  uint64_t missing_log_bytes_ = 0;
  ResourceLevel resource_level_ = ResourceLevel::kNormal;
  std::string exhaustion_cause_;
  std::string share_cause_;
  MonotonicTime exhaustion_start_time_;
  HoldDownTimer exhaustion_hold_down_{2s};
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog::keeper
