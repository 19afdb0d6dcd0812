#include "recovery/backup/backup_selection.h"

#include "core/format.h"
#include "metadata/mirror/mirror_objects.h"
#include "recovery/backup/manifest_store.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/metadata_rebuild.h"

namespace storylog {
namespace {

Result<ClusterRecord> read_cluster_record(ObjectStore& archive) {
  const Result<std::optional<MirrorObject>> mirror = load_mirror(archive);
  if (!mirror) return mirror.error();
  if (!*mirror) return Error{ErrorCode::kDataLoss, "it has no intact snapshot of the metadata"};
  return decode_cluster_record(**mirror);
}

Error make_unknown_latest_error(const std::string& name, const Error& cause) {
  return make_error(cause.code, "the latest backup is unknown, so give a name: backup {}: {}", name, cause.message);
}

// Returns whether the archive's cluster was restored from `lineage`, directly or not, as far as that is known.
bool may_descend_from(const ArchiveIdentity& archive, const Lineage& lineage) {
  return !archive.record || archive.cluster != lineage.cluster || !lineage.last_restore ||
         std::ranges::count(archive.record->recoveries, lineage.last_restore) > 0;
}

// Returns whether the archive's cluster was restored, and another lineage has made a backup after its first one. The
// archive may then be a rehearsal's, and does not tell which is meant. `backups` is sorted by age.
Result<bool> has_concurrent_lineage(ObjectStore& location, const std::vector<ListedBackup>& backups,
                                    const ArchiveIdentity& archive) {
  if (!archive.record || !archive.record->last_restore) return false;
  bool has_own_backup = false;
  for (const auto& [name, manifest] : backups) {
    if (manifest.cluster != archive.cluster) continue;
    const Result<Lineage> lineage = read_lineage(location, manifest);
    if (!lineage && is_object_lost(lineage.error())) continue;
    if (!lineage) return make_unknown_latest_error(name, lineage.error());
    if (archive.may_have_lineage(*lineage)) {
      has_own_backup = true;
    } else if (has_own_backup) {
      return true;
    }
  }
  return false;
}

// `backups` is sorted by age.
Result<std::string> select_latest_backup(ObjectStore& location, const std::vector<ListedBackup>& backups,
                                         const ArchiveIdentity& archive) {
  const auto is_same_cluster = [&](const ListedBackup& backup) { return backup.manifest.cluster == archive.cluster; };
  const bool has_same_cluster = std::ranges::any_of(backups, is_same_cluster);
  const Result<bool> may_be_rehearsal = has_concurrent_lineage(location, backups, archive);
  if (!may_be_rehearsal) return may_be_rehearsal.error();
  std::map<Lineage, std::string> latest_names;
  for (size_t index = backups.size(); index-- > 0;) {
    const auto& [name, manifest] = backups[index];
    if (has_same_cluster && manifest.cluster != archive.cluster) continue;
    const Result<Lineage> lineage = read_lineage(location, manifest);
    if (!lineage && !latest_names.empty() && is_object_lost(lineage.error())) continue;
    if (!lineage) return make_unknown_latest_error(name, lineage.error());
    if (has_same_cluster && archive.record && !*may_be_rehearsal && archive.may_have_lineage(*lineage)) return name;
    latest_names.try_emplace(*lineage, name);
  }
  if (latest_names.size() == 1 && may_descend_from(archive, latest_names.begin()->first))
    return latest_names.begin()->second;
  std::string candidates;
  for (const auto& [lineage, name] : latest_names)
    candidates +=
        fmt::format(" {} (cluster_id={:016x} restore_id={:016x})", name, lineage.cluster, lineage.last_restore);
  return make_error(ErrorCode::kInvalidArgument,
                    "`latest` is ambiguous, because the configured archive does not tell which cluster and restore is "
                    "meant; give one of:{}",
                    candidates);
}

Result<std::string> find_latest_backup(ObjectStore& location, const std::vector<std::string>& names,
                                       const ArchiveIdentity& archive) {
  std::vector<ListedBackup> backups;
  std::optional<std::pair<std::string, Error>> last_unreadable;
  for (const std::string& name : names) {
    Result<BackupManifest> manifest = read_backup_manifest(location, name);
    if (manifest) {
      backups.push_back({name, std::move(*manifest)});
    } else if (manifest.error().code == ErrorCode::kUnavailable) {
      return make_unknown_latest_error(name, manifest.error());
    } else if (manifest.error().code != ErrorCode::kNotFound || name == names.back()) {
      last_unreadable = {name, manifest.error()};
    }
  }
  if (backups.empty()) return make_unknown_latest_error(last_unreadable->first, last_unreadable->second);
  sort_by_age(backups);
  Result<std::string> latest_name = select_latest_backup(location, backups, archive);
  // One that was committed earlier can be newer only if the two have overlapped.
  if (latest_name && last_unreadable && last_unreadable->first > *latest_name)
    return make_unknown_latest_error(last_unreadable->first, last_unreadable->second);
  return latest_name;
}

}  // namespace

std::optional<ClusterRecord> find_archived_cluster_record(ObjectStore& archive) {
  Result<ClusterRecord> record = read_cluster_record(archive);
  return record ? std::optional(std::move(*record)) : std::nullopt;
}

Result<Lineage> read_lineage(ObjectStore& location, const BackupManifest& manifest) {
  if (manifest.last_restore) return Lineage{manifest.cluster, *manifest.last_restore};
  const Result<BackupObjects> objects = read_backup_objects(location, manifest);
  if (!objects) return objects.error();
  ManifestStore store(location, *objects);
  const Result<ClusterRecord> record = read_cluster_record(store);
  if (!record) return record.error();
  return Lineage{manifest.cluster, record->last_restore};
}

void sort_by_age(std::vector<ListedBackup>& backups) {
  std::ranges::sort(backups, {}, [](const ListedBackup& backup) {
    return std::tie(backup.manifest.metadata_time, backup.manifest.created_at, backup.name);
  });
}

Result<std::string> resolve_backup_name(ObjectStore& location, const std::vector<std::string>& names,
                                        const std::string& name, const ArchiveIdentity& archive) {
  if (name == kLatestBackupName && !names.empty()) return find_latest_backup(location, names, archive);
  if (std::ranges::count(names, name) > 0) return name;
  return make_error(ErrorCode::kNotFound, "the location has no backup {:?}; see `storylog backup list`", name);
}

Result<Backup> load_backup(ObjectStore& location, const std::string& name, const ArchiveIdentity& archive) {
  const Result<std::vector<std::string>> names = list_backup_names(location);
  const Result<std::string> resolved_name =
      names ? resolve_backup_name(location, *names, name, archive) : names.error();
  if (!resolved_name) return resolved_name.error();
  Result<BackupManifest> manifest = read_backup_manifest(location, *resolved_name);
  Result<BackupObjects> objects = manifest ? read_backup_objects(location, *manifest) : manifest.error();
  if (!objects) return objects.error();
  return Backup{*resolved_name, std::move(*manifest), std::move(*objects)};
}

}  // namespace storylog
