#include "keeper/resource_monitor.h"

#include <algorithm>

#include "core/logging.h"
#include "core/resource_share.h"

namespace storylog::keeper {

ResourceMonitor::ResourceMonitor(const NodeContext& node, const KeeperOptions& options)
    : node_(node),
      options_(options),
      sample_time_(node.runtime.get_monotonic_time()),
      cpu_meter_(node.runtime.get_busy_time(), node.runtime.read_machine_cpu_time()),
      worker_(node.runtime.create_worker_pool("disk-space", 1)) {
  refresh_disk_space();
}

Duration ResourceMonitor::take_sample(Duration timer_interval) {
  const MonotonicTime now = node_.runtime.get_monotonic_time();
  const Duration interval = std::max<Duration>(now - std::exchange(sample_time_, now), 1ms);
  timer_delay_ = (timer_delay_ + std::max(interval - timer_interval, 0ns)) / 2;
  cpu_meter_.add_sample(interval, node_.runtime.get_busy_time(), node_.runtime.read_machine_cpu_time());
  refresh_disk_space();
  return interval;
}

void ResourceMonitor::refresh_disk_space() {
  if (std::exchange(is_reading_disk_space_, true)) return;
  worker_->compute_result([&file_system = node_.runtime.get_file_system(),
                           directory = node_.data_directory] { return file_system.get_disk_space(directory); },
                          [this](const Result<DiskSpace>& disk_space) {
                            is_reading_disk_space_ = false;
                            if (disk_space) disk_space_ = *disk_space;
                          });
}

bool ResourceMonitor::has_disk_space(uint64_t size_bytes) const {
  return !disk_space_ || size_bytes <= compute_free_amount(disk_space_->available_bytes, get_disk_reserve_bytes());
}

DiskReserve ResourceMonitor::get_disk_reserve() const {
  return disk_space_ ? divide_disk_reserve(get_disk_reserve_bytes(), disk_space_->available_bytes) : DiskReserve();
}

std::string ResourceMonitor::find_missing_log_cause() const {
  const uint64_t required_bytes = missing_log_bytes_ + missing_log_bytes_ / 4;  // The logs grow during the catch-up.
  if (has_disk_space(required_bytes)) return {};
  return fmt::format(
      "the disk of {} is nearly full: {} bytes are free, node.disk_reserve_bytes={}, and its partitions need {} bytes",
      node_.self.name, disk_space_->available_bytes, get_disk_reserve_bytes(), required_bytes);
}

void ResourceMonitor::update_resource_level(size_t index_bytes, bool is_share_low, const std::string& share_cause) {
  std::string cause = find_exhaustion_cause(index_bytes);
  if (cause.empty() != exhaustion_cause_.empty())
    STORYLOG_LOG(kWarning, "resource exhaustion {}{}", cause.empty() ? "ended" : "started: ", cause);
  exhaustion_cause_ = std::move(cause);
  if (!exhaustion_cause_.empty() || !share_cause.empty() || !find_missing_log_cause().empty())
    exhaustion_hold_down_.record_condition(sample_time_);
  if (!share_cause.empty() || !exhaustion_hold_down_.is_active(sample_time_)) share_cause_ = share_cause;
  if (resource_level_ != ResourceLevel::kExhausted) exhaustion_start_time_ = sample_time_;
  // Without share_cause_, the keeper removes its replicas, which receive no deletions while it is excluded.
  constexpr Duration kReplicaRetention = 2min;
  if (!exhaustion_cause_.empty() || sample_time_ - exhaustion_start_time_ >= kReplicaRetention) share_cause_.clear();
  const bool is_low = is_share_low || index_bytes >= options_.index_bytes / 4 * 3 ||
                      (disk_space_ && disk_space_->available_bytes / 5 * 4 < get_disk_reserve_bytes());
  resource_level_ = is_low ? ResourceLevel::kLow : ResourceLevel::kNormal;
  if (exhaustion_hold_down_.is_active(sample_time_)) resource_level_ = ResourceLevel::kExhausted;
}

bool ResourceMonitor::needs_back_pressure() const {
  // The probe of a new epoch may wait for one failover_timeout. The reserves cover the events of this period.
  constexpr Duration kExclusionTimeout = 500ms;
  return !exhaustion_cause_.empty() && sample_time_ - exhaustion_start_time_ >= kExclusionTimeout;
}

std::vector<ResourceUsage> ResourceMonitor::list_resource_usage(uint64_t index_bytes, uint64_t wal_bytes) const {
  std::vector<ResourceUsage> usage = {{Resource::kIndexMemory, index_bytes,
                                       compute_free_amount(options_.index_bytes, index_bytes),
                                       std::max(options_.index_bytes / 16, options_.min_shared_index_bytes)}};
  if (disk_space_) {
    usage.push_back({Resource::kDisk, wal_bytes,
                     compute_free_amount(disk_space_->available_bytes, get_disk_reserve_bytes()),
                     std::min(disk_space_->capacity_bytes / 16, 2 * kGiB)});
  }
  return usage;
}

// The default reserve would leave nothing of a very small disk.
uint64_t ResourceMonitor::get_disk_reserve_bytes() const {
  return std::min(options_.disk_reserve_bytes, disk_space_->capacity_bytes / 2);
}

std::string ResourceMonitor::find_exhaustion_cause(size_t index_bytes) const {
  if (index_bytes >= options_.index_bytes) {
    return fmt::format("{} has used {} bytes, the index's share of keeper.memory_bytes, for unpublished events",
                       node_.self.name, options_.index_bytes);
  }
  if (get_disk_reserve().used_bytes == 0) return {};
  return fmt::format("the disk of {} is nearly full: {} bytes are free, and node.disk_reserve_bytes={}",
                     node_.self.name, disk_space_->available_bytes, get_disk_reserve_bytes());
}

}  // namespace storylog::keeper
