#include "client/spool/spool_format.h"

#include <algorithm>
#include <array>
#include <functional>

#include "core/format.h"
#include "core/hash.h"
#include "core/names.h"
#include "core/stored_format.h"
#include "json/base64.h"
#include "json/json_forms.h"

namespace storylog::client {
namespace {

constexpr std::string_view kHeaderMagic = "SLSPOOL";
constexpr StoredFormat kFormat{.name = "the spool", .base_version = 3};
constexpr uint8_t kFormatVersion = kFormat.get_ungated_version();
constexpr std::array<uint8_t, 3> kReadableVersions = {1, 2, kFormatVersion};
constexpr size_t kHeaderChecksumOffset = 8;
constexpr size_t kStoryIdOffset = 16;
constexpr size_t kSentOffsetOffset = 24;
constexpr size_t kSyncedOffsetOffset = 32;
constexpr size_t kIdHorizonOffset = 40;
constexpr size_t kAttemptLimitOffset = 48;
constexpr size_t kClaimSizeOffset = 56;

constexpr std::string_view kFrameMagic = "\xf5SEV";
constexpr size_t kFrameHeaderBytes = 8;
constexpr std::string_view kHorizonKind = "horizon";
constexpr std::string_view kStoryFrameKind = "story";
constexpr std::string_view kClaimFrameKind = "claim";

// A cached limit has these two highest bits, then a tag, and then its distance from the sent offset.
constexpr uint64_t kCachedLimitPrefix = 0b10;
constexpr int kCachedLimitPrefixShift = 62;
constexpr uint64_t kCachedDistanceMask = (uint64_t{1} << 26) - 1;

// Of an encoded claim.
constexpr size_t kTakeTimestampOffset = 8;
constexpr size_t kClaimIdSizeOffset = 16;
constexpr size_t kClaimIdOffset = 18;

std::optional<ClaimHolder> decode_spool_claim(std::string_view bytes) {
  if (bytes.size() < kClaimIdOffset) return std::nullopt;
  const size_t owner_offset = kClaimIdOffset + load_value<uint16_t>(&bytes[kClaimIdSizeOffset]);
  if (owner_offset > bytes.size()) return std::nullopt;
  const auto timestamp = load_value<Timestamp>(&bytes[kTakeTimestampOffset]);
  return ClaimHolder{std::string(bytes.substr(kClaimIdOffset, owner_offset - kClaimIdOffset)),
                     std::string(bytes.substr(owner_offset)), load_value<uint64_t>(bytes.data()),
                     timestamp == Timestamp() ? std::nullopt : std::optional(timestamp)};
}

size_t get_story_path_offset(uint8_t version) {
  if (version == 1) return kSyncedOffsetOffset;
  return version == 2 ? kIdHorizonOffset : kClaimSizeOffset + sizeof(uint16_t);
}

// The seed distinguishes a damaged version byte from a newer version.
uint64_t compute_header_checksum(std::string_view body, uint8_t version) { return compute_hash64(body, version - 1); }

bool has_valid_checksum(std::string_view header_bytes, uint8_t version) {
  return header_bytes.size() >= get_story_path_offset(version) &&
         load_value<uint64_t>(&header_bytes[kHeaderChecksumOffset]) ==
             compute_header_checksum(header_bytes.substr(kStoryIdOffset), version);
}

bool is_story_record(const EventView& record) {
  return record.operation_id.empty() && record.payload.size() >= sizeof(uint64_t);
}

bool is_horizon_record(const EventView& record) {
  return record.operation_id.empty() && record.kind == kHorizonKind && record.payload.empty();
}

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
  if (checksum != compute_frame_checksum(get_encoded_record(event), offset)) return std::nullopt;
  return is_story_record(event) || is_horizon_record(event) || validate_event(event) ? std::optional(event)
                                                                                     : std::nullopt;
}

}  // namespace

uint64_t encode_cached_limit(uint64_t sent_offset, uint64_t limit, uint64_t cache_id) {
  const uint64_t distance = std::max(limit, sent_offset) - sent_offset;
  if (distance > kCachedDistanceMask) return kNoAttemptLimit;
  // A sender of release 0.5.0 keeps the value while it raises the sent offset, which then no longer matches the tag.
  const uint64_t tag = (compute_hash64(view_bytes(sent_offset), cache_id) >> 2) & ~kCachedDistanceMask;
  return kCachedLimitPrefix << kCachedLimitPrefixShift | tag | distance;
}

bool is_cached_limit(uint64_t attempt_limit) { return attempt_limit >> kCachedLimitPrefixShift == kCachedLimitPrefix; }

