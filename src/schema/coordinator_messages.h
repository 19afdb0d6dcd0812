// Requests from nodes to any coordinator, and the state of a node.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/lookup_messages.h"
#include "schema/protocol/story.h"

namespace storylog {

// From a keeper that has widened the window of one shard. Widens it on all shards and in the story's record.
struct WidenStoryWindowRequest {
  static constexpr MethodId kMethod = 46;
  using Reply = EmptyReply;

  std::string path;
  StoryId story;

  STORYLOG_FIELDS((1, path), (2, story))
};

struct GetStoryStatusesReply {
  std::vector<StoryStatus> statuses;  // In any order. Omits stories whose status could not be determined.
  bool is_confirmed = false;          // Otherwise each `retention` may have changed long ago.

  STORYLOG_FIELDS((1, statuses), (2, is_confirmed))
};

struct GetStoryStatusesRequest {
  static constexpr MethodId kMethod = 82;
  static constexpr size_t kMaxStoryCount = 1000;
  using Reply = GetStoryStatusesReply;

  std::vector<StoryId> stories;
  // Reads each story from the metadata store, which proves that the coordinator has not missed a recovery.
  bool bypasses_cache = false;

  // The coordinator allows only a limited number of metadata requests at a time.
  size_t get_max_story_count() const { return bypasses_cache ? 64 : kMaxStoryCount; }

  STORYLOG_FIELDS((1, stories), (2, bypasses_cache))
};

// What an operator decided about a node. A node without this record is active, and so is a removed or lost node
// that was readmitted and has registered again.
struct NodeStateRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string name;
  NodeState state = NodeState::kActive;
  bool is_readmitted = false;         // Since its last removal. Until then, a removed or lost node cannot register.
  std::vector<DiskId> removed_disks;  // None of them can replace the disk with which the name is registered.
  uint64_t change_count = 0;          // See GetChangeCountRequest.
  bool is_removal_pending = false;    // The node is draining, and the balancer removes it afterwards.
  IncarnationId drained_incarnation;  // Of a draining merger: the process that has reported that it holds no file.

  bool is_removal() const { return state == NodeState::kRemoved || state == NodeState::kLost; }

  STORYLOG_FIELDS((1, name), (2, state), (3, is_readmitted), (4, removed_disks), (5, change_count),
                  (6, is_removal_pending), (7, drained_incarnation))
};

}  // namespace storylog
