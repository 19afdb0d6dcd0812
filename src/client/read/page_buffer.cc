#include "client/read/page_buffer.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr size_t kMinPageBytes = 2 * kKiB;
constexpr size_t kPageGrowthFactor = 4;
constexpr size_t kPrefetchPageCount = 2;

}  // namespace

PageBuffer::PageBuffer(ReadContext& context, StoryPosition position)
    : context_(context), fetch_position_(std::move(position)) {
  ++context_.get_usage().source_count;
}

PageBuffer::~PageBuffer() {
  --context_.get_usage().source_count;
  context_.get_usage().buffered_bytes -= size_bytes_;
}

bool PageBuffer::should_fetch() const {
  if (has_spare_budget()) return size_bytes_ < kPrefetchPageCount * get_page_size_bytes();
  return is_empty() && (!was_evicted_ || fetch_position_.timestamp <= context_.get_frontier());
}

uint32_t PageBuffer::get_page_size_bytes() const {
  const size_t share_bytes = ReadUsage::kMaxBufferedBytes / 2 / context_.get_usage().source_count;
  // A busy source among many idle ones may exceed its share.
  const size_t grown_bytes = has_spare_budget() ? kPageGrowthFactor * last_page_bytes_ : 0;
  const uint32_t page_bytes = context_.get_parameters().page_bytes;
  const size_t max_bytes = allows_large_pages_ && page_bytes >= kMiB ? kMaxPageBytes : page_bytes;
  return std::min(std::max({kMinPageBytes, share_bytes, grown_bytes}), max_bytes);
}

Result<void> PageBuffer::append_page(const std::string& story_path, SharedBytes records,
                                     const StoryPosition& next_position) {
  if (const Result<size_t> record_count = count_event_records(records.view()); !record_count) {
    return Error{ErrorCode::kDataLoss, record_count.error().message};
  }
  if (next_position > fetch_position_) fetch_position_ = next_position;
  if (records.empty()) return {};

  was_evicted_ = false;
  last_page_bytes_ = records.size();
  size_bytes_ += records.size();
  context_.get_usage().buffered_bytes += records.size();
  if (is_empty()) first_event_ = decode_event_record(records.data());
  pages_.push_back(std::make_shared<const Page>(Page{story_path, std::move(records)}));
  return {};
}

void PageBuffer::append_empty_range(Timestamp end) {
  if (fetch_position_.timestamp < end) fetch_position_ = {end, {}};
}

void PageBuffer::skip_to(Timestamp timestamp) {
  while (!is_empty() && first_event_.timestamp < timestamp) pop_event();
  append_empty_range(timestamp);
}

bool PageBuffer::evict_if_over_budget() {
  if (is_empty() || context_.get_usage().buffered_bytes <= ReadUsage::kMaxBufferedBytes) return false;
  if (first_event_.timestamp <= context_.get_frontier()) return false;
  STORYLOG_COVER("read.buffer_evicted");
  fetch_position_ = get_position_before(first_event_);
  while (!is_empty()) pop_page();
  was_evicted_ = true;
  return true;
}

void PageBuffer::pop_page() {
  size_bytes_ -= pages_.front()->records.size();
  context_.get_usage().buffered_bytes -= pages_.front()->records.size();
  pages_.pop_front();
  if (!is_empty()) first_event_ = decode_event_record(pages_.front()->records.data());
}

bool PageBuffer::has_spare_budget() const {
  return context_.get_usage().buffered_bytes < ReadUsage::kMaxBufferedBytes / 2;
}

}  // namespace storylog
