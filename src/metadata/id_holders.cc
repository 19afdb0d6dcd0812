#include "metadata/id_holders.h"

#include <algorithm>

#include "metadata/merger_ranking.h"
#include "metadata/placement.h"

namespace storylog {

std::vector<NodeEndpoint> rank_id_holders(IdSlice slice, const std::vector<NodeStatus>& mergers) {
  std::vector<const NodeStatus*> sorted = sort_mergers(StoryId{slice.story.value + slice.index}, mergers);
  NodeRecordList candidates;
  for (const NodeStatus* merger : sorted) {
    if (merger->state == NodeState::kActive) candidates.push_back(&merger->node);
  }
  // An index can be rebuilt, so holders that share a zone or a machine are better than one.
  const NodeRecordList holders = place_copies(FailureDomain::kMachine, candidates, kIdHolderCount);
  std::stable_partition(sorted.begin(), sorted.end(),
                        [&](const NodeStatus* merger) { return std::ranges::count(holders, &merger->node) > 0; });
  std::vector<NodeEndpoint> ranked;
  for (const NodeStatus* merger : sorted) {
    if (merger->is_live) ranked.push_back({merger->node.name, merger->node.address});
  }
  return ranked;
}

}  // namespace storylog
