// Checks that a backup location still has the objects of a subtree, before a new backup takes it over.
#pragma once

#include <span>

#include "recovery/backup/backup_manifest.h"
#include "schema/catalog.h"

namespace storylog {

// Returns what `child` adds to the BackupSubtree::listing_digest of the index that lists it.
uint64_t compute_listing_digest(const BackupObject& child);

// Compares stored keys and sizes, and reads no pack. Checks of one story in the order of time share their listings, so
// they take about one request per 1,000 objects. The memory does not depend on their number. Blocks.
class SubtreeChecker {
 public:
  // `location` must outlive the checker.
  SubtreeChecker(ObjectStore& location, StoryId story) : location_(location), story_(story) {}

  // Returns whether the location has `object`, which belongs to a pack, and all that it lists if it is a subtree index.
  Result<bool> is_stored(const BackupObject& object);
  // Returns the stored objects of the packs whose ends are in (after, through]. It is valid until the next call.
  Result<std::span<const ObjectInfo>> list_stored_range(Timestamp after, Timestamp through);

 private:
  Result<bool> has_children(const BackupObject& index, const Extent& manifest);

  ObjectStore& location_;
  const StoryId story_;
  std::optional<std::string> window_start_;  // `window_` has the keys after it, up to its last one.
  std::vector<ObjectInfo> window_;
  bool is_window_last_ = false;  // The story has no later key.
};

}  // namespace storylog
