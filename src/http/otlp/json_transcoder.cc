#include "http/otlp/json_transcoder.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json/basic_parser_impl.hpp>
#include <protozero/pbf_writer.hpp>

#include <charconv>
#include <cmath>
#include <vector>

#include "core/format.h"
#include "core/logging.h"
#include "http/otlp/schema.h"
#include "json/base64.h"
#include "json/json_normalizer.h"
#include "json/line_splitter.h"
#include "storylog/event.h"

namespace storylog::http::otlp {
namespace {

// Above what the decoder of records accepts, so that a deep record does not fail the request.
constexpr size_t kMaxNestingDepth = 1000;
// The length of a submessage is a varint that is padded to this size, so that it can be written last.
constexpr size_t kLengthBytes = 4;

// The messages come first.
enum class Type {
  kRequest,
  kResourceLogs,
  kResource,
  kScopeLogs,
  kScope,
  kLogRecord,
  kKeyValue,
  kAnyValue,
  kArrayValue,
  kKeyValueList,
  kString,
  kHexBytes,
  kBase64Bytes,
  kBool,
  kInt64,
  kFixed64,
  kDouble,
  kSeverity
};

struct Field {
  Type parent;
  std::string_view name;
  FieldNumber number;
  Type type;
  bool is_repeated = false;
};

// The most frequent fields come first.
constexpr auto kFields = std::to_array<Field>({
    {Type::kKeyValue, "key", KeyValue::kKey, Type::kString},
    {Type::kKeyValue, "value", KeyValue::kValue, Type::kAnyValue},
    {Type::kAnyValue, "stringValue", AnyValue::kString, Type::kString},
    {Type::kAnyValue, "intValue", AnyValue::kInteger, Type::kInt64},
    {Type::kAnyValue, "doubleValue", AnyValue::kDouble, Type::kDouble},
    {Type::kAnyValue, "boolValue", AnyValue::kBool, Type::kBool},
    {Type::kAnyValue, "arrayValue", AnyValue::kArray, Type::kArrayValue},
    {Type::kAnyValue, "kvlistValue", AnyValue::kKeyValueList, Type::kKeyValueList},
    {Type::kAnyValue, "bytesValue", AnyValue::kBytes, Type::kBase64Bytes},
    {Type::kLogRecord, "timeUnixNano", LogRecord::kTime, Type::kFixed64},
    {Type::kLogRecord, "observedTimeUnixNano", LogRecord::kObservedTime, Type::kFixed64},
    {Type::kLogRecord, "severityNumber", LogRecord::kSeverityNumber, Type::kSeverity},
    {Type::kLogRecord, "severityText", LogRecord::kSeverityText, Type::kString},
    {Type::kLogRecord, "body", LogRecord::kBody, Type::kAnyValue},
    {Type::kLogRecord, "attributes", LogRecord::kAttributes, Type::kKeyValue, true},
    {Type::kLogRecord, "traceId", LogRecord::kTraceId, Type::kHexBytes},
    {Type::kLogRecord, "spanId", LogRecord::kSpanId, Type::kHexBytes},
    {Type::kLogRecord, "eventName", LogRecord::kEventName, Type::kString},
    {Type::kArrayValue, "values", ValueList::kValues, Type::kAnyValue, true},
    {Type::kKeyValueList, "values", ValueList::kValues, Type::kKeyValue, true},
    {Type::kScope, "name", Scope::kName, Type::kString},
    {Type::kScope, "version", Scope::kVersion, Type::kString},
    {Type::kScope, "attributes", Scope::kAttributes, Type::kKeyValue, true},
    {Type::kScopeLogs, "scope", ScopeLogs::kScope, Type::kScope},
    {Type::kScopeLogs, "logRecords", ScopeLogs::kLogRecords, Type::kLogRecord, true},
    {Type::kResource, "attributes", Resource::kAttributes, Type::kKeyValue, true},
    {Type::kResourceLogs, "resource", ResourceLogs::kResource, Type::kResource},
    {Type::kResourceLogs, "scopeLogs", ResourceLogs::kScopeLogs, Type::kScopeLogs, true},
    {Type::kRequest, "resourceLogs", ExportRequest::kResourceLogs, Type::kResourceLogs, true},
});

// The specification forbids names such as "resource_logs", but some senders use them. If those counted as unknown
// fields, their records would be dropped with status 200.
bool matches_original_name(std::string_view name, std::string_view key) {
  for (const char character : name) {
    const bool is_capital = character <= 'Z';
    if (is_capital && !key.starts_with('_')) return false;
    if (is_capital) key.remove_prefix(1);
    if (!key.starts_with(static_cast<char>(character | 0x20))) return false;
    key.remove_prefix(1);
  }
  return key.empty();
}

const Field* find_field(Type parent, std::string_view key) {
  for (const Field& field : kFields) {
    if (field.parent == parent && field.name == key) return &field;
  }
  for (const Field& field : kFields) {
    if (field.parent == parent && matches_original_name(field.name, key)) return &field;
  }
  return nullptr;
}

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end()) return number;
  if constexpr (std::is_integral_v<Number>) {  // The JSON mapping also allows 1e3 and 1.0.
    const std::optional<double> real = parse_number<double>(text);
    if (real && *real == std::trunc(*real) && *real >= static_cast<double>(std::numeric_limits<Number>::min()) &&
        *real < static_cast<double>(std::numeric_limits<Number>::max())) {
      return static_cast<Number>(*real);
    }
  }
  return std::nullopt;
}

