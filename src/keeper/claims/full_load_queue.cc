#include "keeper/claims/full_load_queue.h"

#include <algorithm>

#include "core/names.h"

namespace storylog::keeper {

std::optional<ShardId> FullLoadQueue::take_shard(const PartitionState& state, MonotonicTime now) {
  if (next_pass_time_ && now >= *next_pass_time_) {
    next_pass_time_.reset();
    read_only_shards_ = std::exchange(next_read_only_shards_, {});
    for (const auto& [shard_id, shard] : state.get_shards()) {
      const ShardRecord& record = shard.record;
      if (!record.claims && record.is_open() && is_id_owner(record.shard) && !is_registry_path(record.story.path))
        shards_.push_back(shard_id);
    }
    std::ranges::sort(shards_);
  }
  if (!shards_.empty()) {
    const ShardId shard = shards_.back();
    shards_.pop_back();
    return shard;
  }
  if (!next_pass_time_) {
    pass_delay_ = std::exchange(has_started_load_, false) ? std::min(2 * pass_delay_, kMaxPassDelay) : kMinPassDelay;
    next_pass_time_ = now + pass_delay_;
  }
  return std::nullopt;
}

}  // namespace storylog::keeper
