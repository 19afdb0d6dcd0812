#pragma once

#include "rpc/message.h"

namespace storylog {

// Served by every server process. It is kUnavailable until the node has registered itself and started its role.
struct CheckReadinessRequest {
  static constexpr MethodId kMethod = 19;
  using Reply = EmptyReply;
};

// Served by a coordinator once its caches are loaded. It is kUnavailable while the coordinator is cut off from a
// cluster that may work without it.
struct CheckConnectivityRequest {
  static constexpr MethodId kMethod = 210;
  using Reply = EmptyReply;
};

}  // namespace storylog
