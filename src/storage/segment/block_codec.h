// A block is a zstd frame with column-wise event headers, followed by a zstd frame with the payloads.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/event_record.h"
#include "storage/segment/segment_index.h"

namespace storylog {

// Appends a block with `events`, which must not be empty, to `segment`.
SegmentBlock append_block(std::string& segment, std::span<const EventView* const> events);

// Moves the events to keep to the front, and returns their number. Their payloads are not readable yet.
using HeaderSelector = std::function<size_t(std::span<EventView>)>;

// Appends the events of `block` that match `filter` to `events`. They point into `buffer`, which must have
// block.record_bytes bytes. Returns kDataLoss if `bytes` is damaged.
Result<void> decode_block(const SegmentBlock& block, std::string_view bytes, const EventFilter& filter,
                          std::span<char> buffer, std::vector<EventView>& events,
                          const HeaderSelector& select_events = {});

}  // namespace storylog
