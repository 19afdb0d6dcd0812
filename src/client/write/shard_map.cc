#include "client/write/shard_map.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog::client {

ShardMap::ShardMap(const std::vector<ShardDescriptor>& shards) : entries_(1) { replace_shard(ShardId(), shards); }

const ShardDescriptor& ShardMap::find_shard(RoutingHash hash) const {
  const auto entry = std::partition_point(entries_.begin(), entries_.end(),
                                          [hash](const Entry& candidate) { return candidate.hash_range.last < hash; });
  STORYLOG_CHECK(entry != entries_.end(), "no shard covers hash={}", hash);
  return entry->shard;
}

const ShardDescriptor& ShardMap::route_event(std::string_view operation_id, RoutingHash writer_hash) const {
  if (has_one_shard()) return entries_.front().shard;
  return find_shard(routes_by_writer_ && !is_generated_id(operation_id) ? writer_hash
                                                                        : compute_routing_hash(operation_id));
}

const ShardDescriptor* ShardMap::find_descriptor(ShardId shard) const {
  const auto entry = std::ranges::find(entries_, shard, [](const Entry& candidate) { return candidate.shard.id; });
  return entry != entries_.end() ? &entry->shard : nullptr;
}

void ShardMap::replace_shard(ShardId ended_shard, std::vector<ShardDescriptor> successors) {
  std::ranges::sort(successors, {}, &ShardDescriptor::hash_range);
  std::vector<Entry> entries;
  const auto add_overlap = [&entries](HashRange range, const ShardDescriptor& shard) {
    if (!range.overlaps(shard.hash_range)) return;
    if (entries.empty() || entries.back().shard.id != shard.id) {
      entries.push_back({{std::max(range.first, shard.hash_range.first)}, shard});
    }
    entries.back().hash_range.last = std::min(range.last, shard.hash_range.last);
  };
  for (const Entry& entry : entries_) {
    if (entry.shard.id == ended_shard) {
      for (const ShardDescriptor& successor : successors) add_overlap(entry.hash_range, successor);
    } else {
      add_overlap(entry.hash_range, entry.shard);
    }
  }
  entries_ = std::move(entries);
  routes_by_writer_ = std::ranges::any_of(entries_, [](const Entry& entry) { return entry.shard.routes_by_writer; });
}

}  // namespace storylog::client
