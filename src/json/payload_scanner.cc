#include "json/payload_scanner.h"

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cstdint>

#include "core/bytes.h"
#include "core/names.h"
#include "json/json.h"
#include "json/json_normalizer.h"

namespace storylog {
namespace {

constexpr int kMaxRecursionDepth = 512;  // Deeper members have no path, since each level adds a dot.
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::array<std::string_view, 6> kLiterals = {"true", "false", "null", "NaN", "Infinity", "-Infinity"};

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Returns the first character for which `is_delimiter` is true, or `end`. It must accept a byte and a vector of them.
[[gnu::always_inline]] inline const char* find_delimiter(const char* cursor, const char* end,
                                                         const auto& is_delimiter) {
#if defined(__SSE2__)
  using Vector [[gnu::vector_size(16)]] = int8_t;
  for (; end - cursor >= 16; cursor += 16) {
    const unsigned marks = _mm_movemask_epi8(std::bit_cast<__m128i>(is_delimiter(load_value<Vector>(cursor))));
    if (marks != 0) return cursor + std::countr_zero(marks);
  }
#endif
  while (cursor < end && !is_delimiter(static_cast<int8_t>(*cursor))) ++cursor;
  return cursor;
}

// Returns the first quote, backslash, control character or non-ASCII byte, or `end`.
[[gnu::always_inline]] inline const char* skip_plain_characters(const char* cursor, const char* end) {
  return find_delimiter(cursor, end, [](auto bytes) { return (bytes == '"') | (bytes == '\\') | (bytes < ' '); });
}

// Validates one payload, and reports its members to a Handler, which has these functions:
//   bool enter_object(path, source_name): returns whether to report the members of the object.
//   void leave_object(): follows those members.
//   void visit_value(path, source_name, text, is_number): gets any other member.
// Each scan function takes the start of its token and returns the end, or null if the token is malformed.
template <typename Handler>
class Scanner {
 public:
  Scanner(std::string_view payload, Handler& handler) : payload_(payload), end_(payload.end()), handler_(handler) {}

  bool scan_payload() {
    const char* cursor = skip_whitespace(payload_.begin() + (payload_.starts_with(kByteOrderMark) ? 3 : 0));
    if (peek(cursor) != '{') return false;
    cursor = scan_object<true>(cursor, 0, 1);
    return cursor != nullptr && skip_whitespace(cursor) == end_ && (is_ascii_ || is_valid_utf8(payload_));
  }

 private:
  char peek(const char* cursor) const { return cursor < end_ ? *cursor : '\0'; }

  const char* skip_whitespace(const char* cursor) const {
    while (cursor < end_ && *cursor <= ' ' && (*cursor == ' ' || *cursor == '\n' || *cursor == '\r' || *cursor == '\t'))
      ++cursor;
    return cursor;
  }

  const char* skip_digits(const char* cursor) const {
    const char* digits_end = find_delimiter(cursor, end_, [](auto bytes) { return (bytes < '0') | (bytes > '9'); });
    return digits_end != cursor ? digits_end : nullptr;
  }

  [[gnu::always_inline]] const char* scan_string(const char* cursor) {
    cursor = skip_plain_characters(cursor + 1, end_);
    return peek(cursor) == '"' ? cursor + 1 : scan_string_remainder(cursor);
  }

  const char* scan_string_remainder(const char* cursor) {
    for (; peek(cursor) != '"'; cursor = skip_plain_characters(cursor, end_)) {
      if (static_cast<int8_t>(peek(cursor)) < 0) {
        is_ascii_ = false;
        while (static_cast<int8_t>(peek(++cursor)) < 0) continue;
      } else if (peek(cursor) != '\\') {
        return nullptr;
      } else if (std::string_view("\"\\/bfnrt").find(peek(cursor + 1)) != std::string_view::npos) {
        has_escape_ = true;
        cursor += 2;
      } else {
        constexpr std::string_view kHexadecimalDigits = "0123456789abcdefABCDEF";
        if (end_ - cursor < 6 || cursor[1] != 'u' ||
            std::string_view(cursor + 2, 4).find_first_not_of(kHexadecimalDigits) != std::string_view::npos)
          return nullptr;
        has_escape_ = true;
        cursor += 6;
      }
    }
    return cursor + 1;
  }

  [[gnu::always_inline]] const char* scan_number(const char* cursor) const {
    if (peek(cursor) == '-') ++cursor;
    cursor = peek(cursor) == '0' ? cursor + 1 : skip_digits(cursor);
    if (cursor != nullptr && peek(cursor) == '.') cursor = skip_digits(cursor + 1);
    if (cursor == nullptr || (peek(cursor) != 'e' && peek(cursor) != 'E')) return cursor;
    ++cursor;
    return skip_digits(peek(cursor) == '+' || peek(cursor) == '-' ? cursor + 1 : cursor);
  }

