#pragma once

#include "recovery/archive_verification.h"
#include "recovery/backup/backup_manifest.h"
#include "schema/catalog.h"

namespace storylog {

// Returns zero unless `key` is that of a segment file's original object or of a successor.
SegmentFileId parse_object_file(std::string_view key);

// Checks an archive object's own checksums. Markers and redirects have none, and only their keys matter.
bool has_valid_checksums(const std::string& key, std::string_view content);

// Runs verify_archive on `objects`, but reads only the tables of those that are not marked as damaged. Blocks.
Result<ArchiveVerification> verify_catalog(ObjectStore& location, const BackupObjects& objects);

struct BackupVerification {
  std::vector<std::string> damaged_keys;  // Of the stored objects that are missing, or differ from their hashes.
  ArchiveVerification archive;  // What a restore would lack. Its counts are of all objects with matching hashes.
};

// Reads every object of `backup` once. Blocks.
Result<BackupVerification> verify_backup(ObjectStore& location, const Backup& backup);

// Reads the stored copy of `object`, bypassing the page cache. Returns nullopt if it is missing or truncated. Blocks.
Result<std::optional<std::string>> read_stored_object(ObjectStore& location, const BackupObject& object);

std::vector<ObjectInfo> list_backup_objects(const BackupObjects& objects);

}  // namespace storylog
