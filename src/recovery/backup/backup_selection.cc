#include "recovery/backup/backup_selection.h"

#include "core/format.h"
#include "metadata/mirror/mirror_objects.h"
#include "metadata/unknown_time.h"
#include "recovery/backup/manifest_store.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/metadata_image.h"
#include "recovery/metadata_rebuild.h"

namespace storylog {
namespace {

Result<ArchiveIdentity> read_mirrored_identity(ObjectStore& archive) {
  Result<std::optional<MirrorObject>> mirror = load_mirror(archive);
  if (!mirror) return mirror.error();
  if (!*mirror) return Error{ErrorCode::kDataLoss, "it has no intact snapshot of the metadata"};
  const ClusterRecord record = decode_cluster_record(**mirror);
  MetadataImage image(std::move((*mirror)->values));
  LineagePeriod period{.end = image.get_known_through()};
  if (const uint64_t range_count = image.count_restored_ranges(); range_count > 0)
    period.start = image.find_record<UnknownTimeRecord>(kUnknownTimeKey).value().ranges.at(range_count - 1).end;
  return ArchiveIdentity{record.id, record, period};
}

Result<ArchiveIdentity> read_backup_identity(ObjectStore& location, const BackupManifest& manifest) {
  const Result<BackupObjects> objects = read_backup_objects(location, manifest);
  if (!objects) return objects.error();
  ManifestStore store(location, *objects);
  return read_mirrored_identity(store);
}

Error make_unknown_latest_error(const std::string& name, const Error& cause) {
  return make_error(cause.code, "the latest backup is unknown, so give a name: backup {}: {}", name, cause.message);
}

// Returns whether the archive's cluster was restored from `lineage`, directly or not, as far as that is known.
bool may_descend_from(const ArchiveIdentity& archive, const Lineage& lineage) {
  return !archive.record || archive.cluster != lineage.cluster || !lineage.last_restore ||
         std::ranges::count(archive.record->recoveries, lineage.last_restore) > 0;
}

struct LineageBackups {
  const ListedBackup* newest = nullptr;
  Timestamp oldest_time;
};
using Lineages = std::map<Lineage, LineageBackups>;

// Returns whether `other` was restored from the lineage of `restore` before that one's `end`, as a rehearsal is.
Result<bool> is_rehearsal_of(ObjectStore& location, const LineageBackups& other, RecoveryId restore, Timestamp end) {
  const Result<ArchiveIdentity> identity = read_backup_identity(location, other.newest->manifest);
  if (!identity && is_object_lost(identity.error())) return false;
  if (!identity) return make_unknown_latest_error(other.newest->name, identity.error());
  const bool is_descendant = !restore || std::ranges::count(identity->record.value().recoveries, restore) > 0;
  return is_descendant && std::min(identity->period.start, other.oldest_time) < end;
}

// Returns whether production may have continued in another lineage. That can be any but a rehearsal of `own`: if `own`
// is a rehearsal, its original may be running without having made a further backup.
Result<bool> may_be_superseded(ObjectStore& location, const Lineages& lineages, const Lineage& own, Timestamp end) {
  end = std::max(end, lineages.at(own).newest->manifest.metadata_time);
  for (const auto& [lineage, other] : lineages) {
    if (lineage == own) continue;
    const Result<bool> is_rehearsal = is_rehearsal_of(location, other, own.last_restore, end);
    if (!is_rehearsal) return is_rehearsal.error();
    if (!*is_rehearsal) return true;
  }
  return false;
}

// `backups` is sorted by age.
Result<std::string> select_latest_backup(ObjectStore& location, const std::vector<ListedBackup>& backups,
                                         const ArchiveIdentity& archive, BackupUse use) {
  std::optional<Lineage> own = archive.restored_lineage;
  if (!own && archive.record) own = Lineage{archive.cluster, archive.record->last_restore};
  const bool is_own_trusted = use == BackupUse::kMaintenance || archive.restored_lineage;
  const auto is_same_cluster = [&](const ListedBackup& backup) { return backup.manifest.cluster == archive.cluster; };
  const bool has_same_cluster = std::ranges::any_of(backups, is_same_cluster);
  Lineages lineages;
  for (size_t index = backups.size(); index-- > 0;) {
    const ListedBackup& backup = backups[index];
    if (has_same_cluster && !is_same_cluster(backup)) continue;
    const Result<Lineage> lineage = read_lineage(location, backup.manifest);
    if (!lineage && !lineages.empty() && is_object_lost(lineage.error())) continue;
    if (!lineage) return make_unknown_latest_error(backup.name, lineage.error());
    if (*lineage == own && is_own_trusted) return backup.name;
    lineages.try_emplace(*lineage, LineageBackups{&backup}).first->second.oldest_time = backup.manifest.metadata_time;
  }
  if (own && lineages.contains(*own)) {
    const Result<bool> is_ambiguous = may_be_superseded(location, lineages, *own, archive.period.end);
    if (!is_ambiguous) return is_ambiguous.error();
    if (!*is_ambiguous) return lineages.at(*own).newest->name;
  }
  if (lineages.size() == 1 && !archive.restored_lineage && may_descend_from(archive, lineages.begin()->first))
    return lineages.begin()->second.newest->name;
  std::string candidates;
  for (const auto& [lineage, lineage_backups] : lineages) {
    candidates += fmt::format(" {} (cluster_id={:016x} restore_id={:016x})", lineage_backups.newest->name,
                              lineage.cluster, lineage.last_restore);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "`latest` is ambiguous, because the configured archive does not tell which cluster and restore is "
                    "meant; give one of:{}",
                    candidates);
}

Result<std::string> find_latest_backup(ObjectStore& location, const std::vector<std::string>& names,
                                       const ArchiveIdentity& archive, BackupUse use) {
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
  Result<std::string> latest_name = select_latest_backup(location, backups, archive, use);
  // One that was committed earlier can be newer only if the two have overlapped.
  if (latest_name && last_unreadable && last_unreadable->first > *latest_name)
    return make_unknown_latest_error(last_unreadable->first, last_unreadable->second);
  return latest_name;
}

}  // namespace

ArchiveIdentity read_archive_identity(ObjectStore& archive) {
  Result<ArchiveIdentity> identity = read_mirrored_identity(archive);
  return identity ? std::move(*identity) : ArchiveIdentity();
}

Result<Lineage> read_lineage(ObjectStore& location, const BackupManifest& manifest) {
  if (manifest.last_restore) return Lineage{manifest.cluster, *manifest.last_restore};
  const Result<ArchiveIdentity> identity = read_backup_identity(location, manifest);
  if (!identity) return identity.error();
  return Lineage{manifest.cluster, identity->record.value().last_restore};
}

void sort_by_age(std::vector<ListedBackup>& backups) {
  std::ranges::sort(backups, {}, [](const ListedBackup& backup) {
    return std::tie(backup.manifest.metadata_time, backup.manifest.created_at, backup.name);
  });
}

Result<std::string> resolve_backup_name(ObjectStore& location, const std::vector<std::string>& names,
                                        const std::string& name, const ArchiveIdentity& archive, BackupUse use) {
  if (name == kLatestBackupName && !names.empty()) return find_latest_backup(location, names, archive, use);
  if (std::ranges::count(names, name) > 0) return name;
  return make_error(ErrorCode::kNotFound, "the location has no backup {:?}; see `storylog backup list`", name);
}

Result<Backup> load_backup(ObjectStore& location, const std::string& name, const ArchiveIdentity& archive,
                           BackupUse use) {
  const Result<std::vector<std::string>> names = list_backup_names(location);
  const Result<std::string> resolved_name =
      names ? resolve_backup_name(location, *names, name, archive, use) : names.error();
  if (!resolved_name) return resolved_name.error();
  Result<BackupManifest> manifest = read_backup_manifest(location, *resolved_name);
  Result<BackupObjects> objects = manifest ? read_backup_objects(location, *manifest) : manifest.error();
  if (!objects) return objects.error();
  return Backup{*resolved_name, std::move(*manifest), std::move(*objects)};
}

}  // namespace storylog
