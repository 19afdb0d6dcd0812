#pragma once

#include "keeper/append/expiry_checker.h"
#include "keeper/claims/claim_scheduler.h"
#include "keeper/claims/coordinator_probe.h"

namespace storylog::keeper {

// What the claims of all of a keeper's partitions share.
struct ClaimContext {
  explicit ClaimContext(Session& session)
      : expiry_checker(session),
        coordinator_probe(session),
        call_scheduler(session.get_runtime(), 500us, /*pause_factor=*/0),
        listing_scheduler(session.get_runtime(), 500us, /*pause_factor=*/4) {}

  ExpiryChecker expiry_checker;
  CoordinatorProbe coordinator_probe;
  ClaimScheduler call_scheduler;     // For changes and small listings.
  ClaimScheduler listing_scheduler;  // For large listings, which leave most of the time to other work.
  size_t pending_take_count = 0;
  size_t table_bytes = 0;  // As of each partition's last maintenance.
};

}  // namespace storylog::keeper
