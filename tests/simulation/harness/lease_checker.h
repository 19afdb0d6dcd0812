#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulation/harness/history.h"

namespace storylog::simulation {

std::string describe_call(const LeaseCall& call);

// Returns whether `event` belongs to the claim that `call` uses, or is the result that `call` may have stored.
bool may_have_stored_event(const LeaseCall& call, const StoredEvent& event);

// Returns the violations in `history.leases`. `events` are all events that are known to be stored.
std::vector<std::string> check_leases(const History& history, const std::set<StoredEvent>& events);

}  // namespace storylog::simulation