  const char* scan_literal(const char* cursor) const {
    for (const std::string_view literal : kLiterals) {
      if (std::string_view(cursor, end_).starts_with(literal)) return cursor + literal.size();
    }
    return nullptr;
  }

  [[gnu::always_inline]] const char* scan_value(const char* cursor, int depth) {
    const char first = peek(cursor);
    if (first == '"') return scan_string(cursor);
    if (first == '{') return scan_object<false>(cursor, 0, depth + 1);
    if (first == '[') return scan_array(cursor, depth + 1);
    const char* number_end = scan_number(cursor);
    return number_end != nullptr ? number_end : scan_literal(cursor);
  }

  // Returns the start of the member's value.
  const char* scan_name(const char* cursor) {
    cursor = peek(cursor) == '"' ? scan_string(cursor) : nullptr;
    if (cursor == nullptr || peek(cursor = skip_whitespace(cursor)) != ':') return nullptr;
    return skip_whitespace(cursor + 1);
  }

  // Scans an array or object of any depth without recursion.
  [[gnu::noinline]] const char* scan_nested_value(const char* cursor) {  // NOLINT(misc-no-recursion)
    std::string closers;
    while (cursor != nullptr) {
      const bool is_opener = peek(cursor) == '{' || peek(cursor) == '[';
      if (is_opener) closers += peek(cursor) == '{' ? '}' : ']';
      cursor = is_opener ? cursor + 1 : scan_value(cursor, 0);
      if (cursor == nullptr) break;
      bool needs_comma = !is_opener;
      for (; peek(cursor = skip_whitespace(cursor)) == closers.back(); needs_comma = true) {
        closers.pop_back();
        ++cursor;
        if (closers.empty()) return cursor;
      }
      if (needs_comma) cursor = peek(cursor) == ',' ? skip_whitespace(cursor + 1) : nullptr;
      if (cursor != nullptr && closers.back() == '}') cursor = scan_name(cursor);
    }
    return nullptr;
  }

  const char* scan_array(const char* cursor, int depth) {  // NOLINT(misc-no-recursion)
    if (depth > kMaxRecursionDepth) return scan_nested_value(cursor);
    cursor = skip_whitespace(cursor + 1);
    if (peek(cursor) == ']') return cursor + 1;
    while ((cursor = scan_value(cursor, depth)) != nullptr) {
      cursor = skip_whitespace(cursor);
      if (peek(cursor) != ',') return peek(cursor) == ']' ? cursor + 1 : nullptr;
      cursor = skip_whitespace(cursor + 1);
    }
    return nullptr;
  }

  template <bool kReportsMembers>
  const char* scan_object(const char* cursor, size_t prefix_size, int depth) {  // NOLINT(misc-no-recursion)
    if (depth > kMaxRecursionDepth) return scan_nested_value(cursor);
    cursor = skip_whitespace(cursor + 1);
    if (peek(cursor) == '}') return cursor + 1;
    while (peek(cursor) == '"') {
      has_escape_ = false;
      const char* name_end = scan_string(cursor);
      if (name_end == nullptr) return nullptr;
      const std::string_view source_name(cursor, name_end);
      cursor = skip_whitespace(name_end);
      if (peek(cursor) != ':') return nullptr;
      cursor = skip_whitespace(cursor + 1);
      cursor = kReportsMembers ? scan_member(source_name, cursor, prefix_size, depth) : scan_value(cursor, depth);
      if (cursor == nullptr) return nullptr;
      cursor = skip_whitespace(cursor);
      if (peek(cursor) != ',') return peek(cursor) == '}' ? cursor + 1 : nullptr;
      cursor = skip_whitespace(cursor + 1);
    }
    return nullptr;
  }

  [[gnu::always_inline]] const char* scan_member(std::string_view source_name, const char* value, size_t prefix_size,
                                                 int depth) {
    const MemberPath path{{prefix_.data(), prefix_size},
                          has_escape_ ? decode_name(source_name) : source_name.substr(1, source_name.size() - 2)};
    if (path.get_size() > kMaxMemberPathBytes) return scan_value(value, depth);
    if (peek(value) == '{' && handler_.enter_object(path, source_name)) {
      *std::ranges::copy(path.name, prefix_.data() + prefix_size).out = '.';
      const char* object_end = scan_object<true>(value, path.get_size() + 1, depth + 1);
      handler_.leave_object();
      return object_end;
    }
    const char* value_end = scan_value(value, depth);
    if (value_end == nullptr) return nullptr;
    // A tab after a string such as "NaN" marks it as a number.
    const bool has_mark = *value == '"' && peek(value_end) == '\t';
    handler_.visit_value(path, source_name, {value, value_end + (has_mark ? 1 : 0)}, is_digit(value_end[-1]));
    return value_end;
  }

