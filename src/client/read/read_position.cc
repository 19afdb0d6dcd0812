#include "client/read/read_position.h"

#include <boost/algorithm/hex.hpp>

#include "core/hash.h"
#include "core/serialization.h"
#include "core/units.h"

namespace storylog {
namespace {

Error make_cursor_error() {
  return {ErrorCode::kInvalidArgument,
          "cursor is malformed or truncated; pass the text that a read returned, unchanged"};
}

template <typename Fields>
Result<Fields> decode_cursor_fields(std::string_view cursor) {
  std::string bytes;
  try {
    boost::algorithm::unhex(cursor, std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    return make_cursor_error();
  }
  if (bytes.size() <= sizeof(uint32_t)) return make_cursor_error();
  const std::string_view body(bytes.data(), bytes.size() - sizeof(uint32_t));
  if (compute_hash32(body) != load_value<uint32_t>(body.end())) return make_cursor_error();
  Result<Fields> fields = deserialize_versioned<Fields>(body);
  if (!fields) return make_error(ErrorCode::kInvalidArgument, "cursor is unsupported: {}", fields.error().message);
  return fields;
}

}  // namespace

StoryPosition get_story_position(const ReadPosition& position, std::string_view story_path) {
  if (story_path == position.story) return {position.timestamp, position.operation_id};
  return {story_path < position.story ? position.timestamp + 1ns : position.timestamp, {}};
}

std::string encode_cursor(const ReadPosition& position, const FollowOrigin& origin) {
  std::string bytes = serialize_versioned(position);
  if (origin != FollowOrigin()) bytes += serialize(CursorExtension{origin.deleted_through, origin.running_time_end});
  bytes.append(view_bytes(compute_hash32(bytes)));
  return boost::algorithm::hex_lower(bytes);
}

Result<ReadPosition> decode_cursor(std::string_view cursor) {
  Result<ReadPosition> position = decode_cursor_fields<ReadPosition>(cursor);
  if (!position) return position;
  const bool names_impossible_event = position->timestamp == Timestamp::max() && !position->story.empty();
  if (position->timestamp < Timestamp() || names_impossible_event) return make_cursor_error();
  return position;
}

FollowOrigin decode_follow_origin(std::string_view cursor) {
  const Result<CursorExtension> extension = decode_cursor_fields<CursorExtension>(cursor);
  return extension ? FollowOrigin{extension->deleted_through, extension->running_time_end} : FollowOrigin();
}

std::string make_cursor(const Event& event) {
  return encode_cursor({event.timestamp, std::string(event.story), std::string(event.operation_id) + '\0'},
                       event.follow_origin);
}

std::string make_cursor(Timestamp complete_through) { return encode_cursor({.timestamp = complete_through}); }

Result<TimeBound> parse_time_bound(std::string_view text) {
  if (text == "now") return TimeBound(Now{});
  if (text.starts_with("now-") || text.starts_with("now+")) {
    const Result<Duration> offset = parse_duration(text.substr(4));
    if (!offset) return offset.error();
    return TimeBound(Now{text[3] == '-' ? -*offset : *offset});
  }
  const Result<Timestamp> timestamp = parse_timestamp(text);
  if (!timestamp) return timestamp.error();
  return TimeBound(*timestamp);
}

}  // namespace storylog
