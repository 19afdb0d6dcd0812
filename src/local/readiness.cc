#include "local/readiness.h"

#include <algorithm>

#include "local/ports.h"
#include "schema/protocol/admin_messages.h"
#include "schema/readiness_messages.h"
#include "server/blocking_call.h"

namespace storylog::local {
namespace {

constexpr Duration kCallTimeout = 2s;

Result<void> check_listener(const Address& address) {
  LinuxRuntime runtime;
  Result<void> result;
  const std::unique_ptr<Connection> connection = runtime.get_network().connect(address);
  const auto record_failure = [&](const Error& error) {
    result = error;
    runtime.stop();
  };
  connection->set_handlers({.on_connected = [&] { runtime.stop(); }, .on_closed = record_failure});
  runtime.run();
  return result;
}

Result<void> check_server(const NetworkDecorator& decorator, const Address& address) {
  const Result<EmptyReply> reply = call_node(decorator, address, CheckReadinessRequest{}, kCallTimeout);
  return reply ? Result<void>() : reply.error();
}

Result<void> check_cluster_status(const NetworkDecorator& decorator, const ClusterDefinition& definition,
                                  const LocalNode& coordinator, bool requires_health) {
  const Result<ClusterStatus> status =
      call_node(decorator, make_loopback_address(coordinator.port), GetClusterStatusRequest{}, kCallTimeout);
  if (!status) return status.error();
  if (status->is_ready && (!requires_health || status->problems.empty()) &&
      status->keepers.live_count >= definition.list_nodes(kKeeperRole).size() &&
      status->mergers.live_count >= definition.list_nodes(kMergerRole).size()) {
    return {};
  }
  const bool needs_operator = !requires_health && std::ranges::any_of(status->problems, [](const std::string& problem) {
    return problem.find("`storylog partition reopen ") != std::string::npos;
  });
  return make_error(needs_operator ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                    "{} reports {} live keepers, {} live mergers and the problems [{}]", coordinator.name,
                    status->keepers.live_count, status->mergers.live_count, fmt::join(status->problems, "; "));
}

}  // namespace

Result<void> check_node_readiness(const NetworkDecorator& decorator, const LocalNode& node) {
  const Address address = make_loopback_address(node.port);
  const Result<void> result = node.role == kEtcdRole ? check_listener(address) : check_server(decorator, address);
  if (!result) return make_error(ErrorCode::kUnavailable, "{}: {}", node.name, result.error().message);
  return {};
}

Result<void> check_cluster_readiness(const NetworkDecorator& decorator, const ClusterDefinition& definition,
                                     bool requires_health) {
  for (const LocalNode& node : definition.nodes) {
    if (auto result = check_node_readiness(decorator, node); !result) return result;
  }
  for (const LocalNode& coordinator : definition.list_nodes(kCoordinatorRole)) {
    if (auto result = check_cluster_status(decorator, definition, coordinator, requires_health); !result) return result;
  }
  return {};
}

}  // namespace storylog::local
