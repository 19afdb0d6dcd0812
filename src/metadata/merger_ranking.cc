#include "metadata/merger_ranking.h"

#include <algorithm>
#include <tuple>

#include "core/hash.h"

namespace storylog {

std::vector<NodeEndpoint> rank_mergers(StoryId story, const std::vector<NodeStatus>& mergers, size_t max_count) {
  std::vector<std::tuple<NodeState, uint64_t, size_t>> ranks;
  for (size_t index = 0; index < mergers.size(); ++index) {
    const NodeStatus& merger = mergers[index];
    if (merger.is_live) ranks.emplace_back(merger.state, compute_hash64(merger.node.name, story.value), index);
  }
  std::ranges::sort(ranks);
  ranks.resize(std::min(ranks.size(), max_count));
  std::vector<NodeEndpoint> endpoints;
  endpoints.reserve(ranks.size());
  for (const auto& [state, hash, index] : ranks) {
    endpoints.push_back({mergers[index].node.name, mergers[index].node.address});
  }
  return endpoints;
}

std::vector<NodeEndpoint> select_mergers(StoryId story, const std::vector<NodeStatus>& mergers) {
  constexpr size_t kMergerCount = 4;
  std::vector<NodeEndpoint> live_mergers = rank_mergers(story, mergers, kMergerCount);
  if (!live_mergers.empty()) return live_mergers;
  // The client may reach mergers that no coordinator does.
  std::vector<NodeStatus> all_mergers = mergers;
  for (NodeStatus& merger : all_mergers) merger.is_live = true;
  return rank_mergers(story, all_mergers, kMergerCount);
}

}  // namespace storylog
