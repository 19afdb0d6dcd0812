#pragma once

#include <string>
#include <string_view>

#include "merger/files/pack_key.h"

namespace storylog {

// Checks an archive object's own checksums. Markers and redirects have none, and only their keys matter.
bool has_valid_checksums(const std::string& key, std::string_view content);

}  // namespace storylog
