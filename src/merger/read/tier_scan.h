#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "merger/read/scan_planner.h"
#include "merger/read/slice_list.h"
#include "merger/tiers.h"
#include "schema/merger_messages.h"
#include "storage/segment/window_decoder.h"

namespace storylog {

struct TierPage {
  SharedBytes records;  // Or the bytes of `blocks`, if it has any.
  StoryPosition next_position;
  CatalogRecordPointer record;
  std::vector<SegmentBlock> blocks;
  std::optional<SliceList> slices;  // If present, the scan has ended.
  std::vector<TimeRange> lost_ranges;
};

// The result of a BlockRead: the records that no page has taken yet, or the verified blocks.
struct ReadContent {
  RecordBuffer records;
  SharedBytes block_bytes;
  std::optional<StoryPosition> next_window;  // Where an oversized read continues after `records`.
};

// Reads one story's published range page by page. It is a pipeline that locates segments, loads their indexes, and
// decodes their blocks in parallel; the read-ahead grows as pages are consumed.
class TierScan {
 public:
  static constexpr size_t kMaxReadAheadBytes = 16 * kMiB;

  // `plan` may be null.
  TierScan(Tiers& tiers, SegmentCache& cache, ReadTierRequest request, ScanPlanPointer plan, Freshness freshness);

  // A page makes no progress only if the position is not published. One call may be pending, and an error ends the
  // scan. Requires position < end.
  void read_page(size_t max_bytes, Callback<TierPage> callback);

  // Returns whether the next page is the one that `request` asks for.
  bool can_serve(const ReadTierRequest& request) const;
  // Returns whether read_page would finish without I/O.
  bool has_page() const { return !reads_.empty() && reads_.front()->content; }
  // Takes constant time, because the pool calls it for every idle scan after each page.
  size_t get_buffered_bytes() const { return buffered_bytes_; }
  // Returns the catalog record of the last listing, or null.
  const CatalogRecordPointer& get_record() const { return record_; }
  const ScanPlanPointer& get_plan() const { return plan_; }
  // Returns where the scan stops, which may be before the request's end.
  Timestamp get_end() const { return end_; }
  // After an error, returns the extent that could not be read. It has no file if the cause was another one.
  const Extent& get_failed_extent() const { return reads_.front()->extent; }

 private:
  using QueryPointer = std::shared_ptr<const SegmentQuery>;
  struct PendingSegment {
    Extent extent;
    QueryPointer query;
    std::optional<Result<std::vector<BlockRead>>> plan;
  };
  struct PendingRead {
    Extent extent;
    QueryPointer query;
    BlockRead blocks;
    std::optional<Result<ReadContent>> content;
    bool is_started = false;
    std::shared_ptr<WindowDecoder> decoder;  // Of an oversized read that has been started.
    MemoryReservationPointer memory;         // Of a read-ahead. The pool's slots bound the reads for which pages wait.

    size_t get_size_bytes() const { return std::min(blocks.record_bytes, WindowDecoder::kWindowBytes); }
  };

  Timestamp get_last_needed_end() const { return plan_ ? plan_->times.find_previous_end(end_) : end_; }
  size_t get_usable_window_size() const;
  // Its jobs end with the scan.
  JobOwner create_job_owner() const;
  void advance_pipeline();
  void locate_segments();
  void add_planned_rollups();
  void add_located_segments(const SegmentListing& listing);
  // Advances to the next time that the plan needs.
  void skip_unplanned_times();
  void load_index(const std::shared_ptr<PendingSegment>& segment);
  void plan_reads(const std::shared_ptr<PendingSegment>& segment, const Result<SegmentCache::IndexPointer>& index);
  // Returns false if every id of a lookup that may lie in [start, end) has been found.
  bool may_need_range(Timestamp start, Timestamp end) const;
  void queue_planned_reads();
  std::optional<ReadContent> read_without_io(const PendingRead& read);
  void remove_found_ids(std::string_view records);
  [[nodiscard]] bool reserve_read_ahead(PendingRead& read) const;
  void start_reads();
  // Fetches the parts that the current window of an oversized read needs.
  void fetch_window(const std::shared_ptr<PendingRead>& read, const Callback<ReadContent>& callback);
  void deliver_page();
  // Adds the unreadable range to a kDataLoss error.
  Error describe_failure(const PendingRead& read, Error error) const;
  void finish_call(Result<TierPage> page);
  TierPage take_page();
  std::optional<SliceList> split_remainder();

  Tiers& tiers_;
  SegmentCache& cache_;
  ReadTierRequest request_;  // Its position follows the pages.
  const ScanPlanPointer plan_;
  const Timestamp end_;
  const Freshness freshness_;
  IdTimes missing_ids_;
  CatalogRecordPointer record_;
  Timestamp located_through_;
  bool is_locating_ = false;
  bool reads_archive_ = false;  // Of the last segment that was started.
  std::deque<PendingSegment> located_segments_;
  std::deque<std::shared_ptr<PendingSegment>> segments_;
  std::deque<std::shared_ptr<PendingRead>> reads_;
  size_t buffered_bytes_ = 0;  // Of the reads that are started or have content.
  size_t window_size_ = 1;     // The number of segments and reads in progress.
  size_t max_page_bytes_ = 0;
  Callback<TierPage> callback_;
  CallbackScope scope_;
};

}  // namespace storylog
