// The requests by which a follow learns from a coordinator that it has missed nothing.
#pragma once

#include <optional>
#include <string>

#include "rpc/message.h"
#include "schema/protocol/story.h"

namespace storylog {

struct GetEarlierCutoffReply {
  Timestamp expired_through;  // A lower bound. The epoch if the story is unknown, or its retention has changed since.

  STORYLOG_FIELDS((1, expired_through))
};

// Asks for the StoryLayout::expired_through that a story had at an earlier StoryLayout::running_time_end.
struct GetEarlierCutoffRequest {
  static constexpr MethodId kMethod = 360;
  using Reply = GetEarlierCutoffReply;

  std::string path;
  StoryId story;
  Timestamp running_time_end;

  STORYLOG_FIELDS((1, path), (2, story), (3, running_time_end))
};

struct ConfirmAbsenceReply {
  // Final: the registry will never have an entry below it. Absent if the registry exists.
  std::optional<Timestamp> empty_through;

  STORYLOG_FIELDS((1, empty_through))
};

// For a chronicle that a restore has lost. It is kNotFound if no recovery can have lost one.
struct ConfirmAbsenceRequest {
  static constexpr MethodId kMethod = 361;
  using Reply = ConfirmAbsenceReply;

  std::string path;  // Of the registry story: "CHRONICLE/".

  STORYLOG_FIELDS((1, path))
};

}  // namespace storylog
