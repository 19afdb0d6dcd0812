#include "recovery/backup/backup_deletion.h"

#include <algorithm>
#include <set>

#include "core/format.h"
#include "recovery/backup/backup_subtrees.h"
#include "recovery/backup/object_transfer.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

constexpr size_t kMaxIntentKeyCount = 1000;  // The intent of an interrupted call stays forever.

using DeletionRecords = std::map<std::string, DeletionRecord>;

struct DeletionPlan {
  DeletionRecord named;
  std::set<std::string> deleted_names;
  std::map<std::string, BackupObject> kept_objects;  // By stored key. Without those that subtree indexes list.
};

// Sets the members of `named` that describe kLatestBackupName.
Result<void> resolve_latest_name(ObjectStore& location, const std::vector<std::string>& names,
                                 const DeletionRecords& unfinished, const ArchiveIdentity& archive,
                                 DeletionRecord& named) {
  for (const auto& [key, record] : unfinished) {
    if (record.latest_name.empty() || !archive.may_have_lineage({record.cluster, record.last_restore})) continue;
    named = {.latest_name = record.latest_name, .cluster = record.cluster, .last_restore = record.last_restore};
    return {};
  }
  const Result<std::string> name =
      resolve_backup_name(location, names, std::string(kLatestBackupName), archive, BackupUse::kMaintenance);
  const Result<BackupManifest> manifest = name ? read_backup_manifest(location, *name) : name.error();
  const Result<Lineage> lineage = manifest ? read_lineage(location, *manifest) : manifest.error();
  if (!lineage) return lineage.error();
  if (!archive.may_have_lineage(*lineage)) {
    return make_error(ErrorCode::kNotFound, "the location has no backup of cluster {:016x}{}", archive.cluster,
                      lineage->cluster == archive.cluster ? " since its last restore" : "");
  }
  named = {.latest_name = *name, .cluster = lineage->cluster, .last_restore = lineage->last_restore};
  return {};
}

Result<DeletionRecord> resolve_names(ObjectStore& location, std::vector<std::string> names,
                                     const DeletionRecords& unfinished, const DeletionRequest& request) {
  DeletionRecord named;
  if (std::ranges::count(request.names, kLatestBackupName) > 0) {
    if (auto resolved = resolve_latest_name(location, names, unfinished, request.archive, named); !resolved)
      return resolved.error();
  }
  for (const auto& [key, record] : unfinished) names.insert(names.end(), record.names.begin(), record.names.end());
  for (const std::string& name : request.names) {
    const Result<std::string> resolved_name =
        resolve_backup_name(location, names, name == kLatestBackupName ? named.latest_name : name, {});
    if (!resolved_name) return resolved_name.error();
    named.names.push_back(*resolved_name);
  }
  return named;
}

Error make_unknown_backup_error(const std::string& name, const Error& cause) {
  return make_error(cause.code, "nothing was deleted, because the objects of backup {} are unknown: {}", name,
                    cause.message);
}

bool is_unlisted(ObjectStore& location, const std::string& name) {
  const Result<std::vector<std::string>> names = list_backup_names(location);
  return names && std::ranges::count(*names, name) == 0;
}

Result<DeletionPlan> plan_deletion(ObjectStore& location, const DeletionRecords& unfinished,
                                   const DeletionRequest& request) {
  const Result<std::vector<std::string>> names = list_backup_names(location);
  Result<DeletionRecord> named = names ? resolve_names(location, *names, unfinished, request) : names.error();
  if (!named) return named.error();
  DeletionPlan plan{*named, {named->names.begin(), named->names.end()}};
  std::vector<ListedBackup> backups;
  for (const std::string& name : *names) {
    if (plan.deleted_names.contains(name)) continue;
    Result<BackupManifest> manifest = read_backup_manifest(location, name);
    // The last request of an earlier deletion may have removed it.
    if (!manifest && manifest.error().code == ErrorCode::kNotFound && is_unlisted(location, name)) continue;
    if (!manifest) return make_unknown_backup_error(name, manifest.error());
    backups.push_back({name, std::move(*manifest)});
  }
  sort_by_age(backups);
  std::ranges::reverse(backups);
  std::set<std::string>
      pending_names;  // They do not count as kept, because another deletion may remove them at any time.
  for (const auto& [key, record] : unfinished) pending_names.insert(record.names.begin(), record.names.end());
  std::map<Lineage, uint64_t> kept_counts;
  for (const auto& [name, manifest] : backups) {
    if (request.kept_count) {
      const Result<Lineage> lineage = read_lineage(location, manifest);
      if (!lineage) return make_unknown_backup_error(name, lineage.error());
      if (kept_counts[*lineage] >= *request.kept_count) {
        plan.deleted_names.insert(name);
        continue;
      }
      if (!pending_names.contains(name)) ++kept_counts[*lineage];
    }
    const Result<BackupObjects> objects = read_backup_objects(location, manifest);
    if (!objects) return make_unknown_backup_error(name, objects.error());
    for (const BackupObject& index : manifest.indexes) plan.kept_objects.emplace(index.make_stored_key(), index);
    for (const auto& [key, object] : *objects) plan.kept_objects.emplace(object.make_stored_key(), object);
  }
  return plan;
}

