#pragma once

#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Returns the saved cluster time in `state`, or the epoch.
Timestamp get_mirrored_time(const MirrorObject& state);

// Returns whether a release without backup manifests wrote `mirror`. Its backups are the union of all copies into one
// location, so nothing proves that their objects belong to one history of the cluster.
bool has_unverified_history(const MirrorObject& mirror);

// The refusal of such metadata without the user's consent.
Error make_unverified_history_error();

// Returns kDataLoss if `store` is such a union and evidently mixes two histories, whose segments then contradict each
// other. `newest` is the result of load_mirror. Blocks.
Result<void> check_unmixed(ObjectStore& store, const MirrorObject& newest);

// load_mirror and check_unmixed, for a reader that has nothing but the archive. Returns kNotFound if there is no
// snapshot. Blocks.
Result<MirrorObject> load_archived_metadata(ObjectStore& archive, MirrorTruncation* truncation = nullptr);

}  // namespace storylog
