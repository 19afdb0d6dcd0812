// A request that travels through a third node, the relay, because its sender cannot reach the target. Both messages
// carry the request's attachment, and are answered with the bytes of its reply.
#pragma once

#include <optional>
#include <string>

#include "core/public_fields.h"
#include "rpc/message.h"
#include "runtime/runtime.h"
#include "storylog/access.h"

namespace storylog::rpc {

// From the caller to the relay.
struct RelayRequest {
  static constexpr MethodId kMethod = 181;
  using Reply = EmptyReply;

  Address target;
  MethodId method = 0;
  std::string body;

  STORYLOG_FIELDS((1, target), (2, method), (3, body))
};

// From the relay to the target. Only nodes may send it.
struct RelayedRequest {
  static constexpr MethodId kMethod = 182;
  using Reply = EmptyReply;

  MethodId method = 0;
  std::string body;
  std::optional<TokenDescription> token;  // Absent if the caller is a node, or the cluster has no access control.
  ClusterVersion max_reply_version = kBaseClusterVersion;

  STORYLOG_FIELDS((1, method), (2, body), (3, token), (4, max_reply_version))
};

}  // namespace storylog::rpc
