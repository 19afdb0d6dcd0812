#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "core/units.h"
#include "json/object_scanner.h"
#include "json/raw_event_decoder.h"
#include "storylog/event.h"

namespace storylog {

// Holds the largest event even if each payload byte is written as a six-byte escape.
constexpr size_t kMaxEventJsonBytes = 6 * kMaxPayloadBytes + 64 * kKiB;

// Decodes the JSON objects that describe events to append. It reuses its buffers, so it rarely allocates.
//
// A payload that is not a string keeps its source text, apart from normalize_json. Unknown and repeated fields are
// errors, and so is a "story" field that differs from `story_path`. The client checks the size limits.
class EventDecoder {
 public:
  // With `raw_paths`, each text is a payload instead; see RawEventDecoder.
  explicit EventDecoder(std::string story_path, const std::optional<RawFieldPaths>& raw_paths = std::nullopt)
      : story_path_(std::move(story_path)), raw_decoder_(raw_paths) {}

  // The result is valid until the next call, and while `text` is. Every failure is kInvalidArgument.
  Result<NewEvent> decode_event(std::string_view text);

 private:
  enum FieldIndex {
    kPayload,
    kPayloadBase64,
    kKind,
    kRunId,
    kOperationId,
    kTimestamp,
    kOccurredAt,
    kStory,
    kFieldCount
  };

  struct Field {
    bool is_present = false;
    bool is_null = false;
    std::string text;
  };

  Result<void> store_member(const JsonMember& member);
  std::optional<std::string_view> find_value(FieldIndex index) const;
  Result<std::string_view> decode_payload();
  Result<std::optional<Timestamp>> decode_time(FieldIndex index) const;

  std::string story_path_;
  std::optional<RawEventDecoder> raw_decoder_;
  ObjectScanner scanner_{"payload"};
  std::array<Field, kFieldCount> fields_;
  std::string binary_payload_;
};

}  // namespace storylog
