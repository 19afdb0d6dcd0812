#pragma once

#include <optional>

#include "coordinator/coordinator_context.h"
#include "core/running_time.h"

namespace storylog {

// Commits the cluster's running time, from which all retention cutoffs follow. Each second, it adds a step to
// kRunningTimeKey by compare-and-swap and, once the mirrors have that value, copies it to kAppliedRunningTimeKey.
//
// Invariant: a step counts as a run only if this process wrote the previous one, has seen most partitions commit ever
// since, and has measured the step's length with its monotonic clock. Any other step is a gap. So several writers are
// safe, but count nothing; hence a writer stops when it finds another one's step.
class RunningTimeWriter {
 public:
  explicit RunningTimeWriter(CoordinatorContext& context) : context_(context) {}

  // Makes this coordinator the writer. Others take over only if the running time stands still.
  void take_over();
  // Must be called several times a second, on every coordinator.
  void advance_running_time();

 private:
  enum class Role : uint8_t {
    kStandby,
    kTakingOver,  // Its next step may follow another writer's.
    kWriter,
  };
  enum class Phase : uint8_t {
    kIdle,
    kCommitting,  // kRunningTimeKey.
    kCopying,
  };
  struct Sample {
    Timestamp cluster_time;
    MonotonicTime monotonic_time;
  };

  // Returns whether the time between two samples contains no jump of the cluster time.
  static bool is_measured(const Sample& first, const Sample& second);
  bool is_cluster_running() const;
  bool has_stalled(MonotonicTime now);
  void commit_step(const Sample& sample);
  void copy_step(const Result<StoredRecord<RunningTime>>& stored);

  CoordinatorContext& context_;
  Role role_ = Role::kStandby;
  Phase phase_ = Phase::kIdle;
  StoredRecord<RunningTime> stored_;
  std::optional<Sample> last_sample_;  // Of the last attempt. Absent if the cluster has stopped or paused since.
  MonotonicTime last_call_time_;
  Duration last_step_duration_{};  // Of the applied running time, as a standby has observed it.
  // The end of the applied running time, and since when it has stood still there although the cluster ran.
  std::optional<Sample> stall_start_;
  CallbackScope scope_;
};

}  // namespace storylog
