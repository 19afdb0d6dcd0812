#pragma once

#include "simulation/harness/admin_workload.h"
#include "simulation/harness/append_workload.h"
#include "simulation/harness/lease_workload.h"
#include "simulation/harness/read_workload.h"
#include "simulation/harness/summary_workload.h"

namespace storylog::simulation {

// The workloads of one client process.
struct SimulatedClient {
  SimulatedClient(Simulator& simulator, Session& session, const Scenario& scenario, WorkloadState& state)
      : context{simulator, simulator.get_random(), scenario, state, session} {}

  ClientContext context;
  AppendWorkload appends{context};
  LeaseWorkload leases{context};
  ReadWorkload reads{context};
  SummaryWorkload summaries{context};
  AdminWorkload administration{context};
};

}  // namespace storylog::simulation
