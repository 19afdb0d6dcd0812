// The description of a shard. The request goes to its partition's leader.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/event_totals.h"
#include "schema/protocol/rejection.h"

namespace storylog {

enum class ShardState : uint8_t {
  kImporting = 1,   // Receives the ids of its predecessor, and is not open yet.
  kOpen = 2,        // Accepts events.
  kHandingOff = 3,  // Still open, while its successors prefetch ids.
  kEnding = 4,      // Ended; some successor may not be open yet.
  kEnded = 5,       // Ended; every successor is open.
};

struct ShardDescription {
  StoryDescriptor story;
  ShardDescriptor shard;
  ShardState state = ShardState::kOpen;
  std::optional<ShardEnd> end;
  Timestamp closed_through;     // The handoff time if the shard has ended, and the epoch while it is importing.
  Timestamp trimmed_through;    // At most the published watermark, and at most highest_timestamp + 1 ns.
  Timestamp highest_timestamp;  // No event of the shard or of its ancestors is later. The epoch if there is none.
  // Of the shard's own unpublished events. Without any, the oldest timestamp equals the highest.
  Timestamp oldest_timestamp;
  uint64_t event_count = 0;
  uint64_t size_bytes = 0;
  std::vector<ShardPredecessor> predecessors;  // Those with untrimmed events.
  TimeRange lost_range;                        // Empty unless the shard has an untrimmed one.
  Timestamp min_stamp;  // If the shard has ended, it is above all stamps of the shard and of its ancestors.

  STORYLOG_FIELDS((1, story), (2, shard), (3, state), (4, end), (5, closed_through), (6, trimmed_through),
                  (7, highest_timestamp), (8, oldest_timestamp), (9, event_count), (10, size_bytes), (20, predecessors),
                  (21, lost_range), (25, min_stamp))
};

struct DescribeShardReply {
  std::optional<Rejection> rejection;
  ShardDescription description;  // Committed state.
  EventTotals totals;            // Of the shard's untrimmed events at or above `counted_from`.

  STORYLOG_FIELDS((1, rejection), (2, description), (3, totals))
};

struct DescribeShardRequest {
  static constexpr MethodId kMethod = 51;
  using Reply = DescribeShardReply;

  PartitionId partition;
  ShardId shard;
  std::optional<Timestamp> counted_from;  // If absent, the reply has no totals.

  STORYLOG_FIELDS((1, partition), (2, shard), (3, counted_from))
};

}  // namespace storylog
