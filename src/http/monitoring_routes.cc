#include "http/routes.h"
#include "schema/protocol/metrics_messages.h"
#include "schema/readiness_messages.h"

namespace storylog::http {
namespace {

constexpr Duration kNodeTimeout = 5s;

// A read-only request has no outcome that could be unknown.
void send_node_error(ResponseWriter& response, Error error) {
  if (error.code == ErrorCode::kOutcomeUnknown) error.code = ErrorCode::kUnavailable;
  response.send_error(error);
}

void send_success(ResponseWriter& response) { response.send_json(Status::kOk, {{"status", "ok"}}); }

RouteResult check_health(Call& call) {
  send_success(call.response);
  return nullptr;
}

RouteResult check_readiness(RpcClient& node_client, const Address& node_address, NodeRole role, Call& call) {
  const auto on_reply = call.scope.bind([&response = call.response](const auto& reply) {
    reply ? send_success(response) : send_node_error(response, reply.error());
  });
  role == NodeRole::kCoordinator ? node_client.call(node_address, CheckConnectivityRequest{}, kNodeTimeout, on_reply)
                                 : node_client.call(node_address, CheckReadinessRequest{}, kNodeTimeout, on_reply);
  return nullptr;
}

RouteResult get_metrics(const Address& node_address, Call& call) {
  const auto on_reply = [&response = call.response](Result<GetMetricsReply> reply) {
    if (!reply) return send_node_error(response, reply.error());
    response.send_response(Status::kOk, "text/plain; version=0.0.4; charset=utf-8", std::move(reply->text));
  };
  call.get_session().get_rpc_client().call(node_address, GetMetricsRequest{}, kNodeTimeout, call.scope.bind(on_reply));
  return nullptr;
}

}  // namespace

std::vector<Route> list_monitoring_routes(RpcClient& node_client, const Address& node_address, NodeRole role) {
  return {
      {"GET", "/healthz", {}, check_health, true},
      {"GET", "/readyz", {}, std::bind_front(check_readiness, std::ref(node_client), node_address, role), true},
      {"GET", "/metrics", {}, std::bind_front(get_metrics, node_address)},
  };
}

}  // namespace storylog::http
