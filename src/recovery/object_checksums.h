#pragma once

#include <string>
#include <string_view>

#include "schema/catalog.h"

namespace storylog {

// Returns zero unless `key` is that of a pack, of a shared file's original object, or of a successor.
SegmentFileId parse_object_file(std::string_view key);

// Checks an archive object's own checksums. Markers and redirects have none, and only their keys matter.
bool has_valid_checksums(const std::string& key, std::string_view content);

}  // namespace storylog
