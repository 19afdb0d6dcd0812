#pragma once

#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Like load_mirror, for a reader that has nothing but the archive. Returns kNotFound if there is no snapshot, and
// kDataLoss if a restored cluster and another one have both written to `store`, whose segments then contradict each
// other. Blocks.
Result<MirrorObject> load_archived_metadata(ObjectStore& store, MirrorTruncation* truncation = nullptr);

}  // namespace storylog
