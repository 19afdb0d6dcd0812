#pragma once

#include <mutex>
#include <optional>

#include "recovery/backup/backup_lock.h"
#include "recovery/backup/backup_manifest.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/parallel_calls.h"

namespace storylog {

// What all passes of a backup have copied. The cluster may replace or delete an object before the last one.
struct CopyTally {
  std::mutex mutex;
  uint64_t permanent_object_count = 0;  // Of permanent packs, which are too many to name.
  uint64_t permanent_bytes = 0;
  std::set<std::string> other_keys;
};

// Writes the stored objects of one pass of a backup. Blocks. Thread-safe.
class ObjectCopier {
 public:
  // The references must outlive the copier. `lock` is held. For `deletable_keys`, see DeletionIntent.
  ObjectCopier(ObjectStore& archive, ObjectStore& location, BackupLock& lock, CopyTally& tally,
               std::set<std::string> deletable_keys)
      : archive_(archive),
        location_(location),
        lock_(lock),
        tally_(tally),
        deletable_keys_(std::move(deletable_keys)) {}

  // Returns the object that the listed key of the location holds, if a backup may use it without reading it.
  std::optional<BackupObject> parse_reusable_key(const ObjectInfo& stored) const;
  // Returns nullopt if the archive no longer has the object.
  Result<std::optional<BackupObject>> copy_object(const ObjectInfo& listed);
  // Stores `content` as the object `key`.
  Result<BackupObject> store_object(const std::string& key, std::string_view content, bool is_damaged = false);
  // Returns whether the stored copy of `object` matches its hash.
  Result<bool> check_stored_copy(const BackupObject& object);

 private:
  ObjectStore& archive_;
  ObjectStore& location_;
  BackupLock& lock_;
  CopyTally& tally_;
  const std::set<std::string> deletable_keys_;
  ByteBudget budget_{kMaxTransferBytes};
};

}  // namespace storylog
