// Completes the descriptors of planned shards.
#pragma once

#include <vector>

#include "runtime/runtime.h"
#include "schema/protocol/story.h"

namespace storylog {

// Both assign new shard ids, and decide ShardDescriptor::routes_by_writer.
void initialize_first_shards(std::vector<ShardDescriptor>& shards, Runtime& runtime);
void initialize_successors(HandoffIntent& handoff, Runtime& runtime);

}  // namespace storylog
