// Finds the chronicles and stories that hold too much of a keeper's memory or disk. See core/resource_share.h.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "core/units.h"
#include "keeper/state/partition_state.h"

namespace storylog::keeper {

enum class Resource : uint8_t { kIndexMemory, kDisk };

struct ResourceUsage {
  Resource resource = Resource::kIndexMemory;
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
  // A smaller holder is not the cause of a shortage. The keeper then leaves its partitions instead.
  uint64_t min_refused_bytes = 0;
};

// Returns the last part of a resource, which only small holders may use.
constexpr uint64_t compute_small_holder_reserve(uint64_t limit_bytes) { return limit_bytes / 16; }

// Returns why each is refused, by its name or path. Takes constant time while more is free than used.
std::map<std::string, std::string> find_excess_holders(const ResourceUsage& usage,
                                                       std::span<const PartitionState* const> partitions,
                                                       std::string_view keeper_name);

}  // namespace storylog::keeper
