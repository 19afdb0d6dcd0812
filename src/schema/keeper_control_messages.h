// Requests from coordinators, mergers and other keepers to keepers.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "schema/keeper_messages.h"

namespace storylog {

struct ControlReply {
  std::optional<Rejection> rejection;  // Absent once the requested change is committed.
};

// Opens one of a story's first shards, with the story's `created_at` as its floor. Sent to the leader. Idempotent.
struct CreateShardRequest {
  static constexpr MethodId kMethod = 50;
  using Reply = ControlReply;

  StoryDescriptor story;
  ShardDescriptor shard;
};

}  // namespace storylog
