#pragma once

#include <cstdint>

namespace storylog {

// The two parts of node.disk_reserve_bytes.
struct DiskReserve {
  uint64_t used_bytes = 0;  // Zero unless the disk is nearly full.
  uint64_t free_bytes = 0;
};

}  // namespace storylog
