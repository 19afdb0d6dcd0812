#pragma once

#include <map>
#include <memory>
#include <vector>

#include "merger/merge/build_dispatcher.h"
#include "merger/merge/build_pacer.h"
#include "merger/merge/copy_confirmer.h"
#include "merger/merge/trim_notifier.h"

namespace storylog {

// Drives the handoff from the keepers for the stories that are reported to this merger: builds pending ranges,
// publishes them, and then lets the keepers trim. Two mergers that own a story at once only waste work.
//
// Invariants:
// - A segment is built from a range that the keepers report as complete, so racing mergers store the same events.
// - It is durable before it is published, and published only at the record's merged_through, so no range is skipped.
// - Keepers learn only watermarks that were read from the catalog, so they trim nothing that exists only in their logs.
class MergeScheduler {
 public:
  explicit MergeScheduler(Tiers& tiers);

  uint64_t get_unpublished_bytes() const;

 private:
  enum class Phase {
    kNew,  // Its catalog record is not known yet.
    kReady,
    kFailed,  // Waits for a current catalog record: it may be deleted, or merged by another owner.
  };
  struct Story {
    StoryPlan plan;
    Phase phase = Phase::kNew;
    // A built range has timed out, so no build starts until a write of the record succeeds. While etcd refuses writes,
    // each build would otherwise leave another unpublished file.
    bool needs_write_probe = false;
    // Of the failures since its last publication.
    MonotonicTime first_failure_time = MonotonicTime::min();
    MonotonicTime last_failure_time = MonotonicTime::min();

    void record_failure(MonotonicTime now);
    bool is_failing(MonotonicTime now) const;
  };
  struct Candidate {
    StoryPlan* plan = nullptr;
    PendingRangeProposal pending_range;
  };

  ReportShardsReply handle_report(const ReportShardsRequest& report);
  void run_scheduler();
  void remove_stale_stories();
  void confirm_waiting_copies();
  void drop_unconfirmed_uploads();
  void update_blocked_stories();
  bool is_stalled(StoryId id) const;
  std::set<StoryId> list_failed_stories() const;
  void load_new_stories();
  void reload_failed_stories();
  void apply_records(const std::set<StoryId>& requested_ids, const CatalogRecords& records);
  void notify_keepers(StoryId id, StoryPlan& plan);

  void start_due_builds();
  void start_shared_builds(std::vector<Candidate> candidates, Timestamp due_before);
  void start_build(const NodeRecord& builder, const std::vector<Candidate>& candidates);
  void handle_build_reply(BuildId build, const std::vector<PendingRange>& pending_ranges,
                          const BuildSegmentsReply& reply);
  void finish_build(BuildId build, const std::vector<PendingRange>& pending_ranges,
                    const std::vector<PendingRangeOutcome>& outcomes);
  void publish_segments();

  Tiers& tiers_;
  BuildDispatcher dispatcher_;
  BuildPacer pacer_;
  CopyConfirmer copy_confirmer_;
  TrimNotifier trim_notifier_;
  std::map<StoryId, Story> stories_;
  // These two spare the scheduler a scan of all stories.
  std::set<StoryId> new_stories_;
  std::set<StoryId> changed_stories_;       // May have segments to publish.
  Timestamp load_time_ = Timestamp::max();  // Of the catalog records of `new_stories_`.
  bool is_loading_ = false;
  // For each story whose watermark waits for a build: that watermark, and since when it has waited.
  std::map<StoryId, std::pair<Timestamp, MonotonicTime>> blocked_stories_;
  bool is_confirming_copies_ = false;
  bool is_reloading_ = false;
  bool is_publishing_ = false;
  MonotonicTime next_publish_time_;
  MonotonicTime last_single_holder_time_;  // When mergers on two machines were last unavailable.
  PeriodicTimer schedule_timer_;
  PeriodicTimer reload_timer_;
};

}  // namespace storylog
