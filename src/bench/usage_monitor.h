#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "bench/arrival_process.h"
#include "schema/protocol/process_messages.h"

namespace storylog::bench {

// Accumulates the servers' resource use from the end of the warm-up to the end of the load. It samples every
// second, so that a server that dies or restarts loses at most that much of its CPU time.
class UsageMonitor : public Activity {
 public:
  explicit UsageMonitor(ThreadContext& context) : context_(context), timer_(context.runtime.create_timer()) {}

  void prepare_run(Callback<void> callback) override {
    context_.runtime.post_task([callback] { callback({}); });
  }
  void start_run() override { schedule_samples(context_.run.get_measurement_start()); }
  bool is_finished() override { return !timer_->is_pending(); }

 protected:
  // Calls record_sample for each server process, at once or later.
  virtual void request_samples() = 0;
  void record_sample(const std::string& role, const ProcessStatistics& statistics);

 private:
  void schedule_samples(Duration time);

  ThreadContext& context_;
  const std::unique_ptr<Timer> timer_;
  std::map<uint64_t, Duration> cpu_times_by_instance_;
};

// Samples this process: its writers, its readers, and the generation and verification of their events.
class ClientUsageMonitor final : public UsageMonitor {
 public:
  using UsageMonitor::UsageMonitor;

 private:
  void request_samples() override;
};

// Measures IntervalMeasurements::host_delay. Its thread must have no load.
class HostDelayMonitor final : public Activity {
 public:
  explicit HostDelayMonitor(ThreadContext& context) : context_(context) {}

  void prepare_run(Callback<void> callback) override {
    context_.runtime.post_task([callback] { callback({}); });
  }
  void start_run() override;
  bool is_finished() override { return arrivals_.value().is_finished(); }

 private:
  ThreadContext& context_;
  std::optional<ArrivalProcess> arrivals_;
};

}  // namespace storylog::bench
