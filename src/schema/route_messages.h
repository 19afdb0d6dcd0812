// The request by which a client learns a partition's route.
#pragma once

#include "rpc/message.h"
#include "schema/topology.h"

namespace storylog {

// Returns the keeper's route as soon as its epoch is above `known_epoch`, or after `max_wait`.
// A keeper without a replica of the partition replies kNotFound. Coordinators serve it too, without waiting.
struct GetRouteRequest {
  static constexpr MethodId kMethod = 43;
  using Reply = PartitionRoute;

  PartitionId partition;
  Epoch known_epoch;
  Duration max_wait{};

  STORYLOG_FIELDS((1, partition), (2, known_epoch), (3, max_wait))
};

}  // namespace storylog
