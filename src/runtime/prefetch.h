#pragma once

// With thousands of connections, the state of each has left the CPU's caches before its next message. Loading it
// early lets the cache misses overlap with each other and with system calls.

#include <cstddef>
#include <span>

namespace storylog {

using MemoryRange = std::span<const std::byte>;

template <typename T>
MemoryRange get_memory_range(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

inline void prefetch_memory(MemoryRange range) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < range.size(); offset += kCacheLineBytes) __builtin_prefetch(&range[offset]);
  if (!range.empty()) __builtin_prefetch(&range.back());
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_memory(get_memory_range(object));
}

}  // namespace storylog
