#pragma once

#include "recovery/backup/object_copier.h"
#include "schema/catalog.h"

namespace storylog {

struct PackBackupContext {
  ObjectStore& archive;
  ObjectStore& location;
  ObjectCopier& copier;
  const BackupObjects& previous_objects;  // Of a backup that the lock protects. Its complete subtrees are only listed.
  // Returns whether a stored copy of the pack may be damaged. Thread-safe.
  std::function<bool(SegmentFileId)> needs_new_copy;
};

// Copies the packs that the story's mirrored `record` names, at any level, and those that may continue it. Returns the
// story's objects for the backup's own index. A pack that neither the archive nor the location has is omitted. Blocks.
Result<BackupObjects> copy_story_packs(const PackBackupContext& context, StoryId story, const CatalogRecord& record);

}  // namespace storylog
