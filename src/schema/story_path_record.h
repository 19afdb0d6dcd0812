#pragma once

#include <string>

#include "core/fields.h"

namespace storylog {

// Finds a story by its id. Immutable: if the path's StoryRecord has another id, this story was deleted.
struct StoryPathRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string path;

  STORYLOG_FIELDS((1, path))
};

}  // namespace storylog
