#pragma once

#include "core/story_position.h"
#include "fuzz/value_generator.h"
#include "storage/segment/segment_writer.h"

namespace storylog::fuzz {

inline std::vector<EventView> list_events(std::string_view records) {
  std::vector<EventView> events;
  for (const EventView event : EventRecords(records)) events.push_back(event);
  return events;
}

inline Timestamp draw_event_timestamp(ValueGenerator& generator) {
  return std::clamp(generator.draw_value<Timestamp>(), Timestamp(), Timestamp::max() - Duration(1));
}

// Returns at least one event record, in story order.
inline std::string draw_event_records(ValueGenerator& generator, size_t max_event_count = 4,
                                      size_t max_payload_bytes = 40) {
  std::map<StoryPosition, std::string> payloads;
  for (size_t count = generator.draw_integer(1, max_event_count); count > 0; --count) {
    const StoryPosition position{draw_event_timestamp(generator),
                                 generator.draw_bool() ? format_generated_id(generator.draw_value<GeneratedId>())
                                                       : generator.draw_bytes(kMaxNameBytes)};
    payloads[position] = generator.draw_bytes(max_payload_bytes);
  }
  std::string records;
  for (const auto& [position, payload] : payloads) {
    append_event_record(records, {position.timestamp, position.operation_id, generator.draw_bytes(kMaxNameBytes),
                                  generator.draw_bytes(kMaxNameBytes), payload});
  }
  return records;
}

// Encodes `records` as a segment that covers all time.
inline EncodedSegment make_segment(std::string_view records) {
  return encode_segment(StoryId{1}, Timestamp(), Timestamp::max(), list_events(records), "id section");
}

}  // namespace storylog::fuzz
