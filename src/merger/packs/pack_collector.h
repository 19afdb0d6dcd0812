#pragma once

#include <map>
#include <set>

#include "merger/catalog/catalog_edits.h"
#include "merger/packs/pack_requester.h"
#include "merger/packs/rollup_writer.h"
#include "merger/summary/statistics_writer.h"

namespace storylog {

// Lists the packs of this merger's share of the stories at a limited rate, and deletes the obsolete ones: expired, of a
// deleted story, replaced, or rejected. It also restores missing summaries and rollups, and reports stories that need
// packing.
//
// Invariant: it deletes a pack only if a catalog record that was current after the listing proves it obsolete, or any
// record proves it expired, and only once the archive's mirror has that record.
class PackCollector {
 public:
  PackCollector(Tiers& tiers, PackRequester& requester, RollupWriter& rollups, StatisticsWriter& statistics);

 private:
  struct Page;
  using PagePointer = std::shared_ptr<Page>;
  using Packs = std::vector<ListedPack>;

  void schedule_pass();
  void start_pass();
  void list_page(const std::string& start_after);
  void review_page(std::vector<ObjectInfo> objects);
  void review_pack(const PagePointer& page, size_t index, const Task& on_done);
  void record_state(Page& page, const ListedPack& pack, const CatalogRecord& record, SegmentState state);
  void finish_page(const PagePointer& page);
  bool is_settled(const Extent& pack) const;
  void delay_deletion(Packs packs);
  void delete_packs(Packs packs, std::set<SegmentFileId>& pending_files);

  Tiers& tiers_;
  PackRequester& requester_;
  RollupWriter& rollups_;
  StatisticsWriter& statistics_;
  StoryId last_story_;  // Of the running pass.
  uint64_t pass_count_ = 0;
  // A pass has found only live, permanent packs that end at or before these times. Most passes skip them.
  std::map<StoryId, Timestamp> settled_through_;
  StoryId unsettled_story_;                 // The running pass has found another pack of it.
  std::set<SegmentFileId> expired_files_;   // Their deletion is pending.
  std::set<SegmentFileId> replaced_files_;  // Likewise.
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
