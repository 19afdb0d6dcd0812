// The requests by which a client changes and lists claims. Both go to the leader of the story's shard with hash 0.
// See docs/internals/claims.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/public_fields.h"
#include "core/units.h"
#include "rpc/message.h"
#include "schema/protocol/rejection.h"
#include "storylog/claim.h"

namespace storylog {

constexpr Duration kMaxClaimLease = std::chrono::days(100 * 365);
// A story's retention must exceed a lease by this much, for the offset between clocks.
constexpr Duration kClaimRetentionMargin = 500ms;
// An event holds it even if every byte needs a six-byte escape.
constexpr size_t kMaxClaimPayloadBytes = 128 * kKiB;
constexpr size_t kMaxClaimNonceBytes = 64;
// How far a ChangeClaimRequest::deadline may lie ahead of the leader's clock.
constexpr Duration kMaxClaimDeadlineLead = 10min;
// How far ChangeClaimReply::stamp_bound may lie ahead of the leader's clock.
constexpr Duration kMaxStampBoundLead = 30s;
constexpr size_t kMaxListedClaimCount = 4096;
// A keep-alive learns of a new lease within a third of this time.
constexpr Duration kLeaseChangeNotice = 30s;
constexpr size_t kMaxUnreleasedGenerationCount = 8;

enum class ClaimPhase : uint8_t {
  kTaken = 1,  // Its owner can update it, even after the lease has expired.
  kReleased = 2,
  kFinished = 3,
  kRevoked = 4,  // Its lease has expired, and another claim has its slot in the pool.
};

// The whole state of a claim that has been won, apart from its payload and result.
struct ClaimRecord {
  std::string id;
  ClaimPhase phase = ClaimPhase::kTaken;
  std::string owner;
  uint64_t generation = 1;
  std::string nonce;  // Of the winning call.
  std::string run_id;
  std::string pool;
  Timestamp taken_at;
  std::string
      payload_id;        // The operation id of the event at `taken_at`. Empty if the take is known to have no payload.
  Timestamp updated_at;  // The stamp of the last call's event.
  std::optional<Duration> lease;
  Timestamp lease_start;   // With `lease`, its start on the partition clock,
  Duration lease_clock{};  // and on the story's lease clock.
  Timestamp fenced_until;  // The highest stamp bound of this generation's writers.
  Timestamp finished_at;
  std::string result_id;     // The operation id of the event at `finished_at`. Empty if the claim has no result.
  uint64_t result_hash = 0;  // compute_hash64 of the result.
  std::string result_kind;   // Of the event that the finish or release has stored besides its own. May be empty.
  Timestamp extended_at;     // The stamp of a checkpoint that has kept the claim from ending during its lease.
  // A keep-alive has renewed this generation, so no renewal makes the lease end within kLeaseChangeNotice unless it
  // would have ended earlier.
  bool is_kept_alive = false;
  // Ascending. Each earlier generation that is above the first of these, and is none of them, was released.
  std::vector<uint64_t> unreleased_generations;
  // The event with the claim's id is known not to be an unleased first take, so the claim is free without an entry.
  bool is_evictable = false;

  // The claim ends when the story expires the events at this time.
  Timestamp get_retention_start() const { return std::max(updated_at, extended_at); }
  // Returns whether the holder of `earlier_generation` is known to have released the claim.
  bool was_released_by(uint64_t earlier_generation) const;
  bool operator==(const ClaimRecord&) const = default;

  STORYLOG_FIELDS((1, id), (2, phase), (3, owner), (4, generation), (5, nonce), (6, run_id), (7, pool), (8, taken_at),
                  (9, payload_id), (10, updated_at), (11, lease), (12, lease_start), (13, lease_clock),
                  (14, fenced_until), (15, finished_at), (16, result_id), (17, result_hash), (18, result_kind),
                  (19, extended_at), (20, is_kept_alive), (21, unreleased_generations), (22, is_evictable))
};

// A claim, and its state by the leader's clocks.
struct ReportedClaim {
  ClaimRecord record;
  ClaimState state = ClaimState::kFree;

  STORYLOG_FIELDS((1, record), (2, state))
};

enum class ClaimVerdict : uint8_t {
  kApplied = 1,  // The take has won, or the update is stored. Also for a repeated release or finish.
  kTaken = 2,    // The claim is held or finished, so the take has lost.
  kStale = 3,    // The take's condition has failed.
  kPoolFull = 4,
  kFailed = 5,  // With ChangeClaimReply::error.
};

// Unless it has a rejection, it is sent after an entry that follows the decision has committed, and this leader answers
// every other attempt of the call alike. A leader that is deposed before then sends the error kOutcomeUnknown.
struct ChangeClaimReply {
  std::optional<Rejection> rejection;
  ClaimVerdict verdict = ClaimVerdict::kFailed;
  // kLeaseLost, kOperationIdConflict, kInvalidArgument, kDataLoss, kExpired, kQuotaExceeded, kOverloaded, or
  // kUnavailable if the deadline has passed or would pass. An attempt in another epoch or shard may still have applied.
  std::optional<Error> error;
  std::optional<ReportedClaim> claim;  // After the call. Absent if the claim was never won, has ended, or was not read.
  // The partition clock after the decision: at least every stamp of the call's events. With kLeaseLost, also at least
  // every stamp bound that the holder was given.
  Timestamp time;
  // A lost range ends here, so a claim is complete only if it has a record whose `updated_at` is not lower. The epoch
  // without a loss.
  Timestamp lost_through;
  Timestamp stamp_bound;                        // With `requests_bound`. See AppendRequest::stamp_bound.
  std::optional<Timestamp> conflict_timestamp;  // With kOperationIdConflict, that of the other event.

