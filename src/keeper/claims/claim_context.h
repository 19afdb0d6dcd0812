#pragma once

#include "keeper/append/expiry_checker.h"
#include "keeper/claims/coordinator_probe.h"

namespace storylog::keeper {

// What the claims of all of a keeper's partitions share.
struct ClaimContext {
  explicit ClaimContext(Session& session) : expiry_checker(session), coordinator_probe(session) {}

  ExpiryChecker expiry_checker;
  CoordinatorProbe coordinator_probe;
  size_t table_bytes = 0;  // As of each partition's last maintenance.
};

}  // namespace storylog::keeper
