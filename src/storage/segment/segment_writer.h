#pragma once

#include <span>
#include <string_view>

#include "core/event_record.h"
#include "storage/segment/segment_index.h"

namespace storylog {

// Encodes all events of `story` in [start, end). Requires that `events` is in story order and within the range.
EncodedSegment encode_segment(StoryId story, Timestamp start, Timestamp end, std::span<const EventView> events,
                              std::string_view id_section);

// Joins contiguous, verified segments of one story without recompressing them.
EncodedSegment concatenate_segments(std::span<const EncodedSegment> segments);

}  // namespace storylog
