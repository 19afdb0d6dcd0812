#pragma once

#include <map>
#include <memory>

#include "merger/files/archive.h"

namespace storylog {

// Measures the time during which the archive answers. A server that hangs writes nothing back to its disks, so an
// outage does not count towards a grace period, and neither does a pause of this process. It runs on the monotonic
// clock, and probes the archive only while a task waits.
class GraceTimer {
 public:
  GraceTimer(Runtime& runtime, Archive& archive, Duration grace_period);

  // Runs `task` once the archive has answered for `duration` since this call.
  void schedule_task(Duration duration, Task task);

 private:
  void probe_archive();
  void finish_probe(bool has_answered);

  Runtime& runtime_;
  Archive& archive_;
  const Duration probe_interval_;
  std::multimap<Duration, Task> tasks_;  // By the value of `counted_time_` at which they are due.
  Duration counted_time_{};
  MonotonicTime last_probe_time_;
  bool has_last_probe_answered_ = true;
  uint64_t probe_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
