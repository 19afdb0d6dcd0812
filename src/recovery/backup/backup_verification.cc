#include "recovery/backup/backup_verification.h"

#include <mutex>

#include "recovery/backup/manifest_store.h"
#include "recovery/backup/object_transfer.h"

namespace storylog {

Result<ArchiveVerification> verify_catalog(ObjectStore& location, const BackupObjects& objects,
                                           std::set<std::string> hidden_keys) {
  ManifestStore store(location, objects);
  store.hide_objects(std::move(hidden_keys));
  return verify_archive(store, {.is_known_intact = [&](const std::string& key) { return !objects.at(key).is_damaged; },
                                .is_pack_known_intact = std::bind_front(&ManifestStore::has_intact_tree, &store)});
}

Result<BackupVerification> verify_backup(ObjectStore& location, const Backup& backup) {
  std::mutex mutex;
  BackupVerification result;
  std::set<std::string> unusable_keys;
  uint64_t intact_count = 0;
  uint64_t intact_bytes = 0;
  const auto verify_object = [&](const BackupObject& object) -> Result<void> {
    const Result<std::optional<std::string>> content = read_stored_object(location, object);
    if (!content) return content.error();
    const bool is_intact = *content && compute_hash128(**content) == object.hash;
    const std::scoped_lock lock(mutex);
    if (is_intact) {
      ++intact_count;
      intact_bytes += object.size_bytes;
    } else {
      result.damaged_keys.push_back(object.make_stored_key());
      unusable_keys.insert(object.key);
    }
    return {};
  };
  const Result<void> read = visit_backup_parts(location, backup.objects, [&](const BackupPart& part) {
    for (const std::string& key : part.lost_index_keys) {
      result.damaged_keys.push_back(key);
      unusable_keys.insert(parse_stored_key({key}).value_or(BackupObject()).key);
    }
    return visit_part_objects(part, verify_object);
  });
  if (!read) return read.error();
  std::ranges::sort(result.damaged_keys);
  Result<ArchiveVerification> report = verify_catalog(location, backup.objects, std::move(unusable_keys));
  // Without any intact segment, the damaged keys are all that there is to report.
  if (!report && (result.damaged_keys.empty() || !is_object_lost(report.error()))) return report.error();
  if (report) result.archive = std::move(*report);
  result.archive.object_count = intact_count;
  result.archive.verified_bytes = intact_bytes;
  return result;
}

Result<std::optional<std::string>> read_stored_object(ObjectStore& location, const BackupObject& object) {
  const std::string key = object.make_stored_key();
  const Result<void> evicted = location.evict_cached_object(key);
  Result<std::string> content = evicted ? location.read_object(key, 0, object.size_bytes) : evicted.error();
  if (content) return std::optional(std::move(*content));
  if (is_object_lost(content.error())) return std::nullopt;
  return make_error(content.error().code, "cannot read the stored object {}: {}", key, content.error().message);
}

Result<void> visit_part_objects(const BackupPart& part, const std::function<Result<void>(const BackupObject&)>& visit) {
  std::vector<ObjectInfo> listing;
  for (const BackupObject& object : part.objects) {
    if (listing.empty() || listing.back().key != object.key) listing.push_back({object.key, object.size_bytes});
  }
  return visit_concurrently(listing, [&](const ObjectInfo& object) { return visit(*part.find_object(object.key)); });
}

}  // namespace storylog
