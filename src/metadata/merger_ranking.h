#pragma once

#include <vector>

#include "schema/coordinator_messages.h"

namespace storylog {

// Returns up to `max_count` of the live `mergers`, in the order in which `story` prefers them; draining mergers
// come last. This is rendezvous hashing, so a merger that joins or leaves moves only its own share of the stories.
std::vector<NodeEndpoint> rank_mergers(StoryId story, const std::vector<NodeStatus>& mergers, size_t max_count);
// Returns all `mergers` in that order, live or not.
std::vector<const NodeStatus*> sort_mergers(StoryId story, const std::vector<NodeStatus>& mergers);
// Returns whether most of `mergers` are absent, as they are for a coordinator whose zone is cut off.
bool has_live_minority(const std::vector<NodeStatus>& mergers);
// Returns StoryLayout::mergers.
std::vector<NodeEndpoint> select_mergers(StoryId story, const std::vector<NodeStatus>& mergers);

}  // namespace storylog
