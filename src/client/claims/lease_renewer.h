#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/claims/claim_call.h"

namespace storylog {

// Returns whether a claim call that fails with `code` shows that no renewal can be stored, so that the lease pauses.
bool is_lease_paused_by(ErrorCode code);

// Renews a claim at once, and then after each third of its lease. It retries for as long as the cluster is unavailable,
// because a lease pauses while no renewal can be stored. Between the renewals of a long lease, it checks without
// storing an event whether another client has changed the lease.
class LeaseRenewer {
 public:
  // `on_end` gets success once the holder has released or finished the claim. It gets kLeaseLost after a takeover or if
  // the claim had ended before this call, and any other refusal that lasts until the lease has ended. Destruction is
  // allowed inside it.
  // `start_delay` is how long ago the holder has asked for the renewals.
  LeaseRenewer(Session& session, std::string story_path, ClaimHolder holder, Callback<void> on_end,
               Duration start_delay = {});

  // Renews without waiting for the interval, because another call may have changed the claim.
  void restart_renewals();

 private:
  void renew_lease();
  void handle_renewal(const ClaimResult& result);
  bool has_session_ended_claim() const;
  bool has_holder_ended_claim() const;
  void finish_renewals(Result<void> result);

  Session& session_;
  const std::string story_path_;
  const ClaimHolder holder_;
  Callback<void> on_end_;
  const MonotonicTime start_time_;
  const Timestamp start_timestamp_;  // What the session had seen by then.
  const bool was_ended_at_start_;
  std::optional<Duration> lease_;  // Of the last successful call, or kLeaseChangeNotice if the claim has none.
  MonotonicTime call_time_;
  MonotonicTime renewal_time_;  // When the last successful renewal began.
  Duration paused_time_{};      // The time since then for which the lease may have been paused.
  bool is_check_ = false;       // The call stores nothing unless the lease has changed.
  std::optional<ClaimCall> call_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
