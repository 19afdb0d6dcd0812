#include "client/read/sources/id_floor_check.h"

#include <algorithm>

namespace storylog {

void IdFloorCheck::replace_shards(std::span<const ShardDescriptor> shards) {
  shard_times_.clear();
  if (start_ == Timestamp::max()) return;
  for (const ShardDescriptor& shard : shards) shard_times_.emplace(shard.id, Timestamp());
}

void IdFloorCheck::record_tier_reply(Timestamp id_floor, Timestamp merged_through) {
  record_floor(id_floor);
  if (id_floor <= start_) verified_through_ = std::max(verified_through_, merged_through);
}

void IdFloorCheck::record_shard_reply(ShardId shard, const ReadShardReply& reply) {
  record_floor(reply.ids_expired_through);
  // A lost log took its floor with it, so the shard cannot vouch for the events that it had published.
  if (reply.lost_through > start_) shard_times_.clear();
  if (reply.shard_end && shard_times_.contains(shard)) {
    for (const ShardDescriptor& successor : reply.shard_end->successors)
      shard_times_.try_emplace(successor.id, reply.shard_end->handoff_time);
  }
  record_shard_progress(shard, reply.closed_through);
}

void IdFloorCheck::record_shard_progress(ShardId shard, Timestamp closed_through) {
  // A predecessor of these shards needs no entry, because they have inherited its floor.
  const auto entry = shard_times_.find(shard);
  if (entry == shard_times_.end() || id_floor_ > start_) return;
  entry->second = std::max(entry->second, closed_through);
  const Timestamp all_shards_through =
      std::ranges::min_element(shard_times_, {}, &ShardTimes::value_type::second)->second;
  verified_through_ = std::max(verified_through_, all_shards_through);
}

void IdFloorCheck::record_page(const EventView& first_event, const StoryPosition& page_end) {
  if (first_event.timestamp <= first_event_.timestamp)
    first_event_ = std::min(first_event_, {first_event.timestamp, std::string(first_event.operation_id)});
  if (page_end > StoryPosition{verified_through_} && id_floor_ > start_) unverified_floor_ = id_floor_;
}

std::optional<Timestamp> IdFloorCheck::find_conflict() const {
  return first_event_.timestamp < unverified_floor_ ? std::optional(unverified_floor_) : std::nullopt;
}

}  // namespace storylog
