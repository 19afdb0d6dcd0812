#pragma once

#include <string>
#include <vector>

#include "simulation/harness/history.h"

namespace storylog::simulation {

// Checks the guarantees from the clients' observations alone. Unless `history.may_lose_data` is set, its last read must
// start after all other calls and be a complete, unfiltered replay of all stories that keep their events. Returns one
// description per violation, which starts with the guarantee's name.
std::vector<std::string> check_history(const History& history);

}  // namespace storylog::simulation
