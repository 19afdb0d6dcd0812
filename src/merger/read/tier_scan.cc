#include "merger/read/tier_scan.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "core/serialization.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kMaxWindowSize = 32;
constexpr size_t kSaturatedJobCount = 32;

SharedBytes concatenate_parts(const std::vector<SharedBytes>& parts) {
  if (parts.size() == 1) return parts.front();
  size_t size_bytes = 0;
  for (const SharedBytes& part : parts) size_bytes += part.size();
  std::string bytes;
  bytes.reserve(size_bytes);
  for (const SharedBytes& part : parts) bytes.append(part.view());
  return SharedBytes(std::move(bytes));
}

Result<ReadContent> make_content(const BlockRead& read, std::string bytes, const SegmentQuery& query,
                                 bool keeps_blocks) {
  if (keeps_blocks) {
    if (auto valid = verify_block_read(read, bytes); !valid) return valid.error();
    return ReadContent{.block_bytes = SharedBytes(std::move(bytes))};
  }
  Result<RecordBuffer> records = decode_to_buffer(read, bytes, query);
  if (!records) return records.error();
  return ReadContent{.records = std::move(*records)};
}

}  // namespace

TierScan::TierScan(Tiers& tiers, SegmentCache& cache, ReadTierRequest request, ScanPlanPointer plan,
                   Freshness freshness)
    : tiers_(tiers),
      cache_(cache),
      request_(std::move(request)),
      plan_(std::move(plan)),
      end_(plan_ ? plan_->end : request_.end),
      freshness_(freshness),
      located_through_(request_.position.timestamp) {
  if (!plan_) return;
  record_ = plan_->record;
  missing_ids_ = plan_->id_times;
  // The reader needs all pages of these selections before it can return any event.
  const SelectionMode mode = request_.selection.mode;
  window_size_ = mode == SelectionMode::kLast || mode == SelectionMode::kLatest ? kMaxWindowSize : 2;
  skip_unplanned_times();
}

void TierScan::read_page(size_t max_bytes, Callback<TierPage> callback) {
  max_page_bytes_ = max_bytes;
  callback_ = std::move(callback);
  advance_pipeline();
}

bool TierScan::can_serve(const ReadTierRequest& request) const {
  if (request.story != request_.story || request.position != request_.position) return false;
  // The encoding covers every field. Only the page size may change within a scan.
  ReadTierRequest continuation = request_;
  continuation.max_bytes = request.max_bytes;
  return serialize(continuation) == serialize(request);
}

// The read-ahead of hundreds of idle scans would also delay repairs, which share the fetcher.
size_t TierScan::get_usable_window_size() const {
  if (!tiers_.fetcher.is_saturated(reads_archive_) && tiers_.decode_jobs.get_queued_count() < kSaturatedJobCount)
    return window_size_;
  return callback_ ? 1 : 0;
}

JobOwner TierScan::create_job_owner() const {
  return {request_.story, [observer = scope_.create_observer()] { return observer.expired(); }};
}

void TierScan::advance_pipeline() {
  while (true) {
    queue_planned_reads();
    deliver_page();
    add_planned_rollups();
    if (located_segments_.empty() || segments_.size() + reads_.size() >= get_usable_window_size()) break;
    segments_.push_back(std::make_shared<PendingSegment>(std::move(located_segments_.front())));
    located_segments_.pop_front();
    load_index(segments_.back());
  }
  start_reads();

  if (is_locating_ || !located_segments_.empty() || located_through_ >= end_) return;
  // Looking past the known watermark costs a metadata read, so it is done only for a page that is waiting.
  const bool is_page_waiting = callback_ && segments_.empty() && reads_.empty();
  if (is_page_waiting || (window_size_ > 1 && located_through_ < record_->merged_through)) locate_segments();
}

void TierScan::locate_segments() {
  is_locating_ = true;
  const auto on_listing = [this](const Result<SegmentListing>& listing) {
    is_locating_ = false;
    if (!listing) {
      located_through_ = end_;
      segments_.push_back(std::make_shared<PendingSegment>(PendingSegment{.plan = listing.error()}));
      return advance_pipeline();
    }
    record_ = listing->record;
    if (listing->segments.empty()) {
      if (callback_ && segments_.empty() && reads_.empty()) finish_call(take_page());
      return;
    }
    add_located_segments(*listing);
    advance_pipeline();
  };
  const SelectionMode mode = request_.selection.mode;
  const bool reads_many_manifests =
      window_size_ == kMaxWindowSize && (mode == SelectionMode::kAll || mode == SelectionMode::kLatest);
  tiers_.locator.list_segments(request_.story, located_through_, freshness_, scope_.bind(on_listing),
                               reads_many_manifests ? get_last_needed_end() : Timestamp());
}

