#include "metadata/merger_ranking.h"

#include <algorithm>
#include <tuple>

#include "core/hash.h"

namespace storylog {

std::vector<const NodeStatus*> sort_mergers(StoryId story, const std::vector<NodeStatus>& mergers) {
  std::vector<std::tuple<NodeState, uint64_t, const NodeStatus*>> ranks;
  ranks.reserve(mergers.size());
  for (const NodeStatus& merger : mergers)
    ranks.emplace_back(merger.state, compute_hash64(merger.node.name, story.value), &merger);
  std::ranges::sort(ranks);
  std::vector<const NodeStatus*> sorted;
  sorted.reserve(ranks.size());
  for (const auto& [state, hash, merger] : ranks) sorted.push_back(merger);
  return sorted;
}

std::vector<NodeEndpoint> rank_mergers(StoryId story, const std::vector<NodeStatus>& mergers, size_t max_count) {
  std::vector<NodeEndpoint> endpoints;
  for (const NodeStatus* merger : sort_mergers(story, mergers)) {
    if (merger->is_live && endpoints.size() < max_count) endpoints.push_back({merger->node.name, merger->node.address});
  }
  return endpoints;
}

bool has_live_minority(const std::vector<NodeStatus>& mergers) {
  return 2 * std::ranges::count_if(mergers, &NodeStatus::is_live) < std::ssize(mergers);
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
