// Requests with which coordinators keep each other's story caches current. See CacheConfirmer.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/running_time.h"
#include "rpc/message.h"
#include "schema/protocol/story.h"

namespace storylog {

struct StoryVersion {
  StoryRecord record;
  Revision revision;  // At which the metadata store has had `record`.

  STORYLOG_FIELDS((1, record), (2, revision))
};

// Reports a deletion or a change of the retention.
struct AnnounceStoryRequest {
  static constexpr MethodId kMethod = 85;
  using Reply = EmptyReply;

  uint64_t metadata_generation = 0;
  StoryVersion version;

  STORYLOG_FIELDS((1, metadata_generation), (2, version))
};

struct StoryIdList {
  std::vector<StoryId> stories;

  STORYLOG_FIELDS((1, stories))
};

struct ListStoryChangesReply {
  std::vector<StoryVersion> versions;
  std::optional<std::string> next_key;  // Absent in the last page.
  Revision revision;                    // The sender's cache has every change through it.
  // How long before the arrival of the request the sender's last confirmation began.
  std::optional<Duration> confirmation_age;
  RunningTime running_time;  // Up to which the sender applies retentions.
  // Present if a story may have been retired after the request's `known_revision`: the ids of the page's records that
  // are not in `versions`. The page has the keys from the request's `start_key` up to `next_key`.
  std::optional<StoryIdList> unchanged;

  STORYLOG_FIELDS((1, versions), (2, next_key), (3, revision), (5, confirmation_age), (6, running_time),
                  (175, unchanged))
};

// Returns one page of the cached records that have changed after `known_revision`.
struct ListStoryChangesRequest {
  static constexpr MethodId kMethod = 86;
  using Reply = ListStoryChangesReply;

  uint64_t metadata_generation = 0;
  Revision known_revision;
  std::string start_key;

  STORYLOG_FIELDS((1, metadata_generation), (2, known_revision), (3, start_key))
};

}  // namespace storylog