  [[gnu::noinline]] std::string_view decode_name(std::string_view source_name) {
    json::error_code error;
    const json::value name = json::parse(normalize_json(source_name), error);
    decoded_name_ = error ? std::string_view() : std::string_view(name.get_string());  // The error is invalid UTF-8.
    return decoded_name_;
  }

  const std::string_view payload_;
  const char* const end_;
  Handler& handler_;
  bool is_ascii_ = true;
  bool has_escape_ = false;  // In a string since the start of the last name.
  std::string decoded_name_;
  std::array<char, kMaxMemberPathBytes + 1> prefix_;
};

struct NumberHandler {
  NumberVisitor& visitor;

  static bool enter_object(const MemberPath& /*path*/, std::string_view /*source_name*/) { return true; }
  static void leave_object() {}
  void visit_value(const MemberPath& path, std::string_view /*source_name*/, std::string_view text, bool is_number) {
    if (is_number) return visitor.visit_number(path, text);
    if (text.back() == '\t') text = text.substr(1, text.size() - 3);
    if (text == "NaN" || text == "Infinity" || text == "-Infinity") visitor.visit_non_finite_number(path);
  }
};

class ReductionHandler {
 public:
  ReductionHandler(std::string& output, const std::vector<std::string>& paths) : output_(output), paths_(paths) {}

  bool enter_object(const MemberPath& path, std::string_view source_name) {
    const size_t size = path.get_size();
    const bool has_selected_member = std::ranges::any_of(paths_, [&](std::string_view selected) {
      return selected.size() > size && selected[size] == '.' && path == selected.substr(0, size);
    });
    if (!has_selected_member || is_selected(path)) return false;
    member_offsets_[depth_++] = output_.size();
    append_name(source_name);
    output_ += '{';
    return true;
  }

  void leave_object() {
    const size_t member_offset = member_offsets_[--depth_];
    output_.back() == '{' ? output_.resize(member_offset) : output_.push_back('}');
  }

  void visit_value(const MemberPath& path, std::string_view source_name, std::string_view text, bool /*is_number*/) {
    if (!is_selected(path)) return;
    append_name(source_name);
    output_ += text;
  }

 private:
  bool is_selected(const MemberPath& path) const {
    return std::ranges::any_of(paths_, [&](std::string_view selected) { return path == selected; });
  }

  void append_name(std::string_view source_name) {
    if (output_.back() != '{') output_ += ',';
    (output_ += source_name) += ':';
  }

  std::string& output_;
  const std::vector<std::string>& paths_;
  std::array<size_t, kMaxMemberPathBytes + 1> member_offsets_;  // Of the open objects. Each adds a dot to the path.
  size_t depth_ = 0;
};

// Returns whether a number that double cannot represent is too small rather than too large.
bool is_underflow(std::string_view text) {
  const size_t exponent_index = std::min(text.find_first_of("eE"), text.size());
  const std::string_view digits = text.substr(0, exponent_index);
  const auto leading_exponent = static_cast<int64_t>(std::min(digits.find('.'), digits.size())) -
                                static_cast<int64_t>(digits.find_first_of("123456789"));
  std::string_view exponent_text = text.substr(std::min(exponent_index + 1, text.size()));
  if (exponent_text.starts_with('+')) exponent_text.remove_prefix(1);
  int32_t exponent = 0;
  if (std::from_chars(exponent_text.begin(), exponent_text.end(), exponent).ec == std::errc::result_out_of_range)
    return exponent_text.starts_with('-');
  return leading_exponent + exponent < 0;
}

}  // namespace

bool scan_payload_numbers(std::string_view payload, NumberVisitor& visitor) {
  NumberHandler handler{visitor};
  return Scanner(payload, handler).scan_payload();
}

std::optional<double> convert_json_number(std::string_view text) {
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc() && !is_underflow(text)) return std::nullopt;
  return value + 0.0;
}

void append_reduced_payload(std::string& output, std::string_view payload, const std::vector<std::string>& paths) {
  output += '{';
  const size_t members_offset = output.size();
  ReductionHandler handler(output, paths);
  if (!Scanner(payload, handler).scan_payload()) output.resize(members_offset);
  output += '}';
}

}  // namespace storylog
