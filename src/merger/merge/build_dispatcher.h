#pragma once

#include <functional>
#include <map>
#include <vector>

#include "merger/merge/story_plan.h"
#include "merger/tiers.h"

namespace storylog {

// Sends builds to mergers, this one included, and limits the number that each has outstanding.
class BuildDispatcher {
 public:
  // Runs once for each build. `outcomes` is indexed like `pending_ranges`.
  using Handler =
      std::function<void(BuildId, const std::vector<PendingRange>& pending_ranges, const BuildSegmentsReply& outcomes)>;

  BuildDispatcher(Tiers& tiers, Handler on_finished);

  // Both return null if no builder has capacity. The pointer is valid until control returns to the event loop.
  // The local builder is this merger, unless it is unavailable.
  const NodeRecord* find_local_builder() const;
  const NodeRecord* find_least_loaded_builder() const;

  // Returns the event record bytes that a build should have.
  uint64_t get_target_bytes() const { return target_bytes_; }
  BuildId start_build(const NodeRecord& builder, std::vector<PendingRange> pending_ranges);
  // Returns the story and the start of each range that is being built.
  std::vector<std::pair<StoryId, Timestamp>> list_range_starts() const;

 private:
  struct Build {
    DiskId builder;
    BuildSegmentsRequest request;
    MonotonicTime start_time;
    Duration straggler_timeout;
    Duration min_straggler_timeout{};
  };

  size_t count_builds(const NodeRecord& builder) const;
  bool has_capacity(const NodeRecord& builder) const;
  void finish_build(BuildId id, const Result<BuildSegmentsReply>& reply);
  void cancel_builds_of_absent_mergers();
  void probe_slow_builders();
  void update_straggler_timeout(Duration build_duration);
  void cancel_stragglers();
  void update_target_bytes(const BuildSegmentsReply& reply, Duration build_duration);

  Tiers& tiers_;
  Handler on_finished_;
  std::map<BuildId, Build> builds_;
  // Of the ranges whose last build was cancelled as a straggler, by story and start. Such a range may be far larger
  // than the others, because it cannot end among equal timestamps.
  std::map<std::pair<StoryId, Timestamp>, Duration> cancelled_durations_;
  BuildId last_build_;
  Duration straggler_timeout_ = Duration::max();  // For new builds.
  uint64_t target_bytes_ = kTargetBuildBytes;
  PeriodicTimer timer_;
};

}  // namespace storylog
