#pragma once

#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Like load_mirror, for a reader that has nothing but the archive. Returns kNotFound if there is no snapshot, and
// kDataLoss if `store` mixes two histories, whose segments then contradict each other: those of a restored cluster and
// another one, or those before and after a cluster went back to copies of its disks. Blocks.
Result<MirrorObject> load_archived_metadata(ObjectStore& store, MirrorTruncation* truncation = nullptr);

}  // namespace storylog
