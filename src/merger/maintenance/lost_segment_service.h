#pragma once

#include <map>

#include "merger/ids/id_section_reader.h"
#include "merger/read/loss_monitor.h"
#include "schema/merger_messages.h"

namespace storylog {

// A segment whose copies are all gone holds back its story's id lookups and `archived_through`. This service replaces
// it by a lost extent, but only on an operator's request, because a disk that looks wiped may just be unmounted.
// It replaces a lost manifest by the extents that the archive still has of its range.
class LostSegmentService {
 public:
  LostSegmentService(Tiers& tiers, IdSectionReader& ids, LossMonitor& losses);

 private:
  struct Search;
  using SearchPointer = std::shared_ptr<Search>;
  using FileOffset = std::pair<SegmentFileId, uint64_t>;

  void mark_segments_lost(const AbandonLostSegmentsRequest& request, const Responder<EmptyReply>& responder);
  // Passes `request` to the story's next merger. Returns false if none remains.
  bool forward_request(AbandonLostSegmentsRequest request, const Responder<EmptyReply>& responder);
  // Finds the story's ranges in the objects that the request names.
  void locate_named_objects(const SearchPointer& search, const Task& on_done);
  // Adds the segments inside manifests: the named ones, and a bounded number of others from `start` on.
  void add_manifest_segments(const SearchPointer& search, Timestamp start);
  // The callback gets what a lost manifest has listed, as far as that still exists.
  void load_or_rebuild_manifest(const SearchPointer& search, const Extent& extent, const Callback<Manifest>& callback);
  void check_segments(const SearchPointer& search);
  // Rewrites the named packs that are damaged although they lose no event.
  void repair_named_packs(const SearchPointer& search, const Callback<void>& callback);
  // Returns the latest time at which one of the lost extents of `search` was first found lost.
  Timestamp record_detection(const Search& search);
  // Gives up nothing unless every node that must take notice answers beforehand.
  void confirm_loss(const SearchPointer& search);
  void check_archive_mirror(const SearchPointer& search);
  void announce_loss(const SearchPointer& search);
  void update_catalog(const SearchPointer& search);
  // Replies once no node answers from a state before `record`.
  void publish_record(const SearchPointer& search, const CatalogRecordPointer& record);
  // Yields kDataLoss if the segment is lost. Without `verifies_events`, it reads only the ids and a merged index.
  void check_segment(StoryId story, const Extent& extent, bool verifies_events, const Callback<void>& callback);

  Tiers& tiers_;
  IdSectionReader& ids_;
  LossMonitor& losses_;
  MonotonicTime forward_until_ = MonotonicTime::min();
  // By the manifest's file and offset. A rebuild can outlast a request, which the coordinator then repeats.
  RequestCoalescer<FileOffset, std::vector<Extent>> rebuilds_{1};
  // When a search first found each extent lost. A story's entry ends with its next successful request.
  std::map<StoryId, std::map<FileOffset, Timestamp>> detection_times_;
};

}  // namespace storylog
