// Requests from clients to mergers.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/story_position.h"
#include "rpc/message.h"
#include "schema/story.h"

namespace storylog {

struct ReadTierReply {
  // The attachment holds, in order, every matching event of the story in [request position, next_position).
  // All are final. No progress means that other mergers hold the position, or that it is not published yet.
  StoryPosition next_position;
  std::vector<NodeEndpoint> next_sources;  // If not empty, the mergers to ask for `next_position`.
  Timestamp merged_through;                // The lower tiers hold everything below it, as far as this merger knows.
  Timestamp archived_through;
};

// Reads one page of a whole story (all shards) from the merged or archive tier. The merger keeps no state between
// pages. Errors: kExpired; kDataLoss if no copy is intact; kNotFound if `tier` does not hold the position;
// kUnavailable or kOverloaded if another merger or a later attempt may succeed.
struct ReadTierRequest {
  static constexpr MethodId kMethod = 120;
  using Reply = ReadTierReply;

  StoryId story;
  StoryPosition position;
  Timestamp end;
  EventFilter filter;
  uint32_t max_bytes = kMiB;
  std::optional<Tier> tier;  // Reads from that tier alone.
};

}  // namespace storylog