  STORYLOG_FIELDS((1, rejection), (2, verdict), (3, error), (4, claim), (5, time), (6, lost_through), (7, stamp_bound),
                  (8, conflict_timestamp))
};

// One attempt of a call. All attempts are equal but for `partition`, `shard` and `epoch`. A call
// may return a reply only if it has sent no attempt with a higher epoch or to a later shard. It needs the rights to
// read and to write.
struct ChangeClaimRequest {
  static constexpr MethodId kMethod = 70;
  using Reply = ChangeClaimReply;

  PartitionId partition;
  ShardId shard;
  Epoch epoch;         // Of the partition's route. A leader of any other epoch rejects the attempt with kWrongKeeper.
  std::string nonce;   // Random text that identifies the call.
  Timestamp deadline;  // The call changes nothing once the partition clock has passed it.
  Timestamp min_timestamp;  // The stamps of its events are above it.

  ClaimAction action = ClaimAction::kTake;
  std::string claim_id;
  std::string owner;
  std::optional<Duration> lease;       // Of a take or renewal. A renewal without one keeps the claim's.
  std::optional<std::string> payload;  // Of a take, or the result of a finish.

  // Only for a take.
  std::string run_id;
  std::optional<Timestamp> unchanged_since;
  std::vector<std::string> unchanged_kinds;
  std::vector<std::string> unchanged_run_ids;
  std::string pool;         // If set, `lease` and `pool_limit` are required.
  uint64_t pool_limit = 0;  // The take wins only if fewer other claims count for the pool.
  // The story's layout has an `expired_through` or unknown ranges, so an earlier claim may have had this id.
  bool may_have_former_claim = false;

  // Only for an update. They and `owner` identify the holder.
  uint64_t generation = 0;
  std::optional<Timestamp> taken_at;
  // A renewal also returns a stamp bound. The holder gets one as well, without a renewal, after its finish, and after
  // its release until `fenced_until`.
  bool requests_bound = false;
  // A finish also stores its result, or an empty payload, as an event of this kind with the claim's run id.
  std::optional<std::string> result_kind;
  std::optional<std::string> event_payload;  // See ClaimUpdate::event_payload.
  bool keeps_alive = false;                  // The renewal sets ClaimRecord::is_kept_alive.
  // With `keeps_alive`, the renewal stores nothing if the claim is kept alive already, and has this lease.
  std::optional<Duration> known_lease;

  STORYLOG_FIELDS((1, partition), (2, shard), (3, epoch), (5, nonce), (6, deadline), (7, min_timestamp), (8, action),
                  (9, claim_id), (10, owner), (11, lease), (12, payload), (13, run_id), (14, unchanged_since),
                  (15, unchanged_kinds), (16, unchanged_run_ids), (17, pool), (18, pool_limit),
                  (19, may_have_former_claim), (20, generation), (21, taken_at), (22, requests_bound),
                  (23, result_kind), (24, event_payload), (25, keeps_alive), (26, known_lease))
};

// Checks the fields from `action` on. Every failure is kInvalidArgument.
Result<void> validate_claim_change(const ChangeClaimRequest& request);

// Sent after an entry that follows the read has committed.
struct ListClaimsReply {
  std::optional<Rejection> rejection;
  // Sorted by id. Each overrides what the claim's events say. A finished claim is listed only until an event has its
  // finish id.
  std::vector<ReportedClaim> claims;
  bool has_more = false;  // Further claims match, after the last one.
  // The claims whose take waits for its condition, among `claim_ids` if that is set. `claims` has their previous state.
  std::vector<std::string> pending_claim_ids;
  Timestamp complete_through;  // The table reflects exactly the claim events below it.
  // The story may have claims for which is_unleased_first_take holds. Such a claim is held unless the table or a finish
  // overrides it, so a listing of the held claims must then request all `states`.
  bool has_unleased_claims = false;
  Timestamp expired_through;  // The claims with a lower ClaimRecord::get_retention_start have ended.
  Timestamp lost_through;     // As in ChangeClaimReply.
  // The table lacks some released claims, so a listing of the free ones must also replay the releases.
  bool has_evicted_claims = false;

  STORYLOG_FIELDS((1, rejection), (2, claims), (3, has_more), (4, pending_claim_ids), (5, complete_through),
                  (6, has_unleased_claims), (7, expired_through), (8, lost_through), (9, has_evicted_claims))
};

// Reads the leader's table, which has every unfinished claim but the unleased first takes. Idempotent. It needs the
// right to read.
struct ListClaimsRequest {
  static constexpr MethodId kMethod = 71;
  using Reply = ListClaimsReply;

  PartitionId partition;
  ShardId shard;
  std::vector<std::string> claim_ids;  // At most kMaxListedClaimCount. If empty, every claim matches.
  std::vector<ClaimState> states;      // If empty, every state matches.
  std::string start_after;             // Only higher ids match.
  uint32_t max_count = 0;              // kMaxListedClaimCount if it is zero or higher.

  STORYLOG_FIELDS((1, partition), (2, shard), (4, claim_ids), (5, states), (6, start_after), (7, max_count))
};

}  // namespace storylog
