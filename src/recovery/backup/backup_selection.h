// Finds backups by their content: by the lineage that they were made from, and by the time of their metadata. Neither
// follows from a name, because a restored cluster keeps its id, and a slow backup commits after newer ones. The
// functions that take a store block.
#pragma once

#include "metadata/cluster_record.h"
#include "recovery/backup/backup_manifest.h"

namespace storylog {

constexpr std::string_view kLatestBackupName = "latest";

// A cluster since its creation or its last restore. A rehearsal and its original are two lineages.
struct Lineage {
  ClusterId cluster;
  RecoveryId last_restore;

  auto operator<=>(const Lineage&) const = default;
};

// The cluster times between which a lineage is known to have run.
struct LineagePeriod {
  Timestamp start = Timestamp::max();  // Its restore was no later.
  Timestamp end;
};

// What a command knows about the archive that its settings name.
struct ArchiveIdentity {
  ClusterId cluster;                    // Zero if it has no readable marker.
  std::optional<ClusterRecord> record;  // Absent if it has no readable metadata.
  LineagePeriod period;
  std::optional<Lineage> restored_lineage;  // That of kLatestBackupName in an unfinished restore.

  bool may_have_lineage(const Lineage& lineage) const {
    return (!cluster || cluster == lineage.cluster) && (!record || record->last_restore == lineage.last_restore);
  }
};

enum class BackupUse {
  kMaintenance,  // The command concerns the backups of the archive's own lineage.
  kRecovery,     // It needs production's events, but the archive may be a rehearsal's or an abandoned site's.
};

struct ListedBackup {
  std::string name;
  BackupManifest manifest;
};

// Returns the identity that the mirror states, which is empty if that is unreadable.
ArchiveIdentity read_archive_identity(ObjectStore& archive);

// Reads the backup's metadata if its manifest does not record the lineage.
Result<Lineage> read_lineage(ObjectStore& location, const BackupManifest& manifest);

// Puts the oldest content first.
void sort_by_age(std::vector<ListedBackup>& backups);

// Returns the element of `names` that `name` stands for, or kNotFound. kLatestBackupName stands for the newest backup
// of the archive's lineage. For kRecovery, each other lineage of the cluster must have branched off it while it
// ran. Failing that, the backups of the cluster, or else all, must have one lineage,
// which must not have branched off the archive's. Otherwise it returns kInvalidArgument.
Result<std::string> resolve_backup_name(ObjectStore& location, const std::vector<std::string>& names,
                                        const std::string& name, const ArchiveIdentity& archive,
                                        BackupUse use = BackupUse::kRecovery);

// See resolve_backup_name.
Result<Backup> load_backup(ObjectStore& location, const std::string& name, const ArchiveIdentity& archive = {},
                           BackupUse use = BackupUse::kRecovery);

}  // namespace storylog
