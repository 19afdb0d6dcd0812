#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "rpc/rpc_server.h"
#include "schema/protocol/append_messages.h"

namespace storylog::keeper {

// The events of one request that must not be stored now, and the causes. An event keeps its first refusal.
class EventRefusals {
 public:
  explicit EventRefusals(size_t event_count) : event_count_(event_count) {}

  // Each takes the cause for one AppendStatus, and applies it to the indexes that satisfy `predicate`.
  void refuse_claims(const Error& error, const auto& predicate) {
    if (set_statuses(AppendStatus::kClaimRefused, predicate)) claim_refusal_ = error;
  }
  void refuse_events(const Error& error, const auto& predicate) {
    if (set_statuses(AppendStatus::kRefused, predicate)) refusal_ = error;
  }
  void defer_events(const Rejection& rejection, const auto& predicate) {
    if (set_statuses(AppendStatus::kDeferred, predicate)) deferral_ = rejection;
  }

  std::optional<AppendStatus> find_status(size_t index) const {
    return statuses_.empty() ? std::nullopt : statuses_[index];
  }
  // Returns whether the writer's next request would overtake an event that may be sent again.
  bool interrupts_sequence() const { return refusal_ || deferral_ || is_interrupted_; }
  // For an event that has no refusal, but that the writer will send again.
  void interrupt_sequence() { is_interrupted_ = true; }

  // Answers the request and returns true if all of its events have the same refusal. That needs no commit.
  bool try_refuse_request(const Responder<AppendReply>& responder) const {
    const auto is_different = [this](std::optional<AppendStatus> status) { return status != statuses_.front(); };
    if (statuses_.empty() || std::ranges::any_of(statuses_, is_different)) return false;
    if (deferral_) {
      responder.send_reply({.rejection = deferral_});
    } else {
      responder.send_error(refusal_ ? *refusal_ : claim_refusal_.value());
    }
    return true;
  }

  void copy_causes(AppendReply& reply) const {
    reply.claim_refusal = claim_refusal_;
    reply.refusal = refusal_;
    reply.deferral = deferral_;
  }

 private:
  // Returns whether any event got `status`.
  bool set_statuses(AppendStatus status, const auto& predicate) {
    bool is_set = false;
    for (size_t index = 0; index < event_count_; ++index) {
      if (find_status(index) || !predicate(index)) continue;
      statuses_.resize(event_count_);
      statuses_[index] = status;
      is_set = true;
    }
    return is_set;
  }

  size_t event_count_;
  std::vector<std::optional<AppendStatus>> statuses_;  // Empty until an event is refused.
  std::optional<Error> claim_refusal_;
  std::optional<Error> refusal_;
  std::optional<Rejection> deferral_;
  bool is_interrupted_ = false;
};

}  // namespace storylog::keeper
