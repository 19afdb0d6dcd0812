// Requests between keepers, apart from those of replication.
#pragma once

#include <optional>
#include <string>

#include "core/fields.h"
#include "schema/claim_summary.h"
#include "schema/keeper_control_messages.h"

namespace storylog {

constexpr size_t kMaxTransferredIdCount = 131072;  // Of one request.

// What a successor takes over from an ended shard.
struct ShardInheritance {
  ShardPredecessor predecessor;
  Timestamp floor;
  Timestamp min_stamp;
  Timestamp trimmed_through;
  Timestamp highest_future_id_time;
  Timestamp lost_through;
  Timestamp accepted_loss_through;
  Timestamp ids_expired_through;
  std::optional<Duration> min_retention;
  Timestamp highest_bound;
  bool is_window_narrow = false;
  Timestamp lost_events_pending_at;
  Timestamp last_loss_at;
  Timestamp loss_accepted_at;
  std::optional<ClaimSummary> claims;
  Duration max_id_lead{};
  Timestamp unknown_id_lead_through;
  Timestamp paused_leases_from;
  Timestamp revoked_bounds_through;

  STORYLOG_FIELDS((1, predecessor), (2, floor), (3, min_stamp), (4, trimmed_through), (5, highest_future_id_time),
                  (6, ids_expired_through), (7, min_retention), (8, highest_bound), (16, is_window_narrow),
                  (20, lost_through), (21, accepted_loss_through), (22, lost_events_pending_at), (23, last_loss_at),
                  (24, loss_accepted_at), (100, claims), (110, max_id_lead), (111, unknown_id_lead_through),
                  (205, paused_leases_from), (206, revoked_bounds_through))
};

struct TransferShardReply {
  std::optional<Rejection> rejection;  // Absent once the request is committed.
  // If the shard opened now, its leader would have to ask a merger about every new caller-chosen id.
  bool is_loading_filters = false;
  // Why the request had no effect, or empty. Only in reply to a request with `is_deferrable`.
  std::string deferral_cause;

  STORYLOG_FIELDS((1, rejection), (2, is_loading_filters), (3, deferral_cause))
};

// Adds ids of committed events to an importing shard, and finally opens it. The source sends one request at a time to
// the successor's leader. Idempotent, and without effect once the shard is open.
struct TransferShardRequest {
  static constexpr MethodId kMethod = 60;
  using Reply = TransferShardReply;

  StoryDescriptor story;
  ShardDescriptor shard;
  Timestamp deadline;  // As in CreateShardRequest.
  // The first request has no ids and creates the shard. For any other, an unknown shard is the error kNotFound.
  bool is_first = false;
  Timestamp skipped_ids_through;                // A published watermark below which the source may omit ids.
  std::string ids;                              // Encoded by append_id_entry.
  std::optional<ShardInheritance> inheritance;  // Set in the last request.
  std::vector<std::string> registrations;       // Encoded by encode_registration.
  // The source is still open, so its ids can wait until the story has room for them, like new events.
  bool is_deferrable = false;

  STORYLOG_FIELDS((1, story), (2, shard), (3, deadline), (4, is_first), (5, skipped_ids_through), (6, ids),
                  (7, inheritance), (8, registrations), (9, is_deferrable))
};

struct RestoreShardReply {
  std::optional<Rejection> rejection;
  bool has_ended = false;
  std::optional<ShardInheritance> inheritance;  // Of an ended shard, unless the partition has removed it.

  STORYLOG_FIELDS((1, rejection), (2, has_ended), (3, inheritance))
};

// From a coordinator. If the partition is unrepaired, and the shard is suspended or unknown, gives it `state` and a
// lost range. In any case, the reply says whether the shard has ended.
struct RestoreShardRequest {
  static constexpr MethodId kMethod = 59;
  using Reply = RestoreShardReply;

  StoryDescriptor story;
  ShardDescriptor shard;
  Timestamp published_through;
  ShardState state = ShardState::kOpen;  // Or kEnding or kEnded.
  std::vector<ShardDescriptor> successors;
  std::vector<ShardInheritance> inheritances;  // Of all of a successor's sources, or of none.
  std::optional<Timestamp> event_end;          // If known, a bound on the shard's unpublished events.
  Epoch unrepaired_epoch;                      // An unrepaired partition with another one rejects the request.
  Duration max_id_lead{};                      // CatalogRecord::max_id_lead.

  STORYLOG_FIELDS((1, story), (2, shard), (3, published_through), (4, state), (5, successors), (6, inheritances),
                  (7, event_end), (8, unrepaired_epoch), (175, max_id_lead))
};

// A member that lacks disk space or memory repeats it, and the leader meanwhile stores no new events.
struct BackPressureNotice {
  static constexpr MethodId kMethod = 61;

  PartitionId partition;
  std::string cause;
  std::string source;  // The chronicle or story path that exceeds its share. If empty, the notice applies to all.
  std::string
      exhausted_keeper;  // The sender, if it is at ResourceLevel::kExhausted. The leader may continue without it.

  STORYLOG_FIELDS((1, partition), (2, cause), (3, source), (4, exhausted_keeper))
};

}  // namespace storylog
