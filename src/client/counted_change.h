// The client's side of GetChangeCountRequest.
#pragma once

#include "client/session.h"
#include "schema/protocol/admin_messages.h"
#include "schema/quota_messages.h"

namespace storylog {

GetChangeCountRequest make_count_request(const auto& request) { return {ChangeTarget::kStory, request.path}; }
inline GetChangeCountRequest make_count_request(const SetQuotaRequest& request) {
  return {ChangeTarget::kQuota, request.chronicle};
}
inline GetChangeCountRequest make_count_request(const ChangeNodeRequest& request) {
  return {ChangeTarget::kNode, request.name};
}

// Sends an administrative change. It first reads the target's change count, unless `request` has one, and again
// whenever the count is outdated.
template <typename Request>
void send_counted_change(Session& session, Request request, Duration timeout,
                         Callback<typename Request::Reply> callback) {
  const MonotonicTime deadline = session.get_runtime().get_monotonic_time() + timeout;
  if (!request.change_count) {
    const auto on_count = [=, &session](const Result<GetChangeCountReply>& reply) mutable {
      if (!reply) return callback(reply.error());
      request.change_count = reply->change_count;
      send_counted_change(session, std::move(request), session.get_time_until(deadline), std::move(callback));
    };
    return session.call_coordinator(make_count_request(request), timeout, on_count);
  }
  session.call_coordinator(request, timeout, [=, &session](Result<typename Request::Reply> reply) mutable {
    if (reply || reply.error().code != ErrorCode::kOperationIdConflict) return callback(std::move(reply));
    if (session.get_time_until(deadline) <= 0s)
      return callback(Error{ErrorCode::kOutcomeUnknown, reply.error().message});
    request.change_count.reset();
    send_counted_change(session, std::move(request), session.get_time_until(deadline), std::move(callback));
  });
}

}  // namespace storylog
