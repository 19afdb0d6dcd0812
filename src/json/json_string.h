// JSON strings. Payloads are mostly JSON themselves, and Boost.JSON handles their many quotes several times slower.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace storylog {

// Appends `text` in quotes, with escapes.
void append_json_string(std::string& output, std::string_view text);

// Decodes the string at the start of `text` into `content`, and returns its encoded size. Returns nothing if the string
// is malformed or has a \u escape, which are left to a complete parser.
std::optional<size_t> try_decode_json_string(std::string_view text, std::string& content);

}  // namespace storylog
