// Plans changes of a story's shards. The planned shards have no ids until assign_shard_ids is called.
#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/balancer/load_model.h"
#include "runtime/runtime.h"
#include "schema/protocol/story.h"

namespace storylog {

inline uint64_t get_hash_count(HashRange range) { return uint64_t{range.last} - range.first + 1; }

// Returns the successors of `source`, one in each of `partitions`, of which there are between 1 and the number of its
// hashes. They get equal hash ranges, except that the id owner's shrinks as the number of its siblings grows.
std::vector<ShardDescriptor> divide_shard(const ShardDescriptor& source, const std::vector<PartitionId>& partitions);

// Returns the `count` shards of a new story.
std::vector<ShardDescriptor> place_shards(size_t count, LoadModel& model);

// Returns the next handoffs, which can run concurrently, on the way from `shards` to `target_count` shards. Splitting
// takes one such step. Merging takes two, since the shards must first move to one partition. The id owner, which is the
// shard with hash 0, stays in its partition.
std::vector<HandoffIntent> plan_resharding(const std::vector<ShardDescriptor>& shards, size_t target_count,
                                           LoadModel& model);

// Replaces the sources of `handoff` by its successors.
void apply_handoff(std::vector<ShardDescriptor>& shards, const HandoffIntent& handoff);

void assign_shard_ids(std::vector<ShardDescriptor>& shards, Runtime& runtime);

}  // namespace storylog
