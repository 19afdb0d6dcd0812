#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {

// Destroys every copy of one file of a new story, repeats `story accept-loss` under faults until it succeeds, and
// retries all of the story's ids. Fails unless a replay then has each acknowledged retry, and no id twice.
// Requires a healed cluster whose other stories are no longer read, since a merged file may hold them too.
Result<void> check_retries_after_accepted_loss(Simulator& simulator, SimulatedCluster& cluster,
                                               const Scenario& scenario);

}  // namespace storylog::simulation
