#pragma once

#include <memory>

#include "client/read/summary_reader.h"
#include "simulation/harness/client_context.h"

namespace storylog::simulation {

// Requests one summary at a time, and often repeats the previous one, which the session may have cached.
class SummaryWorkload {
 public:
  explicit SummaryWorkload(ClientContext& client);

 private:
  void start_summary();
  SummaryCall draw_call();

  ClientContext& client_;
  const SummaryCall* previous_call_ = nullptr;
  std::unique_ptr<SummaryReader> reader_;
  std::optional<WorkloadTimer> timer_;
};

}  // namespace storylog::simulation
