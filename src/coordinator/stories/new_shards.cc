#include "coordinator/stories/new_shards.h"

#include "coordinator/balancer/shard_planner.h"

namespace storylog {

void initialize_first_shards(std::vector<ShardDescriptor>& shards, Runtime& runtime) {
  assign_shard_ids(shards, runtime);
  for (ShardDescriptor& shard : shards) shard.routes_by_writer = shards.size() > 1;
}

void initialize_successors(HandoffIntent& handoff, Runtime& runtime) {
  assign_shard_ids(handoff.successors, runtime);
  // If an earlier release split the story, none of its shards has all ids, so none can become the id owner.
  const ShardDescriptor& source = handoff.sources.front();
  const bool is_first_split = source.hash_range == HashRange() && handoff.successors.size() > 1;
  for (ShardDescriptor& shard : handoff.successors) shard.routes_by_writer = source.routes_by_writer || is_first_split;
}

}  // namespace storylog
