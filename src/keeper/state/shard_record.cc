#include "keeper/state/shard_record.h"

#include <algorithm>
#include "core/logging.h"
#include "schema/id_record.h"

namespace storylog::keeper {
namespace {

void remove_trimmed_predecessors(ShardRecord& record) {
  std::erase_if(record.predecessors, [&](const ShardPredecessor& predecessor) {
    return predecessor.highest_timestamp == Timestamp() || predecessor.highest_timestamp < record.trimmed_through;
  });
}

}  // namespace

// The next stamp is above the clock, so a narrow window closes the clock's own nanosecond too.
Timestamp compute_closed_time(Timestamp partition_clock, Duration open_duration) {
  return open_duration > 0ns ? partition_clock - open_duration : partition_clock + 1ns;
}

Timestamp compute_closing_clock(Timestamp closed_time, Duration open_duration) {
  if (open_duration == 0ns) return closed_time - 1ns;
  return std::min(closed_time, Timestamp::max() - open_duration) + open_duration;
}

Timestamp ShardRecord::get_closed_through(Timestamp partition_clock) const {
  if (!is_open()) return floor;
  return std::max(get_window_start(partition_clock), compute_closed_time(partition_clock, story.get_open_duration()));
}

Timestamp ShardRecord::get_window_start(Timestamp partition_clock) const {
  return is_open() ? std::max({floor, widened_at, partition_clock - story.acceptance_window}) : floor;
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
  STORYLOG_CHECK(
      next.widened_at >= widened_at && (!is_open() || story.is_window_narrow || !next.story.is_window_narrow),
      "the window of shard={} narrows", next.shard.id);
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
          highest_bound,
          story.is_window_narrow,
          lost_events_pending_at,
          last_loss_at,
          loss_accepted_at,
          claims,
          max_id_lead,
          get_unknown_id_lead_through(),
          paused_leases_from,
          revoked_bounds_through};
}

Timestamp ShardRecord::get_lowest_event_time(Timestamp id_time) const {
  if (id_time <= get_unknown_id_lead_through()) return {};
  return id_time - (id_time <= highest_future_id_time ? max_id_lead : kMaxIdLead);
}

void ShardRecord::add_future_ids(Timestamp id_time, Duration id_lead) {
  unknown_id_lead_through = get_unknown_id_lead_through();
  highest_future_id_time = std::max(highest_future_id_time, id_time);
  max_id_lead = std::max(max_id_lead, id_lead);
}

void ShardRecord::inherit_from(const ShardInheritance& inheritance) {
  min_retention = is_open() ? std::min(min_retention, inheritance.min_retention) : inheritance.min_retention;
  state = ShardState::kOpen;
  story.is_window_narrow &= inheritance.is_window_narrow;
  floor = std::max(floor, inheritance.floor);
  min_stamp = std::max(min_stamp, inheritance.min_stamp);
  highest_timestamp = std::max(highest_timestamp, inheritance.predecessor.highest_timestamp);
  trimmed_through = std::max(trimmed_through, inheritance.trimmed_through);
  add_future_ids(inheritance.highest_future_id_time, inheritance.max_id_lead);
  unknown_id_lead_through = std::max(unknown_id_lead_through, inheritance.unknown_id_lead_through);
  lost_through = std::max(lost_through, inheritance.lost_through);
  accepted_loss_through = std::max(accepted_loss_through, inheritance.accepted_loss_through);
  last_loss_at = std::max(last_loss_at, inheritance.last_loss_at);
  loss_accepted_at = std::max(loss_accepted_at, inheritance.loss_accepted_at);
  revoked_bounds_through = std::max(revoked_bounds_through, inheritance.revoked_bounds_through);
  lost_events_pending_at = std::max(lost_events_pending_at, inheritance.lost_events_pending_at);
  ids_expired_through = std::max(ids_expired_through, inheritance.ids_expired_through);
  highest_bound = std::max(highest_bound, inheritance.highest_bound);
  if (is_id_owner(shard) && is_id_owner(inheritance.predecessor.shard)) {
    claims = inheritance.claims;
    paused_leases_from = inheritance.paused_leases_from;
  }
  predecessors.push_back(inheritance.predecessor);
  remove_trimmed_predecessors(*this);
}

void ShardRecord::widen_window(Timestamp partition_clock) {
  STORYLOG_CHECK(is_open() && story.is_window_narrow, "shard={}", shard.id);
  widened_at = get_closed_through(partition_clock);
  story.is_window_narrow = false;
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
