#include "client/read/sources/page_buffer.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr size_t kMinPageBytes = 2 * kKiB;
constexpr size_t kPageGrowthFactor = 4;
constexpr size_t kPrefetchPageCount = 2;

std::vector<uint32_t> compute_record_offsets(std::span<const RecordLocation> locations, std::string_view records) {
  std::vector<uint32_t> offsets;
  if (locations.empty()) {
    for (size_t offset = 0; offset < records.size(); offset += decode_record_size(records.data() + offset))
      offsets.push_back(offset);
    return offsets;
  }
  offsets.reserve(locations.size());
  size_t offset = 0;
  for (const RecordLocation& location : locations) {
    if (offset >= records.size()) break;
    offsets.push_back(offset);
    offset += location.size;
  }
  return offsets;
}

}  // namespace

PageBuffer::PageBuffer(VerdictTracker& tracker, ReadUsage& usage, std::string story_path, StoryIndex story_index,
                       StoryPosition position, Timestamp end)
    : Source(tracker, std::move(story_path), story_index == 0, std::move(position), end),
      tracker_(tracker),
      usage_(usage),
      story_index_(story_index) {
  ++usage_.source_count;
}

PageBuffer::~PageBuffer() {
  --usage_.source_count;
  usage_.buffered_bytes -= size_bytes_;
  usage_.last_page_bytes -= last_page_bytes_;
}

bool PageBuffer::should_fetch() {
  usage_.request_memory(0);
  if (usage_.has_spare_memory()) return size_bytes_ < kPrefetchPageCount * get_page_size_bytes();
  if (!is_empty()) return false;
  const Timestamp fetch_time = get_fetch_position().timestamp;
  if (!was_evicted_ || fetch_time <= tracker_.get_frontier().timestamp) return true;
  usage_.defer_story(story_index_, fetch_time);
  return false;
}

void PageBuffer::reserve_prefetch_budget() {
  constexpr size_t kMaxSourceCount = 20;
  const size_t prefetched_bytes =
      std::min<size_t>(usage_.source_count, kMaxSourceCount) * (kPrefetchPageCount + 1) * kMaxPageBytes;
  // Memory is spare below half of the budget.
  usage_.request_memory(2 * prefetched_bytes);
}

uint32_t PageBuffer::get_page_size_bytes() const {
  // The other shards of a story have fetched ahead of the one for which they wait.
  const size_t share_count = has_delayed_read_ && allows_large_pages_ ? 2 : 1;
  const size_t share_bytes = share_count * usage_.max_buffered_bytes / 2 / usage_.source_count;
  // A busy source among many idle ones may exceed its share, as far as the pages of all sources can grow alike.
  const size_t proportional_bytes = usage_.max_buffered_bytes / 2 * last_page_bytes_ / (usage_.last_page_bytes + 1);
  const size_t grown_bytes =
      usage_.has_spare_memory() ? std::min(kPageGrowthFactor * last_page_bytes_, proportional_bytes) : 0;
  const size_t max_bytes = allows_large_pages_ ? get_large_page_bytes(usage_.page_bytes) : usage_.page_bytes;
  return std::min(std::max({kMinPageBytes, share_bytes, grown_bytes}), max_bytes);
}

Result<void> PageBuffer::append_page(SharedBytes records, const StoryPosition& next_position,
                                     Timestamp closed_through) {
  if (const Result<size_t> record_count = count_event_records(records.view()); !record_count) {
    return Error{ErrorCode::kDataLoss, record_count.error().message};
  }
  append_valid_page(std::move(records), {}, next_position, closed_through);
  return {};
}

void PageBuffer::append_valid_page(SharedBytes records, std::span<const RecordLocation> locations,
                                   const StoryPosition& next_position, Timestamp closed_through) {
  has_delayed_read_ = is_empty() && get_fetch_position().timestamp <= tracker_.get_frontier().timestamp;
  record_progress(next_position, closed_through);
  if (records.empty()) return;

  was_evicted_ = false;
  usage_.last_page_bytes += records.size() - std::exchange(last_page_bytes_, records.size());
  size_bytes_ += records.size();
  usage_.buffered_bytes += records.size();
  std::vector<uint32_t> offsets = compute_record_offsets(locations, records.view());
  pages_.push_back(std::make_shared<const Page>(Page{get_story_path(), std::move(records), std::move(offsets)}));
  if (pages_.size() == 1) start_first_page();
  report_first_event();
}

void PageBuffer::skip_to(Timestamp timestamp) {
  while (!is_empty() && first_event_.timestamp < timestamp) pop_event();
  report_first_event();
  record_progress({timestamp}, timestamp);
}

bool PageBuffer::evict_if_over_budget() {
  if (is_empty() || usage_.buffered_bytes <= usage_.max_buffered_bytes) return false;
  if (!usage_.evicts_usable_events && first_event_.timestamp <= tracker_.get_frontier().timestamp) return false;
  STORYLOG_COVER("read.buffer_evicted");
  rewind_to(get_position_before(first_event_));
  while (!is_empty()) pop_page();
  was_evicted_ = true;
  return true;
}

void PageBuffer::start_first_page() {
  for (size_t index = 1; index <= kPrefetchDistance; ++index) pages_.front()->prefetch_header(index);
  first_event_ = decode_event_record(pages_.front()->records.data());
  first_event_index_ = 0;
}

void PageBuffer::pop_page() {
  size_bytes_ -= pages_.front()->records.size();
  usage_.buffered_bytes -= pages_.front()->records.size();
  pages_.pop_front();
  if (!is_empty()) start_first_page();
}

}  // namespace storylog
