#include "bench/usage_monitor.h"

#include <ctime>

namespace storylog::bench {

void UsageMonitor::record_sample(const std::string& role, const ProcessStatistics& statistics) {
  Duration& cpu_time = cpu_times_by_instance_.try_emplace(statistics.instance_id, statistics.cpu_time).first->second;
  RoleUsage& usage = context_.measurements.usage_by_role[role];
  usage.cpu_time += statistics.cpu_time - std::exchange(cpu_time, statistics.cpu_time);
  usage.peak_resident_bytes = std::max(usage.peak_resident_bytes, statistics.peak_resident_bytes);
}

void UsageMonitor::schedule_samples(Duration time) {
  timer_->start(context_.get_delay_until(time), [this, time] {
    request_samples();
    const Duration load_end = context_.run.get_load_end();
    if (time < load_end) schedule_samples(std::min(time + 1s, load_end));
  });
}

void ClientUsageMonitor::request_samples() {
  const std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>> cpu_time(std::clock());
  record_sample(std::string(kClientRole), {.cpu_time = cpu_time});
}

void HostDelayMonitor::start_run() {
  constexpr double kSamplesPerSecond = 50;
  arrivals_.emplace(context_, kSamplesPerSecond, RateRamp(), 1, [this](Duration due_time) {
    const Duration delay = context_.get_time() - due_time;
    for (IntervalMeasurements* interval : context_.find_intervals(due_time, due_time)) {
      if (interval != nullptr) interval->host_delay.add_sample(delay);
    }
  });
}

}  // namespace storylog::bench
