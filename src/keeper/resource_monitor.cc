#include "keeper/resource_monitor.h"

#include <algorithm>

#include "schema/keeper_control_messages.h"

namespace storylog::keeper {
namespace {

constexpr double kMaxUsableCoreCount = 4;  // A keeper gains nothing from further idle cores.
constexpr double kMaxCoresPerLoop = 8;     // The machine's CPU time for each second of the event loop's.

void add_sample(double& average, double sample) { average = (average + std::clamp(sample, 0.0, 1.0)) / 2; }

}  // namespace

ResourceMonitor::ResourceMonitor(const NodeContext& node, const KeeperOptions& options)
    : node_(node),
      options_(options),
      sample_time_(node.runtime.get_monotonic_time()),
      busy_time_(node.runtime.get_busy_time()),
      machine_time_(node.runtime.read_machine_cpu_time()),
      worker_(node.runtime.create_worker_pool("disk-space", 1)) {
  refresh_disk_space();
}

Duration ResourceMonitor::take_sample() {
  const MonotonicTime now = node_.runtime.get_monotonic_time();
  const Duration busy_time = node_.runtime.get_busy_time();
  const Duration interval = std::max<Duration>(now - std::exchange(sample_time_, now), 1ms);
  const double utilization = std::chrono::duration<double>(busy_time - std::exchange(busy_time_, busy_time)) / interval;
  add_sample(loop_utilization_, utilization);
  sample_machine(interval);
  refresh_disk_space();
  return interval;
}

void ResourceMonitor::sample_machine(Duration interval) {
  const MachineCpuTime previous = std::exchange(machine_time_, node_.runtime.read_machine_cpu_time());
  const double busy_cores = 1.0 * (machine_time_.busy - previous.busy) / interval;
  const double stolen_cores = 1.0 * (machine_time_.stolen - previous.stolen) / interval;
  const double idle_cores = 1.0 * (machine_time_.idle - previous.idle) / interval;
  core_count_ = std::max(busy_cores + stolen_cores + idle_cores, 1.0);
  const double usable_cores = std::min(core_count_, kMaxUsableCoreCount);
  add_sample(machine_utilization_, 1 - (core_count_ - busy_cores) / usable_cores);
  add_sample(stolen_share_, stolen_cores / core_count_);
}

double ResourceMonitor::get_own_utilization() const {
  return std::min(get_cpu_utilization(), loop_utilization_ * std::max(kMaxCoresPerLoop / core_count_, 1.0));
}

double ResourceMonitor::get_utilization() const {
  return std::min(get_cpu_utilization() + KeeperLoad::kStolenTimeWeight * stolen_share_, 1.0);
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
