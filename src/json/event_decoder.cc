#include "json/event_decoder.h"

#include <algorithm>

#include "core/format.h"
#include "json/base64.h"

namespace storylog {
namespace {

// In the order of EventDecoder::FieldIndex.
constexpr std::array<std::string_view, 8> kFieldNames = {"payload",      "payload_base64", "kind",        "run_id",
                                                         "operation_id", "timestamp",      "occurred_at", "story"};

}  // namespace

Result<NewEvent> EventDecoder::decode_event(std::string_view text) {
  if (raw_decoder_) return raw_decoder_->decode_event(text);
  for (Field& field : fields_) field.is_present = false;
  const Result<void> scanned =
      scanner_.scan_object(text, [this](const JsonMember& member) { return store_member(member); });
  if (!scanned) return scanned.error();
  if (find_value(kStory).value_or(story_path_) != story_path_) {
    return make_error(ErrorCode::kInvalidArgument, "field \"story\" must be omitted or be {}", story_path_);
  }
  const Result<std::string_view> payload = decode_payload();
  if (!payload) return payload.error();

  const Result<std::optional<Timestamp>> timestamp = decode_time(kTimestamp);
  if (!timestamp) return timestamp.error();
  const Result<std::optional<Timestamp>> occurred_at = decode_time(kOccurredAt);
  if (!occurred_at) return occurred_at.error();
  return NewEvent{.payload = *payload,
                  .kind = find_value(kKind).value_or(""),
                  .run_id = find_value(kRunId).value_or(""),
                  .operation_id = find_value(kOperationId),
                  .timestamp = *timestamp,
                  .occurred_at = *occurred_at};
}

Result<std::optional<Timestamp>> EventDecoder::decode_time(FieldIndex index) const {
  const std::optional<std::string_view> text = find_value(index);
  if (!text) return std::nullopt;
  const Result<Timestamp> time = parse_timestamp(*text);
  if (time) return *time;
  return make_error(ErrorCode::kInvalidArgument, "field \"{}\": {}", kFieldNames.at(index), time.error().message);
}

Result<void> EventDecoder::store_member(const JsonMember& member) {
  const size_t index = std::ranges::find(kFieldNames, member.name) - kFieldNames.begin();
  if (index == kFieldNames.size()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown field \"{}\"; the fields of an event are {}",
                      member.name.substr(0, kMaxNameBytes), fmt::join(kFieldNames, ", "));
  }
  Field& field = fields_.at(index);
  if (std::exchange(field.is_present, true)) {
    return make_error(ErrorCode::kInvalidArgument, "field \"{}\" appears twice", member.name);
  }
  field.is_null = index != kPayload && !member.is_string && member.text == "null";
  if (!member.is_string && !field.is_null && index != kPayload && index != kTimestamp && index != kOccurredAt) {
    return make_error(ErrorCode::kInvalidArgument, "field \"{}\" must be a string", member.name);
  }
  field.text = member.text;
  return {};
}

std::optional<std::string_view> EventDecoder::find_value(FieldIndex index) const {
  const Field& field = fields_.at(index);
  if (!field.is_present || field.is_null) return std::nullopt;
  return field.text;
}

Result<std::string_view> EventDecoder::decode_payload() {
  const std::optional<std::string_view> payload = find_value(kPayload);
  const std::optional<std::string_view> encoded_payload = find_value(kPayloadBase64);
  if (payload.has_value() == encoded_payload.has_value()) {
    return Error{ErrorCode::kInvalidArgument, R"(an event needs exactly one of "payload" and "payload_base64")"};
  }
  if (payload) return *payload;
  auto decoded_payload = decode_base64(*encoded_payload);
  if (!decoded_payload) return Error{ErrorCode::kInvalidArgument, R"(field "payload_base64" is not valid base64)"};
  binary_payload_ = std::move(*decoded_payload);
  return binary_payload_;
}

}  // namespace storylog
