#pragma once

#include "core/coverage.h"
#include "core/logging.h"
#include "schema/admin_messages.h"
#include "simulation/harness/append_workload.h"
#include "simulation/harness/read_workload.h"

namespace storylog::simulation {

// One client process with its workloads.
class SimulatedClient {
 public:
  SimulatedClient(Simulator& simulator, Session& session, const Scenario& scenario, WorkloadState& state)
      : context_{simulator, simulator.get_random(), scenario, state, session},
        appends_(context_),
        reads_(context_),
        reshard_timer_(context_, 8s, [this] { reshard_story(); }) {}

  ClientContext& get_context() { return context_; }
  const AppendWorkload& get_appends() const { return appends_; }
  const ReadWorkload& get_reads() const { return reads_; }

 private:
  void reshard_story() {
    if (!context_.scenario.has_resharding) return;
    const ReshardStoryRequest request{context_.random.draw_element(context_.scenario.stories),
                                      context_.random.draw_choice<uint32_t>({1, 1, 2, 3, 5})};
    STORYLOG_LOG(kInfo, "resharding story={} to shard_count={}", request.path, request.shard_count.value_or(0));
    context_.session.call_coordinator(request, 2s, [](const Result<StorySummary>& summary) {
      if (summary) STORYLOG_COVER("workload.resharded");
    });
  }

  ClientContext context_;
  AppendWorkload appends_;
  ReadWorkload reads_;
  WorkloadTimer reshard_timer_;
};

}  // namespace storylog::simulation
