#pragma once

#include <deque>
#include <vector>

#include "merger/maintenance/archive_collector.h"
#include "schema/merger_messages.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

struct LostEntry {
  SegmentFileEntry entry;
  std::string story_path;

  STORYLOG_FIELDS((1, entry), (2, story_path))
};

// The sealed content of the file `archive_scrub` in a merger's data directory. Losing it only repeats work.
struct ArchiveScrubState {
  static constexpr uint8_t kFormatVersion = 1;

  StoryId story;  // The pass has verified the stories with lower ids, and this one below `verified_through`.
  Timestamp verified_through;
  std::vector<LostEntry> losses;

  STORYLOG_FIELDS((1, story), (2, verified_through), (3, losses))
};

// Verifies the archived extents of this merger's share of the stories, once in each scrub interval, and reports those
// that have no intact copy. It walks the catalog and not the archive, so it also finds objects that are missing.
// It includes the merged extents, since no holder reports a file that all of its holders have lost.
// A loss, or any other error that outlasts the retries, is reported until the extent is readable again or obsolete.
class ArchiveScrubber {
 public:
  ArchiveScrubber(Tiers& tiers, ArchiveCollector& collector);

  // Verifies the extents at `timestamp`, where a read has failed, ahead of the pass.
  void inspect_position(StoryId story, Timestamp timestamp);
  std::vector<LostArchiveRange> list_lost_ranges() const;
  // A drain waits while this is true.
  bool has_untransferred_losses() const;

 private:
  // Verifies `extent`, or else the story's record, and then the extents below it that overlap [start, end).
  struct Check {
    StoryId story;
    Timestamp start;
    Timestamp end = Timestamp::max();
    std::optional<Extent> extent;
    int failure_count = 0;
    Duration time_budget{};   // Its share of the pass's interval.
    bool is_recheck = false;  // Of a reported extent.
  };
  struct ReadFailure {
    SegmentFileEntry entry;
    std::string cause;
  };
  using Checks = std::deque<Check>;

  void run_next_check();
  void start_pass();
  void plan_pass(const std::set<StoryId>& stories, const CatalogRecords& records);
  void run_check(const Check& check, Checks& queue);
  void expand_check(const Check& check, const std::vector<Extent>& extents, Checks& queue);
  void handle_result(Check check, const Result<void>& result, Checks& queue);
  void review_failure(const SegmentFileEntry& entry, const Error& cause);
  void add_loss(const SegmentFileEntry& entry);
  bool remove_loss(const SegmentFileEntry& entry);
  // An empty `cause` removes the entry's failure.
  void set_read_failure(const SegmentFileEntry& entry, const std::string& cause);
  void finish_check(uint64_t read_bytes = 0);
  void transfer_losses();
  void accept_losses(const TransferLossesRequest& request, const Responder<EmptyReply>& responder);
  void save_state();
  void report_problems(Problems& problems) const;

  Tiers& tiers_;
  ArchiveCollector& collector_;
  const std::string state_path_;
  ArchiveScrubState state_;
  std::vector<ReadFailure> read_failures_;     // Of the extents that are neither verified nor known to be lost.
  std::vector<LostEntry> transferred_losses_;  // During the current drain.
  Checks pass_checks_;
  Checks urgent_checks_;  // They alternate with those of the pass.
  bool is_first_pass_ = true;
  bool is_turn_of_pass_ = false;
  bool has_new_losses_ = false;  // Or fewer than were saved.
  bool has_new_position_ = false;
  bool is_saving_ = false;
  bool is_transferring_ = false;
  MonotonicTime check_start_time_;
  MonotonicTime next_pass_time_;
  MonotonicTime next_pass_check_time_;
  MonotonicTime next_recheck_time_;
  MonotonicTime next_save_time_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<WorkerPool> save_pool_;
};

}  // namespace storylog