void TierScan::add_planned_rollups() {
  while (plan_ && !is_locating_ && located_through_ < end_) {
    const auto rollup = plan_->rollups.upper_bound(located_through_);
    if (rollup == plan_->rollups.end() || rollup->second.start > located_through_) return;
    STORYLOG_COVER("merger.rollup_read");
    add_located_segments({.segments = {rollup->second}});
  }
}

void TierScan::add_located_segments(const SegmentListing& listing) {
  // The first segment may have been joined with ones from an earlier listing, whose events must not be repeated.
  const QueryPointer query = std::make_shared<SegmentQuery>(
      SegmentQuery{std::max(request_.position, {located_through_}), end_, request_.filter, request_.selection,
                   plan_ ? std::shared_ptr<const ReadTargets>(plan_, &plan_->targets) : nullptr});
  // A scan that is repeated after an error reads the originals.
  const bool uses_copy =
      listing.joined_copy && freshness_ == Freshness::kCached && listing.segments.front().end < get_last_needed_end();
  if (uses_copy) STORYLOG_COVER("merger.joined_copy_read");
  for (const Extent& extent : uses_copy ? std::vector{listing.joined_copy.value()} : listing.segments) {
    if (located_through_ >= std::min(extent.end, end_)) continue;
    located_segments_.push_back({extent, query});
    located_through_ = extent.end;
    skip_unplanned_times();
  }
}

void TierScan::skip_unplanned_times() {
  const Timestamp next_time = plan_ ? std::min(plan_->times.find_next_time(located_through_), end_) : located_through_;
  if (next_time <= located_through_) return;
  located_segments_.push_back(
      {{.start = located_through_, .end = next_time, .empty_through = next_time}, std::make_shared<SegmentQuery>()});
  located_through_ = next_time;
}

bool TierScan::may_need_range(Timestamp start, Timestamp end) const {
  if (!plan_ || request_.selection.mode != SelectionMode::kOperationIds) return true;
  return std::ranges::any_of(missing_ids_,
                             [&](const auto& id) { return id.second.start < end && start < id.second.end; });
}

void TierScan::load_index(const std::shared_ptr<PendingSegment>& segment) {
  const Extent& extent = segment->extent;
  if (extent.is_lost && !request_.includes_lost_ranges) {
    segment->plan = make_lost_range_error({extent.start, extent.end});
    return;
  }
  if (const Timestamp end = std::min(extent.end, end_); end <= extent.empty_through || !extent.file) {
    segment->plan = std::vector{BlockRead{end}};
    return;
  }
  if (request_.tier && (request_.tier == Tier::kArchive) != extent.is_archived()) {
    segment->plan = make_error(ErrorCode::kNotFound, "the events at {} are in the {} tier",
                               std::max(extent.empty_through, segment->query->start.timestamp),
                               extent.is_archived() ? "archive" : "merged");
    return;
  }
  if (!may_need_range(extent.start, extent.end)) {
    segment->plan = std::vector{BlockRead{std::min(extent.end, end_)}};
    return;
  }
  reads_archive_ = extent.is_archived();
  if (const SegmentCache::IndexPointer index = cache_.find_index(extent)) return plan_reads(segment, index);
  cache_.load_index(request_.story, extent,
                    scope_.bind([this, segment](const Result<SegmentCache::IndexPointer>& index) {
                      plan_reads(segment, index);
                      advance_pipeline();
                    }));
}

void TierScan::plan_reads(const std::shared_ptr<PendingSegment>& segment,
                          const Result<SegmentCache::IndexPointer>& index) {
  if (!index) {
    segment->plan = index.error();
    return;
  }
  std::vector<BlockRead> reads = plan_block_reads(**index, *segment->query);
  if (SegmentCache::is_fetched_whole(segment->extent) || !should_read_run_table(**index, *segment->query, reads)) {
    segment->plan = std::move(reads);
    return;
  }
  STORYLOG_COVER("merger.run_table_filtered");
  const auto on_planned = [this, segment, reads = std::move(reads)](const Result<std::vector<BlockRead>>& run_reads) {
    segment->plan = run_reads ? *run_reads : reads;
    advance_pipeline();
  };
  const auto on_fetched = [this, index = *index, query = segment->query, on_planned](Result<std::string> table) {
    if (!table) return on_planned(table.error());
    tiers_.decode_jobs.compute_result<std::vector<BlockRead>>(
        create_job_owner(), [index, query, table = std::move(*table)] { return plan_run_reads(*index, *query, table); },
        scope_.bind(on_planned));
  };
  tiers_.fetcher.fetch_ranges<std::string>(segment->extent, {(*index)->run_table}, verify_run_table,
                                           scope_.bind(on_fetched), DecodeThread::kEventLoop);
}

