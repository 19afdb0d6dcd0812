#include "keeper/resource_monitor.h"

#include <algorithm>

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

std::string ResourceMonitor::find_back_pressure_cause(size_t index_bytes) const {
  if (index_bytes >= options_.index_bytes) {
    return fmt::format("{} has used {} bytes, the index's share of keeper.memory_bytes, for unpublished events",
                       node_.self.name, options_.index_bytes);
  }
  if (!disk_space_) return {};
  // The default reserve would leave nothing of a very small disk.
  const uint64_t reserve_bytes = std::min(options_.disk_reserve_bytes, disk_space_->capacity_bytes / 2);
  if (disk_space_->available_bytes >= reserve_bytes) return {};
  return fmt::format("the disk of {} is nearly full: {} bytes are free, and node.disk_reserve_bytes={}",
                     node_.self.name, disk_space_->available_bytes, reserve_bytes);
}

}  // namespace storylog::keeper
