#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "bench/measurements.h"
#include "runtime/runtime.h"

namespace storylog::bench {

// Tells followers how far they must read. Thread-safe.
class AppendProgress {
 public:
  explicit AppendProgress(size_t thread_count) : unfinished_thread_count_(thread_count) {}

  // Each thread calls it once, when all of its appends have an outcome.
  void add_finished_thread(const Measurements& measurements);

  // Returns a bound on the timestamps of this process's events in the story: Timestamp::max() if an append failed,
  // and nothing while a thread is unfinished.
  std::optional<Timestamp> get_highest_timestamp(uint32_t story_index);

 private:
  std::mutex mutex_;
  size_t unfinished_thread_count_;
  std::map<uint32_t, Timestamp> highest_timestamps_;
};

// What the threads of one process share. The plain fields are set before the load starts.
//
// Times are readings of the run's reference clock, which is the monotonic clock of one machine.
struct RunState {
  RunState(const Workload& workload, size_t thread_count);

  // Writer i of n owns the quantiles [i / n, (i + 1) / n) of the story distribution, of which `fraction` selects one.
  // So all writers have the same rate, and each writer of a large fleet appends to few stories.
  uint32_t get_initial_story_index(uint32_t writer_index, double fraction) const;
  uint32_t get_campaign_story_index(uint32_t writer_index, double fraction) const;

  Duration get_measurement_start() const { return load_start + workload.warmup; }
  Duration get_load_end() const { return get_measurement_start() + workload.duration; }
  // A writer that is behind schedule skips the appends that it has not started by then.
  Duration get_last_send_time() const { return get_load_end() + 500ms; }
  // No append of any process is accepted after it. The margin covers the error of reference_clock_epoch.
  Duration get_last_deadline() const { return get_last_send_time() + workload.append_timeout + 500ms; }

  const Workload& workload;
  const ZipfDistribution story_distribution;
  uint32_t process_index = 0;
  // For each story of the campaign, when its first writer starts, counted from the end of the warm-up.
  std::map<uint32_t, Duration> campaign_starts_by_story;
  std::atomic<Duration> reference_clock_offset{};  // From this machine's monotonic clock.
  Timestamp reference_clock_epoch;                 // The approximate cluster time at which that clock read zero.
  Duration load_start = Duration::max() / 2;       // In the far future until all clients are prepared.
  AppendProgress progress;
  std::atomic<bool> has_reached_descriptor_limit = false;  // Ends the run, whose errors would not be the cluster's.
};

}  // namespace storylog::bench
