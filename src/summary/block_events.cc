#include "summary/block_events.h"

#include <algorithm>
#include <bit>
#include <memory>

#include "core/logging.h"
#include "storage/segment/block_codec.h"

namespace storylog {
namespace {

// Equal timestamps are rare, so a hash table finds them faster than sorting all events would.
std::vector<uint32_t> compute_ranks(const std::vector<EventView>& events) {
  const int bit_count = static_cast<int>(std::bit_width(2 * events.size() + 1));
  std::vector<uint32_t> slots(size_t{1} << bit_count);  // Event indexes plus one.
  std::vector<uint32_t> tied_indexes;
  for (uint32_t index = 0; index < events.size(); ++index) {
    const Timestamp timestamp = events[index].timestamp;
    size_t slot_index = static_cast<uint64_t>(get_nanoseconds(timestamp)) * 0x9e3779b97f4a7c15 >> (64 - bit_count);
    while (slots[slot_index] != 0 && events[slots[slot_index] - 1].timestamp != timestamp)
      slot_index = (slot_index + 1) & (slots.size() - 1);
    if (slots[slot_index] != 0) tied_indexes.insert(tied_indexes.end(), {slots[slot_index] - 1, index});
    slots[slot_index] = index + 1;
  }
  std::ranges::sort(tied_indexes,
                    [&](uint32_t left, uint32_t right) { return is_before(events[left], events[right]); });
  std::vector<uint32_t> ranks(events.size());
  for (size_t position = 1; position < tied_indexes.size(); ++position) {
    const uint32_t previous = tied_indexes[position - 1];
    const uint32_t index = tied_indexes[position];
    if (index != previous && events[index].timestamp == events[previous].timestamp) ranks[index] = ranks[previous] + 1;
  }
  return ranks;
}

}  // namespace

Result<void> visit_block_events(const BlockRead& read, std::string_view bytes, const SegmentQuery& query,
                                bool needs_payloads,
                                const std::function<void(const EventView&, uint32_t rank)>& visit_event) {
  STORYLOG_CHECK(!read.is_oversized() && query.start.operation_id.empty());
  const auto buffer = std::make_unique_for_overwrite<char[]>(read.record_bytes);  // NOLINT(*-avoid-c-arrays)
  std::span<char> free_space(buffer.get(), read.record_bytes);
  std::vector<EventView> events;
  const HeaderSelector take_events = [&](std::span<EventView> block_events) {
    const size_t previous_count = events.size();
    for (EventView& event : block_events) {
      if (!needs_payloads) event.payload = {};
      if (event.timestamp >= query.start.timestamp && event.timestamp < query.end) events.push_back(event);
    }
    return needs_payloads && events.size() > previous_count ? block_events.size() : 0;
  };
  size_t event_count = 0;
  for (const SegmentBlock& block : read.blocks) event_count += block.event_count;
  events.reserve(std::min(event_count, read.record_bytes / kEventHeaderBytes));
  std::vector<EventView> block_events;
  for (const SegmentBlock& block : read.blocks) {
    const std::string_view block_bytes = bytes.substr(0, block.bytes.size_bytes);
    block_events.clear();
    const Result<void> decoded =
        decode_block(block, block_bytes, query.filter, free_space.first(block.record_bytes), block_events, take_events);
    if (!decoded) return decoded;
    bytes.remove_prefix(block_bytes.size());
    free_space = free_space.subspan(block.record_bytes);
  }
  const std::vector<uint32_t> ranks = needs_payloads ? compute_ranks(events) : std::vector<uint32_t>(events.size());
  for (size_t index = 0; index < events.size(); ++index) visit_event(events[index], ranks[index]);
  return {};
}

}  // namespace storylog
