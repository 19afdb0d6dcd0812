#pragma once

#include "recovery/archive_verification.h"
#include "recovery/backup/backup_lock.h"
#include "recovery/backup/backup_manifest.h"

namespace storylog {

struct CreatedBackup {
  Backup backup;
  std::vector<ArchiveLoss> losses;  // The archive's own. The backup exists nevertheless.
  uint64_t copied_object_count = 0;
  uint64_t copied_bytes = 0;
};

struct BackupRequest {
  ClusterId cluster;  // Of the archive.
  std::function<Timestamp()> get_wall_time;
  uint64_t random_bits = 0;
  bool copies_all = false;  // Replaces the stored copies of all objects, and so repairs the backups that share them.
  Duration lock_lease = kBackupLockLease;
  Duration pass_interval = std::chrono::seconds(1);  // Exceeds the delay of urgent keys in the archive's mirror.
};

// Copies the objects of `archive` that `location` lacks, and then writes a manifest. Blocks. A cluster may be using
// the archive, which is only read. An interrupted call leaves no backup, and the next call reuses its copies.
//
// Invariant: the manifest has the objects of one pass over the archive, so it has one history of the cluster. Objects
// of an earlier backup join it only if they belong to a file that this pass's own catalog or summaries name.
Result<CreatedBackup> create_backup(ObjectStore& archive, ObjectStore& location, const BackupRequest& request);

}  // namespace storylog
