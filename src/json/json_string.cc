#include "json/json_string.h"

#include <algorithm>
#include <array>
#include <bit>

#include "core/bytes.h"
#include "core/names.h"
#include "core/repeat_byte.h"
#include "core/units.h"

namespace storylog {
namespace {

constexpr size_t kBlockBytes = 64;
constexpr size_t kMaxEscapeBytes = 6;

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

// Returns a bit for each of the kBlockBytes characters that needs an escape. The compiler uses vector instructions.
uint64_t mark_escaped_characters(const char* block) {
  using Vector [[gnu::vector_size(16)]] = uint8_t;
  constexpr Vector kBits = {1, 2, 4, 8, 16, 32, 64, 128, 1, 2, 4, 8, 16, 32, 64, 128};
  uint64_t marks = 0;
  for (size_t offset = 0; offset < kBlockBytes; offset += sizeof(Vector)) {
    const auto bytes = load_value<Vector>(block + offset);
    const Vector bits = std::bit_cast<Vector>((bytes < ' ') | (bytes == '"') | (bytes == '\\')) & kBits;
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(bits);
    // Each product has the sum of a word's bytes in its highest byte.
    marks |= (low * repeat_byte(1) >> 56 | high * repeat_byte(1) >> 56 << 8) << offset;
  }
  return marks;
}

// Writes the escape of `character`, and returns how many bytes longer that is.
size_t write_escape(uint8_t character, char* output) {
  output[0] = '\\';
  output[1] = kEscapeLetters[character];
  if (kEscapeLetters[character] != 0) [[likely]]
    return 1;
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::ranges::copy(std::array{'u', '0', '0', kDigits[character / 16], kDigits[character % 16]}, output + 1);
  return kMaxEscapeBytes - 1;
}

// Escapes the kBlockBytes characters at `block`, and returns the end of the output. It reads and writes up to
// kBlockBytes more. All escapes are located first, so that no step waits for the result of the previous one.
char* escape_block(const char* block, char* output) {
  std::memcpy(output, block, kBlockBytes);
  for (uint64_t marks = mark_escaped_characters(block); marks != 0; marks &= marks - 1) {
    const int index = std::countr_zero(marks);
    output += write_escape(block[index], output + index);
    std::memcpy(output + index + 1, block + index + 1, kBlockBytes);
  }
  return output + kBlockBytes;
}

}  // namespace

[[gnu::flatten]] void append_json_string(std::string& output, std::string_view text) {
  constexpr size_t kPieceBytes = 2 * kKiB;
  std::array<char, kPieceBytes + 2 * kBlockBytes> input;
  std::array<char, kPieceBytes * kMaxEscapeBytes + 2 * kBlockBytes> buffer;
  buffer.front() = '"';
  char* end = buffer.data() + 1;
  for (;; end = buffer.data()) {
    const size_t size_bytes = text.copy(input.data(), kPieceBytes);
    text.remove_prefix(size_bytes);
    std::memset(input.data() + size_bytes, ' ', 2 * kBlockBytes);
    size_t offset = 0;
    for (; offset < size_bytes; offset += kBlockBytes) end = escape_block(input.data() + offset, end);
    end -= offset - size_bytes;
    if (text.empty()) *end++ = '"';
    output.append(buffer.data(), end - buffer.data());
    if (text.empty()) return;
  }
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
