// Archived segments may be newer than the metadata. If one of their events reuses an operation id, the earlier event
// had expired or was given up, and the metadata lacks that change. Both functions read only shared objects, skip
// damaged segments, and block.
#pragma once

#include "recovery/metadata_image.h"

namespace storylog {

// For metadata of a release before 0.5.0, whose extents have no id floor. `record` is current as of `known_through`.
// Returns record.expired_through, raised above the earlier events. The retention alone proves no more, because it may
// have been extended.
Result<Timestamp> find_proven_expiry(ObjectStore& store, const StoredFiles& files, const StoryRecord& record,
                                     Timestamp known_through);

// For metadata of any later release. An earlier event at or above the id floor was given up with its segment, which has
// been copied back since. Removes all copies of that segment from `files`, and marks it as lost in the image's catalog.
Result<void> remove_abandoned_segments(ObjectStore& store, MetadataImage& image, StoredFiles& files,
                                       const StoryRecord& record);

}  // namespace storylog
