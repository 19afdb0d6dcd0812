#include "recovery/backup/manifest_store.h"

#include "core/format.h"

namespace storylog {

Result<void> ManifestStore::put_object(const std::string& key, std::string_view /*content*/) {
  return make_error(ErrorCode::kInvalidArgument, "cannot change key={}: a backup is read-only", key);
}

Result<void> ManifestStore::delete_object(const std::string& key) { return put_object(key, {}); }

Result<std::string> ManifestStore::read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) {
  const auto object = objects_.find(key);
  if (object == objects_.end()) return make_error(ErrorCode::kNotFound, "the backup has no object {}", key);
  return location_.read_object(object->second.make_stored_key(), offset, size_bytes);
}

Result<std::vector<ObjectInfo>> ManifestStore::list_objects(const std::string& prefix) {
  Result<std::vector<ObjectInfo>> objects = list_tree(prefix);
  std::erase_if(*objects,
                [&](const ObjectInfo& object) { return object.key.find('/', prefix.size()) != std::string::npos; });
  return objects;
}

Result<std::vector<ObjectInfo>> ManifestStore::list_tree(const std::string& prefix) {
  std::vector<ObjectInfo> objects;
  for (auto entry = objects_.lower_bound(prefix); entry != objects_.end() && entry->first.starts_with(prefix); ++entry)
    objects.push_back({entry->first, entry->second.size_bytes});
  return objects;
}

}  // namespace storylog
