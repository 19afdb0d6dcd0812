#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulation/harness/history.h"

namespace storylog::simulation {

std::string describe_call(const LeaseCall& call);

// Returns whether `event` has the id of a step of the claim that `call` uses.
bool is_claim_step(const StoredEvent& event, const LeaseCall& call);

// Returns the violations in `history.leases`. `events` are all events that are known to be stored.
std::vector<std::string> check_leases(const History& history, const std::set<StoredEvent>& events);

}  // namespace storylog::simulation
