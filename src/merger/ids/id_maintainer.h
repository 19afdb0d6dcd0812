#pragma once

#include <map>
#include <string>
#include <vector>

#include "merger/ids/id_indexer.h"
#include "schema/id_transfer_messages.h"

namespace storylog {

// Makes this merger's id files match the slices that it holds, also for stories that publish nothing: it rebuilds
// missing files, removes expired ones, hands over those of other holders, and divides a large story into slices.
// It learns of a slice that it lacks from a publication, or from a merger that has the slice, and lists no stories.
class IdMaintainer {
 public:
  IdMaintainer(Tiers& tiers, IdIndex& index, IdIndexer& indexer);

 private:
  struct PendingRepair {
    MonotonicTime start_time;
    CatalogRecordPointer first_record;  // The repair is reported while the index is behind it. May be null.
    std::optional<Error> last_error;
  };

  void run_maintenance();
  // Returns whether a merger has joined, left, returned or restarted since the last call.
  bool update_membership();
  void announce_slices();
  void handle_announcement(AnnounceIdSlicesRequest request);
  bool is_behind(const AnnouncedIdSlice& announced) const;
  void review_files();
  void review_slices(StoryId story);
  void start_repair(StoryId story, const Callback<void>& on_done);
  void repair_story(StoryId story, const CatalogRecordPointer& record, const Callback<void>& callback);
  void hand_over_slices(StoryId story, const CatalogRecordPointer& record, const Callback<void>& callback);
  void divide_story(StoryId story, const CatalogRecordPointer& record, const Callback<void>& callback);

  void schedule_repair(StoryId story, const CatalogRecordPointer& record = nullptr);
  std::vector<IdSlice> list_held_slices(StoryId story, uint8_t bit_count) const;
  // Returns the slices of which this merger has files although it is no holder.
  std::vector<IdSlice> list_foreign_slices(StoryId story) const;
  bool is_holder(IdSlice slice) const;
  bool lacks_ids(StoryId story, const CatalogRecord& record) const;
  // Returns the number of slice bits that this merger's files of the story call for.
  uint8_t plan_slice_bits(StoryId story) const;
  void report_problems(Problems& problems) const;

  Tiers& tiers_;
  IdIndex& index_;
  IdIndexer& indexer_;
  std::vector<NodeStatus> eligible_holders_;
  std::vector<IncarnationId> live_incarnations_;
  std::map<StoryId, PendingRepair> pending_repairs_;
  RequestCoalescer<StoryId, void> repairs_;
  MonotonicTime next_announcement_time_;
  MonotonicTime next_review_time_;
  PeriodicTimer timer_;
};

}  // namespace storylog