// Accepts the URL-safe alphabet and missing padding too, as the JSON mapping requires.
std::optional<std::string> parse_base64(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.append((4 - text.size() % 4) % 4, '=');
  Result<std::string> bytes = decode_base64(text);
  return bytes ? std::optional(std::move(*bytes)) : std::nullopt;
}

std::optional<std::string> parse_hex(std::string_view text) {
  if (text.size() % 2 != 0 || text.find_first_not_of("0123456789abcdefABCDEF") != std::string_view::npos) return {};
  return boost::algorithm::unhex(std::string(text));
}

// A Boost.JSON handler. It gets numbers as text, because Boost 1.81 does not round them correctly.
class Transcoder {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  Result<TranscodedRequest> take_result() {
    if (error_) return *error_;
    return std::move(result_);
  }

  bool on_object_begin(const auto&...) { return begin_container(/*is_array=*/false); }
  bool on_array_begin(const auto&...) { return begin_container(/*is_array=*/true); }
  bool on_object_end(const auto&...) { return end_container(); }
  bool on_array_end(const auto&...) { return end_container(); }
  bool on_key_part(std::string_view part, const auto&...) { return add_part(part); }
  bool on_string_part(std::string_view part, const auto&...) { return add_part(part); }
  bool on_number_part(std::string_view part, const auto&...) { return add_part(part); }
  bool on_key(std::string_view part, const auto&...) {
    const std::string_view key = finish_text(part);
    if (ignored_depth_ == 0) frames_.back().field = find_field(frames_.back().type, key);
    return true;
  }
  bool on_string(std::string_view part, const auto&...) { return add_scalar(Token::kString, finish_text(part)); }
  bool on_int64(auto, std::string_view part, const auto&...) { return add_scalar(Token::kNumber, finish_text(part)); }
  bool on_uint64(auto, std::string_view part, const auto&...) { return add_scalar(Token::kNumber, finish_text(part)); }
  bool on_double(auto, std::string_view part, const auto&...) { return add_scalar(Token::kNumber, finish_text(part)); }
  bool on_bool(bool value, const auto&...) { return add_scalar(Token::kBool, value ? "true" : "false"); }
  bool on_null(const auto&...) { return add_scalar(Token::kNull, "null"); }
  static bool on_document_begin(const auto&...) { return true; }
  static bool on_document_end(const auto&...) { return true; }
  static bool on_comment_part(std::string_view, const auto&...) { return true; }
  static bool on_comment(std::string_view, const auto&...) { return true; }

 private:
  enum class Token { kString, kNumber, kBool, kNull };

  // A message whose object is open.
  struct Frame {
    Type type;
    size_t start_offset = 0;       // Of its tag.
    const Field* field = nullptr;  // That of the last key, unless it is unknown.
    bool is_in_array = false;      // The array of `field` is open.
  };

  bool add_part(std::string_view part) {
    parts_ += part;
    return true;
  }

  std::string_view finish_text(std::string_view last_part) {
    if (parts_.empty()) return last_part;
    text_ = std::exchange(parts_, {}).append(last_part);
    return text_;
  }

  bool begin_container(bool is_array) {
    if (frames_.empty() && !is_array && ignored_depth_ == 0) {
      frames_.push_back({Type::kRequest});
    } else if (!is_value_selected()) {
      ++ignored_depth_;
    } else if (Frame& frame = frames_.back(); is_array && expects_array()) {
      frame.is_in_array = true;
    } else if (!is_array && !expects_array() && frame.field->type < Type::kString) {
      const Field& field = *frame.field;
      frames_.push_back({field.type, result_.message.size()});
      result_.message +=
          static_cast<char>(protozero::tag_and_type(field.number, protozero::pbf_wire_type::length_delimited));
      result_.message.append(kLengthBytes, '\0');
    } else {
      reject_value(is_array ? "[...]" : "{...}");
      ++ignored_depth_;
    }
    return true;
  }

