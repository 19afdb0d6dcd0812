#include "keeper/admission/resource_holders.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "core/names.h"
#include "core/resource_share.h"

namespace storylog::keeper {
namespace {

using Holdings = boost::unordered_flat_map<std::string_view, uint64_t>;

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

}  // namespace

std::map<std::string, std::string> find_excess_holders(const ResourceUsage& usage,
                                                       std::span<const PartitionState* const> partitions,
                                                       std::string_view keeper_name) {
  std::map<std::string, std::string> causes;
  if (usage.used_bytes < usage.min_refused_bytes || !exceeds_story_share(usage.used_bytes, usage.free_bytes))
    return causes;
  const auto add_causes = [&](std::string_view kind, const Holdings& holdings, auto exceeds_share) {
    for (const auto& [name, measured_bytes] : holdings) {
      const uint64_t held_bytes = std::min(measured_bytes, usage.used_bytes);  // The log may be compressed.
      if (held_bytes < usage.min_refused_bytes || !exceeds_share(held_bytes, usage.free_bytes)) continue;
      causes.emplace(
          name,
          fmt::format("{} {:?} exceeds its share of {} on {}: its unpublished events take {} bytes, and {} are free",
                      kind, name, usage.resource == Resource::kDisk ? "the disk" : "keeper.memory_bytes", keeper_name,
                      held_bytes, usage.free_bytes));
    }
  };
  const Holdings stories = measure_story_holdings(usage.resource, partitions);
  Holdings chronicles;
  for (const auto& [path, held_bytes] : stories) chronicles[get_chronicle_name(path)] += held_bytes;
  add_causes("story", stories, exceeds_story_share);
  add_causes("chronicle", chronicles, exceeds_chronicle_share);
  return causes;
}

}  // namespace storylog::keeper
