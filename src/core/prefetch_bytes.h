#pragma once

#include <cstddef>
#include <string_view>

namespace storylog {

// Loads `bytes` into the CPU's second-level cache, so that a range of many KiB does not flush the first level.
[[gnu::always_inline]] inline void prefetch_bytes(std::string_view bytes) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) __builtin_prefetch(&bytes[offset], 0, 2);
}

}  // namespace storylog
