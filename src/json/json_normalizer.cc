#include "json/json_normalizer.h"

#include <algorithm>
#include <array>
#include <cstdint>

namespace storylog {
namespace {

constexpr size_t kUnicodeEscapeBytes = 6;
// The second hexadecimal digit of a surrogate, whose first is 'd'.
constexpr std::string_view kLeadSurrogateDigits = "89abAB";
constexpr std::string_view kTrailSurrogateDigits = "cdefCDEF";
constexpr std::array<std::string_view, 3> kNonFiniteNumbers = {"NaN", "Infinity", "-Infinity"};

bool starts_with_surrogate(std::string_view text, std::string_view second_digits) {
  return text.size() >= kUnicodeEscapeBytes && (text.starts_with("\\ud") || text.starts_with("\\uD")) &&
         second_digits.find(text[3]) != std::string_view::npos &&
         text.substr(4, 2).find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
}

}  // namespace

std::string normalize_json(std::string_view& text) {
  std::string output;
  output.reserve(text.size());
  bool is_in_string = false;
  int64_t nesting_depth = 0;
  const auto copy_bytes = [&](size_t size_bytes) {
    output += text.substr(0, size_bytes);
    text.remove_prefix(std::min(size_bytes, text.size()));
  };
  while (!text.empty() && (output.empty() || is_in_string || nesting_depth > 0)) {
    if (!is_in_string) {
      if (text.front() == '{' || text.front() == '[') ++nesting_depth;
      if (text.front() == '}' || text.front() == ']') --nesting_depth;
      const auto* number = std::ranges::find_if(kNonFiniteNumbers, [&](auto name) { return text.starts_with(name); });
      if (number != kNonFiniteNumbers.end()) {
        output += '"';
        copy_bytes(number->size());
        output += "\"\t";
        continue;
      }
    }
    if (text.front() != '\\') {
      if (text.front() == '"') is_in_string = !is_in_string;
      copy_bytes(1);
      continue;
    }
    const bool is_lead = starts_with_surrogate(text, kLeadSurrogateDigits);
    if (is_lead && starts_with_surrogate(text.substr(kUnicodeEscapeBytes), kTrailSurrogateDigits)) {
      copy_bytes(2 * kUnicodeEscapeBytes);
    } else if (is_lead || starts_with_surrogate(text, kTrailSurrogateDigits)) {
      output += "\\ufffd";
      text.remove_prefix(kUnicodeEscapeBytes);
    } else {
      copy_bytes(2);
    }
  }
  return output;
}

}  // namespace storylog
