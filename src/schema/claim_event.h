// The events of a claim, as specified in docs/internals/formats/claim-event.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/event_record.h"
#include "schema/protocol/claim_messages.h"
#include "storylog/read.h"

namespace storylog {

enum class ClaimEventType : uint8_t {
  kTake,
  kPendingTake,  // Changes nothing. If its condition holds, a renewal confirms it.
  kRenewal,
  kRelease,
  kFinish,
  kFinishReference,  // Gives the finish id to a claim that a release before 0.5.0 has finished.
  kCheckpoint,       // No call has stored it. It repeats the state, restarts the lease, or revokes it.
};

// What only an event of a release before 0.5.0 has.
class LegacyClaimStep {
 public:
  // Only in a take, which has won if no event of `kinds` lies between this time and the take.
  std::optional<Timestamp> unchanged_since;
  std::vector<std::string> kinds;
  // The state after a checkpoint, or after a take that has not won. Absent if the claim was never won.
  std::optional<ClaimRecord> previous;
};

class ClaimEvent {
 public:
  ClaimEventType type = ClaimEventType::kTake;
  ClaimRecord record;                  // After the event. In a legacy checkpoint, only its id is meaningful.
  std::optional<std::string> payload;  // Of a take, or the result of a finish.
  std::optional<LegacyClaimStep> legacy;
};

std::string_view get_claim_event_kind(ClaimEventType type);
// Returns the id of the event that finishes the claim, or that refers to its finish.
std::string format_finish_id(std::string_view claim_id);
// Returns the id of the release that lets a lookup tell that an unleased first take no longer holds the state.
std::string format_release_id(std::string_view claim_id);

// Returns the payload of the event with `operation_id` at `timestamp`. Requires that `event.legacy` is absent.
std::string encode_claim_event(const ClaimEvent& event, std::string_view operation_id, Timestamp timestamp);
// Reads the events of every release. Returns nothing if `event` is not that of a claim.
std::optional<ClaimEvent> decode_claim_event(const Event& event);

// Returns whether the event with `operation_id` is an unconditional take without a lease that has the claim's id. Until
// the claim's next event, it alone holds the state, and the leader's table has no entry.
bool is_unleased_first_take(const ClaimEvent& event, std::string_view operation_id);

// Returns the status without the payload and the result. `lost_through` is that of the reply.
ClaimStatus make_claim_status(const ReportedClaim& claim, Timestamp lost_through);

Result<void> validate_claim_owner(std::string_view owner);

}  // namespace storylog
