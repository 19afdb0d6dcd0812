#include "client/read/sources/slice_read_ahead.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "core/coverage.h"

namespace storylog {
namespace {

constexpr size_t kMaxSessionPageCount = 16;
// Bounds the number of small or empty pages.
constexpr size_t kMinChargedBytes = SliceFetch::kPageBytes / 16;

}  // namespace

bool SliceReadAhead::has_capacity(Session& session) {
  return session.get_read_state().read_ahead_count < kMaxSessionPageCount;
}

SliceReadAhead::SliceReadAhead(ReadContext& context, const StorySelection& story, const StoryPosition& start,
                               const std::vector<TierSlice>& slices)
    : context_(context), story_(story) {
  STORYLOG_COVER("read.slices_read_ahead");
  ++context_.get_session().get_read_state().read_ahead_count;
  insert_ranges(ranges_.end(), start, slices);
}

SliceReadAhead::~SliceReadAhead() { --context_.get_session().get_read_state().read_ahead_count; }

void SliceReadAhead::insert_ranges(RangeIterator next, StoryPosition start, const std::vector<TierSlice>& slices) {
  for (const TierSlice& slice : slices) ranges_.insert(next, {std::exchange(start, {slice.end}), slice});
}

void SliceReadAhead::start_fetches() {
  const size_t budget_bytes =
      kMaxSessionPageCount * SliceFetch::kPageBytes / context_.get_session().get_read_state().read_ahead_count;
  size_t used_bytes = 0;
  for (const Range& range : ranges_) {
    if (range.fetch) used_bytes += std::max(range.fetch->get_size_bytes(), kMinChargedBytes);
  }
  // A page far ahead would occupy the budget while the long slice before it is read.
  size_t distance_bytes = 0;
  for (auto range = ranges_.begin(); range != ranges_.end() && distance_bytes < budget_bytes; ++range) {
    distance_bytes += story_.summary != nullptr ? kMinChargedBytes : range->slice.estimated_bytes;
    if (range->fetch) continue;
    used_bytes += SliceFetch::kPageBytes;
    if (used_bytes > budget_bytes && range != ranges_.begin()) return;
    range->fetch = std::make_unique<SliceFetch>(context_, story_, range->start, range->slice,
                                                std::bind_front(&SliceReadAhead::split_range, this, range));
  }
}

void SliceReadAhead::split_range(RangeIterator range, const ReadTierReply& reply, const NodeEndpoint& merger) {
  std::vector<TierSlice> slices = reply.slices;
  const Timestamp listed_through = slices.empty() ? reply.next_position.timestamp : slices.back().end;
  // Unless it has listed slices, `merger` is reading ahead for this request.
  if (listed_through < range->slice.end) slices.push_back({.end = range->slice.end, .mergers = {merger}});
  range->slice = {reply.next_position.timestamp, std::min(range->slice.estimated_bytes, SliceFetch::kPageBytes)};
  range->page_end = reply.next_position;
  insert_ranges(std::next(range), reply.next_position, slices);
}

Result<SliceReadAhead::Page> SliceReadAhead::take_page(size_t max_bytes) {
  Result<RecordBuffer>& records = *ranges_.front().fetch->get_result();
  if (!records) return records.error();
  Page page{.next_position = ranges_.front().page_end};
  if (records->get_size_bytes() > 0) page.records = records->take_records(max_bytes);
  if (records->get_size_bytes() > 0) {
    page.next_position = get_position_before(records->get_first_event());
  } else {
    ranges_.pop_front();
  }
  return page;
}

}  // namespace storylog
