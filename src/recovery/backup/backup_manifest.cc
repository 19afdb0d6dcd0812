#include "recovery/backup/backup_manifest.h"

#include <fmt/chrono.h>

#include <charconv>

#include "core/bytes.h"
#include "core/format.h"
#include "storage/object_keys.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr std::string_view kManifestPrefix = "backups/";
constexpr std::string_view kManifestPattern = "backups/########-########T######Z-####";
constexpr std::string_view kHashPattern = ".################################";
constexpr std::string_view kDamagedSuffix = ".damaged";
constexpr std::string_view kCopySuffix = ".copy-";
constexpr std::string_view kIntentPrefix = "deletions/";
constexpr std::string_view kDeletionRecordPrefix = "deleted-backups/";
constexpr size_t kHexDigitCount = 16;  // Of a uint64.
constexpr size_t kMaxObjectsPerIndex = 100'000;

std::string make_manifest_key(const std::string& name) { return std::string(kManifestPrefix) + name; }

uint64_t parse_number(std::string_view digits, int base) {
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number, base);
  return number;
}

template <typename Record>
Result<Record> read_record(ObjectStore& location, const std::string& key, uint64_t size_bytes, uint64_t offset = 0) {
  Result<std::string> bytes = location.read_object(key, offset, size_bytes);
  if (bytes) bytes = unseal_bytes(*bytes);
  Result<Record> record = bytes ? deserialize_versioned<Record>(*bytes) : bytes.error();
  if (record) return record;
  return make_error(record.error().code, "cannot read {}: {}", key, record.error().message);
}

// Returns the records at the keys PREFIX + ID.
template <typename Record>
Result<std::map<std::string, Record>> read_deletion_objects(ObjectStore& location, std::string_view prefix) {
  const Result<std::vector<ObjectInfo>> objects = location.list_objects(std::string(prefix));
  if (!objects) return objects.error();
  std::map<std::string, Record> records;
  for (const ObjectInfo& object : *objects) {
    if (!matches_key_pattern(object.key.substr(prefix.size()), std::string(kHexDigitCount, '#'))) continue;
    Result<Record> record = read_record<Record>(location, object.key, object.size_bytes);
    if (record) records.emplace(object.key, std::move(*record));
    if (record || record.error().code == ErrorCode::kNotFound) continue;
    return make_error(record.error().code, "{}; if it is damaged, end every `storylog backup delete` and remove it",
                      record.error().message);
  }
  return records;
}

}  // namespace

std::string BackupObject::make_stored_key() const {
  return fmt::format("{}{}.{:016x}{:016x}{}{}", kStoredObjectPrefix, key, hash.high, hash.low,
                     is_damaged ? kDamagedSuffix : "",
                     copy_index > 0 ? fmt::format("{}{}", kCopySuffix, copy_index) : "");
}

std::optional<BackupObject> parse_stored_key(const ObjectInfo& stored) {
  std::string_view key = stored.key;
  if (!key.starts_with(kStoredObjectPrefix)) return std::nullopt;
  key.remove_prefix(kStoredObjectPrefix.size());
  const size_t copy_offset = key.rfind(kCopySuffix);
  const uint64_t copy_index =
      copy_offset != std::string_view::npos ? parse_number(key.substr(copy_offset + kCopySuffix.size()), 10) : 0;
  key = key.substr(0, copy_offset);
  const bool is_damaged = key.ends_with(kDamagedSuffix);
  if (is_damaged) key.remove_suffix(kDamagedSuffix.size());
  if (key.size() <= kHashPattern.size()) return std::nullopt;
  const std::string_view suffix = key.substr(key.size() - kHashPattern.size());
  if (!matches_key_pattern(suffix, kHashPattern)) return std::nullopt;
  key.remove_suffix(suffix.size());
  const Hash128 hash{parse_number(suffix.substr(1, kHexDigitCount), 16),
                     parse_number(suffix.substr(1 + kHexDigitCount), 16)};
  const BackupObject object{std::string(key), stored.size_bytes, hash, is_damaged, copy_index};
  return object.make_stored_key() == stored.key ? std::optional(object) : std::nullopt;
}

Result<std::vector<std::string>> list_backup_names(ObjectStore& location) {
  const Result<std::vector<ObjectInfo>> objects = location.list_objects(std::string(kManifestPrefix));
  if (!objects) return objects.error();
  std::vector<std::string> names;
  for (const ObjectInfo& object : *objects) {
    if (matches_key_pattern(object.key, kManifestPattern)) names.push_back(object.key.substr(kManifestPrefix.size()));
  }
  return names;
}

