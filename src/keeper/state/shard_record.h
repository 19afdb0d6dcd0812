#pragma once

#include <optional>
#include <vector>

#include "core/fields.h"
#include "schema/keeper_peer_messages.h"

namespace storylog::keeper {

// Returns whether the shard finds the originals of all of its story's caller-chosen ids.
inline bool is_id_owner(const ShardDescriptor& shard) {
  return shard.routes_by_writer ? shard.hash_range.contains(0) : shard.hash_range == HashRange();
}

// Returns the time through which an entry closes a shard with this StoryDescriptor::get_open_duration, at least.
Timestamp compute_closed_time(Timestamp partition_clock, Duration open_duration);
// Returns the lowest partition clock for which compute_closed_time reaches `closed_time`.
Timestamp compute_closing_clock(Timestamp closed_time, Duration open_duration);

// The replicated state of one shard, apart from its events and ids. The leader logs the whole record at each change,
// except that events raise `highest_timestamp` implicitly, and registrations `highest_bound`.
//
// Invariants of trimming:
// - `trimmed_through` never decreases, and passes only events that a merger has published. A reader that is sent to
//   the lower tiers for the range below it therefore finds every event there.
// - The log is deleted only up to a snapshot entry before which all events are trimmed. A replica that starts from
//   that snapshot thus lacks nothing that a keeper must serve.
// - An id leaves memory only after PublishedIds covers it (StoryIds), so a late retry is still a duplicate.
struct ShardRecord {
  StoryDescriptor story;
  ShardDescriptor shard;
  ShardState state = ShardState::kImporting;
  Timestamp floor;              // No event of the shard is earlier. Once the shard has ended, its handoff time.
  Timestamp min_stamp;          // No keeper stamp is earlier. Once the shard has ended, that of its successors.
  Timestamp highest_timestamp;  // Over its events, its ancestors' events and imported ids; the epoch without any.
  Timestamp trimmed_through;
  Timestamp skipped_ids_through;               // Its predecessor did not transfer the ids below it.
  Timestamp prefetched_ids_through;            // In state kEnding, every successor already has the ids below it.
  Timestamp changed_at;                        // The partition clock when the record was last logged.
  std::vector<ShardPredecessor> predecessors;  // Those with untrimmed events.
  std::vector<ShardDescriptor> successors;
  // Over the generated ids of its own and its ancestors' events whose time is more than kMaxIdLead after the event's.
  Timestamp highest_future_id_time;
  // An id may have been stored again because its event below this time had expired.
  Timestamp ids_expired_through;
  Timestamp highest_bound;  // Over its own, its ancestors' and imported registrations; the epoch without any.
  // In state kImporting or kEnding: the log has lost entries, and the shard is not restored yet.
  bool is_suspended = false;
  TimeRange lost_range;    // The last range in which this shard may lack events.
  Timestamp lost_through;  // The shard may lack ids below it, so it refuses new claims until the next field reaches it.
  Timestamp accepted_loss_through;
  Timestamp lost_events_pending_at;  // The partition clock at the last StoryWatermark::has_pending_lost_events.
  // No younger event has expired. Absent if unknown, as in a restored shard or one that an earlier release logged.
  std::optional<Duration> min_retention;
  Timestamp widened_at;  // The shard was closed through it when its narrow window was widened.
  // The clock limit of the last known restoration of any shard of the story, or a later announced loss time. New claims
  // are also refused until the next field reaches it, because a new lost range may end below `accepted_loss_through`.
  Timestamp last_loss_at;
  Timestamp loss_accepted_at;
  // Only in the id owner. Absent if the claims need a full load: in a record of a release before 0.5.0, and after a
  // loss.
  std::optional<ClaimSummary> claims;
  // The most by which the time of an id of `highest_future_id_time` is after its event's. Releases before 0.5.0 did not
  // log it, so it does not cover the ids up to get_unknown_id_lead_through().
  Duration max_id_lead{};
  Timestamp unknown_id_lead_through;
  // While `claims` is absent: no claim whose lease is paused has a lower ClaimRecord::get_retention_start. The mergers
  // keep the events from this time on, and the full load reads them even if they have expired.
  Timestamp paused_leases_from;
  // An accepted loss may have removed the claim events behind the stamp bounds up to this time, so they permit no
  // event.
  Timestamp revoked_bounds_through;
  // Only in the id owner: the ranges that a full load of the claims could not read, although no operator had given all
  // of them up, and the end of that load. A later acceptance covers them. Empty once the claims are migrated.
  std::vector<TimeRange> unreadable_ranges;
  Timestamp unreadable_ranges_found_at;

