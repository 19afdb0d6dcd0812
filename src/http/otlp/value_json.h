// Converts OTLP's values to plain JSON. The functions throw a std::exception if a message is malformed or too deep.
#pragma once

#include <string>
#include <string_view>

namespace storylog::http::otlp {

// Replaces invalid UTF-8 by U+FFFD.
void append_text_json(std::string& output, std::string_view text);

// Appends an AnyValue. Bytes become a base64 string, an empty value null, and a non-finite number what normalize_json
// makes of it.
void append_value_json(std::string& output, std::string_view any_value, size_t depth = 0);

// Appends a comma unless `output` ends with the start of an object or array.
inline std::string& append_separator(std::string& output) {
  return output.ends_with('{') || output.ends_with('[') ? output : output += ',';
}

}  // namespace storylog::http::otlp
