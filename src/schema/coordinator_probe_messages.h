#pragma once

#include "schema/protocol/lookup_messages.h"

namespace storylog {

// From a leader that reaches no coordinator to its followers. It succeeds if a coordinator has answered a request that
// was sent after its arrival. Only ListMergersReply::mergers is set.
struct ProbeCoordinatorRequest {
  static constexpr MethodId kMethod = 310;
  static constexpr ClusterVersion kGate = 7;
  using Reply = ListMergersReply;
};

}  // namespace storylog