// Deletes the records whose backups the command has all named. The one with its `latest` goes last, because a
// repetition without it would select another backup.
Result<void> delete_finished_records(ObjectStore& location, const DeletionRecords& records,
                                     const std::string& own_key) {
  const std::vector<std::string>& names = records.at(own_key).names;
  const auto is_named = [&](const std::string& name) { return std::ranges::count(names, name) > 0; };
  for (const auto& [key, record] : records) {
    if (key == own_key || !std::ranges::all_of(record.names, is_named)) continue;
    if (auto deleted = location.delete_object(key); !deleted) return deleted;
  }
  return location.delete_object(own_key);
}

Result<std::vector<ObjectInfo>> list_unused_objects(ObjectStore& location, const BackupPart& kept) {
  Result<std::vector<ObjectInfo>> objects = kept.list_objects(location, kStoredObjectPrefix);
  if (objects && kept.start_after.empty()) {
    const Result<std::vector<ObjectInfo>> indexes = list_prefix(location, {kIndexPrefix}, kStoredObjectPrefix);
    if (!indexes) return indexes;
    objects->insert(objects->end(), indexes->begin(), indexes->end());
  }
  if (!objects) return objects;
  std::set<std::string> kept_keys(kept.index_keys.begin(), kept.index_keys.end());
  for (const BackupObject& object : kept.objects) kept_keys.insert(object.make_stored_key());
  std::erase_if(*objects, [&](const ObjectInfo& object) {
    return kept_keys.contains(object.key) || !parse_stored_key({std::string(get_final_key(object.key))});
  });
  return objects;
}

// A request can be sent long after the last check of the lock, so an intent keeps creations away from its key.
Result<void> delete_batch(ObjectStore& location, BackupLock& lock, uint64_t id, std::span<const ObjectInfo> objects) {
  DeletionIntent intent;
  for (const ObjectInfo& object : objects) intent.stored_keys.push_back(object.key);
  const Result<std::string> intent_key = write_deletion_intent(location, id, intent);
  if (!intent_key) return intent_key.error();
  if (auto held = lock.confirm_held(); !held) {
    std::ignore = location.delete_object(*intent_key);
    return held;
  }
  const Result<void> deleted = visit_concurrently(
      objects, [&](const ObjectInfo& object) { return location.delete_object(object.key); }, UINT64_MAX);
  // A request that has failed may still be executed.
  return deleted ? location.delete_object(*intent_key) : deleted;
}

Result<DeletedBackups> delete_under_lock(ObjectStore& location, BackupLock& lock, const DeletionRequest& request) {
  Result<DeletionRecords> records = read_deletion_records(location);
  Result<DeletionPlan> plan = records ? plan_deletion(location, *records, request) : records.error();
  if (!plan) return plan.error();
  const Result<std::string> record_key =
      request.names.empty() ? std::string() : write_deletion_record(location, plan->named);
  if (!record_key) return record_key.error();
  // The manifests go first, so an interruption leaves no backup without its objects. The record precedes the
  // confirmation, so a later deletion either finds it or stops this one.
  for (const std::string& name : plan->deleted_names) {
    if (auto held = lock.confirm_held(); !held) return held.error();
    if (auto deleted = delete_backup_manifest(location, name); !deleted) return deleted.error();
  }
  DeletedBackups result{{plan->deleted_names.begin(), plan->deleted_names.end()}};
  std::vector<BackupObject> roots;
  for (auto& [stored_key, object] : std::exchange(plan->kept_objects, {})) roots.push_back(std::move(object));
  std::ranges::stable_sort(roots, {}, &BackupObject::key);
  Result<void> status = visit_backup_parts(location, roots, [&](const BackupPart& part) -> Result<void> {
    const Result<std::vector<ObjectInfo>> objects = list_unused_objects(location, part);
    if (!objects) return objects.error();
    for (std::span<const ObjectInfo> rest = *objects; !rest.empty();) {
      const std::span<const ObjectInfo> batch = rest.first(std::min(kMaxIntentKeyCount, rest.size()));
      if (auto deleted = delete_batch(location, lock, request.random_bits + result.object_count, batch); !deleted)
        return deleted;
      result.object_count += batch.size();
      for (const ObjectInfo& object : batch) result.size_bytes += object.size_bytes;
      rest = rest.subspan(batch.size());
    }
    return {};
  });
  if (status) status = lock.check_held();
  if (status) status = delete_temporary_manifests(location);
  if (status && !record_key->empty()) {
    records->emplace(*record_key, plan->named);
    status = delete_finished_records(location, *records, *record_key);
  }
  if (!status) return status.error();
  return result;
}

}  // namespace

Result<DeletedBackups> delete_backups(ObjectStore& location, const DeletionRequest& request) {
  BackupLock lock(location, BackupLock::Kind::kDeletion, request.random_bits, request.lock_lease);
  if (auto locked = lock.acquire(); !locked) return locked.error();
  Result<DeletedBackups> result = delete_under_lock(location, lock, request);
  // An object that a later deletion has removed is no loss.
  const Result<void> held = !result && is_object_lost(result.error()) ? lock.confirm_held() : Result<void>();
  if (!held) return held.error();
  return result;
}

}  // namespace storylog
