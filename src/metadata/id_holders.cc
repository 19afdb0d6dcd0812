#include "metadata/id_holders.h"

#include <algorithm>

#include "metadata/machine.h"
#include "metadata/merger_ranking.h"

namespace storylog {

std::vector<NodeEndpoint> rank_id_holders(IdSlice slice, const std::vector<NodeStatus>& mergers) {
  std::vector<NodeEndpoint> ranked = rank_mergers(StoryId{slice.story.value + slice.index}, mergers, mergers.size());
  const auto find_node = [&](const NodeEndpoint& endpoint) -> const NodeRecord& {
    return std::ranges::find_if(mergers, [&](const NodeStatus& merger) { return merger.node.name == endpoint.name; })
        ->node;
  };
  const auto second = std::ranges::find_if(
      ranked, [&](const NodeEndpoint& other) { return !is_same_machine(find_node(ranked.front()), find_node(other)); });
  if (second != ranked.end() && second != ranked.begin()) std::rotate(ranked.begin() + 1, second, second + 1);
  return ranked;
}

}  // namespace storylog
