#pragma once

#include <cstdint>

namespace storylog {

// The state of a keeper's disk space or index memory, whichever is scarcer.
enum class ResourceLevel : uint8_t {
  kNormal = 0,
  kLow = 1,        // Near the limit, so the keeper does not displace an exhausted one.
  kExhausted = 2,  // The keeper leaves each partition that a keeper at kNormal can lead without it.
};

}  // namespace storylog
