#include "keeper/cpu_meter.h"

#include <utility>

#include "schema/keeper_control_messages.h"

namespace storylog::keeper {
namespace {

constexpr double kMaxUsableCoreCount = 4;  // A keeper gains nothing from further idle cores.
constexpr double kMaxCoresPerLoop = 8;     // The machine's CPU time for each second of the event loop's.
// A few cores are saturated at this utilization, because a keeper's work does not spread evenly over them.
constexpr double kSaturatedMachineUtilization = 0.7;

void update_average(double& average, double sample) { average = (average + std::clamp(sample, 0.0, 1.0)) / 2; }

}  // namespace

void CpuMeter::add_sample(Duration interval, Duration loop_time, MachineCpuTime machine_time) {
  update_average(loop_utilization_, 1.0 * (loop_time - std::exchange(loop_time_, loop_time)) / interval);
  const MachineCpuTime previous = std::exchange(machine_time_, machine_time);
  const double busy_cores = 1.0 * (machine_time.busy - previous.busy) / interval;
  const double stolen_cores = 1.0 * (machine_time.stolen - previous.stolen) / interval;
  const double idle_cores = 1.0 * (machine_time.idle - previous.idle) / interval;
  core_count_ = std::max(busy_cores + stolen_cores + idle_cores, 1.0);
  update_average(machine_utilization_, 1 - (core_count_ - busy_cores) / std::min(core_count_, kMaxUsableCoreCount));
  update_average(stolen_share_, stolen_cores / core_count_);
}

double CpuMeter::get_own_utilization() const {
  return std::min(get_cpu_utilization(), loop_utilization_ * std::max(kMaxCoresPerLoop / core_count_, 1.0));
}

double CpuMeter::get_utilization() const {
  return std::min(get_cpu_utilization() + KeeperLoad::kStolenTimeWeight * stolen_share_, 1.0);
}

double CpuMeter::get_tick_utilization() const {
  const double saturated_utilization = core_count_ < 1.5 ? 1 : kSaturatedMachineUtilization;
  const double cpu_utilization = std::max(loop_utilization_, machine_utilization_ / saturated_utilization);
  return std::min(cpu_utilization + KeeperLoad::kStolenTimeWeight * stolen_share_, 1.0);
}

bool CpuMeter::is_loop_bottleneck() const {
  // The loop's time includes stolen time, so the machine's must too.
  return core_count_ < 1.5 || loop_utilization_ > (machine_utilization_ + stolen_share_) / kSaturatedMachineUtilization;
}

}  // namespace storylog::keeper
