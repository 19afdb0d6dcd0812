#include "coordinator/stories/story_layout.h"

#include <set>

#include "coordinator/stories/story_record.h"
#include "metadata/merger_ranking.h"
#include "metadata/partition_route.h"

namespace storylog {

StoryLayout make_story_layout(CoordinatorContext& context, const StoryRecord& record) {
  constexpr size_t kMergerCount = 4;
  StoryLayout layout{.story = record.story,
                     .shards = record.shards,
                     .expired_through = context.confirmer.get_expired_through(record),
                     .mergers = rank_mergers(record.story.id, context.cluster.get_mergers(), kMergerCount)};
  layout.retention = record.retention;
  layout.unknown_ranges = list_unknown_ranges(record);
  layout.cluster_unknown_ranges = context.node.unknown_ranges;
  const auto& partitions = context.cluster.get_view().partitions;
  std::set<PartitionId> routed_partitions;
  for (const ShardDescriptor& shard : record.shards) {
    const auto partition = partitions.find(shard.partition);
    if (partition != partitions.end() && routed_partitions.insert(shard.partition).second) {
      layout.routes.push_back(make_partition_route(partition->second, context.node.runtime.get_cluster_id()));
    }
  }
  return layout;
}

}  // namespace storylog
