#pragma once

#include "rpc/message.h"

namespace storylog {

// Served by every server process. It is kUnavailable until the node has registered itself and started its role.
struct CheckReadinessRequest {
  static constexpr MethodId kMethod = 19;
  using Reply = EmptyReply;
};

}  // namespace storylog
