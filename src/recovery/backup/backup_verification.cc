#include "recovery/backup/backup_verification.h"

#include <mutex>

#include "recovery/backup/manifest_store.h"
#include "recovery/backup/object_transfer.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"

namespace storylog {

SegmentFileId parse_object_file(std::string_view key) {
  return parse_segment_file_name(key.substr(key.find_last_of("/-") + 1));
}

bool has_valid_checksums(const std::string& key, std::string_view content) {
  if (const SegmentFileId file = parse_object_file(key)) {
    const auto read_range = [content](ByteRange range) -> Result<std::string> {
      if (range.offset <= content.size() && range.size_bytes <= content.size() - range.offset)
        return std::string(content.substr(range.offset, range.size_bytes));
      return Error{ErrorCode::kDataLoss, "the range exceeds the object"};
    };
    const Result<SegmentFileTable> table = read_file_table(file, content.size(), read_range);
    return table && verify_checksum(key, content.substr(0, table->content_size_bytes), table->content_checksum);
  }
  const bool is_summary = key.ends_with(".summary");
  if (!is_summary && !key.starts_with(kMetadataPrefix.name) && !key.starts_with(kEmptyTailPrefix.name)) return true;
  if (is_summary) content.remove_prefix(std::min(sizeof(uint64_t), content.size()));
  return unseal_bytes(content, kMaxMetadataBytes).has_value();
}

Result<ArchiveVerification> verify_catalog(ObjectStore& location, const BackupObjects& objects) {
  ManifestStore store(location, objects);
  return verify_archive(store,
                        {.is_known_intact = [&](const std::string& key) { return !objects.at(key).is_damaged; }});
}

Result<BackupVerification> verify_backup(ObjectStore& location, const Backup& backup) {
  std::mutex mutex;
  BackupVerification result;
  BackupObjects intact_objects;
  uint64_t intact_bytes = 0;
  const Result<void> read =
      visit_concurrently(list_backup_objects(backup.objects), [&](const ObjectInfo& info) -> Result<void> {
        const BackupObject& object = backup.objects.at(info.key);
        const Result<std::optional<std::string>> content = read_stored_object(location, object);
        if (!content) return content.error();
        const bool is_intact = *content && compute_hash128(**content) == object.hash;
        const std::scoped_lock lock(mutex);
        if (is_intact) {
          intact_objects.emplace(object.key, object);
          intact_bytes += object.size_bytes;
        } else {
          result.damaged_keys.push_back(object.make_stored_key());
        }
        return {};
      });
  if (!read) return read.error();
  std::ranges::sort(result.damaged_keys);
  Result<ArchiveVerification> report = verify_catalog(location, intact_objects);
  // Without any intact segment, the damaged keys are all that there is to report.
  if (!report && (result.damaged_keys.empty() || !is_object_lost(report.error()))) return report.error();
  if (report) result.archive = std::move(*report);
  result.archive.object_count = intact_objects.size();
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

std::vector<ObjectInfo> list_backup_objects(const BackupObjects& objects) {
  std::vector<ObjectInfo> listing;
  listing.reserve(objects.size());
  for (const auto& [key, object] : objects) listing.push_back({key, object.size_bytes});
  return listing;
}

}  // namespace storylog
