#include "json/json_string.h"

#include <array>
#include <bit>

#include "core/bytes.h"
#include "core/names.h"
#include "core/repeat_byte.h"
#include "core/units.h"

namespace storylog {
namespace {

using CharacterTable = std::array<char, 256>;

constexpr CharacterTable make_table(std::string_view keys, std::string_view values) {
  CharacterTable table{};
  for (size_t index = 0; index < keys.size(); ++index) table[keys[index]] = values[index];
  return table;
}

constexpr CharacterTable kEscapeLetters = make_table("\"\\\b\f\n\r\t", "\"\\bfnrt");
constexpr CharacterTable kEscapedCharacters = make_table("\"\\bfnrt/", "\"\\\b\f\n\r\t/");

// Sets the high bit of the first byte of `word` that is below `limit`, and possibly of later bytes.
uint64_t mark_bytes_below(uint64_t word, uint8_t limit) {
  return (word - repeat_byte(limit)) & ~word & repeat_byte(0x80);
}

// Moves the characters before the first quote, backslash or control character from `text` to `output`, which must have
// space for all of `text`. Returns the new end of the output.
char* move_plain_characters(std::string_view& text, char* output) {
  while (text.size() >= sizeof(uint64_t)) {
    const auto word = load_value<uint64_t>(text.data());
    std::memcpy(output, &word, sizeof word);
    const uint64_t marks = mark_bytes_below(word, ' ') | mark_bytes_below(word ^ repeat_byte('"'), 1) |
                           mark_bytes_below(word ^ repeat_byte('\\'), 1);
    if (marks != 0) {
      const int plain_count = std::countr_zero(marks) / 8;
      text.remove_prefix(plain_count);
      return output + plain_count;
    }
    text.remove_prefix(sizeof word);
    output += sizeof word;
  }
  for (; !text.empty() && static_cast<uint8_t>(text[0]) >= ' ' && text[0] != '"' && text[0] != '\\';
       text.remove_prefix(1)) {
    *output++ = text[0];
  }
  return output;
}

[[gnu::flatten]] char* escape_characters(std::string_view text, char* output) {
  for (output = move_plain_characters(text, output); !text.empty(); output = move_plain_characters(text, output)) {
    const auto character = static_cast<uint8_t>(text[0]);
    text.remove_prefix(1);
    *output++ = '\\';
    if (kEscapeLetters[character] != 0) {
      *output++ = kEscapeLetters[character];
    } else {
      constexpr std::string_view kDigits = "0123456789abcdef";
      for (const char digit : {'u', '0', '0', kDigits[character / 16], kDigits[character % 16]}) *output++ = digit;
    }
  }
  return output;
}

}  // namespace

void append_json_string(std::string& output, std::string_view text) {
  constexpr size_t kPieceBytes = 2 * kKiB;
  constexpr size_t kMaxEscapeBytes = 6;
  std::array<char, kPieceBytes * kMaxEscapeBytes> buffer;
  output += '"';
  for (size_t offset = 0; offset < text.size(); offset += kPieceBytes) {
    output.append(buffer.data(), escape_characters(text.substr(offset, kPieceBytes), buffer.data()) - buffer.data());
  }
  output += '"';
}

[[gnu::flatten]] std::optional<size_t> try_decode_json_string(std::string_view text, std::string& content) {
  if (!text.starts_with('"')) return std::nullopt;
  std::array<char, 4 * kKiB> buffer;
  content.clear();
  for (size_t offset = 1; offset < text.size();) {
    std::string_view piece = text.substr(offset, buffer.size());
    char* output = move_plain_characters(piece, buffer.data());
    while (piece.size() >= 2 && piece[0] == '\\' && kEscapedCharacters[static_cast<uint8_t>(piece[1])] != 0) {
      *output = kEscapedCharacters[static_cast<uint8_t>(piece[1])];
      piece.remove_prefix(2);
      output = move_plain_characters(piece, output + 1);
    }
    content.append(buffer.data(), output - buffer.data());
    offset = piece.data() - text.data();
    if (piece.starts_with('"')) return is_valid_utf8(content) ? std::optional(offset + 1) : std::nullopt;
    if (output == buffer.data()) break;
  }
  return std::nullopt;
}

}  // namespace storylog
