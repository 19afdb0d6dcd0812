// Validation of user-supplied names. Every failure is kInvalidArgument and names the field.
#pragma once

#include <string_view>

#include "storylog/result.h"

namespace storylog {

bool is_valid_utf8(std::string_view text);

// Accepts up to kMaxNameBytes of UTF-8, including the empty string.
Result<void> validate_text_field(std::string_view field_name, std::string_view value);

// Accepts 1 to kMaxNameBytes of UTF-8 without '/' or control characters.
Result<void> validate_name(std::string_view field_name, std::string_view name);

// Accepts "CHRONICLE/STORY" where both parts satisfy validate_name.
Result<void> validate_story_path(std::string_view story_path);

// Returns the part of `story_path` before the first '/'.
inline std::string_view get_chronicle_name(std::string_view story_path) {
  return story_path.substr(0, story_path.find('/'));
}

// Returns whether `path` is "CHRONICLE/", which names the chronicle's registry story.
inline bool is_registry_path(std::string_view path) { return !path.empty() && path.find('/') == path.size() - 1; }

}  // namespace storylog
