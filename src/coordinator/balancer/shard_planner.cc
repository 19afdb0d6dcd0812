#include "coordinator/balancer/shard_planner.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {
namespace {

using ShardGroup = std::vector<ShardDescriptor>;

HashRange get_hash_range(const ShardGroup& group) {
  return {group.front().hash_range.first, group.back().hash_range.last};
}

// Returns a shard with all hashes of `group`.
ShardDescriptor join_shards(const ShardGroup& group) {
  ShardDescriptor shard = group.front();
  shard.hash_range = get_hash_range(group);
  return shard;
}

// Returns the size of the id owner's hash range, relative to that of its siblings, whose ids it registers.
double compute_id_owner_weight(double story_shard_count) {
  constexpr double kMinWeight = 1.0 / 32;
  return std::clamp(1 - (story_shard_count - 4) / 8, kMinWeight, 1.0);
}

std::vector<HandoffIntent> plan_splits(const std::vector<ShardDescriptor>& shards, size_t target_count,
                                       LoadModel& model) {
  struct Split {
    ShardDescriptor source;
    size_t successor_count = 1;
  };
  std::vector<Split> splits;
  splits.reserve(shards.size());
  for (const ShardDescriptor& shard : shards) splits.push_back({shard});
  const auto get_width = [](const Split& split) {
    return get_hash_count(split.source.hash_range) / split.successor_count;
  };
  for (size_t count = shards.size(); count < target_count; ++count) {
    ++std::ranges::max_element(splits, {}, get_width)->successor_count;
  }
  ShardCounts shard_counts;
  for (const Split& split : splits) {
    ++shard_counts[split.source.partition];
  }
  std::vector<HandoffIntent> handoffs;
  for (const auto& [source, successor_count] : splits) {
    if (successor_count == 1) continue;
    std::vector<PartitionId> partitions = {source.partition};
    while (partitions.size() < successor_count) partitions.push_back(model.place_shard(shard_counts));
    handoffs.push_back({{source}, divide_shard(source, partitions)});
  }
  return handoffs;
}

// Repeatedly joins the two adjacent groups with the fewest hashes. Moves do not change the result.
std::vector<ShardGroup> group_shards(const std::vector<ShardDescriptor>& shards, size_t group_count) {
  std::vector<ShardGroup> groups;
  groups.reserve(shards.size());
  for (const ShardDescriptor& shard : shards) groups.push_back({shard});
  const auto get_pair_width = [&](size_t index) {
    return get_hash_count(get_hash_range(groups[index])) + get_hash_count(get_hash_range(groups[index + 1]));
  };
  while (groups.size() > group_count) {
    size_t best_index = 0;
    for (size_t index = 1; index + 1 < groups.size(); ++index) {
      if (get_pair_width(index) < get_pair_width(best_index)) best_index = index;
    }
    const auto second = groups.begin() + static_cast<ptrdiff_t>(best_index) + 1;
    groups[best_index].insert(groups[best_index].end(), second->begin(), second->end());
    groups.erase(second);
  }
  return groups;
}

std::vector<HandoffIntent> plan_joins(const std::vector<ShardDescriptor>& shards, size_t target_count) {
  std::vector<HandoffIntent> moves;
  std::vector<HandoffIntent> joins;
  std::vector<ShardGroup> groups = group_shards(shards, target_count);
  // Small groups have the fewest partitions to choose from, so they choose first, after the id owner.
  std::ranges::stable_sort(groups.begin() + 1, groups.end(), {}, [](const ShardGroup& group) { return group.size(); });
  ShardCounts shard_counts;
  for (const ShardGroup& group : groups) {
    const auto count_shards = [&](const ShardDescriptor& shard) { return shard_counts[shard.partition]; };
    const bool has_id_owner = group.front().hash_range.contains(0);
    const PartitionId partition = (has_id_owner ? group.front() : std::ranges::min(group, {}, count_shards)).partition;
    ++shard_counts[partition];
    for (const ShardDescriptor& shard : group) {
      if (shard.partition != partition) moves.push_back({{shard}, divide_shard(shard, {partition})});
    }
    if (group.size() > 1) joins.push_back({group, divide_shard(join_shards(group), {partition})});
  }
  return moves.empty() ? joins : moves;
}

}  // namespace

std::vector<ShardDescriptor> divide_shard(const ShardDescriptor& source, const std::vector<PartitionId>& partitions) {
  const HashRange range = source.hash_range;
  STORYLOG_CHECK(!partitions.empty() && partitions.size() <= get_hash_count(range));
  const size_t sibling_count = partitions.size() - 1;
  // As if the story's other hashes had shards of the same size.
  const double story_shard_count =
      static_cast<double>(partitions.size() * get_hash_count({})) / static_cast<double>(get_hash_count(range));
  const double first_weight = range.contains(0) && sibling_count > 0 ? compute_id_owner_weight(story_shard_count) : 1;
  const double first_share = first_weight / (first_weight + static_cast<double>(sibling_count));
  const auto first_size =
      static_cast<uint64_t>(std::max(first_share * static_cast<double>(get_hash_count(range)), 1.0));
  const auto get_boundary = [&](size_t index) -> uint64_t {
    if (index <= 1) return range.first + index * first_size;
    return range.first + first_size + (get_hash_count(range) - first_size) * (index - 1) / sibling_count;
  };
  std::vector<ShardDescriptor> shards;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const HashRange part{static_cast<RoutingHash>(get_boundary(index)),
                         static_cast<RoutingHash>(get_boundary(index + 1) - 1)};
    shards.push_back({.partition = partitions[index], .hash_range = part});
  }
  return shards;
}

std::vector<ShardDescriptor> place_shards(size_t count, LoadModel& model) {
  ShardCounts shard_counts;
  std::vector<PartitionId> partitions(count);
  for (PartitionId& partition : partitions) partition = model.place_shard(shard_counts);
  return divide_shard({}, partitions);
}

std::vector<HandoffIntent> plan_resharding(const std::vector<ShardDescriptor>& shards, size_t target_count,
                                           LoadModel& model) {
  return shards.size() < target_count ? plan_splits(shards, target_count, model) : plan_joins(shards, target_count);
}

void apply_handoff(std::vector<ShardDescriptor>& shards, const HandoffIntent& handoff) {
  const auto first = std::search(shards.begin(), shards.end(), handoff.sources.begin(), handoff.sources.end());
  STORYLOG_CHECK(first != shards.end(), "the story lacks the handoff's source shard={}", handoff.sources.front().id);
  const auto position = shards.erase(first, first + std::ssize(handoff.sources));
  shards.insert(position, handoff.successors.begin(), handoff.successors.end());
}

void assign_shard_ids(std::vector<ShardDescriptor>& shards, Runtime& runtime) {
  for (ShardDescriptor& shard : shards) shard.id = ShardId{runtime.generate_random()};
}

}  // namespace storylog
