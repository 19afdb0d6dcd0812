#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/claims/claim_call.h"
#include "client/claims/claim_event_reader.h"

namespace storylog {

// Returns whether a claim call that fails with `code` shows that no renewal can be stored, so that the lease pauses.
bool is_lease_paused_by(ErrorCode code);

// Renews a claim at once, and then after each third of its lease. It retries for as long as the cluster is unavailable,
// because a lease pauses while no renewal can be stored.
class LeaseRenewer {
 public:
  // `on_end` gets success once the holder has released or finished the claim, and at once if the claim has no lease. It
  // gets kLeaseLost after a takeover, and any other refusal that lasts until the lease has ended. Destruction is
  // allowed inside it.
  LeaseRenewer(Session& session, std::string story_path, ClaimHolder holder, Callback<void> on_end);

  // Renews without waiting for the interval, because another call may have changed the claim.
  void restart_renewals();

 private:
  void renew_lease();
  void handle_renewal(const ClaimResult& result);
  bool has_holder_ended_claim() const;
  void find_release(const Error& loss);
  void finish_renewals(Result<void> result);

  Session& session_;
  const std::string story_path_;
  const ClaimHolder holder_;
  Callback<void> on_end_;
  std::optional<Duration> lease_;  // Of the last successful renewal.
  MonotonicTime call_time_;
  MonotonicTime renewal_time_;        // When the last successful renewal began.
  std::optional<Timestamp> held_at_;  // A release by the holder has no lower stamp.
  Result<void> search_result_;        // Of find_release, so far.
  std::optional<ClaimCall> call_;
  std::unique_ptr<client::ClaimEventReader> release_reader_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
