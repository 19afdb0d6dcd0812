#pragma once

#include <string>
#include <vector>

#include "simulation/harness/history.h"

namespace storylog::simulation {

// Checks the guarantees from the clients' observations alone. The last read of `history` must be a complete,
// unfiltered replay of all undeleted stories that started after all other calls. Returns one description per violation,
// which starts with the guarantee's name.
std::vector<std::string> check_history(const History& history);

}  // namespace storylog::simulation
