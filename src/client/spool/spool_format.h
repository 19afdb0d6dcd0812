// Encodes and decodes the files of a spool, as docs/internals/formats/spool.md specifies them. Performs no I/O.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/event_record.h"
#include "core/identifiers.h"

namespace storylog::client {

struct SpoolHeader {
  std::string story_path;
  StoryId story;             // Zero until the story has acknowledged an event of the writer.
  uint64_t sent_offset = 0;  // Every event below it is stored, or is in the file of refused events.
};

std::string encode_spool_header(const SpoolHeader& header);
Result<SpoolHeader> decode_spool_header(std::string_view bytes);

struct SpooledEvent {
  EventView view;
  uint64_t end_offset = 0;
};

// Consecutive frames of a log.
struct SpoolChunk {
  SharedBytes bytes;  // Owns the events.
  std::vector<SpooledEvent> events;
  uint64_t end_offset = 0;
  size_t damaged_bytes = 0;  // They belong to no valid frame, and exclude `torn_bytes`.
  size_t torn_bytes = 0;     // Of a last frame that lacks its end.
};

// Replaces the content of `frame`. `offset` is the frame's position in its log.
void encode_spool_frame(const EventView& event, uint64_t offset, std::string& frame);
// Safe on any input. Decoding resumes at the first valid frame after damage.
SpoolChunk decode_spool_frames(SharedBytes bytes, uint64_t start_offset);

// Appends one line for the file of refused events.
void append_refusal_line(std::string& lines, std::string_view story_path, const EventView& event, const Error& error);

}  // namespace storylog::client
