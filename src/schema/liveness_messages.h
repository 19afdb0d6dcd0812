// Requests between coordinators about the liveness of nodes.
#pragma once

#include <vector>

#include "schema/coordinator_messages.h"

namespace storylog {

struct FindLiveMergersReply {
  std::vector<IncarnationId> mergers;

  STORYLOG_FIELDS((1, mergers))
};

// Selects the nodes that are live according to the receiver's own polls. Release 0.5.0 selects only mergers.
struct FindLiveMergersRequest {
  static constexpr MethodId kMethod = 89;
  using Reply = FindLiveMergersReply;

  std::vector<IncarnationId> mergers;

  STORYLOG_FIELDS((1, mergers))
};

}  // namespace storylog
