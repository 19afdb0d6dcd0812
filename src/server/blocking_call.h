#pragma once

#include <optional>

#include "rpc/rpc_client.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog {

// Sends one request to one node, on a connection of its own, and waits for the reply. For operators' tools.
template <typename Request>
Result<typename Request::Reply> call_node(const NetworkDecorator& decorator, const Address& address,
                                          const Request& request, Duration timeout) {
  LinuxRuntime runtime(decorator);
  RpcClient client(runtime);
  std::optional<Result<typename Request::Reply>> result;
  client.call(address, request, timeout, [&](Result<typename Request::Reply> reply) {
    result = std::move(reply);
    runtime.stop();
  });
  runtime.run();
  return std::move(*result);
}

}  // namespace storylog
