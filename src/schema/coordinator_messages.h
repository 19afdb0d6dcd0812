// Requests from clients to any coordinator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "rpc/message.h"
#include "schema/story.h"

namespace storylog {

// Absent fields take the cluster's defaults.
struct StorySettings {
  std::optional<Duration> acceptance_window;
  std::optional<uint64_t> expected_events_per_second;
  std::optional<Duration> retention;
};

struct ResolveStoryReply {
  StoryLayout layout;
  std::vector<Address> coordinators;  // Lets a client survive the loss of the endpoint that it was given.
  Timestamp cluster_time;
};

// Replies once the story's first shards are open. A story that does not exist is kNotFound, unless it is created.
struct ResolveStoryRequest {
  static constexpr MethodId kMethod = 80;
  using Reply = ResolveStoryReply;

  std::string path;                 // "CHRONICLE/STORY", or "CHRONICLE/" to read the registry story.
  bool creates_if_missing = false;  // Set for appends. Never revives a deleted story.
  StoryId expected_story;           // If set, and that story was deleted, the reply is kExpired.
};

}  // namespace storylog
