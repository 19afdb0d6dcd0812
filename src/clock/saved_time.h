// The cluster time in the metadata store, and the parts of its past that no running node has measured.
//
// Invariant: a node saves a time before it starts from it or jumps to it. A cluster that restarts therefore never
// finds logs more than kMaxSaveDelay in its future, provided that the store was reachable when it stopped.
// Invariant: cluster time counts as running time only as far as a process has measured it while the cluster ran,
// apart from a few seconds for each gap. A downtime cannot be distinguished from wall clocks that are all ahead.
#pragma once

#include <optional>
#include <vector>

#include "core/running_time.h"
#include "metadata/records.h"
#include "runtime/periodic_timer.h"

namespace storylog {

constexpr const char* kSavedTimeKey = "clock";
constexpr Duration kSaveInterval = 3s;
// Bounds the age of the saved time while the cluster runs.
constexpr Duration kMaxSaveDelay = 5s;

struct SavedTimeRecord {
  static constexpr uint8_t kFormatVersion = 1;

  Timestamp time;
  std::vector<TimeGap> gaps;  // Sorted, disjoint and not above `time`.

  Timestamp skip_gaps(Timestamp start, Timestamp end) const { return storylog::skip_gaps(gaps, start, end); }

  STORYLOG_FIELDS((1, time), (2, gaps))
};

// Destruction discards pending callbacks.
class SavedTime {
 public:
  SavedTime(Runtime& runtime, MetadataStore& metadata);

  // As of the last finished call; the epoch if none was ever saved.
  Timestamp get_time() const { return stored_.record ? stored_.record->time : Timestamp(); }

  // While `is_cluster_running` is false, this process measures no running time. It is true after construction.
  void set_cluster_running(bool is_cluster_running);

  void load_time(Callback<void> callback);
  // After a success, the saved time is less than kSaveInterval below `time`.
  void save_time(Timestamp time, Callback<void> callback);
  // Like save_time, but fails if the saved time is no longer get_time(), which shows that another node runs.
  void save_start_time(Timestamp time, Callback<void> callback);

  // See ClusterClock::get_running_time. The result ends at or before `time`.
  RunningTime get_running_time_until(Timestamp time, bool includes_unsaved_time) const;
  // Returns the cluster time since which the cluster has run for `duration` at `time`, or at least the epoch.
  Timestamp subtract_running_time(Timestamp time, Duration duration) const;

 private:
  // Returns the monotonic time since construction, without pauses of the process, suspends of its machine and
  // downtimes of the cluster.
  Duration get_running_time() const;
  void record_tick();
  // Returns the gap between the time that `record` and this node's running time account for, and `time`.
  std::optional<TimeGap> find_new_gap(const SavedTimeRecord& record, Timestamp time) const;
  void update_time(Timestamp time, std::optional<Timestamp> expected_time, Callback<void> callback);
  Callback<StoredRecord<SavedTimeRecord>> make_reply_handler(Callback<void> callback);

  Runtime& runtime_;
  MetadataStore& metadata_;
  StoredRecord<SavedTimeRecord> stored_;
  Duration read_running_time_{};  // When the request that returned `stored_` started.
  bool is_cluster_running_ = true;
  MonotonicTime tick_time_;
  Duration tick_running_time_{};
  PeriodicTimer tick_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
