#include "http/otlp/value_json.h"

#include <fmt/compile.h>
#include <utf8cpp/utf8.h>

#include <cmath>
#include <stdexcept>

#include "core/format.h"
#include "core/names.h"
#include "http/otlp/protobuf_reader.h"
#include "json/base64.h"
#include "json/json_string.h"

namespace storylog::http::otlp {
namespace {

constexpr size_t kMaxNestingDepth = 100;

void append_double_json(std::string& output, double number) {
  if (!std::isfinite(number)) {
    output += std::isnan(number) ? "\"NaN\"\t" : (number > 0 ? "\"Infinity\"\t" : "\"-Infinity\"\t");
    return;
  }
  const size_t start_offset = output.size();
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}"), number);
  if (output.find_first_of(".e", start_offset) == std::string::npos) output += ".0";
}

void append_list_json(std::string& output, std::string_view list, bool has_keys, size_t depth) {
  if (depth > kMaxNestingDepth) throw std::length_error(fmt::format("a value has over {} levels", kMaxNestingDepth));
  output += has_keys ? '{' : '[';
  for_each_value(list, ValueList::kValues, [&](std::string_view element) {
    append_separator(output);
    if (has_keys) {
      append_text_json(output, find_bytes(element, KeyValue::kKey));
      output += ':';
      element = find_bytes(element, KeyValue::kValue);
    }
    append_value_json(output, element, depth);
  });
  output += has_keys ? '}' : ']';
}

}  // namespace

void append_text_json(std::string& output, std::string_view text) {
  if (is_valid_utf8(text)) return append_json_string(output, text);
  append_json_string(output, utf8::replace_invalid(std::string(text)));
}

void append_value_json(std::string& output, std::string_view any_value, size_t depth) {
  const size_t start_offset = output.size();
  for (ProtobufReader reader(any_value); reader.advance_field();) {
    const FieldNumber number = reader.get_number();
    if (number > AnyValue::kBytes) continue;
    output.resize(start_offset);  // The last member of a oneof counts.
    switch (number) {
      case AnyValue::kString:
        append_text_json(output, reader.read_bytes());
        break;
      case AnyValue::kBool:
        output += reader.read_integer() != 0 ? "true" : "false";
        break;
      case AnyValue::kInteger:
        output += fmt::format_int(reader.read_integer()).c_str();
        break;
      case AnyValue::kDouble:
        append_double_json(output, reader.read_double());
        break;
      case AnyValue::kBytes:
        append_json_string(output, encode_base64(reader.read_bytes()));
        break;
      default:
        append_list_json(output, reader.read_bytes(), number == AnyValue::kKeyValueList, depth + 1);
    }
  }
  if (output.size() == start_offset) output += "null";
}

}  // namespace storylog::http::otlp
