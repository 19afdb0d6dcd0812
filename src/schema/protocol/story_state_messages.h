// The request by which a reader checks a cached layout while no coordinator answers it.
#pragma once

#include <optional>
#include <string>

#include "rpc/message.h"
#include "schema/protocol/story.h"

namespace storylog {

struct GetStoryStateReply {
  bool is_deleted = false;  // The deletion has begun.
  Timestamp expired_through;
  std::optional<Duration> retention;

  STORYLOG_FIELDS((1, is_deleted), (2, expired_through), (3, retention))
};

// Any keeper answers, from a read of the metadata store or a coordinator's reply that it requested after this request
// had arrived. It relays the reply of a coordinator with an unconfirmed cache only while its own reads of the store
// fail. Errors:
//   kNotFound     no story has had this id and path;
//   kOverloaded   the keeper is busy, or is connected to a coordinator that has given no usable answer;
//   kUnavailable  the store has not answered, and the keeper is connected to no coordinator.
struct GetStoryStateRequest {
  static constexpr MethodId kMethod = 180;
  using Reply = GetStoryStateReply;

  std::string path;
  StoryId story;

  STORYLOG_FIELDS((1, path), (2, story))
};

}  // namespace storylog
