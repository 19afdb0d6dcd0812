#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace storylog::client {

// Decides from a spool's progress when the cluster has an outage, and how long a flush or an append may wait. Performs
// no I/O and reads no clock.
//
// It counts running time, which excludes long pauses of the process and waits for the disk. Neither is an outage.
class SpoolMonitor {
 public:
  static constexpr Duration kCheckInterval = 100ms;
  static constexpr Duration kSyncInterval = 1s;

  enum class State : uint8_t {
    kIdle,    // Every event is sent.
    kUnused,  // It has been idle for so long that its files should be closed.
    kSending,
    kDelayed,  // No event has had a result for kSyncInterval.
    kOutage,
  };

  struct Observation {
    bool has_unsent_events = false;
    bool is_full = false;
    bool waits_for_disk = false;
  };

  struct Decision {
    State state = State::kIdle;
    bool is_sync_due = false;         // Once per kSyncInterval of an outage.
    bool is_full_notice_due = false;  // Once, after the spool has been full for kSyncInterval.
    bool has_append_timed_out = false;
  };

  // `append_timeout` is how long appends wait for a full spool that makes no progress.
  explicit SpoolMonitor(Duration append_timeout) : append_timeout_(append_timeout) {}

  // Must precede the first call of check_progress after a time without any.
  void start_checks(MonotonicTime now) { check_time_ = now; }
  // Is due once per kCheckInterval.
  Decision check_progress(MonotonicTime now, const Observation& observation);
  void handle_append() { idle_time_ = {}; }
  void handle_progress();

  // Returns the running time at which a flush that starts at `now` stops waiting, unless there is progress.
  Duration compute_flush_deadline(MonotonicTime now) const;
  bool has_flush_timed_out(Duration deadline, MonotonicTime now) const {
    return deadline - get_running_time(now) < kCheckInterval;
  }
  // Records that a flush has returned without its results, which shortens the later flushes of the same outage.
  void record_unfinished_flush(MonotonicTime now) { unfinished_flush_time_ = now; }

 private:
  Duration get_running_time(MonotonicTime now) const;

  const Duration append_timeout_;
  MonotonicTime check_time_;
  Duration running_time_{};  // At `check_time_`.
  // These are intervals of the running time.
  Duration idle_time_{};
  Duration stalled_time_{};
  Duration full_time_{};
  std::optional<MonotonicTime> unfinished_flush_time_;  // The last one of this outage.
};

}  // namespace storylog::client
