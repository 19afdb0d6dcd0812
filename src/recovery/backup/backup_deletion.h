#pragma once

#include <optional>

#include "recovery/backup/backup_lock.h"
#include "recovery/backup/backup_selection.h"

namespace storylog {

struct DeletionRequest {
  std::vector<std::string> names;
  std::optional<uint64_t> kept_count;  // Also deletes all but this many of each lineage's newest backups.
  ArchiveIdentity archive;             // kLatestBackupName stands only for a backup that may have its lineage.
  uint64_t random_bits = 0;
  Duration lock_lease = kBackupLockLease;
};

struct DeletedBackups {
  std::vector<std::string> names;
  uint64_t object_count = 0;
  uint64_t size_bytes = 0;
};

// Deletes manifests, and then every stored object that no remaining manifest lists, including those that interrupted
// commands have left. Blocks. Deletes nothing if a name is unknown, a remaining backup's manifest is unreadable, or a
// backup is being created. The repetition of an interrupted call deletes the same backups. A call that begins
// later makes this one return kUnavailable before its next deletion.
Result<DeletedBackups> delete_backups(ObjectStore& location, const DeletionRequest& request);

}  // namespace storylog
