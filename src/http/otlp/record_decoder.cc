#include "http/otlp/record_decoder.h"

#include <boost/algorithm/hex.hpp>

#include <stdexcept>

#include "core/format.h"
#include "http/otlp/protobuf_reader.h"
#include "http/otlp/value_json.h"

namespace storylog::http::otlp {
namespace {

// In the order of RecordDecoder::LabelIndex.
constexpr std::array<std::string_view, 4> kLabelKeys = {"storylog.story", "storylog.run_id", "storylog.kind", kUidKey};

// Bounds the time and memory of one conversion. A smaller message may still exceed the limit of a payload.
void check_message_size(std::string_view message) {
  if (message.size() <= 4 * kMaxPayloadBytes) return;
  throw std::length_error(
      fmt::format("it has {} bytes; the limit of a payload is {}", message.size(), kMaxPayloadBytes));
}

std::optional<std::string> decode_label(std::string_view key, std::string_view any_value) {
  std::optional<std::string> label;
  for (ProtobufReader reader(any_value); reader.advance_field();) {
    if (reader.get_number() == AnyValue::kString) {
      label = reader.read_bytes();
    } else if (reader.get_number() == AnyValue::kInteger) {
      label = std::to_string(reader.read_integer());
    } else if (reader.get_number() <= AnyValue::kBytes) {
      throw std::invalid_argument(fmt::format("attribute {} must be a string or an integer", key));
    }
  }
  return label;
}

std::string& append_name(std::string& output, std::string_view name) {
  return ((append_separator(output) += '"') += name) += "\":";
}

void append_text_member(std::string& output, std::string_view name, std::string_view text) {
  if (!text.empty()) append_text_json(append_name(output, name), text);
}

// An id of zeros is absent.
void append_id_member(std::string& output, std::string_view name, std::string_view id) {
  if (id.find_first_not_of('\0') == std::string_view::npos) return;
  boost::algorithm::hex_lower(id, std::back_inserter(append_name(output, name) += '"'));
  output += '"';
}

// The singular fields of a LogRecord.
struct RecordFields {
  uint64_t time_ns = 0;
  uint64_t observed_time_ns = 0;
  int64_t severity_number = 0;
  std::string_view severity_text;
  std::string_view body;
  std::string_view trace_id;
  std::string_view span_id;
  std::string_view event_name;
};

RecordFields read_record_fields(std::string_view log_record) {
  RecordFields fields;
  for (ProtobufReader reader(log_record); reader.advance_field();) {
    const FieldNumber number = reader.get_number();
    if (number == LogRecord::kTime) fields.time_ns = reader.read_fixed64();
    if (number == LogRecord::kObservedTime) fields.observed_time_ns = reader.read_fixed64();
    if (number == LogRecord::kSeverityNumber) fields.severity_number = reader.read_integer();
    if (number == LogRecord::kSeverityText) fields.severity_text = reader.read_bytes();
    if (number == LogRecord::kBody) fields.body = reader.read_bytes();
    if (number == LogRecord::kTraceId) fields.trace_id = reader.read_bytes();
    if (number == LogRecord::kSpanId) fields.span_id = reader.read_bytes();
    if (number == LogRecord::kEventName) fields.event_name = reader.read_bytes();
  }
  return fields;
}

// Senders also put an uptime, another unit or a negative number there.
bool is_plausible_time(uint64_t time_ns) {
  constexpr uint64_t kYear1980Ns = 315'532'800'000'000'000;
  return time_ns >= kYear1980Ns && time_ns <= INT64_MAX;
}

}  // namespace

// The braces make all derived ids of a request select the same shard.
RecordDecoder::RecordDecoder(const LogExport& request, std::string default_story_path)
    : request_(request),
      default_story_path_(std::move(default_story_path)),
      derived_id_(fmt::format("otlp-{{{:016x}{:016x}}}-", request.body_hash.high, request.body_hash.low)),
      id_prefix_size_(derived_id_.size()) {}

Result<DecodedRecord> RecordDecoder::decode_record(size_t index) {
  const LogExport::Record& record = request_.records.at(index);
  update_context(resource_, record.resource, append_resource);
  update_context(scope_, record.scope, append_scope);
  if (resource_.error) return *resource_.error;
  if (scope_.error) return *scope_.error;
  try {
    return decode_log_record(index);
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "invalid log record: {}", exception.what());
  }
}

