#include "merger/maintenance/lost_segment_service.h"

#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/ids/id_notifier.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/segment_reader.h"

namespace storylog {

LostSegmentService::LostSegmentService(Tiers& tiers, IdSectionReader& ids) : tiers_(tiers), ids_(ids) {
  tiers.server.register_handler<AbandonLostSegmentsRequest>(
      std::bind_front(&LostSegmentService::abandon_segments, this));
}

void LostSegmentService::check_segment(StoryId story, const Extent& extent, bool verifies_events,
                                       const Callback<void>& callback) {
  const auto read_ids = [=, this] {
    ids_.read_ids(story, extent,
                  [callback](const Result<IdLocationsPointer>& ids) { callback(ids ? Result<void>() : ids.error()); });
  };
  // An archive object can be restored, and stops nothing while its summary has the ids.
  if (extent.is_archived()) return read_ids();
  if (verifies_events) {
    return tiers_.fetcher.fetch_segment(story, extent, [callback](const Result<EncodedSegment>& segment) {
      callback(segment ? Result<void>() : segment.error());
    });
  }
  tiers_.fetcher.fetch_ranges<SegmentIndex>(
      extent, {get_index_range(extent)},
      [story, extent](const std::string& bytes) { return decode_segment_index(bytes, story, extent); },
      [read_ids, callback](const Result<SegmentIndex>& index) { index ? read_ids() : callback(index.error()); });
}

void LostSegmentService::abandon_segments(const AbandonLostSegmentsRequest& request,
                                          const Responder<EmptyReply>& responder) {
  constexpr size_t kCheckConcurrency = 16;
  // Bounds the request's duration. A segment that cannot be archived is among the oldest of the merged tier.
  constexpr uint64_t kMaxVerifiedBytes = 1024 * kMiB;
  const StoryId story = request.story;
  tiers_.catalog.read_record(story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return responder.send_error(record.error());
    const auto lost_extents = std::make_shared<std::vector<Extent>>();
    const auto merged_bytes = std::make_shared<uint64_t>();
    const auto check_extent = [=, this, record = *record](size_t index, const Task& on_done) {
      const Extent& extent = record->extents[index];
      if (extent.level > 0 || !extent.file) return on_done();
      if (!extent.is_archived()) *merged_bytes += extent.bytes.size_bytes;
      check_segment(story, extent, *merged_bytes <= kMaxVerifiedBytes, [=](const Result<void>& intact) {
        if (!intact && intact.error().code == ErrorCode::kDataLoss) lost_extents->push_back(extent);
        on_done();
      });
    };
    run_concurrent_loop(tiers_.runtime, (*record)->extents.size(), kCheckConcurrency, check_extent, [=, this] {
      std::ranges::sort(*lost_extents, {}, &Extent::start);
      const auto mutation = [lost_extents](StoryId, CatalogRecord& current) {
        return replace_with_lost_extents(current, *lost_extents);
      };
      tiers_.catalog.update_records({story}, mutation, [=, this](const CatalogRecords& records) {
        // One update changes a bounded number of extents, and the coordinator repeats the request.
        CatalogRecord updated = records.contains(story) ? *records.at(story) : CatalogRecord();
        if (!records.contains(story) || mutation(story, updated))
          return responder.send_error({ErrorCode::kUnavailable, "the catalog does not name all lost segments yet"});
        if (!lost_extents->empty())
          STORYLOG_LOG(kWarning, "gave up {} segments of story {}", lost_extents->size(), story);
        notify_id_holders(tiers_, records, [responder] { responder.send_reply({}); });
      });
    });
  });
}

}  // namespace storylog
