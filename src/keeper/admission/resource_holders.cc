#include "keeper/admission/resource_holders.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "core/names.h"
#include "core/resource_share.h"
#include "core/units.h"

namespace storylog::keeper {
namespace {

using Holdings = boost::unordered_flat_map<std::string_view, uint64_t>;

constexpr Duration kMinRetainingWindow = 1min;

Holdings measure_story_holdings(Resource resource, std::span<const PartitionState* const> partitions) {
  Holdings stories;
  boost::unordered_flat_set<const IdTable*> counted_tables;
  for (const PartitionState* partition : partitions) {
    for (const ShardId shard_id : partition->get_unpublished_shards()) {
      const StoredShard& shard = *partition->find_shard(shard_id);
      uint64_t& held_bytes = stories[shard.record.story.path];
      held_bytes += resource == Resource::kDisk ? shard.index.get_record_bytes() : shard.index.get_memory_bytes();
      const IdTable& ids = shard.ids->get_table();
      if (resource == Resource::kIndexMemory && counted_tables.insert(&ids).second)
        held_bytes += (ids.get_end_sequence() - ids.get_first_sequence()) * IdTable::kBytesPerEntry;
    }
  }
  return stories;
}

// The log is deleted only from its start, so a story with a long window also holds the published events of others.
void add_retained_log(uint64_t wal_bytes, std::span<const PartitionState* const> partitions, Holdings& stories,
                      Holdings& chronicles) {
  uint64_t published_bytes = wal_bytes;
  for (const auto& [name, held_bytes] : chronicles) published_bytes -= std::min(published_bytes, held_bytes);
  boost::unordered_flat_set<std::string_view> charged_sources;
  for (const PartitionState* partition : partitions) {
    for (const ShardId shard_id : partition->get_unpublished_shards()) {
      const StoryDescriptor& story = partition->find_shard(shard_id)->record.story;
      if (story.get_open_duration() < kMinRetainingWindow) continue;
      const std::string_view chronicle = get_chronicle_name(story.path);
      if (charged_sources.insert(story.path).second) stories[story.path] += published_bytes;
      if (charged_sources.insert(chronicle).second) chronicles[chronicle] += published_bytes;
    }
  }
}

// Returns the stories whose events stay on the keeper for long, for a window or a lag of the mergers, and their
// chronicles.
boost::unordered_flat_set<std::string_view> list_accumulating_holders(
    std::span<const PartitionState* const> partitions) {
  boost::unordered_flat_set<std::string_view> holders;
  const HashedFilter no_filter{EventFilter()};
  for (const PartitionState* partition : partitions) {
    const Timestamp old_event_end = partition->get_clock() - kMinRetainingWindow;
    for (const ShardId shard_id : partition->get_unpublished_shards()) {
      const StoredShard& shard = *partition->find_shard(shard_id);
      const StoryDescriptor& story = shard.record.story;
      const StoryPosition trim_position{shard.record.trimmed_through};
      if (story.get_open_duration() >= kMinRetainingWindow ||
          shard.index.find_first_match({trim_position, old_event_end, no_filter}))
        holders.insert({story.path, get_chronicle_name(story.path)});
    }
  }
  return holders;
}

// Three chronicles at their shares leave only 1/27 of a resource. Its last sixteenth is therefore reserved for small
// holders: each may hold 1/32 of what is free.
bool is_in_reserve(const ResourceUsage& usage) {
  return usage.free_bytes < compute_small_holder_reserve(usage.used_bytes + usage.free_bytes);
}

bool exceeds_reserve_share(const ResourceUsage& usage, uint64_t held_bytes) {
  constexpr uint64_t kMinShareBytes = kKiB;
  return is_in_reserve(usage) && held_bytes > std::max(usage.free_bytes / 32, kMinShareBytes);
}

}  // namespace

std::map<std::string, std::string> find_excess_holders(const ResourceUsage& usage,
                                                       std::span<const PartitionState* const> partitions,
                                                       std::string_view keeper_name) {
  std::map<std::string, std::string> causes;
  if (usage.used_bytes < usage.min_refused_bytes || !exceeds_story_share(usage.used_bytes, usage.free_bytes))
    return causes;
  // Other programs can keep a disk in its reserve for good, and events that the mergers soon take do not fill it.
  boost::unordered_flat_set<std::string_view> accumulating_holders;
  if (usage.resource == Resource::kDisk && is_in_reserve(usage))
    accumulating_holders = list_accumulating_holders(partitions);
  const auto add_causes = [&](std::string_view kind, const Holdings& holdings, auto exceeds_share) {
    for (const auto& [name, measured_bytes] : holdings) {
      const uint64_t held_bytes = std::min(measured_bytes, usage.used_bytes);  // The log may be compressed.
      const bool is_above_share = held_bytes >= usage.min_refused_bytes && exceeds_share(held_bytes, usage.free_bytes);
      const bool has_reserve_share = usage.resource == Resource::kIndexMemory || accumulating_holders.contains(name);
      if (!is_above_share && !(has_reserve_share && exceeds_reserve_share(usage, held_bytes))) continue;
      causes.emplace(
          name,
          fmt::format("{} {:?} exceeds its share of {} on {}: its unpublished events retain {} bytes, and {} are free",
                      kind, name, usage.resource == Resource::kDisk ? "the disk" : "keeper.memory_bytes", keeper_name,
                      held_bytes, usage.free_bytes));
    }
  };
  Holdings stories = measure_story_holdings(usage.resource, partitions);
  Holdings chronicles;
  for (const auto& [path, held_bytes] : stories) chronicles[get_chronicle_name(path)] += held_bytes;
  if (usage.resource == Resource::kDisk) add_retained_log(usage.used_bytes, partitions, stories, chronicles);
  add_causes("story", stories, exceeds_story_share);
  add_causes("chronicle", chronicles, exceeds_chronicle_share);
  return causes;
}

}  // namespace storylog::keeper
