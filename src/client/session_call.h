// The calls behind Session::call_coordinator and Session::call_leader.
#pragma once

#include <functional>
#include <memory>

#include "rpc/rpc_client.h"
#include "runtime/retried_call.h"
#include "schema/coordinator_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/rejection.h"
#include "schema/protocol/route_messages.h"

namespace storylog {

class Session;

namespace client {

// A paused leader causes no error, so a request that is unanswered for this long starts a watch for a new leader.
constexpr Duration kStallTimeout = 60ms;
constexpr Duration kRouteWatchTimeout = 1s;

// The time after which a second coordinator is asked too. Administrative changes are not hedged, because the slower
// attempt could undo the caller's next change.
template <typename Request>
constexpr Duration get_coordinator_hedge_delay() {
  if (std::is_same_v<Request, ResolveStoryRequest> || std::is_same_v<Request, GetStoryRequest> ||
      std::is_same_v<Request, GetRouteRequest> || std::is_same_v<Request, ListMergersRequest>) {
    return 20ms;  // These are usually answered from memory.
  }
  if (std::is_same_v<Request, GetStoryStatusesRequest> || std::is_same_v<Request, ListStoryRecordsRequest> ||
      std::is_same_v<Request, DescribeStoryRequest>) {
    return 100ms;  // These wait for etcd.
  }
  if (std::is_same_v<Request, GetClusterStatusRequest>) return 1s;
  return RetryPolicy::kNever;
}

// The time for which a working coordinator may need to answer, if that exceeds the timeout of a first attempt. Such an
// attempt stays pending while other coordinators are asked, because they would need as long.
template <typename Request>
constexpr Duration get_max_reply_delay() {
  return std::is_same_v<Request, GetClusterStatusRequest> ? 8s : 0s;
}

inline Error convert_rejection(const Rejection& rejection) {
  return {rejection.reason == RejectionReason::kOverloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
          rejection.message};
}

// A request and its callback, independent of their types.
struct ErasedRequest {
  // Receives an attempt's error, or its reply's rejection, which is null for a successful reply.
  // `complete` passes the attempt's result to the callback.
  using AttemptHandler = std::function<void(const Result<const Rejection*>&, const Task& complete)>;

  ErasedRequest() = default;
  template <typename Request, typename Reply = typename Request::Reply>
  ErasedRequest(RpcClient& rpc_client, Request request, Callback<Reply> callback) {
    const auto shared_callback = std::make_shared<Callback<Reply>>(std::move(callback));
    report_error = [shared_callback](Error error) { (*shared_callback)(std::move(error)); };
    send_attempt = [&rpc_client, shared_callback, request = std::move(request)](
                       const Destination& destination, Duration timeout, AttemptHandler handler) {
      rpc_client.call(destination, request, timeout,
                      [shared_callback, handler = std::move(handler)](Result<Reply> reply) {
                        handle_reply(reply, *shared_callback, handler);
                      });
    };
  }

  // Moves from `reply` if `handler` completes the call.
  template <typename Reply>
  static void handle_reply(Result<Reply>& reply, const Callback<Reply>& callback, const AttemptHandler& handler) {
    const Task complete = [&] { callback(std::move(reply)); };
    if (!reply) return handler(reply.error(), complete);
    if constexpr (requires { reply->rejection; }) {
      if (reply->rejection) return handler(&*reply->rejection, complete);
    }
    handler(nullptr, complete);
  }

  std::function<void(const Destination&, Duration, AttemptHandler)> send_attempt;
  std::function<void(Error)> report_error;
};

void start_coordinator_call(Session& session, NodeHealth& health, ErasedRequest request, Duration timeout,
                            Duration hedge_delay, Duration max_reply_delay);
void start_leader_call(Session& session, PartitionId partition, ErasedRequest request, Duration timeout);

}  // namespace client
}  // namespace storylog
