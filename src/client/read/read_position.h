#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "core/fields.h"
#include "core/story_position.h"
#include "storylog/read.h"

namespace storylog {

// A key of the global order. Does not own the bytes.
struct OrderKey {
  Timestamp timestamp;
  std::string_view story;
  std::string_view operation_id;

  auto operator<=>(const OrderKey&) const = default;
};

// A point in the global order, immediately before the event with this key. A cursor is its text form.
struct ReadPosition {
  static constexpr uint8_t kFormatVersion = 1;

  Timestamp timestamp;
  std::string story;
  std::string operation_id;

  auto operator<=>(const ReadPosition&) const = default;

  STORYLOG_FIELDS((1, timestamp), (2, story), (3, operation_id))
};

// Further fields of a cursor, which are serialized after those of its ReadPosition.
struct CursorExtension {
  static constexpr uint8_t kFormatVersion = ReadPosition::kFormatVersion;

  // Those of a FollowOrigin. Release 0.4.0 has only the first.
  Timestamp deleted_through;
  Timestamp running_time_end;

  STORYLOG_FIELDS((4, deleted_through), (5, running_time_end))
};

// Returns the position of the first event of `story_path` that is not before `position`.
StoryPosition get_story_position(const ReadPosition& position, std::string_view story_path);

// Returns the versioned encoding of `position`, followed by its 32-bit checksum, in hexadecimal.
std::string encode_cursor(const ReadPosition& position, const FollowOrigin& origin = {});
Result<ReadPosition> decode_cursor(std::string_view cursor);
// Each time is the epoch if `cursor` lacks it or is invalid.
FollowOrigin decode_follow_origin(std::string_view cursor);

}  // namespace storylog
