#pragma once

#include <algorithm>
#include <cstdint>

namespace storylog {

// The two parts of node.disk_reserve_bytes.
struct DiskReserve {
  uint64_t used_bytes = 0;  // Zero unless the disk is nearly full.
  uint64_t free_bytes = 0;

  // Returns whether over an eighth is used, which is more than a short shortage of space takes.
  bool is_low() const { return used_bytes > free_bytes / 7; }
};

inline DiskReserve divide_disk_reserve(uint64_t reserve_bytes, uint64_t available_bytes) {
  const uint64_t free_bytes = std::min(available_bytes, reserve_bytes);
  return {.used_bytes = reserve_bytes - free_bytes, .free_bytes = free_bytes};
}

}  // namespace storylog
