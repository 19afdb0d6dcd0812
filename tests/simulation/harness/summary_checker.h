#pragma once

#include <set>
#include <string>

#include "simulation/harness/history.h"

namespace storylog::simulation {

// Describes how `summary` contradicts `final_events`, or returns an empty string. The rows of a story without a final
// replay must count at least its known events.
std::string find_summary_violation(const History& history, const std::set<StoredEvent>& final_events,
                                   const SummaryCall& call, const Summary& summary);

}  // namespace storylog::simulation
