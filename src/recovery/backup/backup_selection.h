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

// What a command knows about the archive that its settings name.
struct ArchiveIdentity {
  ClusterId cluster;                    // Zero if it has no readable marker.
  std::optional<ClusterRecord> record;  // Absent if it has no readable metadata.

  bool may_have_lineage(const Lineage& lineage) const {
    return (!cluster || cluster == lineage.cluster) && (!record || record->last_restore == lineage.last_restore);
  }
};

struct ListedBackup {
  std::string name;
  BackupManifest manifest;
};

// Returns nullopt without a readable mirror.
std::optional<ClusterRecord> find_archived_cluster_record(ObjectStore& archive);

// Reads the backup's metadata if its manifest does not record the lineage.
Result<Lineage> read_lineage(ObjectStore& location, const BackupManifest& manifest);

// Puts the oldest content first.
void sort_by_age(std::vector<ListedBackup>& backups);

// Returns the element of `names` that `name` stands for, or kNotFound. kLatestBackupName stands for the newest backup
// of the archive's lineage. If there is none, the backups of its cluster, or else all, must have one lineage, which
// must not have branched off the archive's. Otherwise it returns kInvalidArgument.
Result<std::string> resolve_backup_name(ObjectStore& location, const std::vector<std::string>& names,
                                        const std::string& name, const ArchiveIdentity& archive);

// See resolve_backup_name.
Result<Backup> load_backup(ObjectStore& location, const std::string& name, const ArchiveIdentity& archive = {});

}  // namespace storylog
