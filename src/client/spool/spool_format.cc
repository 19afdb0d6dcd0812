#include "client/spool/spool_format.h"

#include "core/format.h"
#include "core/hash.h"
#include "core/names.h"
#include "json/base64.h"
#include "json/json_forms.h"

namespace storylog::client {
namespace {

constexpr std::string_view kHeaderMagic = "SLSPOOL";
constexpr uint8_t kFormatVersion = 1;
constexpr size_t kHeaderChecksumOffset = 8;
constexpr size_t kStoryIdOffset = 16;
constexpr size_t kSentOffsetOffset = 24;
constexpr size_t kStoryPathOffset = 32;

constexpr std::string_view kFrameMagic = "\xf5SEV";
constexpr size_t kFrameHeaderBytes = 8;

// With `offset` as the seed, a frame inside a payload is never valid.
uint32_t compute_frame_checksum(std::string_view record, uint64_t offset) {
  return static_cast<uint32_t>(compute_hash64(record, offset));
}

bool starts_with_whole_frame(std::string_view bytes) {
  return bytes.size() >= kFrameHeaderBytes && starts_with_event_record(bytes.substr(kFrameHeaderBytes));
}

std::optional<EventView> decode_frame(std::string_view bytes, uint64_t offset) {
  if (!bytes.starts_with(kFrameMagic) || !starts_with_whole_frame(bytes)) return std::nullopt;
  const EventView event = decode_event_record(&bytes[kFrameHeaderBytes]);
  const auto checksum = load_value<uint32_t>(&bytes[kFrameMagic.size()]);
  if (checksum != compute_frame_checksum(get_encoded_record(event), offset) || !validate_event(event))
    return std::nullopt;
  return event;
}

}  // namespace

std::string encode_spool_header(const SpoolHeader& header) {
  const std::string body =
      fmt::format("{}{}{}", view_bytes(header.story.value), view_bytes(header.sent_offset), header.story_path);
  return fmt::format("{}{}{}{}", kHeaderMagic, view_bytes(kFormatVersion), view_bytes(compute_hash64(body)), body);
}

Result<SpoolHeader> decode_spool_header(std::string_view bytes) {
  if (bytes.size() < kStoryPathOffset || !bytes.starts_with(kHeaderMagic))
    return Error{ErrorCode::kDataLoss, "the spool header is truncated or damaged"};
  if (const auto version = load_value<uint8_t>(&bytes[kHeaderMagic.size()]); version != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "the spool has format version {}, but this release reads version {}",
                      version, kFormatVersion);
  }
  if (load_value<uint64_t>(&bytes[kHeaderChecksumOffset]) != compute_hash64(bytes.substr(kStoryIdOffset)))
    return Error{ErrorCode::kDataLoss, "the spool header has a wrong checksum"};
  return SpoolHeader{std::string(bytes.substr(kStoryPathOffset)), StoryId{load_value<uint64_t>(&bytes[kStoryIdOffset])},
                     load_value<uint64_t>(&bytes[kSentOffsetOffset])};
}

void encode_spool_frame(const EventView& event, uint64_t offset, std::string& frame) {
  frame.assign(kFrameMagic).resize(kFrameHeaderBytes);
  append_event_record(frame, event);
  const uint32_t checksum = compute_frame_checksum(std::string_view(frame).substr(kFrameHeaderBytes), offset);
  view_bytes(checksum).copy(&frame[kFrameMagic.size()], sizeof checksum);
}

SpoolChunk decode_spool_frames(SharedBytes bytes, uint64_t start_offset) {
  SpoolChunk chunk{.bytes = std::move(bytes)};
  chunk.end_offset = start_offset + chunk.bytes.size();
  for (std::string_view rest = chunk.bytes.view(); !rest.empty();) {
    if (const std::optional<EventView> event = decode_frame(rest, chunk.end_offset - rest.size())) {
      rest.remove_prefix(kFrameHeaderBytes + event->get_record_size());
      chunk.events.push_back({*event, chunk.end_offset - rest.size()});
      chunk.damaged_bytes += std::exchange(chunk.torn_bytes, 0);
      continue;
    }
    const bool is_torn = chunk.torn_bytes > 0 || (kFrameMagic.starts_with(rest.substr(0, kFrameMagic.size())) &&
                                                  !starts_with_whole_frame(rest));
    const size_t skipped_bytes = std::min(rest.find(kFrameMagic, 1), rest.size());
    (is_torn ? chunk.torn_bytes : chunk.damaged_bytes) += skipped_bytes;
    rest.remove_prefix(skipped_bytes);
  }
  return chunk;
}

void append_refusal_line(std::string& lines, std::string_view story_path, const EventView& event, const Error& error) {
  json::object object{
      {"story", story_path}, {"operation_id", event.operation_id}, {"kind", event.kind}, {"run_id", event.run_id}};
  if (event.timestamp != kUnstamped) object["timestamp"] = format_timestamp(event.timestamp);
  if (is_valid_utf8(event.payload)) {
    object["payload"] = event.payload;
  } else {
    object["payload_base64"] = encode_base64(event.payload);
  }
  lines += serialize_json(encode_error(error, {{"event", std::move(object)}}));
  lines += '\n';
}

}  // namespace storylog::client