std::string make_backup_name(const std::vector<std::string>& names, Timestamp wall_time, uint64_t random_bits) {
  const uint64_t sequence_number = names.empty() ? 1 : parse_number(names.back(), 10) + 1;
  const std::tm time = fmt::gmtime(std::chrono::floor<std::chrono::seconds>(wall_time).time_since_epoch().count());
  return fmt::format("{:08}-{:%Y%m%dT%H%M%S}Z-{:04x}", sequence_number, time, static_cast<uint16_t>(random_bits));
}

Result<BackupManifest> read_backup_manifest(ObjectStore& location, const std::string& name) {
  constexpr uint64_t kMaxManifestBytes = 16 * kMiB;  // Protects against a damaged size field.
  const std::string key = make_manifest_key(name);
  const Result<std::string> size_field = location.read_object(key, 0, sizeof(uint64_t));
  if (!size_field) return make_error(size_field.error().code, "cannot read {}: {}", key, size_field.error().message);
  const uint64_t size_bytes = std::min(load_value<uint64_t>(size_field->data()), kMaxManifestBytes);
  return read_record<BackupManifest>(location, key, size_bytes, sizeof(uint64_t));
}

Result<BackupObjects> read_backup_objects(ObjectStore& location, const BackupManifest& manifest) {
  BackupObjects objects;
  for (const BackupObject& stored : manifest.indexes) {
    Result<BackupIndex> index = read_record<BackupIndex>(location, stored.make_stored_key(), stored.size_bytes);
    if (!index && index.error().code == ErrorCode::kNotFound) return Error{ErrorCode::kDataLoss, index.error().message};
    if (!index) return index.error();
    for (const BackupObject& object : index->objects) objects.emplace_hint(objects.end(), object.key, object);
  }
  uint64_t object_count = 0;
  for (const auto& [key, object] : objects) object_count += object.count_archive_objects();
  if (object_count == manifest.object_count) return objects;
  return make_error(ErrorCode::kDataLoss, "the backup's indexes have object_count={}, expected {}", object_count,
                    manifest.object_count);
}

Result<void> write_backup_indexes(ObjectStore& location, Backup& backup) {
  BackupManifest& manifest = backup.manifest;
  BackupIndex index;
  for (const auto& [key, object] : backup.objects) {
    index.objects.push_back(object);
    manifest.object_count += object.count_archive_objects();
    manifest.size_bytes += object.count_archive_bytes();
    if (key != backup.objects.rbegin()->first && index.objects.size() < kMaxObjectsPerIndex) continue;
    const std::string content = seal_record(std::exchange(index, {}));
    // With the name in its key, no two backups share an index, so the damage of one costs a single backup.
    const BackupObject stored{std::string(kIndexPrefix) + backup.name, content.size(), compute_hash128(content)};
    if (auto written = location.put_object(stored.make_stored_key(), content); !written) return written;
    manifest.indexes.push_back(stored);
  }
  return {};
}

Result<void> write_backup_manifest(ObjectStore& location, const Backup& backup) {
  const std::string sealed = seal_record(backup.manifest);
  return location.put_object(make_manifest_key(backup.name), std::string(view_bytes(uint64_t{sealed.size()})) + sealed);
}

Result<void> delete_backup_manifest(ObjectStore& location, const std::string& name) {
  return location.delete_object(make_manifest_key(name));
}

Result<void> delete_temporary_manifests(ObjectStore& location) {
  const Result<std::vector<ObjectInfo>> objects = location.list_objects(std::string(kManifestPrefix));
  if (!objects) return objects.error();
  for (const ObjectInfo& object : *objects) {
    const std::string_view final_key = get_final_key(object.key);
    if (final_key == object.key || !matches_key_pattern(final_key, kManifestPattern)) continue;
    if (auto deleted = location.delete_object(object.key); !deleted) return deleted;
  }
  return {};
}

Result<std::string> write_deletion_intent(ObjectStore& location, uint64_t id, const DeletionIntent& intent) {
  const std::string key = fmt::format("{}{:016x}", kIntentPrefix, id);
  if (auto stored = location.put_object(key, seal_record(intent)); !stored) return stored.error();
  return key;
}

Result<std::set<std::string>> read_deletion_intents(ObjectStore& location) {
  const auto intents = read_deletion_objects<DeletionIntent>(location, kIntentPrefix);
  if (!intents) return intents.error();
  std::set<std::string> keys;
  for (const auto& [key, intent] : *intents) keys.insert(intent.stored_keys.begin(), intent.stored_keys.end());
  return keys;
}

Result<std::string> write_deletion_record(ObjectStore& location, const DeletionRecord& record) {
  const std::string content = seal_record(record);
  const std::string key = fmt::format("{}{:016x}", kDeletionRecordPrefix, compute_hash64(content));
  if (auto stored = location.put_object(key, content); !stored) return stored.error();
  return key;
}

Result<std::map<std::string, DeletionRecord>> read_deletion_records(ObjectStore& location) {
  return read_deletion_objects<DeletionRecord>(location, kDeletionRecordPrefix);
}

}  // namespace storylog
