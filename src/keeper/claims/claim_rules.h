// The transitions of one claim. They perform no I/O and read no clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keeper/claims/claim_table.h"

namespace storylog::keeper {

struct ClaimDecision {
  ClaimVerdict verdict = ClaimVerdict::kApplied;
  std::optional<Error> error;  // With kFailed.
  bool stores_event = false;   // The verdict holds only once the call's event is stored, after those of `admission`.
  PoolAdmission admission;
};

// Returns whether the update `request` names the owner and the generation of `record`.
bool is_holder(const ChangeClaimRequest& request, const ClaimRecord& record);

// Starts the lease of `record`, if it has one, so that it lasts for at least `min_duration`.
void start_lease(ClaimRecord& record, ClaimTime time, Duration min_duration = {});

// `request` is valid, and `current` is the claim's state, or null if it has none. A take's condition is not checked.
ClaimDecision decide_claim_change(const ChangeClaimRequest& request, const ClaimRecord* current,
                                  const ClaimTable& table, ClaimTime time);

// The next two return the event of a decision that stores one. `time` has the event's stamp.
//
// With `may_have_missed_take`, a generation above that of `current` may have been used.
ClaimEvent make_take_event(const ChangeClaimRequest& request, const ClaimRecord* current, bool may_have_missed_take,
                           const std::string& operation_id, ClaimTime time);
ClaimEvent make_update_event(const ChangeClaimRequest& request, const ClaimRecord& current, ClaimTime time);
// Returns the renewal that confirms a pending take, and starts its lease.
ClaimEvent make_confirmation_event(ClaimRecord pending, ClaimTime time);

// Returns the claim as the reply to a call with `action` has it.
ReportedClaim report_claim(const ClaimRecord& record, ClaimTime time, ClaimAction action);
// Returns the bound for the writers of `record` after an applied request for one. `retention` is the story's, or less.
Timestamp get_stamp_bound(const ClaimRecord& record, Timestamp partition_clock, Duration retention);

}  // namespace storylog::keeper
