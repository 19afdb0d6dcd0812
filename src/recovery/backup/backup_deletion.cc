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

struct DeletionPlan {
  std::set<std::string> deleted_names;
  std::map<std::string, BackupObject> kept_objects;  // By stored key. Without those that subtree indexes list.
};

Result<DeletionPlan> plan_deletion(ObjectStore& location, const DeletionRequest& request) {
  Result<std::vector<std::string>> names = list_backup_names(location);
  if (!names) return names.error();
  DeletionPlan plan;
  for (const std::string& name : request.names) {
    const Result<std::string> resolved_name = resolve_backup_name(location, *names, name, request.cluster);
    if (!resolved_name) return resolved_name.error();
    if (name == kLatestBackupName && request.cluster) {
      const Result<BackupManifest> manifest = read_backup_manifest(location, *resolved_name);
      if (!manifest) return manifest.error();
      if (manifest->cluster != request.cluster)
        return make_error(ErrorCode::kNotFound, "the location has no backup of cluster {:016x}", request.cluster);
    }
    plan.deleted_names.insert(*resolved_name);
  }
  std::map<ClusterId, uint64_t> kept_counts;
  std::ranges::reverse(*names);
  for (const std::string& name : *names) {
    if (plan.deleted_names.contains(name)) continue;
    const Result<BackupManifest> manifest = read_backup_manifest(location, name);
    if (manifest && request.kept_count && ++kept_counts[manifest->cluster] > *request.kept_count) {
      plan.deleted_names.insert(name);
      continue;
    }
    const Result<BackupObjects> objects = manifest ? read_backup_objects(location, *manifest) : manifest.error();
    if (!objects) {
      return make_error(objects.error().code, "nothing was deleted, because the objects of backup {} are unknown: {}",
                        name, objects.error().message);
    }
    for (const BackupObject& index : manifest->indexes) plan.kept_objects.emplace(index.make_stored_key(), index);
    for (const auto& [key, object] : *objects) plan.kept_objects.emplace(object.make_stored_key(), object);
  }
  return plan;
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

}  // namespace

Result<DeletedBackups> delete_backups(ObjectStore& location, const DeletionRequest& request) {
  BackupLock lock(location, BackupLock::Kind::kDeletion, request.random_bits, request.lock_lease);
  if (auto locked = lock.acquire(); !locked) return locked.error();
  Result<DeletionPlan> plan = plan_deletion(location, request);
  if (!plan) return plan.error();
  // The manifests go first, so an interruption leaves no backup without its objects.
  for (const std::string& name : plan->deleted_names) {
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
  if (!status) return status.error();
  return result;
}

}  // namespace storylog
