#pragma once

#include <functional>

#include "recovery/recovery_records.h"
#include "server/server_options.h"

namespace storylog {

struct RecoveryRequest {
  LostNodes lost_nodes;
  // The call returns once the recovery has waited this long for nodes without any of them reporting.
  Duration idle_timeout{};
  // Runs once etcd is marked as being recovered. A node with an empty data directory must not start earlier.
  std::function<Result<void>()> on_started;
};

struct RecoveryOutcome {
  bool was_finished_before = false;
  std::optional<RecoveryProgress> progress;  // Absent if the recovery is finished.
  RecoveryAdjustments adjustments;
};

// Starts or resumes the recovery of the etcd that `options` name, and takes part in it. Blocks. The mergers finish a
// recovery that is still pending on return. Returns kInvalidArgument if etcd holds a cluster that was never recovered.
Result<RecoveryOutcome> run_recovery(const ServerOptions& options, const RecoveryRequest& request);

}  // namespace storylog
