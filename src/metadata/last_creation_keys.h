// Keys whose revision is that of the last creation of a story in one chronicle. Their values are empty.
#pragma once

#include <string>
#include <string_view>

namespace storylog {

constexpr std::string_view kLastCreationPrefix = "last_creation/";

inline std::string make_last_creation_key(std::string_view chronicle) {
  return std::string(kLastCreationPrefix).append(chronicle);
}

}  // namespace storylog
