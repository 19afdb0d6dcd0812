// Recognizes storylog's own keys in a listing. Objects that other tools have left are neither read nor deleted.
#pragma once

#include <algorithm>
#include <string_view>

namespace storylog {

// An interrupted put of KEY may leave the object KEY.NONCE.tmp.
constexpr std::string_view kTemporaryKeySuffix = ".tmp";

// Returns the key whose put has left the temporary object `key`, or else `key`.
inline std::string_view get_final_key(std::string_view key) {
  if (!key.ends_with(kTemporaryKeySuffix)) return key;
  return key.substr(0, key.substr(0, key.size() - kTemporaryKeySuffix.size()).rfind('.'));
}

// In `pattern`, '#' matches a lowercase hexadecimal digit.
inline bool matches_key_pattern(std::string_view key, std::string_view pattern) {
  return std::ranges::equal(key, pattern, [](char character, char expected) {
    if (expected != '#') return character == expected;
    return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
  });
}

}  // namespace storylog
