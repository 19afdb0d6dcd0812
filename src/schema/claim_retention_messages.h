#pragma once

#include <optional>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/rejection.h"

namespace storylog {

struct GetClaimFloorReply {
  std::optional<Rejection> rejection;
  Timestamp claim_floor;  // No load of the story's claim table needs an earlier event, now or later.

  STORYLOG_FIELDS((1, rejection), (2, claim_floor))
};

// A merger sends it to a story's open shard with hash 0 before it deletes expired events. Any replica answers from its
// committed state, so a partition that cannot commit does not keep the mergers from freeing space.
struct GetClaimFloorRequest {
  static constexpr MethodId kMethod = 300;
  using Reply = GetClaimFloorReply;

  PartitionId partition;
  ShardId shard;
  Timestamp deletable_through;  // If the floor is lower, the leader loads the table, which lets the floor rise.

  STORYLOG_FIELDS((1, partition), (2, shard), (3, deletable_through))
};

}  // namespace storylog
