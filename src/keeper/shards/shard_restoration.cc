#include "keeper/shards/shard_restoration.h"

#include <algorithm>

#include "schema/registration_messages.h"

namespace storylog::keeper {

void suspend_shard(ShardRecord& record, Timestamp partition_clock) {
  record.is_suspended = true;
  // Its handoff must not resume by itself: the lost entries may have finished it and ended the successors.
  if (record.state == ShardState::kEnding) return;
  record.floor = record.get_closed_through(partition_clock);
  record.state = ShardState::kImporting;
  record.successors.clear();
}

void restore_id_lead(ShardRecord& record, Timestamp end, Duration max_id_lead) {
  const Duration lead = std::max(max_id_lead, Duration());
  record.add_future_ids(std::min(end, Timestamp::max() - lead) + lead, std::max(lead, kMaxIdLead));
}

ShardRecord restore_shard(const ShardRecord* suspended, const RestoreShardRequest& request, Timestamp clock_limit) {
  ShardRecord record = suspended != nullptr ? *suspended : ShardRecord{request.story, request.shard};
  record.is_suspended = false;
  if (record.has_ended()) {  // The surviving log has all of its events.
    record.state = request.state == ShardState::kEnding ? ShardState::kEnding : ShardState::kEnded;
    return record;
  }
  const Timestamp published_through = request.published_through;
  bool lacks_inherited_ids = false;
  if (record.floor == Timestamp()) {  // The surviving log never opened the shard.
    for (const ShardInheritance& inheritance : request.inheritances) {
      record.inherit_from(inheritance);
      // Another partition does not send its ids again, so its unpublished events could be stored twice.
      lacks_inherited_ids |= inheritance.predecessor.shard.partition != request.shard.partition &&
                             inheritance.predecessor.highest_timestamp >= std::max(published_through, Timestamp(1ns));
    }
  }
  record.remove_claim_summary();
  record.paused_leases_from = std::min(record.paused_leases_from, record.floor);  // A lost entry may have a take.
  const Timestamp start =
      std::max({lacks_inherited_ids ? Timestamp() : record.floor, record.story.created_at, published_through});
  const Timestamp end = std::max(request.event_end.value_or(clock_limit + record.story.acceptance_window + 1ns),
                                 record.highest_timestamp + 1ns);
  // No lost entry has closed a time above `clock_limit`. Closing the rest of the range too keeps new events out of it,
  // but no stamp is possible until it has passed.
  const Timestamp closed_end = end <= clock_limit + kMaxClosedLossLead + 1ns ? end : clock_limit + 1ns;
  const Timestamp loss_time = std::max({clock_limit, record.last_loss_at, record.loss_accepted_at + 1ns});
  if (start < end) {
    const bool has_earlier_loss = record.lost_range.end > std::max(record.trimmed_through, published_through);
    record.lost_range = {has_earlier_loss ? record.lost_range.start : start, end};
    record.lost_through = std::max(record.lost_through, closed_end);
    record.last_loss_at = loss_time;
  }
  if (record.story.acceptance_window > kMaxClosedLossLead)  // See has_publication_wait_ended.
    record.lost_events_pending_at = std::max(record.lost_events_pending_at, clock_limit);
  if (record.shard.routes_by_writer && is_id_owner(record.shard) && request.state != ShardState::kEnded) {
    // Other shards may store ids under lost registrations. Only their published events reveal those ids.
    record.highest_bound = std::max(record.highest_bound, clock_limit + record.story.acceptance_window + kMaxBoundLead);
    record.lost_through = std::max(record.lost_through, record.highest_bound + 1ns);
    record.last_loss_at = loss_time;
  }
  // The shard counts as unpublished through the lost range, which makes the mergers record it.
  record.highest_timestamp = std::max({Timestamp(), end - 1ns, published_through - 1ns});
  restore_id_lead(record, closed_end, request.max_id_lead);
  record.trim_through(published_through);
  record.skipped_ids_through = std::max(record.skipped_ids_through, published_through);
  // The floor of an ended shard bounds the events of its successors, which may have opened in the lost range.
  record.floor = request.state == ShardState::kOpen ? std::max(start, closed_end) : start;
  record.min_stamp = std::max({record.min_stamp, clock_limit, closed_end, record.floor});
  record.min_retention.reset();  // A lost entry may have lowered it.
  record.state = request.state;
  record.successors = request.successors;
  return record;
}

}  // namespace storylog::keeper
