#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/claims/id_owner_call.h"
#include "client/claims/payload_reader.h"
#include "schema/protocol/claim_messages.h"

namespace storylog {

class ClaimListing;

struct ClaimRequest {
  std::string story_path;
  ClaimHolder holder;  // A take ignores the generation.
  ClaimAction action = ClaimAction::kTake;
  ClaimOptions options{};  // A renewal uses the lease, and a finish has its result as the payload.
  std::optional<std::string> result_kind{};
  bool reads_payloads = true;  // Otherwise the status lacks the payload and the result.
  // See ChangeClaimRequest for the remaining fields.
  bool requests_bound = false;
  std::optional<std::string> event_payload{};
  bool keeps_alive = false;
  std::optional<Duration> known_lease{};
};

ClaimRequest make_update_request(std::string story_path, ClaimHolder holder, ClaimUpdate update);

// Takes, renews, releases or finishes a claim. The leader decides; see docs/internals/claims.md.
//
// Invariant: unless the call ends in kOutcomeUnknown, it has changed the claim only if its result has `won`.
class ClaimCall {
 public:
  // Destruction is allowed inside `callback`.
  ClaimCall(Session& session, ClaimRequest request, ClaimCallback callback);
  ~ClaimCall();

  // Makes a pending call end soon, without waiting for replies.
  void cancel_claim();
  // For the callback. Absent if no leader has decided the call.
  const std::optional<ChangeClaimReply>& get_reply() const { return reply_; }
  // For the callback: how many leaders it has asked. Each may have stored a renewal or a pending take.
  size_t get_leader_count() const { return leader_count_; }
  // For the callback: whether an attempt is unanswered, so that a leader may still receive it.
  bool has_unanswered_attempt() const { return has_unanswered_attempt_; }

 private:
  void start_call();
  void send_change();
  ChangeClaimRequest make_attempt(const client::IdOwnerCall::Target& target);
  bool has_wrong_deadline(Timestamp leader_time) const;
  void handle_rejection(Timestamp leader_time);
  void handle_reply(Result<ChangeClaimReply> reply);
  bool may_hide_earlier_success(const ChangeClaimReply& reply) const;
  void find_surviving_owner(const Error& loss);
  void report_status(const ChangeClaimReply& reply);
  Duration choose_payload_timeout(Timestamp reply_time) const;
  void handle_error(const Error& error);
  void report_unknown_outcome(const std::string& cause);
  void fail_claim(Error error);
  void finish_claim(ClaimResult result);

  Session& session_;
  const std::string story_path_;
  const Duration timeout_;
  const bool reads_payloads_;
  ClaimCallback callback_;
  ChangeClaimRequest change_;
  MonotonicTime start_time_;
  MonotonicTime deadline_;
  std::unique_ptr<client::IdOwnerCall> call_;
  std::optional<ChangeClaimReply> reply_;
  size_t leader_count_ = 0;
  bool has_unanswered_attempt_ = false;
  Claim claim_;
  std::unique_ptr<ClaimListing> listing_;
  client::PayloadReader payloads_;
  CallbackScope scope_;
};

}  // namespace storylog