  bool is_open() const { return state == ShardState::kOpen || state == ShardState::kHandingOff; }
  bool has_ended() const { return state == ShardState::kEnding || state == ShardState::kEnded; }
  bool is_deleted() const { return has_ended() && successors.empty(); }
  bool has_open_claims() const { return !has_ended() && claims && claims->open_from; }
  Timestamp get_paused_leases_from() const { return claims ? claims->expired_through : paused_leases_from; }
  // Makes the story's claims need a full load.
  void remove_claim_summary() {
    paused_leases_from = get_paused_leases_from();
    claims.reset();
  }
  bool has_unpublished_events() const { return get_event_end() > trimmed_through; }

  // Returns the latest time that must be published before the log is deleted, or the epoch. A registration stands for
  // an event of another shard, which may lie anywhere below its bound.
  Timestamp get_highest_id_time() const { return std::max(highest_timestamp, highest_bound); }
  // Returns the lowest timestamp above that time, or the epoch.
  Timestamp get_event_end() const {
    return get_highest_id_time() == Timestamp() ? Timestamp() : get_highest_id_time() + 1ns;
  }
  // Returns the latest supplied timestamp that the shard accepts. It never decreases, or a void registration would
  // revive.
  Timestamp get_window_end(Timestamp partition_clock) const { return partition_clock + story.acceptance_window; }
  // The record must be that of the entry with `partition_clock`. Returns the handoff time if the shard has ended.
  Timestamp get_closed_through(Timestamp partition_clock) const;
  // Returns a time through which an entry with `partition_clock` closes the shard, even if the window is widened first.
  Timestamp get_window_start(Timestamp partition_clock) const;
  std::optional<ShardEnd> get_end() const;
  Timestamp get_unknown_id_lead_through() const {
    return max_id_lead == Duration() ? highest_future_id_time : unknown_id_lead_through;
  }
  // Returns a time below which neither the shard nor an ancestor has stored a generated id with `id_time`.
  Timestamp get_lowest_event_time(Timestamp id_time) const;
  // Aborts if replacing this record by `next` would reopen the shard or a closed range.
  void check_transition(const ShardRecord& next) const;
  // Returns what a successor inherits. Requires has_ended().
  ShardInheritance get_inheritance() const;

  // Records generated ids with times up to `id_time` that are at most `id_lead` after their events'.
  void add_future_ids(Timestamp id_time, Duration id_lead);
  // Opens the shard as a successor. A join calls it once for each source.
  void inherit_from(const ShardInheritance& inheritance);
  // Requires a narrow window. `partition_clock` is at least that of every entry before the one that logs the change.
  void widen_window(Timestamp partition_clock);
  // `end_state` is kEnding or kEnded.
  void end_at(Timestamp partition_clock, ShardState end_state);
  // Returns whether `trimmed_through` rose. It never passes get_event_end().
  bool trim_through(Timestamp published_through);

  // Releases before 0.5.0 stored the numbers 28, 30 and 35.
  STORYLOG_FIELDS((1, story), (2, shard), (3, state), (4, floor), (5, min_stamp), (6, highest_timestamp),
                  (7, trimmed_through), (8, skipped_ids_through), (9, prefetched_ids_through), (10, changed_at),
                  (11, predecessors), (12, successors), (13, highest_future_id_time), (14, ids_expired_through),
                  (15, highest_bound), (16, widened_at), (20, is_suspended), (21, lost_range), (22, lost_through),
                  (23, accepted_loss_through), (24, min_retention), (25, lost_events_pending_at), (26, last_loss_at),
                  (27, loss_accepted_at), (100, claims), (110, max_id_lead), (111, unknown_id_lead_through),
                  (205, paused_leases_from), (206, revoked_bounds_through), (207, unreadable_ranges),
                  (208, unreadable_ranges_found_at))
};

}  // namespace storylog::keeper
