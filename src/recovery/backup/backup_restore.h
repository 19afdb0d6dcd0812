#pragma once

#include "recovery/archive_verification.h"
#include "recovery/backup/backup_selection.h"
#include "storage/object_store/archive_options.h"

namespace storylog {

// The keys of the markers and of the metadata in each member of an archive. A restore, a recovery and a running cluster
// each change them.
using ArchiveVersion = std::vector<std::set<std::string>>;

// Blocks.
Result<ArchiveVersion> read_archive_version(const ArchiveOptions& archive, Runtime& runtime);

struct RestoreOptions {
  bool replaces_archive = false;  // The destination may hold an archive of the backup's cluster, or one without events.
  bool allows_damage = false;     // Finish although stored objects are missing or damaged.
  bool is_latest = false;         // The backup was given as kLatestBackupName. See find_restored_lineage.
  std::optional<Timestamp> resume_after;          // The latest time that the lost cluster can have reached.
  std::optional<ArchiveVersion> initial_version;  // Of the destination when the command began. The default is the call.
};

struct RestoredBackup {
  uint64_t copied_object_count = 0;
  uint64_t copied_bytes = 0;
  // Of the stored objects that are missing or damaged, and of which the destination had no intact copy.
  std::vector<std::string> damaged_keys;
  // Of the ranges that the backup lacks: they name no single object that could stay, but the destination may have them.
  std::vector<ArchiveLoss> replaced_losses;
  bool is_finished = false;   // False if one of the two lists is not empty without `allows_damage`.
  bool is_unchanged = false;  // The damage was found before the replacement of an archive began.
};

// Makes the archive that `destination` names equal to `backup`. Blocks, and only reads `location`. Returns
// kInvalidArgument, and changes nothing, unless the destination is empty, holds an unfinished restore of any backup,
// already equals this one, or may be replaced. So it does if the backup shows that the lost cluster's time led the wall
// clocks, and neither the replaced archive nor `options.resume_after` says how far it got. Returns
// kUnavailable, and replaces nothing, if the destination's version has changed by the time that it is marked.
//
// Invariant: while objects change, the destination has the markers of an unfinished restore in place of the cluster's,
// so no node or command takes it for an archive. Objects that the backup lacks are deleted after all copies are made,
// except those that its catalog needs.
Result<RestoredBackup> restore_backup(ObjectStore& location, const Backup& backup, const ArchiveOptions& destination,
                                      Runtime& runtime, const RestoreOptions& options);

// Returns the lineage of the backup that an unfinished restore into `destination` was given as kLatestBackupName. Its
// markers name that lineage, because they replace the identity that has selected it. Blocks.
std::optional<Lineage> find_restored_lineage(const ArchiveOptions& destination, Runtime& runtime);

// Returns the paths of the stories that a restore yields, without deleted ones. Blocks.
Result<std::vector<std::string>> list_backup_stories(ObjectStore& location, const Backup& backup);

}  // namespace storylog
