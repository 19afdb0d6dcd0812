// Requests between coordinators. See CreationDelegator.
#pragma once

#include <optional>
#include <string>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/story.h"

namespace storylog {

struct DelegateCreationReply {
  StoryRecord record;
  Revision revision;  // At which the metadata store has had `record`.

  STORYLOG_FIELDS((1, record), (2, revision))
};

// Creates the story, or finishes its creation. The receiver does not delegate it again.
struct DelegateCreationRequest {
  static constexpr MethodId kMethod = 112;
  using Reply = DelegateCreationReply;

  std::string path;
  bool supplies_timestamps = false;  // See ResolveStoryRequest.
  // These two are those of a CreateStoryRequest, and are absent for a first append.
  std::optional<StorySettings> settings;
  std::optional<uint64_t> change_count;

  STORYLOG_FIELDS((1, path), (2, supplies_timestamps), (3, settings), (4, change_count))
};

}  // namespace storylog
