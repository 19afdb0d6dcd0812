#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/claims/claim_call.h"
#include "schema/protocol/append_messages.h"

namespace storylog::client {

// Keeps the stamps of a writer's events below that of the claim's next take; see docs/internals/claims.md. It renews
// the claim only while the writer sends requests.
class WriterFence {
 public:
  // `on_change` runs when can_send may have become true.
  WriterFence(Session& session, std::string story_path, ClaimHolder holder, Task on_change);

  // Asks for a bound if half of the last one is used.
  void refresh_bound();
  // Makes the next refresh_bound call ask for one, since an accepted loss revokes the bounds before their time.
  void request_refresh() { refresh_time_ = {}; }
  // The bound applies only to the story that has granted it.
  void discard_bound();
  // Returns whether a request would get an outcome, instead of a deferral.
  bool can_send() const;
  // Sets the request's stamp bound and, after a refusal, lowers its deadline to a time that no valid bound exceeds. The
  // keeper then reports each event as a duplicate, or as one that no attempt can store any more.
  void restrict_request(AppendRequest& request);
  // The error of the events whose deadline has passed, once they will get no further bound.
  const std::optional<Error>& get_refusal() const { return refusal_; }
  // Returns whether there is a refusal whose cause a user can end, such as a quota.
  bool has_recoverable_refusal() const;
  // Allows further bounds. Requires that every event that was sent has its outcome, because the reply to a request with
  // a lowered deadline says nothing about a later attempt.
  void clear_refusal() { refusal_.reset(); }
  // Why the last renewal has failed.
  const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  void handle_renewal(const ClaimResult& result);

  Session& session_;
  const std::string story_path_;
  const ClaimHolder holder_;
  const Task on_change_;
  Timestamp bound_;
  Timestamp grant_time_;  // Of the last successful renewal.
  Timestamp refresh_time_;
  std::optional<Error> last_error_;
  std::optional<Error> refusal_;
  Timestamp refusal_time_;
  std::unique_ptr<ClaimCall> call_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace storylog::client
