// Requests between coordinators. See CreationDelegator.
#pragma once

#include <string>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/story.h"

namespace storylog {

struct DelegateCreationReply {
  StoryRecord record;
  Revision revision;  // At which the metadata store has had `record`.

  STORYLOG_FIELDS((1, record), (2, revision))
};

// Creates the story as a first append would, or finishes its creation. The receiver does not delegate it again.
struct DelegateCreationRequest {
  static constexpr MethodId kMethod = 112;
  using Reply = DelegateCreationReply;

  std::string path;
  bool supplies_timestamps = false;  // See ResolveStoryRequest.

  STORYLOG_FIELDS((1, path), (2, supplies_timestamps))
};

}  // namespace storylog
