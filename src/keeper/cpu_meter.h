#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace storylog::keeper {

// Derives a keeper's utilization from the CPU time of its event loop and of its machine. Performs no I/O.
// Each result is an average over the last few samples, between 0 and 1.
class CpuMeter {
 public:
  // Here and in add_sample, the times are running totals.
  CpuMeter(Duration loop_time, MachineCpuTime machine_time) : loop_time_(loop_time), machine_time_(machine_time) {}

  // Requires interval > 0.
  void add_sample(Duration interval, Duration loop_time, MachineCpuTime machine_time);

  double get_loop_utilization() const { return loop_utilization_; }
  // Returns the busy share of the event loop or of the machine, whichever is higher.
  double get_cpu_utilization() const { return std::max(loop_utilization_, machine_utilization_); }
  // Returns the part of that which the keeper's own work can explain, including what the kernel does for it.
  double get_own_utilization() const;
  // Returns the share of time in which the host did not run the machine's virtual CPUs.
  double get_stolen_share() const { return stolen_share_; }
  // Returns the CPU utilization plus the weighted stolen share.
  double get_utilization() const;
  // The same, with the machine's share scaled so that a saturated machine equals a saturated loop.
  double get_tick_utilization() const;
  // Returns the busy share of the time in which the host ran the machine's virtual CPUs.
  double get_machine_saturation() const {
    return std::min(machine_utilization_ / std::max(1 - stolen_share_, 0.1), 1.0);
  }
  // Returns false if the machine has several cores that would saturate before the event loop.
  bool is_loop_bottleneck() const;

 private:
  Duration loop_time_;
  MachineCpuTime machine_time_;
  double loop_utilization_ = 0;
  double machine_utilization_ = 0;
  double stolen_share_ = 0;
  double core_count_ = 1;
};

}  // namespace storylog::keeper
