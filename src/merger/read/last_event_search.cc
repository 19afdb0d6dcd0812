#include "merger/read/last_event_search.h"

#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

class EventCounter : public std::enable_shared_from_this<EventCounter> {
 public:
  EventCounter(Tiers& tiers, SegmentCache& segments, LastEventSearch search, Callback<Timestamp> callback)
      : tiers_(tiers), segments_(segments), search_(std::move(search)), callback_(std::move(callback)) {}

  // Requires that `event_count_` counts only events from `start` on.
  void continue_before(Timestamp start) {
    if (has_enough_events()) return callback_(start);
    request_.end = search_.candidate_times.find_previous_end(start);
    if (request_.end <= std::max(request_.position.timestamp, search_.readable_from) ||
        tiers_.get_monotonic_time() >= search_.deadline)
      return callback_(request_.position.timestamp);
    if (!reads_.empty()) return count_last_read();
    tiers_.locator.list_segments(
        request_.story, request_.end - 1ns, Freshness::kCached,
        [self = shared_from_this()](const Result<SegmentListing>& listing) { self->handle_listing(listing); });
  }

 private:
  bool has_enough_events() const { return event_count_ >= request_.selection.last_count; }

  void handle_listing(const Result<SegmentListing>& listing) {
    if (!listing) {
      const std::vector<LostRange>& ranges = listing.error().lost_ranges;
      return handle_failure(listing.error(), ranges.empty() ? request_.position.timestamp : ranges.front().start);
    }
    if (listing->segments.empty()) return callback_(request_.position.timestamp);
    extent_ = listing->segments.front();
    const auto self = shared_from_this();
    if (!extent_.file || request_.end <= extent_.empty_through)
      return tiers_.runtime.post_task([self] { self->continue_before(self->extent_.start); });
    const auto on_loaded = [self](const Result<SegmentCache::IndexPointer>& index) {
      index ? self->count_segment(**index) : self->handle_failure(index.error(), self->extent_.start);
    };
    if (const SegmentCache::IndexPointer cached = segments_.find_index(extent_))
      return tiers_.runtime.post_task([on_loaded, cached] { on_loaded(cached); });
    segments_.load_index(request_.story, extent_, on_loaded);
  }

  void count_segment(const SegmentIndex& index) {
    // The index also counts the events of damaged blocks, which a read with includes_lost_ranges skips.
    if (!is_empty_filter(request_.filter) || request_.includes_lost_ranges) {
      reads_ = split_oversized_reads(plan_block_reads(index, {request_.position, request_.end, request_.filter}));
      std::erase_if(reads_, [](const BlockRead& read) { return read.blocks.empty(); });
      return reads_.empty() ? continue_before(index.start) : count_last_read();
    }
    for (size_t count = index.row_groups.size(); count > 0; --count) {
      const RowGroup& row_group = index.row_groups[count - 1];
      if (has_enough_events()) return continue_before(row_group.end);
      if (row_group.end > request_.end) continue;
      for (const SegmentBlock& block : row_group.blocks) event_count_ += block.event_count;
    }
    continue_before(index.start);
  }

  void count_last_read() {
    const BlockRead read = std::move(reads_.back());
    reads_.pop_back();
    const auto count_events = [read, query = SegmentQuery{request_.position, request_.end, request_.filter,
                                                          request_.selection}](const std::string& bytes) {
      const Result<std::string> records = decode_block_read(read, bytes, query);
      return records ? count_event_records(*records) : records.error();
    };
    const auto on_counted = [self = shared_from_this(),
                             start = reads_.empty() ? extent_.start : read.start](const Result<size_t>& count) {
      if (!count) return self->handle_failure(count.error(), start);
      self->event_count_ += *count;
      self->continue_before(std::min(start, self->request_.end));
    };
    segments_.get_blocks().decode_blocks<size_t>({request_.story}, extent_, read, count_events, on_counted);
  }

  void handle_failure(const Error& error, Timestamp start) {
    const bool is_lost = error.code == ErrorCode::kDataLoss && search_.freshness == Freshness::kCurrent;
    is_lost ? continue_before(std::min(start, request_.end)) : callback_(error);
  }

  Tiers& tiers_;
  SegmentCache& segments_;
  LastEventSearch search_;
  ReadTierRequest& request_ = search_.request;
  const Callback<Timestamp> callback_;
  Extent extent_;
  std::vector<BlockRead> reads_;  // Of `extent_`, and not counted yet.
  uint64_t event_count_ = 0;
};

}  // namespace

void find_start_of_last_events(Tiers& tiers, SegmentCache& segments, LastEventSearch search,
                               Callback<Timestamp> callback) {
  const Timestamp end = search.request.end;
  const auto counter = std::make_shared<EventCounter>(tiers, segments, std::move(search), std::move(callback));
  tiers.runtime.post_task([counter, end] { counter->continue_before(end); });
}

}  // namespace storylog
