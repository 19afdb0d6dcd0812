// The packs below a manifest never change, so a backup lists them in a subtree index, which later backups share. A
// backup's own indexes thus name only the extents of the catalog records. All functions block.
#pragma once

#include <functional>

#include "recovery/backup/backup_manifest.h"

namespace storylog {

// A subtree index has the key of its manifest with this suffix. It is no archive object.
constexpr std::string_view kSubtreeSuffix = ".index";

struct SubtreeObjects {
  std::vector<BackupObject> objects;  // Sorted by key.
  // The index is missing or damaged, so `objects` has every stored pack of its range, at any level.
  bool is_index_lost = false;
};

Result<SubtreeObjects> read_subtree(ObjectStore& location, const BackupObject& index);

// The objects of a range of keys, including those of subtrees.
struct BackupPart {
  std::string start_after;  // Empty for the part that has everything but packs.
  std::string end;
  std::vector<BackupObject> objects;    // Sorted by key, without subtree indexes.
  std::vector<std::string> index_keys;  // The stored keys of the subtree indexes.
  std::vector<std::string> lost_index_keys;

  // Returns the part's range of `store`, whose keys are those of an archive after `root`.
  Result<std::vector<ObjectInfo>> list_objects(ObjectStore& store, std::string_view root = {}) const;
  // Returns null if the part lacks `key`.
  const BackupObject* find_object(const std::string& key) const;
};

// Calls `visit` with parts whose ranges together cover all keys of a backup. A part has whole stories, and only as many
// as keep it small. `roots` are the objects of one or more backups, sorted by key.
Result<void> visit_backup_parts(ObjectStore& location, const std::vector<BackupObject>& roots,
                                const std::function<Result<void>(const BackupPart&)>& visit);
Result<void> visit_backup_parts(ObjectStore& location, const BackupObjects& roots,
                                const std::function<Result<void>(const BackupPart&)>& visit);

}  // namespace storylog
