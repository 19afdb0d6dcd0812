#include "keeper/state/shard_record.h"

#include <algorithm>
#include "core/logging.h"

namespace storylog::keeper {
namespace {

void remove_trimmed_predecessors(ShardRecord& record) {
  std::erase_if(record.predecessors, [&](const ShardPredecessor& predecessor) {
    return predecessor.highest_timestamp == Timestamp() || predecessor.highest_timestamp < record.trimmed_through;
  });
}

}  // namespace

Timestamp ShardRecord::get_closed_through(Timestamp partition_clock) const {
  return is_open() ? std::max(floor, partition_clock - story.acceptance_window) : floor;
}

std::optional<ShardEnd> ShardRecord::get_end() const {
  if (!has_ended()) return std::nullopt;
  return ShardEnd{floor, successors};
}

void ShardRecord::check_transition(const ShardRecord& next) const {
  STORYLOG_CHECK(
      next.state >= state && next.min_stamp >= min_stamp && (has_ended() ? next.floor == floor : next.floor >= floor),
      "shard={} changes from state={} floor={} to state={} floor={}", next.shard.id, static_cast<int>(state), floor,
      static_cast<int>(next.state), next.floor);
}

ShardInheritance ShardRecord::get_inheritance() const {
  STORYLOG_CHECK(has_ended(), "shard={}", shard.id);
  return {{shard, highest_timestamp},
          floor,
          min_stamp,
          trimmed_through,
          highest_future_id_time,
          lost_through,
          accepted_loss_through,
          ids_expired_through,
          min_retention,
          highest_bound};
}

void ShardRecord::inherit_from(const ShardInheritance& inheritance) {
  min_retention = is_open() ? std::min(min_retention, inheritance.min_retention) : inheritance.min_retention;
  state = ShardState::kOpen;
  floor = std::max(floor, inheritance.floor);
  min_stamp = std::max(min_stamp, inheritance.min_stamp);
  highest_timestamp = std::max(highest_timestamp, inheritance.predecessor.highest_timestamp);
  trimmed_through = std::max(trimmed_through, inheritance.trimmed_through);
  highest_future_id_time = std::max(highest_future_id_time, inheritance.highest_future_id_time);
  lost_through = std::max(lost_through, inheritance.lost_through);
  accepted_loss_through = std::max(accepted_loss_through, inheritance.accepted_loss_through);
  ids_expired_through = std::max(ids_expired_through, inheritance.ids_expired_through);
  highest_bound = std::max(highest_bound, inheritance.highest_bound);
  predecessors.push_back(inheritance.predecessor);
  remove_trimmed_predecessors(*this);
}

void ShardRecord::end_at(Timestamp partition_clock, ShardState end_state) {
  STORYLOG_CHECK(is_open(), "shard={}", shard.id);
  floor = get_closed_through(partition_clock);
  min_stamp = std::max(min_stamp, partition_clock + 1ns);
  state = end_state;
}

bool ShardRecord::trim_through(Timestamp published_through) {
  const Timestamp trim_point = std::min(published_through, get_event_end());
  if (trim_point <= trimmed_through) return false;
  trimmed_through = trim_point;
  remove_trimmed_predecessors(*this);
  return true;
}

}  // namespace storylog::keeper
