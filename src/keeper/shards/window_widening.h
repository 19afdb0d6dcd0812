// Widens the narrow acceptance window of a shard on its leader.
#pragma once

#include "keeper/partition_context.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Logs the change in the next entry. `shard` must be open. Returns false if its window was not narrow.
bool widen_shard_window(const PartitionContext& partition, Proposer& proposer, ShardId shard);

// Like widen_shard_window, and has a coordinator widen the story's other shards. If that fails, each of them is widened
// by its own first supplied timestamp.
void widen_story_window(const PartitionContext& partition, Proposer& proposer, ShardId shard);

}  // namespace storylog::keeper
