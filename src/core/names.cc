#include "core/names.h"

#include <utf8.h>

#include <algorithm>
#include <array>

#include "core/bytes.h"
#include "core/format.h"
#include "core/repeat_byte.h"
#include "storylog/event.h"

namespace storylog {

bool is_valid_utf8(std::string_view text) {
  constexpr size_t kBlockBytes = 4 * sizeof(uint64_t);
  while (text.size() >= kBlockBytes) {
    const auto words = load_value<std::array<uint64_t, 4>>(text.data());
    size_t size_bytes = kBlockBytes;
    if (((words[0] | words[1] | words[2] | words[3]) & repeat_byte(0x80)) != 0) {
      // The block ends before a byte that starts a character.
      while (size_bytes < text.size() && (text[size_bytes] & 0xc0) == 0x80) ++size_bytes;
      if (!utf8::is_valid(text.begin(), text.begin() + size_bytes)) return false;
    }
    text.remove_prefix(size_bytes);
  }
  const auto is_ascii = [](uint8_t byte) { return byte < 0x80; };
  return utf8::is_valid(std::ranges::find_if_not(text, is_ascii), text.end());
}

Result<void> validate_text_field(std::string_view field_name, std::string_view value) {
  if (value.size() > kMaxNameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes; the limit is {}", field_name, value.size(),
                      kMaxNameBytes);
  }
  if (!is_valid_utf8(value)) return make_error(ErrorCode::kInvalidArgument, "{} is not valid UTF-8", field_name);
  return {};
}

Result<void> validate_name(std::string_view field_name, std::string_view name) {
  if (name.empty()) return make_error(ErrorCode::kInvalidArgument, "{} is empty", field_name);
  if (auto valid = validate_text_field(field_name, name); !valid) return valid;
  for (const auto* iterator = name.begin(); iterator != name.end();) {
    const uint32_t code_point = utf8::unchecked::next(iterator);
    if (code_point == '/') return make_error(ErrorCode::kInvalidArgument, "{} {:?} contains '/'", field_name, name);
    if (code_point < 0x20 || (code_point >= 0x7f && code_point <= 0x9f)) {
      return make_error(ErrorCode::kInvalidArgument, "{} {:?} contains the control character U+{:04X}", field_name,
                        name, code_point);
    }
  }
  return {};
}

Result<void> validate_story_path(std::string_view story_path) {
  const std::string_view chronicle = get_chronicle_name(story_path);
  if (auto valid = validate_name("chronicle name", chronicle); !valid) return valid;
  if (chronicle.size() == story_path.size()) {
    return make_error(ErrorCode::kInvalidArgument, "story {:?} does not have the form CHRONICLE/STORY", story_path);
  }
  return validate_name("story name", story_path.substr(chronicle.size() + 1));
}

}  // namespace storylog
