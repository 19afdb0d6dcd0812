#include "recovery/backup/object_copier.h"

#include "merger/files/pack_key.h"
#include "recovery/backup/backup_verification.h"

namespace storylog {

std::optional<BackupObject> ObjectCopier::parse_reusable_key(const ObjectInfo& stored) const {
  std::optional<BackupObject> object = parse_stored_key(stored);
  return object && !object->is_damaged && !deletable_keys_.contains(stored.key) ? std::move(object) : std::nullopt;
}

Result<std::optional<BackupObject>> ObjectCopier::copy_object(const ObjectInfo& listed) {
  std::optional<BackupObject> copy;
  const Result<void> status = budget_.run_within(listed.size_bytes, [&]() -> Result<void> {
    const Result<std::string> content = archive_.read_object(listed.key, 0, listed.size_bytes);
    if (!content && is_object_lost(content.error())) return {};
    if (!content)
      return make_error(content.error().code, "cannot read the archive object {}: {}", listed.key,
                        content.error().message);
    Result<BackupObject> object = store_object(listed.key, *content, !has_valid_checksums(listed.key, *content));
    if (!object) return object.error();
    copy = std::move(*object);
    const std::optional<Extent> pack = parse_pack_key(listed.key);
    const std::scoped_lock lock(tally_.mutex);
    if (pack && pack->is_permanent()) {
      ++tally_.permanent_object_count;
      tally_.permanent_bytes += listed.size_bytes;
    } else {
      tally_.other_keys.insert(listed.key);
    }
    return {};
  });
  if (!status) return status.error();
  return copy;
}

Result<BackupObject> ObjectCopier::store_object(const std::string& key, std::string_view content, bool is_damaged) {
  if (auto held = lock_.check_held(); !held) return held.error();
  BackupObject object{key, content.size(), compute_hash128(content), is_damaged};
  while (deletable_keys_.contains(object.make_stored_key())) ++object.copy_index;
  if (auto stored = location_.put_object(object.make_stored_key(), content); !stored) return stored.error();
  return object;
}

Result<bool> ObjectCopier::check_stored_copy(const BackupObject& object) {
  bool is_intact = false;
  const Result<void> status = budget_.run_within(object.size_bytes, [&]() -> Result<void> {
    const Result<std::optional<std::string>> content = read_stored_object(location_, object);
    if (!content) return content.error();
    is_intact = *content && compute_hash128(**content) == object.hash;
    return {};
  });
  if (!status) return status.error();
  return is_intact;
}

}  // namespace storylog
