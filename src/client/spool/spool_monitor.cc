#include "client/spool/spool_monitor.h"

#include <algorithm>

namespace storylog::client {
namespace {

// A longer interval between two checks counts only this much.
constexpr Duration kMaxCountedInterval = 500ms;
// Well above a failover. A flush that sees no result for this long leaves its events in the spool.
constexpr Duration kOutageTimeout = 3s;
// Later flushes of the same outage wait for this fraction of the time since the previous one.
constexpr int kFlushTimeDivisor = 10;
constexpr Duration kIdleTimeout = 10s;

// Adds `interval` to the `duration` of a condition, which may have begun late in its first interval. Returns whether
// `duration` has reached another multiple of kSyncInterval.
bool extend_duration(Duration& duration, Duration interval) {
  const Duration previous_duration = duration;
  duration += duration == 0s ? SpoolMonitor::kCheckInterval : interval;
  return duration / SpoolMonitor::kSyncInterval > previous_duration / SpoolMonitor::kSyncInterval;
}

}  // namespace

Duration SpoolMonitor::get_running_time(MonotonicTime now) const {
  return running_time_ + std::min<Duration>(now - check_time_, kMaxCountedInterval);
}

SpoolMonitor::Decision SpoolMonitor::check_progress(MonotonicTime now, const Observation& observation) {
  const Duration interval = observation.waits_for_disk ? 0s : get_running_time(now) - running_time_;
  running_time_ += interval;
  check_time_ = now;
  if (!observation.has_unsent_events) {
    extend_duration(idle_time_, interval);
    return {idle_time_ >= kIdleTimeout ? State::kUnused : State::kIdle};
  }
  const bool has_interval_ended = extend_duration(stalled_time_, interval);
  Decision decision{stalled_time_ >= kSyncInterval ? State::kDelayed : State::kSending};
  if (stalled_time_ >= kOutageTimeout) decision = {State::kOutage, has_interval_ended};
  if (observation.is_full) {
    const bool is_reported = full_time_ >= kSyncInterval;
    decision.is_full_notice_due = extend_duration(full_time_, interval) && !is_reported;
    decision.has_append_timed_out = full_time_ >= append_timeout_;
  }
  return decision;
}

void SpoolMonitor::handle_progress() {
  stalled_time_ = full_time_ = {};
  unfinished_flush_time_.reset();
}

Duration SpoolMonitor::compute_flush_deadline(MonotonicTime now) const {
  if (!unfinished_flush_time_) return get_running_time(now) + kOutageTimeout;
  return get_running_time(now) + std::min(kOutageTimeout, (now - *unfinished_flush_time_) / kFlushTimeDivisor);
}

}  // namespace storylog::client
