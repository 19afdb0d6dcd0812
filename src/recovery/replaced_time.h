// `backup restore --replace` deletes the only evidence of how far the cluster's time got after the backup. It therefore
// leaves that time in an object that no backup has, and a recovery resumes above it. The functions block.
#pragma once

#include "core/identifiers.h"
#include "storage/object_store.h"
#include "storylog/timestamp.h"

namespace storylog {

Result<void> record_reached_time(ObjectStore& archive, ClusterId cluster, Timestamp time);

// Records the saved time of the archive's mirror. Does nothing if that is missing, damaged, or no newer than the
// backup's, which has `metadata_time`. Returns false if the mirror is missing or lacks its newest changes, or if the
// archive has no time after the backup.
Result<bool> record_replaced_time(ObjectStore& archive, ClusterId cluster, Timestamp metadata_time);

// Returns the highest recorded time, or zero.
Result<Timestamp> find_replaced_time(ObjectStore& archive, ClusterId cluster);

}  // namespace storylog