// Stores the first `label_count` labels, and appends the other attributes, if there are any, as the member `name`.
void RecordDecoder::append_attributes(std::string& output, std::string_view name, std::string_view message,
                                      FieldNumber number, Labels& labels, size_t label_count) {
  bool has_members = false;
  for_each_value(message, number, [&](std::string_view attribute) {
    const std::string_view key = find_bytes(attribute, KeyValue::kKey);
    const std::string_view value = find_bytes(attribute, KeyValue::kValue);
    if (const size_t index = std::ranges::find(kLabelKeys, key) - kLabelKeys.begin(); index < label_count) {
      labels.at(index) = decode_label(key, value);
      return;
    }
    if (!std::exchange(has_members, true)) append_name(output, name) += '{';
    append_text_json(append_separator(output), key);
    append_value_json(output += ':', value);
  });
  if (has_members) output += '}';
}

void RecordDecoder::append_resource(Context& resource) {
  append_attributes(resource.members, "resource", resource.message, Resource::kAttributes, resource.labels, kUid);
}

void RecordDecoder::append_scope(Context& scope) {
  std::string object = "{";
  append_text_member(object, "name", find_bytes(scope.message, Scope::kName));
  append_text_member(object, "version", find_bytes(scope.message, Scope::kVersion));
  append_attributes(object, "attributes", scope.message, Scope::kAttributes, scope.labels, kUid);
  if (object != "{") append_name(scope.members, "scope").append(object) += '}';
}

void RecordDecoder::update_context(Context& context, std::string_view message, void (*append_members)(Context&)) {
  if (message.data() == context.message.data()) return;
  context = {message};
  try {
    check_message_size(message);
    append_members(context);
    if (context.members.size() > kMaxPayloadBytes)
      throw std::length_error(fmt::format("it exceeds the payload limit of {} bytes", kMaxPayloadBytes));
  } catch (const std::exception& exception) {
    context.error = make_error(ErrorCode::kInvalidArgument, "invalid resource or scope: {}", exception.what());
  }
}

Result<DecodedRecord> RecordDecoder::decode_log_record(size_t index) {
  const std::string_view log_record = request_.records[index].log_record;
  check_message_size(log_record);
  const RecordFields fields = read_record_fields(log_record);
  labels_ = {};
  payload_ = R"({"body":)";
  append_value_json(payload_, fields.body);
  append_attributes(payload_, "attributes", log_record, LogRecord::kAttributes, labels_, kLabelCount);
  append_text_member(payload_, "severity_text", fields.severity_text);
  if (fields.severity_number != 0) append_name(payload_, "severity_number") += std::to_string(fields.severity_number);
  append_text_member(payload_, "event_name", fields.event_name);
  append_id_member(payload_, "trace_id", fields.trace_id);
  append_id_member(payload_, "span_id", fields.span_id);
  payload_.append(scope_.members).append(resource_.members) += '}';

  const std::string_view story_path = select_label(kStory, default_story_path_);
  if (story_path.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "no story is named; set the attribute storylog.story or the parameter story to CHRONICLE/STORY"};
  }
  const std::string_view uid = select_label(kUid, "");
  // The transcoder's replacement could make different uids equal, and a record would then count as another one's retry.
  if (uid.find("\uFFFD") != std::string_view::npos)
    return Error{ErrorCode::kInvalidArgument, "attribute log.record.uid has an unpaired surrogate or U+FFFD"};
  const bool has_derived_id = uid.empty() && request_.is_identified_by_body;
  if (has_derived_id) derived_id_.replace(id_prefix_size_, std::string::npos, fmt::format_int(index).c_str());
  DecodedRecord record{story_path,
                       {.payload = payload_,
                        .kind = select_label(kKind, fields.event_name.size() <= kMaxNameBytes ? fields.event_name : ""),
                        .run_id = select_label(kRunId, "")},
                       has_derived_id};
  if (has_derived_id || !uid.empty()) record.event.operation_id = has_derived_id ? derived_id_ : uid;
  const uint64_t time_ns = is_plausible_time(fields.time_ns) ? fields.time_ns : fields.observed_time_ns;
  if (is_plausible_time(time_ns)) record.event.occurred_at = make_timestamp(static_cast<int64_t>(time_ns));
  return record;
}

std::string_view RecordDecoder::select_label(LabelIndex index, std::string_view default_value) const {
  for (const Labels* labels : {&labels_, &scope_.labels, &resource_.labels}) {
    if (const std::optional<std::string>& label = labels->at(index)) return *label;
  }
  return default_value;
}

}  // namespace storylog::http::otlp