uint64_t decode_cached_limit(const SpoolHeader& header, std::optional<uint64_t> cache_id) {
  const uint64_t limit = header.sent_offset + (header.attempt_limit & kCachedDistanceMask);
  const bool is_valid = cache_id && header.attempt_limit == encode_cached_limit(header.sent_offset, limit, *cache_id);
  return is_valid ? limit : kNoAttemptLimit;
}

std::string encode_spool_claim(const std::optional<ClaimHolder>& claim) {
  if (!claim) return {};
  const Timestamp timestamp = claim->timestamp.value_or(Timestamp());
  const auto id_size_bytes = static_cast<uint16_t>(claim->operation_id.size());
  return fmt::format("{}{}{}{}{}", view_bytes(claim->generation), view_bytes(timestamp), view_bytes(id_size_bytes),
                     claim->operation_id, claim->owner);
}

std::string encode_spool_header(const SpoolHeader& header) {
  const std::string claim = encode_spool_claim(header.claim);
  const auto claim_size_bytes = static_cast<uint16_t>(claim.size());
  const std::string body =
      fmt::format("{}{}{}{}{}{}{}{}", view_bytes(header.story.value), view_bytes(header.sent_offset),
                  view_bytes(header.synced_offset), view_bytes(header.id_horizon), view_bytes(header.attempt_limit),
                  view_bytes(claim_size_bytes), claim, header.story_path);
  return fmt::format("{}{}{}{}", kHeaderMagic, view_bytes(kFormatVersion),
                     view_bytes(compute_header_checksum(body, kFormatVersion)), body);
}

Result<SpoolHeader> decode_spool_header(std::string_view bytes) {
  if (bytes.size() < kStoryIdOffset || !bytes.starts_with(kHeaderMagic))
    return Error{ErrorCode::kDataLoss, "the spool header is truncated or damaged"};
  const auto version = load_value<uint8_t>(&bytes[kHeaderMagic.size()]);
  const auto is_valid_as = std::bind_front(has_valid_checksum, bytes);
  if (auto readable = kFormat.check_readable(version);
      !readable && std::ranges::none_of(kReadableVersions, is_valid_as))
    return readable.error();
  if (!is_valid_as(version)) return Error{ErrorCode::kDataLoss, "the spool header has a wrong checksum"};
  SpoolHeader header{std::string(bytes.substr(get_story_path_offset(version))),
                     StoryId{load_value<uint64_t>(&bytes[kStoryIdOffset])},
                     load_value<uint64_t>(&bytes[kSentOffsetOffset])};
  if (version > 1) header.synced_offset = load_value<uint64_t>(&bytes[kSyncedOffsetOffset]);
  // Earlier versions recorded no attempts, so any of their events may have been stored at any time.
  if (version > 2) header.attempt_limit = load_value<uint64_t>(&bytes[kAttemptLimitOffset]);
  if (version > 2) header.id_horizon = load_value<Timestamp>(&bytes[kIdHorizonOffset]);
  if (const size_t claim_size_bytes = version > 2 ? load_value<uint16_t>(&bytes[kClaimSizeOffset]) : 0;
      claim_size_bytes > 0) {
    if (claim_size_bytes <= header.story_path.size())
      header.claim = decode_spool_claim(std::string_view(header.story_path).substr(0, claim_size_bytes));
    if (!header.claim) return Error{ErrorCode::kInvalidArgument, "the spool header has an invalid claim"};
    header.story_path.erase(0, claim_size_bytes);
  }
  return header;
}

bool SpoolOrigin::shares_address(const std::vector<std::string>& addresses) const {
  return std::ranges::find_first_of(coordinators, addresses) != coordinators.end();
}

bool SpoolOrigin::excludes_sender(const SpoolOrigin& sender) const {
  return cluster && sender.cluster && cluster != sender.cluster && !shares_address(sender.coordinators);
}

std::string encode_spool_origin(const SpoolOrigin& origin, uint64_t file_id) {
  std::string body = fmt::format("{}{}", view_bytes(origin.cluster.value), view_bytes(file_id));
  for (const std::string& address : origin.coordinators) body += address + '\n';
  return fmt::format("{}{}", view_bytes(compute_hash64(body)), body);
}

std::pair<SpoolOrigin, uint64_t> decode_spool_origin(std::string_view bytes) {
  constexpr size_t kClusterOffset = sizeof(uint64_t);
  constexpr size_t kFileIdOffset = 2 * sizeof(uint64_t);
  constexpr size_t kAddressOffset = 3 * sizeof(uint64_t);
  if (bytes.size() < kAddressOffset ||
      load_value<uint64_t>(bytes.data()) != compute_hash64(bytes.substr(kClusterOffset))) {
    return {};
  }
  SpoolOrigin origin{ClusterId{load_value<uint64_t>(&bytes[kClusterOffset])}};
  for (size_t start = kAddressOffset, end = 0; (end = bytes.find('\n', start)) != bytes.npos; start = end + 1)
    origin.coordinators.emplace_back(bytes.substr(start, end - start));
  return {origin, load_value<uint64_t>(&bytes[kFileIdOffset])};
}

