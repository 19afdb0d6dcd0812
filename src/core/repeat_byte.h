#pragma once

#include <cstdint>

namespace storylog {

// Returns a word with `byte` in each of its bytes, for code that processes eight characters at once.
constexpr uint64_t repeat_byte(uint8_t byte) { return byte * uint64_t{0x0101010101010101}; }

}  // namespace storylog