void TierScan::queue_planned_reads() {
  for (; !segments_.empty() && segments_.front()->plan; segments_.pop_front()) {
    const Extent& extent = segments_.front()->extent;
    Result<std::vector<BlockRead>>& plan = *segments_.front()->plan;
    if (!plan) {
      reads_.push_back(std::make_shared<PendingRead>(PendingRead{.extent = extent, .content = plan.error()}));
      continue;
    }
    for (BlockRead& blocks : *plan) {
      reads_.push_back(std::make_shared<PendingRead>(PendingRead{extent, segments_.front()->query, std::move(blocks)}));
      reads_.back()->content = read_without_io(*reads_.back());
      if (reads_.back()->content) buffered_bytes_ += reads_.back()->get_size_bytes();
    }
  }
}

// Returns nothing if the blocks must be fetched, or are worth a worker's job.
std::optional<ReadContent> TierScan::read_without_io(const PendingRead& read) {
  if (read.blocks.ranges.empty()) return ReadContent();
  if (read.blocks.record_bytes > kMaxEventLoopDecodeBytes) return std::nullopt;
  std::optional<std::string> bytes = cache_.get_blocks().find_blocks(read.extent, read.blocks);
  if (!bytes) return std::nullopt;
  Result<ReadContent> content = make_content(read.blocks, std::move(*bytes), *read.query, request_.requests_blocks);
  return content ? std::optional(std::move(*content)) : std::nullopt;
}

void TierScan::remove_found_ids(std::string_view records) {
  for (const EventView event : EventRecords(records)) {
    const auto [first, last] = missing_ids_.equal_range(event.operation_id);
    const auto id =
        std::find_if(first, last, [&](const auto& entry) { return entry.second.contains(event.timestamp); });
    if (id != last) missing_ids_.erase(id);
  }
}

bool TierScan::reserve_read_ahead(PendingRead& read) const {
  if (tiers_.memory.is_half_used()) return false;
  read.memory = std::make_shared<MemoryReservation>(tiers_.memory);
  return read.memory->try_grow(read.get_size_bytes());
}

void TierScan::start_reads() {
  size_t size_bytes = 0;
  for (size_t index = 0; index < std::min(get_usable_window_size(), reads_.size()) && size_bytes < kMaxReadAheadBytes;
       ++index) {
    const std::shared_ptr<PendingRead>& read = reads_[index];
    size_bytes += read->get_size_bytes();
    if (read->content || read->is_started) continue;
    if ((index > 0 || !callback_) && !reserve_read_ahead(*read)) return;
    read->is_started = true;
    buffered_bytes_ += read->get_size_bytes();
    const auto on_fetched = [this, read](Result<ReadContent> content) {
      if (content && !missing_ids_.empty()) remove_found_ids(content->records.view_records());
      read->content = std::move(content);
      advance_pipeline();
    };
    if (!may_need_range(read->blocks.start, read->blocks.end)) {
      tiers_.runtime.post_task(scope_.bind([on_fetched] { on_fetched(ReadContent()); }));
      continue;
    }
    if (read->blocks.is_oversized()) {
      if (!read->decoder) read->decoder = std::make_shared<WindowDecoder>(read->blocks, *read->query);
      read->decoder->start_window(std::max(request_.position, read->query->start));
      fetch_window(read, on_fetched);
      continue;
    }
    const bool keeps_blocks = request_.requests_blocks;
    auto decode = [blocks = read->blocks, query = read->query, keeps_blocks](std::string bytes) {
      return make_content(blocks, std::move(bytes), *query, keeps_blocks);
    };
    // A bulk replay would only evict the blocks that other reads share.
    if (keeps_blocks && !SegmentCache::is_fetched_whole(read->extent)) {
      tiers_.fetcher.fetch_ranges<ReadContent>(read->extent, read->blocks.ranges, std::move(decode),
                                               scope_.bind(on_fetched), DecodeThread::kEventLoop);
    } else {
      cache_.get_blocks().decode_blocks<ReadContent>(create_job_owner(), read->extent, read->blocks, std::move(decode),
                                                     scope_.bind(on_fetched));
    }
  }
}

