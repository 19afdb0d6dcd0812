#pragma once

#include <functional>

#include "rpc/relay_messages.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace storylog::rpc {

// Makes a node both a relay and a target of relayed requests; see Destination.
//
// Invariant: a relay lends no rights. It does not interpret a request, and passes on the token that it has verified, so
// the target authorizes the request as if the caller had connected to it. A request is relayed at most once.
class Relay {
 public:
  // Registers the handlers. Requests are passed on only to addresses for which `is_peer` holds. `server` and `client`
  // must outlive this object.
  Relay(RpcServer& server, RpcClient& client, std::function<bool(const Address&)> is_peer);

 private:
  void forward_request(RelayRequest request, SharedBytes attachment, const ReplyChannel& channel);
  void accept_request(RelayedRequest request, SharedBytes attachment, ReplyChannel channel);

  RpcServer& server_;
  RpcClient& client_;
  const std::function<bool(const Address&)> is_peer_;
};

}  // namespace storylog::rpc
