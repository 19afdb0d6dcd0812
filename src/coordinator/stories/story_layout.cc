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

}  // namespace

StoryLayout make_story_layout(CoordinatorContext& context, const StoryRecord& record) {
  StoryLayout layout{.story = record.story,
                     .shards = record.shards,
                     .expired_through = context.confirmer.get_expired_through(record),
                     .mergers = select_mergers(record.story.id, context.cluster.get_announced_mergers())};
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
