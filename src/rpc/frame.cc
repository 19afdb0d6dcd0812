#include "rpc/frame.h"

#include <algorithm>
#include <cstddef>
#include <utility>

#include "core/format.h"
#include "core/hash.h"

namespace storylog::rpc {
namespace {

// A payload's buffer gets its final size once that is at most this multiple of the bytes received.
constexpr size_t kMaxReservationFactor = 16;

constexpr std::string_view kTlsAlertPrefix("\x15\x03\x03\x00", 4);

uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_hash32(view_bytes(header).substr(0, offsetof(FrameHeader, header_checksum)));
}

uint32_t compute_payload_checksum(std::string_view body, std::string_view attachment) {
  return static_cast<uint32_t>(compute_hash64(body, compute_hash64(attachment)));
}

size_t get_payload_size(const FrameHeader& header) {
  return size_t{header.body_size_bytes} + header.attachment_size_bytes;
}

Result<void> validate_header(const FrameHeader& header) {
  if (header.header_checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::kInvalidArgument, "frame header checksum does not match");
  }
  if (header.version < kOldestFrameVersion) {
    const char* sender = header.type == FrameType::kRequest ? "client" : "server";
    return make_error(ErrorCode::kIncompatibleVersion,
                      "the {0} is too old: it has protocol_version={1}, expected at least {2}; upgrade the {0}", sender,
                      header.version, kOldestFrameVersion);
  }
  return validate_message_size(get_payload_size(header));
}

}  // namespace

Result<void> validate_message_size(size_t size_bytes) {
  if (size_bytes <= kMaxMessageBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "message of {} bytes exceeds the limit of {} bytes", size_bytes,
                    kMaxMessageBytes);
}

std::string encode_frame_prefix(FrameHeader header, std::string_view body, std::string_view attachment) {
  header.body_size_bytes = static_cast<uint32_t>(body.size());
  header.attachment_size_bytes = static_cast<uint32_t>(attachment.size());
  header.payload_checksum = compute_payload_checksum(body, attachment);
  header.header_checksum = compute_header_checksum(header);
  std::string prefix;
  prefix.reserve(sizeof header + body.size());
  prefix.append(view_bytes(header)).append(body);
  return prefix;
}

Result<std::optional<Frame>> FrameDecoder::decode_frame(std::string_view& input) {
  if (header_size_bytes_ < sizeof(FrameHeader)) {
    if (auto result = consume_header(input); !result) return result.error();
    if (header_size_bytes_ < sizeof(FrameHeader)) return std::nullopt;
  }
  const auto header = load_value<FrameHeader>(header_bytes_.data());
  consume_payload(input, get_payload_size(header));
  if (payload_.size() < get_payload_size(header)) return std::nullopt;

  header_size_bytes_ = 0;
  const SharedBytes payload(std::exchange(payload_, {}));
  Frame frame{header, {payload.substr(0, header.body_size_bytes), payload.substr(header.body_size_bytes)}};
  if (header.payload_checksum != compute_payload_checksum(frame.message.body.view(), frame.message.attachment.view())) {
    return make_error(ErrorCode::kInvalidArgument, "payload checksum of the frame with call_id={} does not match",
                      header.call_id);
  }
  return frame;
}

Result<void> FrameDecoder::consume_header(std::string_view& input) {
  const size_t copied_bytes = input.copy(&header_bytes_[header_size_bytes_], sizeof(FrameHeader) - header_size_bytes_);
  input.remove_prefix(copied_bytes);
  header_size_bytes_ += copied_bytes;
  // Checked before the header is complete, because another protocol's request may be shorter than a header.
  if (header_size_bytes_ >= kFrameMagic.size() &&
      !std::equal(kFrameMagic.begin(), kFrameMagic.end(), header_bytes_.begin())) {
    if (std::string_view(header_bytes_.data(), header_size_bytes_).starts_with(kTlsAlertPrefix)) {
      return Error{ErrorCode::kUnauthenticated, "the peer requires TLS, and no CA file is configured"};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "frame has the wrong magic number; the sender does not use the storylog protocol");
  }
  if (header_size_bytes_ < sizeof(FrameHeader)) return {};
  const auto header = load_value<FrameHeader>(header_bytes_.data());
  Result<void> valid = validate_header(header);
  if (!valid && valid.error().code == ErrorCode::kIncompatibleVersion) refused_version_ = header.version;
  return valid;
}

void FrameDecoder::consume_payload(std::string_view& input, size_t payload_size_bytes) {
  const std::string_view bytes = input.substr(0, payload_size_bytes - payload_.size());
  input.remove_prefix(bytes.size());
  if ((payload_.size() + bytes.size()) * kMaxReservationFactor >= payload_size_bytes) {
    payload_.reserve(payload_size_bytes);
  }
  payload_.append(bytes);
}

}  // namespace storylog::rpc
