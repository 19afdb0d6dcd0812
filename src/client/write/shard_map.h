#pragma once

#include <vector>

#include "schema/protocol/story.h"

namespace storylog::client {

// Maps routing hashes to the shards that were open in a writer's latest information.
class ShardMap {
 public:
  // Requires that `shards` cover the hash space.
  explicit ShardMap(const std::vector<ShardDescriptor>& shards);

  // The references are valid until the map changes.
  const ShardDescriptor& find_shard(RoutingHash hash) const;
  // Returns the shard to which the writer with `writer_hash` sends `operation_id`.
  const ShardDescriptor& route_event(std::string_view operation_id, RoutingHash writer_hash) const;
  // Returns null if `shard` is not mapped.
  const ShardDescriptor* find_descriptor(ShardId shard) const;
  bool has_one_shard() const { return entries_.size() == 1; }

  // Maps the hashes of `ended_shard` to `successors`, which must cover them. Other hashes keep their shards, even
  // if a merged successor covers them too.
  void replace_shard(ShardId ended_shard, std::vector<ShardDescriptor> successors);

 private:
  struct Entry {
    HashRange hash_range;
    ShardDescriptor shard;
  };

  std::vector<Entry> entries_;  // Sorted by hash range.
  // Any entry has the flag. One that lacks it then has ended, or is a later join of the whole hash range.
  bool routes_by_writer_ = false;
};

}  // namespace storylog::client