void TierScan::fetch_window(const std::shared_ptr<PendingRead>& read, const Callback<ReadContent>& callback) {
  using OptionalWindow = std::optional<RecordWindow>;
  const auto add_part = [decoder = read->decoder](const std::string& bytes) -> Result<OptionalWindow> {
    if (auto added = decoder->add_part(bytes); !added) return added.error();
    return decoder->get_next_part() != nullptr ? std::nullopt : OptionalWindow(decoder->take_window());
  };
  const auto on_added = [this, read, callback](Result<OptionalWindow> window) {
    if (!window) return callback(window.error());
    if (!*window) return fetch_window(read, callback);
    callback(ReadContent{.records = std::move((*window)->records), .next_window = (*window)->next_position});
  };
  // A window starts at an event, or is the first one, so it needs at least one part.
  const BlockRead* part = read->decoder->get_next_part();
  STORYLOG_CHECK(part != nullptr);
  cache_.get_blocks().decode_blocks<OptionalWindow>(create_job_owner(), read->extent, *part, add_part,
                                                    scope_.bind(on_added));
}

void TierScan::deliver_page() {
  if (!callback_ || !has_page()) return;
  const Result<ReadContent>& content = *reads_.front()->content;
  if (!content) return finish_call(describe_failure(*reads_.front(), content.error()));
  TierPage page = take_page();
  // Another scan of an oversized read would have to decode all of its parts again.
  if (request_.accepts_slices && (reads_.empty() || !reads_.front()->decoder)) page.slices = split_remainder();
  finish_call(std::move(page));
}

Error TierScan::describe_failure(const PendingRead& read, Error error) const {
  if (error.code != ErrorCode::kDataLoss || !error.lost_ranges.empty() || !read.extent.file) return error;
  // If the index is intact, the segment's other blocks may be too.
  const bool has_index = !read.blocks.blocks.empty();
  error.lost_ranges = {{.start = has_index ? request_.position.timestamp : read.extent.start,
                        .end = has_index ? read.blocks.end : read.extent.end}};
  return error;
}

void TierScan::finish_call(Result<TierPage> page) {
  post_result(tiers_.runtime, scope_.bind(std::exchange(callback_, {})), std::move(page));
}

TierPage TierScan::take_page() {
  std::vector<SharedBytes> parts;
  std::vector<SegmentBlock> blocks;
  std::vector<TimeRange> lost_ranges;
  size_t record_bytes = 0;
  while (has_page() && *reads_.front()->content) {
    const BlockRead& read = reads_.front()->blocks;
    auto& [records, block_bytes, next_window] = **reads_.front()->content;
    record_bytes += block_bytes.empty() ? records.get_size_bytes() : read.record_bytes;
    // Only the first part of a page may be partial, so that large reads are sent without a copy.
    if (!parts.empty() && record_bytes > max_page_bytes_) break;
    const bool changes_format = blocks.empty() ? !block_bytes.empty() : records.get_size_bytes() > 0;
    if (!parts.empty() && changes_format) break;
    if (const Extent& extent = reads_.front()->extent; extent.is_lost)
      lost_ranges.push_back({extent.start, extent.end});
    if (!block_bytes.empty()) {
      parts.push_back(block_bytes);
      blocks.insert(blocks.end(), read.blocks.begin(), read.blocks.end());
    }
    if (records.get_size_bytes() > 0) parts.push_back(records.take_records(max_page_bytes_));
    if (records.get_size_bytes() > 0) {
      request_.position = get_position_before(records.get_first_event());
      break;
    }
    buffered_bytes_ -= reads_.front()->get_size_bytes();
    if (next_window) {
      request_.position = *next_window;
      reads_.front()->content.reset();
      reads_.front()->is_started = false;
      break;
    }
    request_.position = {read.end};
    reads_.pop_front();
    STORYLOG_CHECK(!reads_.empty() || buffered_bytes_ == 0, "buffered_bytes={} without a read", buffered_bytes_);
    window_size_ = std::min(2 * window_size_, kMaxWindowSize);
  }
  return {concatenate_parts(parts), request_.position, record_,
          std::move(blocks),        std::nullopt,      std::move(lost_ranges)};
}

std::optional<SliceList> TierScan::split_remainder() {
  SliceList slices(tiers_.options.read_slice_bytes);
  // A part that has failed may have no range, and the scan reports its error when it reaches it.
  for (const auto& read : reads_) {
    if (read->content && !*read->content) return std::nullopt;
    slices.add_part(read->extent, read->blocks.end, read->blocks.record_bytes);
  }
  for (const auto& segment : segments_) {
    if (segment->plan && !*segment->plan) return std::nullopt;
    slices.add_segment(segment->extent, end_);
  }
  for (const PendingSegment& segment : located_segments_) slices.add_segment(segment.extent, end_);
  if (!slices.is_worth_splitting()) return std::nullopt;

  scope_.cancel_callbacks();
  reads_.clear();
  buffered_bytes_ = 0;
  segments_.clear();
  located_segments_.clear();
  located_through_ = end_;
  return slices;
}

}  // namespace storylog
