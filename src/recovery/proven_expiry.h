#pragma once

#include "merger/files/stored_files.h"

namespace storylog {

// Archived segments may be newer than `record`, which is current as of `known_through`. If one of their events reuses
// an operation id, the earlier event had expired. Returns record.expired_through, raised above such events. The
// retention alone proves no more, because it may have been extended. Skips damaged segments. Blocks.
Result<Timestamp> find_proven_expiry(ObjectStore& store, const StoredFiles& files, const StoryRecord& record,
                                     Timestamp known_through);

}  // namespace storylog