  bool end_container() {
    if (ignored_depth_ > 0) {
      --ignored_depth_;
      return true;
    }
    if (std::exchange(frames_.back().is_in_array, false)) return true;
    const Frame frame = frames_.back();
    frames_.pop_back();
    if (frame.type == Type::kLogRecord && std::exchange(is_record_invalid_, false)) {
      result_.message.resize(frame.start_offset);
    } else if (frame.type != Type::kRequest) {
      size_t length = result_.message.size() - frame.start_offset - 1 - kLengthBytes;
      for (size_t index = 1; index <= kLengthBytes; ++index, length >>= 7) {
        result_.message[frame.start_offset + index] =
            static_cast<char>((length & 0x7f) | (index < kLengthBytes ? 0x80 : 0));
      }
      STORYLOG_CHECK(length == 0);
    }
    return true;
  }

  bool is_value_selected() const { return ignored_depth_ == 0 && !frames_.empty() && frames_.back().field != nullptr; }
  bool expects_array() const { return frames_.back().field->is_repeated && !frames_.back().is_in_array; }

  bool add_scalar(Token token, std::string_view text) {
    if (!is_value_selected() || (token == Token::kNull && !frames_.back().is_in_array)) return true;
    if (!write_scalar(*frames_.back().field, token, text)) reject_value(text);
    return true;
  }

  bool write_scalar(const Field& field, Token token, std::string_view text) {
    protozero::pbf_writer writer(result_.message);
    const auto write_value = [&](auto function, const auto& value) {
      if (value) (writer.*function)(field.number, *value);
      return value.has_value();
    };
    const auto write_bytes = [&](const auto& bytes) {
      if (bytes && token == Token::kString) writer.add_bytes(field.number, bytes->data(), bytes->size());
      return bytes && token == Token::kString;
    };
    switch (field.type) {
      case Type::kString:
        return write_bytes(std::optional(text));
      case Type::kHexBytes:
        return write_bytes(parse_hex(text));
      case Type::kBase64Bytes:
        return write_bytes(parse_base64(std::string(text)));
      case Type::kBool:
        writer.add_bool(field.number, text == "true");
        return token == Token::kBool;
      case Type::kSeverity:  // The specification forbids the names of enum values, which are ignored.
        return text.starts_with("SEVERITY_NUMBER_") ||
               write_value(&protozero::pbf_writer::add_int32, parse_number<int32_t>(text));
      case Type::kInt64:
        return write_value(&protozero::pbf_writer::add_int64, parse_number<int64_t>(text));
      case Type::kFixed64:
        return write_value(&protozero::pbf_writer::add_fixed64, parse_number<uint64_t>(text));
      case Type::kDouble:
        return write_value(&protozero::pbf_writer::add_double, parse_number<double>(text));
      default:
        return false;
    }
  }

  void reject_value(std::string_view text) {
    const Frame& frame = frames_.back();
    const bool is_in_record = std::ranges::find(frames_, Type::kLogRecord, &Frame::type) != frames_.end();
    const bool is_record = frame.is_in_array && frame.field->type == Type::kLogRecord;
    if (is_record || (is_in_record && !std::exchange(is_record_invalid_, true))) ++result_.omitted_record_count;
    std::optional<Error>& error = is_record || is_in_record ? result_.first_record_error : error_;
    if (error) return;
    error = make_error(ErrorCode::kInvalidArgument, "field {:?} cannot have the value {:?}", frame.field->name,
                       text.substr(0, kMaxNameBytes));
  }

  TranscodedRequest result_;
  std::optional<Error> error_;
  std::vector<Frame> frames_;
  size_t ignored_depth_ = 0;  // The number of open containers within an unknown or invalid value.
  bool is_record_invalid_ = false;
  std::string parts_;
  std::string text_;
};

// Returns an error for invalid syntax only.
Result<void> parse_request(std::string_view text, Result<TranscodedRequest>& request) {
  // The decoder of records replaces invalid UTF-8.
  boost::json::basic_parser<Transcoder> parser({.max_depth = kMaxNestingDepth, .allow_invalid_utf8 = true});
  boost::json::error_code error;
  const size_t size_bytes = parser.write_some(false, text.data(), text.size(), error);
  if (!error && size_bytes < text.size()) error = boost::json::error::extra_data;
  if (error) return make_error(ErrorCode::kInvalidArgument, "invalid JSON at byte {}: {}", size_bytes, error.message());
  request = parser.handler().take_result();
  return {};
}

}  // namespace

Result<TranscodedRequest> transcode_json_request(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text = remove_byte_order_mark(text);
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhitespace)));
  Result<TranscodedRequest> request = TranscodedRequest();
  if (text.empty()) return request;
  if (!text.starts_with('{')) return Error{ErrorCode::kInvalidArgument, "the body is not a JSON object"};
  const Result<void> parsed = parse_request(text, request);
  if (parsed) return request;
  const std::string normalized_text = normalize_json(text);
  if (text.find_first_not_of(kWhitespace) != std::string_view::npos || !parse_request(normalized_text, request))
    return parsed.error();
  return request;
}

}  // namespace storylog::http::otlp
