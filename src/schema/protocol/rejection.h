// A keeper that cannot serve a request for a reason that the caller resolves by retrying replies with a Rejection.
// Other failures (kInvalidArgument, kDataLoss) are error replies.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "schema/protocol/nodes.h"
#include "schema/protocol/story.h"

namespace storylog {

enum class RejectionReason : uint8_t {
  kWrongKeeper = 1,    // This keeper does not lead the partition or, for a read, has no caught-up replica.
  kShardNotOpen = 2,   // This replica has not applied the opening of the shard, or removed it long after its end.
  kShardEnded = 3,     // Not used for reads, which an ended shard still serves.
  kOutOfSequence = 4,  // The request named by `previous_sequence` was not processed by this leader.
  kOverloaded = 5,
  kUnavailable = 6,         // A dependency of the request, such as an id file or the clock, is not ready.
  kInvalidIdHorizon = 7,    // See AppendRequest.
  kIdOwnerEnded = 8,        // The shard that AppendRequest::id_owner names has ended.
  kUnknownDictionary = 9,   // The request must be compressed without its dictionary.
  kStampBoundReached = 15,  // See AppendRequest::stamp_bound.
};

// The request had no effect and will have none.
struct Rejection {
  RejectionReason reason = RejectionReason::kUnavailable;
  std::string message;
  Duration retry_delay{};
  std::optional<PartitionRoute> route;  // With kWrongKeeper, if known.
  std::optional<ShardEnd> shard_end;    // With kShardEnded. With kIdOwnerEnded, unless the owner was removed.

  STORYLOG_FIELDS((1, reason), (2, message), (3, retry_delay), (4, route), (5, shard_end))
};

}  // namespace storylog
