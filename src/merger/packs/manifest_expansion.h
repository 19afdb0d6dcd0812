#pragma once

#include "merger/tiers.h"

namespace storylog {

// Replaces a manifest of an earlier release in the story's record by its extents, which can then be packed. If its
// joined copy is intact, that replaces it instead: it takes one read, and may have outlived an original.
// Yields the current record.
void expand_shared_manifest(Tiers& tiers, StoryId story, const Extent& manifest,
                            const Callback<CatalogRecordPointer>& callback);

}  // namespace storylog
