#include "coordinator/stories/story_layout.h"

#include <set>

#include "coordinator/stories/story_record.h"
#include "core/names.h"
#include "core/time_set.h"
#include "metadata/keys.h"
#include "metadata/merger_ranking.h"
#include "metadata/partition_route.h"

namespace storylog {
namespace {

void add_member_unknown_ranges(const StoryCache& stories, StoryLayout& registry) {
  const std::string prefix = make_story_key(registry.story.path);
  const auto& entries = stories.get_records().get_entries();
  TimeSet times;
  for (auto entry = entries.upper_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
    for (const TimeRange& range : list_unknown_ranges_before_creation(entry->second.record))
      times.add_range(range.start, range.end);
  }
  for (const auto& [end, start] : times.get_starts_by_end()) registry.unknown_ranges.push_back({start, end});
}

// A coordinator that reaches at most half of the coordinators may be in a zone that is cut off, whose mergers cannot
// serve reads. Every second one that it lists is therefore a merger that it does not reach.
std::vector<NodeEndpoint> select_layout_mergers(ClusterMonitor& cluster, StoryId story) {
  std::vector<NodeEndpoint> mergers = select_mergers(story, cluster.get_announced_mergers());
  const std::vector<NodeStatus>& coordinators = cluster.get_coordinators();
  if (2 * std::ranges::count_if(coordinators, &NodeStatus::is_live) > std::ssize(coordinators)) return mergers;
  ptrdiff_t index = 1;
  for (const NodeStatus* merger : sort_mergers(story, cluster.get_announced_mergers())) {
    if (index > std::ssize(mergers)) break;
    if (merger->is_live || std::ranges::count(mergers, merger->node.name, &NodeEndpoint::name) > 0) continue;
    mergers.insert(mergers.begin() + index, {merger->node.name, merger->node.address});
    index += 2;
  }
  return mergers;
}

}  // namespace

StoryLayout make_story_layout(CoordinatorContext& context, const StoryRecord& record) {
  StoryLayout layout{.story = record.story,
                     .shards = record.shards,
                     .expired_through = context.confirmer.get_expired_through(record),
                     .mergers = select_layout_mergers(context.cluster, record.story.id)};
  layout.retention = record.retention;
  layout.running_time_end = context.confirmer.get_running_time().end;
  layout.change_count = record.change_count;
  layout.unknown_ranges = list_unknown_ranges(record);
  layout.cluster_unknown_ranges = context.node.unknown_ranges;
  if (!context.node.unknown_ranges.empty() && is_registry_path(record.story.path))
    add_member_unknown_ranges(context.stories, layout);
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
