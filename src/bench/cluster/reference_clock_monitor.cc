#include "bench/cluster/reference_clock_monitor.h"

#include "bench/cluster/probe.h"
#include "schema/protocol/process_messages.h"

namespace storylog::bench {
namespace {

constexpr int64_t kMaxDriftPartsPerMillion = 200;
constexpr size_t kInitialSampleCount = 32;
constexpr Duration kSampleInterval = 250ms;
constexpr Duration kSampleTimeout = 5s;

}  // namespace

void ClockOffsetEstimator::add_sample(MonotonicTime send_time, Duration remote_time, MonotonicTime receive_time) {
  const Duration round_trip = receive_time - send_time;
  const Duration offset = remote_time - (send_time + round_trip / 2).time_since_epoch();
  if (!best_sample_ ||
      (round_trip / 2 <= get_error_bound(receive_time) && std::chrono::abs(offset - get_offset()) < kSampleTimeout)) {
    best_sample_ = {offset, round_trip, receive_time};
  }
}

Duration ClockOffsetEstimator::get_error_bound(MonotonicTime now) const {
  return best_sample_->round_trip / 2 + (now - best_sample_->time) * kMaxDriftPartsPerMillion / 1'000'000;
}

void ReferenceClockMonitor::prepare_run(Callback<void> callback) {
  run_operations(
      context_.runtime, context_.workload.process_count > 1 ? kInitialSampleCount : 0, 1,
      [this](size_t, Callback<void> on_sampled) { take_sample(std::move(on_sampled)); },
      [this, callback](const Result<void>& result) { result ? read_cluster_time(callback) : callback(result); });
}

void ReferenceClockMonitor::start_run() {
  if (context_.workload.process_count == 1) return;
  timer_.emplace(context_.runtime, kSampleInterval, [this] {
    if (context_.is_measured(context_.get_time())) {
      Duration& bound = context_.measurements.clock_error_bound;
      bound = std::max(bound, estimator_.get_error_bound(context_.runtime.get_monotonic_time()));
    }
    take_sample([](const Result<void>&) {});  // A failure only widens the error bound.
  });
}

void ReferenceClockMonitor::take_sample(Callback<void> callback) {
  const MonotonicTime send_time = context_.runtime.get_monotonic_time();
  const auto handle_reply = [this, send_time, callback](const Result<ProcessStatistics>& statistics) {
    if (!statistics) {
      return callback(make_error(ErrorCode::kUnavailable, "cannot read the reference clock at address={}: {}",
                                 reference_address_, statistics.error().message));
    }
    estimator_.add_sample(send_time, statistics->monotonic_time, context_.runtime.get_monotonic_time());
    context_.run.reference_clock_offset = estimator_.get_offset();
    callback({});
  };
  session_.get_rpc_client().call(reference_address_, GetProcessStatisticsRequest{}, kSampleTimeout, handle_reply);
}

// A session learns the cluster time by resolving a story.
void ReferenceClockMonitor::read_cluster_time(Callback<void> callback) {
  open_story(session_, context_.workload.chronicle + "/clock", [this, callback](const Result<void>& result) {
    if (result) context_.run.reference_clock_epoch = session_.estimate_cluster_time() - context_.get_time();
    callback(result);
  });
}

}  // namespace storylog::bench
