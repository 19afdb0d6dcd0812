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
  // For this long before `time`, no node that saved it has seen the cluster run. Those nodes may only be cut off, so
  // the next one that does see it decides how much of this is a gap.
  Duration downtime{};

  Timestamp get_running_through() const { return time - downtime; }
  // Both treat `downtime` as a gap.
  Timestamp skip_gaps(Timestamp start, Timestamp end) const;
  void skip_to_time(Timestamp later_time);

  STORYLOG_FIELDS((1, time), (2, gaps), (3, downtime))
};

// Destruction discards pending callbacks.
class SavedTime {
 public:
  SavedTime(Runtime& runtime, MetadataStore& metadata);

  // As of the last finished call; the epoch if none was ever saved.
  Timestamp get_time() const { return stored_.record ? stored_.record->time : Timestamp(); }
  Timestamp get_running_through() const { return stored_.record ? stored_.record->get_running_through() : Timestamp(); }

  // While `is_cluster_running` is false, this process neither measures nor saves running time. It is initially true.
  void set_cluster_running(bool is_cluster_running);
  bool is_cluster_running() const { return is_cluster_running_; }

  void load_time(Callback<void> callback);
  // After a success, the saved time is less than kSaveInterval below `time`.
  void save_time(Timestamp time, Callback<void> callback);
  // Like save_time, but also ends a downtime.
  void save_jump(Timestamp time, Callback<void> callback);
  // Like save_jump, but fails if the saved time is no longer get_time(), which shows that another node runs.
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
  void update_time(Timestamp time, std::optional<Timestamp> expected_time, bool ends_downtime, Callback<void> callback);
  Callback<StoredRecord<SavedTimeRecord>> make_reply_handler(Callback<void> callback);

  Runtime& runtime_;
  MetadataStore& metadata_;
  StoredRecord<SavedTimeRecord> stored_;
  Duration read_running_time_{};  // When the request that first returned get_running_through() started.
  bool is_cluster_running_ = true;
  MonotonicTime tick_time_;
  Duration tick_running_time_{};
  PeriodicTimer tick_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
