// The requests by which a client learns a partition's route, and a story's shards while no coordinator answers.
#pragma once

#include <string>
#include <vector>

#include "core/names.h"
#include "rpc/message.h"
#include "schema/protocol/nodes.h"
#include "schema/protocol/story.h"

namespace storylog {

// Returns the keeper's route as soon as its epoch is above `known_epoch`, or after `max_wait`.
// A keeper without a replica of the partition replies kNotFound. Coordinators serve it too, without waiting.
struct GetRouteRequest {
  static constexpr MethodId kMethod = 43;
  using Reply = PartitionRoute;

  PartitionId partition;
  Epoch known_epoch;
  Duration max_wait{};
  bool allows_lookup = false;  // A keeper without a replica answers from its cache or the metadata store instead.

  STORYLOG_FIELDS((1, partition), (2, known_epoch), (3, max_wait), (4, allows_lookup))
};

struct GetShardsReply {
  StoryId story;
  std::vector<ShardDescriptor> shards;

  STORYLOG_FIELDS((1, story), (2, shards))
};

// Any keeper answers from the metadata store, with kNotFound unless `path` names an active story or registry. If the
// store does not answer, it collects the open shards of `story` from the other keepers.
struct GetShardsRequest {
  static constexpr MethodId kMethod = 69;
  using Reply = GetShardsReply;

  std::string path;
  StoryId story;          // The one that the client knows by this path.
  bool is_local = false;  // The keeper replies with its own open shards of `story`, which may cover only some hashes.

  STORYLOG_FIELDS((1, path), (225, story), (226, is_local))
};

// Validates the path of a GetShardsRequest or a ResolveStoryRequest.
inline Result<void> validate_resolved_path(std::string_view path) {
  return is_registry_path(path) ? validate_name("chronicle name", get_chronicle_name(path)) : validate_story_path(path);
}

}  // namespace storylog
