#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace storylog {

// Converts a stream that starts with a UTF-16 byte order mark, as Windows programs write it, to UTF-8. Any other
// stream is unchanged. An unpaired surrogate becomes invalid UTF-8, so that its line is refused instead of altered.
class TextTranscoder {
 public:
  // `bytes` may end inside a character. The result is valid until the next call, and may view `bytes`.
  std::string_view convert_bytes(std::string_view bytes);
  // Returns the text of the bytes that are still held. An incomplete UTF-16 character becomes invalid UTF-8.
  std::string_view finish_input();

 private:
  enum class Encoding { kUtf8, kUtf16LittleEndian, kUtf16BigEndian };

  static Encoding detect_encoding(std::string_view prefix);
  void append_code_unit(uint16_t code_unit);

  std::optional<Encoding> encoding_;
  std::string pending_bytes_;
  std::optional<uint16_t> lead_surrogate_;
  std::string output_;
};

}  // namespace storylog
