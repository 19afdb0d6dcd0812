#pragma once

#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Returns whether a release without backup manifests wrote `mirror`. Its backups are the union of all copies into one
// location, so nothing proves that their objects belong to one history of the cluster.
bool has_unverified_history(const MirrorObject& mirror);

// Like load_mirror, for a reader that has nothing but the archive. Returns kNotFound if there is no snapshot, and
// kDataLoss if `store` is such a union and evidently mixes two histories, whose segments then contradict each other.
// Blocks.
Result<MirrorObject> load_archived_metadata(ObjectStore& store, MirrorTruncation* truncation = nullptr);

}  // namespace storylog
