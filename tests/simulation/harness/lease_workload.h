#pragma once

#include <map>
#include <memory>

#include "client/claims/claim_call.h"
#include "client/claims/claim_listing.h"
#include "simulation/harness/client_context.h"

namespace storylog::simulation {

// Takes claims with leases and conditions, lists them, and renews, releases and finishes those that any client has won,
// also after a takeover. Records each call in the history.
class LeaseWorkload {
 public:
  explicit LeaseWorkload(ClientContext& client);

  size_t get_pending_count() const { return operations_.size(); }

 private:
  void start_random_call();
  void start_take(LeaseCall request);
  // Renews `renewal_count` more times in a row if the call succeeds.
  void start_operation(LeaseCall request, size_t renewal_count = 0);
  void start_listing(LeaseCall request);
  LeaseCall& record_call(LeaseCall request);
  void finish_call(LeaseCall& call);

  ClientContext& client_;
  SeededRandom& random_;
  std::deque<LeaseCall>& calls_;
  std::map<size_t, std::shared_ptr<void>> operations_;  // By the index of the call.
  std::optional<WorkloadTimer> timer_;
};

}  // namespace storylog::simulation
