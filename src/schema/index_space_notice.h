#pragma once

#include <cstdint>
#include <string>

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"

namespace storylog {

// A member repeats it to the partition's leader while over half of its index memory is used. See IndexGrowthLimiter.
struct IndexSpaceNotice {
  static constexpr MethodId kMethod = 350;

  PartitionId partition;
  std::string node_name;
  uint64_t free_bytes = 0;      // The partition's part of the member's free index memory.
  uint64_t reserved_bytes = 0;  // Its part of the memory that is reserved for small holders.

  STORYLOG_FIELDS((1, partition), (2, node_name), (3, free_bytes), (4, reserved_bytes))
};

}  // namespace storylog
