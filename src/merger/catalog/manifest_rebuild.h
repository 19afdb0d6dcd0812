#pragma once

#include <vector>

#include "merger/tiers.h"

namespace storylog {

// Yields contiguous extents in place of those that the lost `manifest` listed, from `expired_through` on. A range that
// no archive object holds is a lost extent. It changes nothing. For a manifest of an earlier release, it reads the
// table of every shared object.
void rebuild_manifest_extents(Tiers& tiers, StoryId story, const Extent& manifest, Timestamp expired_through,
                              const Callback<std::vector<Extent>>& callback);

}  // namespace storylog
