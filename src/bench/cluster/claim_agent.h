#pragma once

#include <deque>
#include <list>
#include <optional>

#include "bench/arrival_process.h"
#include "bench/cluster/probe.h"
#include "client/claims/claim_call.h"
#include "client/claims/claim_listing.h"

namespace storylog::bench {

// An agent that holds its share of Workload::lease_count leases, renews each after a third of its duration, and lists
// the expired claims of its story once a second. After some renewals a rival tries to take the claim, and must lose.
class ClaimAgent final : public Probe {
 public:
  ClaimAgent(ThreadContext& context, const std::vector<Address>& coordinators, uint32_t agent_index);

  void prepare_run(Callback<void> callback) override { open_story(session_, path_, std::move(callback)); }
  void start_run() override;
  bool is_finished() override;

 private:
  struct Lease {
    std::optional<ClaimHolder> holder;
    Duration due_time{};  // Of the last take or renewal.
    std::optional<ClaimCall> call;
  };

  void schedule_call(Lease& lease, Duration due_time);
  void take_or_renew_claim(Lease& lease);
  void handle_result(Lease& lease, ClaimHolder holder, const ClaimResult& result);
  void challenge_claim(Lease& lease);
  void finish_call(Lease& lease);
  void list_expired_claims(Duration due_time);

  const std::string path_;
  std::deque<Lease> leases_;
  std::optional<ArrivalProcess> listing_arrivals_;
  std::list<std::optional<ClaimListing>> listings_;
};

}  // namespace storylog::bench
