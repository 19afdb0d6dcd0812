#pragma once

#include <vector>

#include "schema/protocol/story.h"

namespace storylog {

// Returns whether the hash ranges of `shards`, in order, divide `range` without a gap or an overlap.
inline bool covers_hash_range(const std::vector<ShardDescriptor>& shards, HashRange range) {
  uint64_t next_hash = range.first;
  for (const ShardDescriptor& shard : shards) {
    if (shard.hash_range.first != next_hash || shard.hash_range.last < next_hash) return false;
    next_hash = uint64_t{shard.hash_range.last} + 1;
  }
  return !shards.empty() && shards.back().hash_range.last == range.last;
}

}  // namespace storylog
