#pragma once

#include <span>
#include <string_view>

#include "core/event_record.h"
#include "core/story_position.h"
#include "storage/segment/segment_index.h"

namespace storylog {

// Encodes all events of `story` in [start, end). Requires that `events` is in story order and within the range.
EncodedSegment encode_segment(StoryId story, Timestamp start, Timestamp end, std::span<const EventView> events,
                              std::string_view id_section);

// Encodes a segment whose events all have one timestamp, without holding them or its blocks. It has no run table.
class IncrementalSegmentEncoder {
 public:
  // Returns the next bytes of the segment. Requires that the events of all calls are in story order.
  std::string encode_blocks(std::span<const EventView> events, std::string_view id_section);
  // The result's bytes are those after the blocks. Requires an event, and that it is within [start, end).
  EncodedSegment finish_segment(StoryId story, Timestamp start, Timestamp end) &&;

 private:
  StoryPosition last_position_{Timestamp::min()};
  std::vector<SegmentBlock> blocks_;
  uint64_t block_bytes_ = 0;
  std::string id_section_;
};

// Joins contiguous, verified segments of one story without recompressing them.
EncodedSegment concatenate_segments(std::span<const EncodedSegment> segments);

}  // namespace storylog
