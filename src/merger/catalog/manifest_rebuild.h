#pragma once

#include <vector>

#include "merger/tiers.h"

namespace storylog {

// Yields contiguous extents in place of those that the lost `manifest` listed in the unexpired part of `record`. A
// range that was given up, or that no archive object holds, is a lost extent. It changes nothing. For a manifest of an
// earlier release, it reads the table of every shared object.
void rebuild_manifest_extents(Tiers& tiers, StoryId story, const Extent& manifest, const CatalogRecordPointer& record,
                              const Callback<std::vector<Extent>>& callback);

}  // namespace storylog
