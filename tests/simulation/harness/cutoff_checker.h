#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/rpc_client.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {

// Asks every coordinator for one story's cutoff several times a second. No reported cutoff may exceed the one that the
// metadata store has committed, then or at any later time, also after a recovery within the fault model.
class CutoffChecker {
 public:
  CutoffChecker(Simulator& simulator, SimulatedCluster& cluster, std::string story_path);

  // Has at most one element.
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  // Returns nullopt while the metadata store lacks the story, or is being recovered.
  std::optional<StoryStatus> read_committed_status() const;
  void check_reported_cutoff();
  void ask_coordinators(RpcClient& client);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  const std::string story_path_;
  Timestamp reported_cutoff_;  // The highest.
  std::vector<std::string> violations_;
  CallbackScope scope_;
};

}  // namespace storylog::simulation
