// Requests about the cluster clock that need a node certificate.
#pragma once

#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"
#include "runtime/network.h"
#include "schema/protocol/time_messages.h"
#include "schema/topology.h"

namespace storylog {

struct AcceptClockJumpReply {
  // The references' wall time minus the cluster time; zero if there was no jump to accept. The cluster steps by a
  // positive offset at once, and absorbs a negative one by running slower.
  Duration offset{};

  STORYLOG_FIELDS((1, offset))
};

// Makes the cluster follow its references' wall clocks after a jump beyond ClockOptions::max_reference_offset.
// Only a coordinator accepts it.
struct AcceptClockJumpRequest {
  static constexpr MethodId kMethod = 2;
  using Reply = AcceptClockJumpReply;
};

}  // namespace storylog
