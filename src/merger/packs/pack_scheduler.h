#pragma once

#include <deque>
#include <map>
#include <set>

#include "merger/packs/story_packs.h"
#include "merger/tiers.h"

namespace storylog {

// Plans, dispatches and publishes the packs of the stories that are reported to this merger. Two mergers that own a
// story at once only waste work. Nothing here is stored: after a restart, the reports start the work again.
//
// Invariant: a pack is published only once it is durable, by one compare-and-swap that replaces exactly its unchanged
// sources. Those are deleted only afterwards, so a reader always finds one of the two.
//
// Invariant: no pack is built before the archive's mirror has the story's accepted losses. It may have a retry of a
// given-up event, and a restore from an older mirror would have both.
class PackScheduler {
 public:
  explicit PackScheduler(Tiers& tiers);

 private:
  // The packing of shared objects has few slots of its own and a limited rate, and pauses while the main lane has a
  // backlog, so that a migration delays no merged extent. Urgent shared extents take the main lane.
  enum Lane { kMainLane, kSharedLane, kLaneCount };

  struct Story {
    StoryPacks packs;
    std::optional<Duration> retention;
    Timestamp overdue_through;
    MonotonicTime overdue_until;  // It lapses unless the holder repeats it, since another merger may be the owner now.
    TimeRange urgent_range;
    MonotonicTime retry_at;                      // No plan starts earlier.
    std::optional<MonotonicTime> waiting_since;  // For a slot of the main lane, without interruption.
    bool has_backlog = false;                    // Its last turn in the main lane had more plans than slots.
    std::array<bool, kLaneCount> is_queued{};
    bool is_awaiting_mirror = false;
    int reference_count = 0;  // Of queue entries, loads and delayed plans.
  };

  struct Build {
    StoryId story;
    DiskId builder;
    Lane lane = kMainLane;
    Duration timeout;  // For the time in which the builder finishes no build of this owner.
    MonotonicTime last_progress_time;
  };

  PlanPacksReply handle_request(const PlanPacksRequest& request);
  PackRules make_rules(const Story& story) const;
  static Lane select_lane(const Story& story, const PackPlan& plan);
  const Extent* find_manifest_to_expand(const Story& story, const CatalogRecord& record, Lane lane) const;
  std::vector<PackPlan> plan_lane(const Story& story, const CatalogRecord& record, Lane lane) const;
  // Queues the story in each lane for which `record` shows work.
  void review_story(StoryId id, const CatalogRecord& record);
  void enqueue_story(StoryId id, Lane lane);
  void schedule_review(StoryId id, MonotonicTime time);
  void release_story(StoryId id);

  // Returns null if no story waits in `lane`.
  std::deque<StoryId>* select_queue(Lane lane);
  void start_loads();
  void load_story(StoryId id, Lane lane);
  void expand_manifests(const StoryDescriptor& descriptor, const CatalogRecordPointer& record, Lane lane);
  void finish_load(StoryId id, Lane lane, const Result<void>& status);
  void wait_for_mirror(StoryId id, uint64_t abandonment_count);
  void start_builds(const StoryDescriptor& descriptor, const CatalogRecord& record, Lane lane);
  NodeRecord choose_builder(const Story& story, const PackPlan& plan) const;
  void finish_build(PackId pack, const Result<BuildPackReply>& reply);
  void cancel_stalled_builds();
  void fail_pack(StoryId id, PackId pack);
  void publish_packs();

  Tiers& tiers_;
  std::map<StoryId, Story> stories_;
  std::array<std::deque<StoryId>, kLaneCount> queues_;
  // The stories of the main lane that have a backlog. A turn yields about one slot, so among all others, a story that
  // needs many packs would fall ever further behind.
  std::deque<StoryId> backlog_queue_;
  size_t backlog_turn_count_ = 0;                      // Since the last turn of another story in the main lane.
  std::array<size_t, kLaneCount> used_slot_counts_{};  // By loads and builds.
  std::map<PackId, Build> builds_;
  std::set<StoryId> publishable_stories_;
  std::map<StoryId, uint64_t> mirrored_abandonment_counts_;  // Only of the stories that have one.
  PackId last_pack_;
  bool is_publishing_ = false;
  MonotonicTime failing_until_;  // Set by a failed request to etcd.
  MonotonicTime shared_lane_paused_until_ = MonotonicTime::min();
  PeriodicTimer timer_;
};

}  // namespace storylog