bool is_unwritten_header(std::string_view bytes) {
  // Some file systems store the size of a file before its data.
  return bytes.empty() || (bytes.size() > kSyncedOffsetOffset && bytes.find_first_not_of('\0') == bytes.npos);
}

std::optional<SpoolHeader> repair_spool_header(std::string bytes) {
  for (char& byte : bytes) {
    for (const char original_byte = byte++; byte != original_byte; ++byte) {
      if (std::ranges::none_of(kReadableVersions, std::bind_front(has_valid_checksum, std::string_view(bytes))))
        continue;
      if (Result<SpoolHeader> header = decode_spool_header(bytes)) return std::move(*header);
    }
  }
  return std::nullopt;
}

std::vector<SpoolStory> salvage_header_stories(std::string_view bytes) {
  std::vector<SpoolStory> stories;
  for (const uint8_t version : kReadableVersions) {
    if (bytes.size() <= get_story_path_offset(version)) continue;
    stories.push_back({std::string(bytes.substr(get_story_path_offset(version))),
                       StoryId{load_value<uint64_t>(&bytes[kStoryIdOffset])}});
  }
  return stories;
}

void encode_spool_frame(const EventView& event, uint64_t offset, std::string& frame) {
  frame.assign(kFrameMagic).resize(kFrameHeaderBytes);
  append_event_record(frame, event);
  const uint32_t checksum = compute_frame_checksum(std::string_view(frame).substr(kFrameHeaderBytes), offset);
  view_bytes(checksum).copy(&frame[kFrameMagic.size()], sizeof checksum);
}

void encode_story_frame(const SpoolStory& story, uint64_t offset, std::string& frame) {
  const std::string payload = fmt::format("{}{}", view_bytes(story.id.value), story.path);
  encode_spool_frame({.timestamp = kUnstamped, .kind = kStoryFrameKind, .payload = payload}, offset, frame);
}

void encode_claim_frame(const ClaimHolder& claim, uint64_t offset, std::string& frame) {
  encode_spool_frame({.timestamp = kUnstamped, .kind = kClaimFrameKind, .payload = encode_spool_claim(claim)}, offset,
                     frame);
}

void encode_horizon_frame(Timestamp retry_horizon, uint64_t offset, std::string& frame) {
  encode_spool_frame({.timestamp = retry_horizon, .kind = kHorizonKind}, offset, frame);
}

SpoolChunk decode_spool_frames(SharedBytes bytes, uint64_t start_offset) {
  SpoolChunk chunk{.bytes = std::move(bytes)};
  chunk.end_offset = start_offset + chunk.bytes.size();
  SpooledEvent horizon_frame;  // The last one.
  for (std::string_view rest = chunk.bytes.view(); !rest.empty();) {
    const uint64_t offset = chunk.end_offset - rest.size();
    if (const std::optional<EventView> event = decode_frame(rest, offset)) {
      rest.remove_prefix(kFrameHeaderBytes + event->get_record_size());
      const uint64_t end_offset = chunk.end_offset - rest.size();
      if (is_horizon_record(*event)) {
        horizon_frame = {{}, offset, end_offset, event->timestamp};
      } else if (event->operation_id.empty() && event->kind == kClaimFrameKind) {
        chunk.claim = decode_spool_claim(event->payload);
      } else if (is_story_record(*event)) {
        chunk.story = {std::string(event->payload.substr(sizeof(uint64_t))),
                       StoryId{load_value<uint64_t>(event->payload.data())}};
        chunk.has_version_3_story = event->kind == kStoryFrameKind;
      } else if (horizon_frame.end_offset == offset) {
        chunk.events.push_back({*event, horizon_frame.start_offset, end_offset, horizon_frame.retry_horizon});
      } else {
        chunk.events.push_back({*event, offset, end_offset});
      }
      chunk.damaged_bytes += std::exchange(chunk.torn_bytes, 0);
      continue;
    }
    // After a power loss, a file can have its new size without the new data.
    const bool is_torn =
        chunk.torn_bytes > 0 || rest.find_first_not_of('\0') == rest.npos ||
        (kFrameMagic.starts_with(rest.substr(0, kFrameMagic.size())) && !starts_with_whole_frame(rest));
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
  if (event.occurred_at) object["occurred_at"] = format_timestamp(*event.occurred_at);
  if (is_valid_utf8(event.payload)) {
    object["payload"] = event.payload;
  } else {
    object["payload_base64"] = encode_base64(event.payload);
  }
  lines += serialize_json(encode_error(error, {{"event", std::move(object)}}));
  lines += '\n';
}

}  // namespace storylog::client
