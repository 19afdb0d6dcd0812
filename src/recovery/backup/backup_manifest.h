// A backup is a manifest: the key, size and hash of exactly the archive objects that one pass has listed. The backups
// of a location share their stored objects. See docs/internals/formats/backup.md. The functions that take a store
// block.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/hash.h"
#include "core/identifiers.h"
#include "storage/object_store.h"
#include "storylog/timestamp.h"

namespace storylog {

constexpr std::string_view kStoredObjectPrefix = "objects/";
constexpr std::string_view kIndexPrefix = "indexes/";  // Below kStoredObjectPrefix.

// Describes what a subtree index lists, at any level. See backup_subtrees.h.
struct BackupSubtree {
  uint64_t object_count = 0;
  uint64_t size_bytes = 0;
  Timestamp expired_through;    // The packs that end at or before it are omitted.
  bool is_complete = false;     // The manifest and all other packs were intact.
  uint64_t listing_digest = 0;  // The sum of the hashes of the stored keys and sizes. See subtree_check.h.

  STORYLOG_FIELDS((1, object_count), (2, size_bytes), (3, expired_through), (4, is_complete), (170, listing_digest))
};

struct BackupObject {
  std::string key;  // In the archive.
  uint64_t size_bytes = 0;
  Hash128 hash;
  bool is_damaged = false;  // It failed its own checksum in the archive. Its other blocks may still be readable.
  uint64_t copy_index = 0;  // Above 0 if the stored keys with lower indexes were in a DeletionIntent.
  std::optional<BackupSubtree> subtree;  // Set if it is a subtree index, and no archive object.

  uint64_t count_archive_objects() const { return subtree ? subtree->object_count : 1; }
  uint64_t count_archive_bytes() const { return subtree ? subtree->size_bytes : size_bytes; }
  // Returns the key in the backup location.
  std::string make_stored_key() const;

  STORYLOG_FIELDS((1, key), (2, size_bytes), (3, hash), (4, is_damaged), (135, copy_index), (136, subtree))
};

using BackupObjects = std::map<std::string, BackupObject>;  // By their keys in the archive.

struct BackupIndex {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<BackupObject> objects;

  STORYLOG_FIELDS((1, objects))
};

struct BackupManifest {
  static constexpr uint8_t kFormatVersion = 1;

  ClusterId cluster;
  Timestamp created_at;        // The start of its pass, by the wall clock of the host that made it.
  Timestamp metadata_time;     // The backup has every creation and deletion of a story below this cluster time.
  Timestamp verified_through;  // See ArchiveVerification.
  uint64_t object_count = 0;
  uint64_t size_bytes = 0;
  uint64_t lost_object_count = 0;  // The archive had lost them, and no earlier backup had a copy.
  bool has_unverified_history = false;
  std::vector<BackupObject> indexes;       // Stored objects, each a sealed BackupIndex.
  std::optional<RecoveryId> last_restore;  // Of its ClusterRecord. Release 0.5.0 did not record it.

  STORYLOG_FIELDS((1, cluster), (2, created_at), (3, metadata_time), (4, verified_through), (5, object_count),
                  (6, size_bytes), (7, lost_object_count), (8, has_unverified_history), (9, indexes),
                  (10, last_restore))
};

// Precedes the deletion of stored objects, and is removed only by its writer, after their deletion. A paused command
// can still delete those keys at any time, so no backup uses them.
struct DeletionIntent {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<std::string> stored_keys;

  STORYLOG_FIELDS((1, stored_keys))
};

// Precedes the deletion of named backups, and stays until a command that names all of them has finished. The repetition
// of an interrupted command therefore selects the same backups.
struct DeletionRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<std::string> names;
  std::string latest_name;  // The element of `names` that the command gave as `latest`, if any.
  ClusterId cluster;        // With `last_restore`, the lineage of that backup.
  RecoveryId last_restore;

  STORYLOG_FIELDS((1, names), (2, latest_name), (3, cluster), (4, last_restore))
};

struct Backup {
  std::string name;
  BackupManifest manifest;
  BackupObjects objects;  // Without those that subtree indexes list.
};

// The inverse of BackupObject::make_stored_key. Returns nullopt for any other key.
std::optional<BackupObject> parse_stored_key(const ObjectInfo& stored);

// Returns the names in the order of their commits.
Result<std::vector<std::string>> list_backup_names(ObjectStore& location);
// Returns a name that sorts after all of `names`.
std::string make_backup_name(const std::vector<std::string>& names, Timestamp wall_time, uint64_t random_bits);

// Return kDataLoss if the manifest or an index is damaged, and kInvalidArgument if it needs a newer release.
Result<BackupManifest> read_backup_manifest(ObjectStore& location, const std::string& name);
Result<BackupObjects> read_backup_objects(ObjectStore& location, const BackupManifest& manifest);

// Stores the indexes of `backup.objects`, and sets the fields of the manifest that describe them.
Result<void> write_backup_indexes(ObjectStore& location, Backup& backup);
// The backup exists once this succeeds.
Result<void> write_backup_manifest(ObjectStore& location, const Backup& backup);
Result<void> delete_backup_manifest(ObjectStore& location, const std::string& name);
// Deletes what interrupted calls of write_backup_manifest have left. Requires that none is running.
Result<void> delete_temporary_manifests(ObjectStore& location);

// Returns the key of the new object. `id` must be unique.
Result<std::string> write_deletion_intent(ObjectStore& location, uint64_t id, const DeletionIntent& intent);
// Returns the stored keys of all deletion intents.
Result<std::set<std::string>> read_deletion_intents(ObjectStore& location);

// Returns the key of the object, which follows from its content.
Result<std::string> write_deletion_record(ObjectStore& location, const DeletionRecord& record);
// Returns them by key.
Result<std::map<std::string, DeletionRecord>> read_deletion_records(ObjectStore& location);

}  // namespace storylog
