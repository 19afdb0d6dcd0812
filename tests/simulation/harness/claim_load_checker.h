#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/session.h"
#include "schema/protocol/claim_messages.h"
#include "simulation/harness/history.h"
#include "simulator/simulator.h"

namespace storylog::simulation {

// Compares each table that a leader has loaded from `open_from` on with a replay of the whole story.
class ClaimLoadChecker {
 public:
  // See KeeperOptions::claim_load_observer.
  void record_load(const StoryDescriptor& story, Timestamp end, Timestamp cutoff, std::vector<ClaimRecord> records) {
    loads_[story.path].push_back({end, cutoff, std::move(records)});
  }
  // Runs the simulation for the replays. Skips what a retention, a deletion or a loss may have removed since.
  Result<void> check_loads(Simulator& simulator, Session& session, const History& history) const;

 private:
  struct Load {
    Timestamp end;
    Timestamp cutoff;
    std::vector<ClaimRecord> records;
  };

  std::map<std::string, std::vector<Load>> loads_;  // By story path.
};

// Requires that all faults have healed. Runs the simulation until each story lists its claims with leases as complete,
// unless a loss may hide a change.
Result<void> check_final_listings(Simulator& simulator, Session& session, const History& history);

}  // namespace storylog::simulation
