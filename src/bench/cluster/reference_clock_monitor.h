#pragma once

#include <optional>

#include "bench/activity.h"
#include "client/session.h"
#include "runtime/periodic_timer.h"

namespace storylog::bench {

// Estimates the offset of a remote monotonic clock from the sample with the smallest error bound, which is half its
// round trip plus the drift that is possible since it was taken.
class ClockOffsetEstimator {
 public:
  // Ignores a sample that is seconds away from the estimate, as after a reboot of the remote machine.
  void add_sample(MonotonicTime send_time, Duration remote_time, MonotonicTime receive_time);

  // Both require a sample.
  Duration get_offset() const { return best_sample_->offset; }
  Duration get_error_bound(MonotonicTime now) const;

 private:
  struct Sample {
    Duration offset;
    Duration round_trip;
    MonotonicTime time;
  };

  std::optional<Sample> best_sample_;
};

// Maintains the reference clock in RunState. A single process uses its own monotonic clock; several processes use
// that of the first coordinator. Cluster time would distort latencies, because it slews after wall-clock steps.
class ReferenceClockMonitor final : public Activity {
 public:
  ReferenceClockMonitor(ThreadContext& context, const std::vector<Address>& coordinators)
      : context_(context), session_(context.runtime, coordinators), reference_address_(coordinators.front()) {}

  void prepare_run(Callback<void> callback) override;
  void start_run() override;
  bool is_finished() override { return true; }

 private:
  void take_sample(Callback<void> callback);
  void read_cluster_time(Callback<void> callback);

  ThreadContext& context_;
  Session session_;
  const Address reference_address_;
  ClockOffsetEstimator estimator_;
  std::optional<PeriodicTimer> timer_;
};

}  // namespace storylog::bench
