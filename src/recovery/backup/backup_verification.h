#pragma once

#include "recovery/archive_verification.h"
#include "recovery/backup/backup_subtrees.h"
#include "recovery/object_checksums.h"

namespace storylog {

// Runs verify_archive on `objects` without `hidden_keys`. Of the objects that are not marked as damaged, it reads only
// the tables of shared ones and of recent packs. Blocks.
Result<ArchiveVerification> verify_catalog(ObjectStore& location, const BackupObjects& objects,
                                           std::set<std::string> hidden_keys = {});

struct BackupVerification {
  std::vector<std::string> damaged_keys;  // Of the stored objects that are missing, or differ from their hashes.
  ArchiveVerification archive;  // What a restore would lack. Its counts are of all objects with matching hashes.
};

// Reads every object of `backup` once. Blocks.
Result<BackupVerification> verify_backup(ObjectStore& location, const Backup& backup);

// Reads the stored copy of `object`, bypassing the page cache. Returns nullopt if it is missing or truncated. Blocks.
Result<std::optional<std::string>> read_stored_object(ObjectStore& location, const BackupObject& object);

// Calls `visit` for each object of `part`, as visit_concurrently does.
Result<void> visit_part_objects(const BackupPart& part, const std::function<Result<void>(const BackupObject&)>& visit);

}  // namespace storylog
