#include "recovery/backup/manifest_store.h"

#include "core/format.h"
#include "merger/files/pack_key.h"

namespace storylog {

Result<void> ManifestStore::put_object(const std::string& key, std::string_view /*content*/) {
  return make_error(ErrorCode::kInvalidArgument, "cannot change key={}: a backup is read-only", key);
}

Result<void> ManifestStore::delete_object(const std::string& key) { return put_object(key, {}); }

Result<std::string> ManifestStore::read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) {
  const Result<std::optional<BackupObject>> object = find_object(key);
  if (!object) return object.error();
  if (!*object) return make_error(ErrorCode::kNotFound, "the backup has no object {}", key);
  return location_.read_object((*object)->make_stored_key(), offset, size_bytes);
}

Result<std::vector<ObjectInfo>> ManifestStore::list_objects(const std::string& prefix) {
  Result<std::vector<ObjectInfo>> objects = list_tree(prefix);
  std::erase_if(*objects,
                [&](const ObjectInfo& object) { return object.key.find('/', prefix.size()) != std::string::npos; });
  return objects;
}

Result<std::vector<ObjectInfo>> ManifestStore::list_tree(const std::string& prefix) {
  std::vector<ObjectInfo> objects;
  for (auto entry = objects_.lower_bound(prefix); entry != objects_.end() && entry->first.starts_with(prefix);
       ++entry) {
    if (!entry->second.subtree && !hidden_keys_.contains(entry->first))
      objects.push_back({entry->first, entry->second.size_bytes});
  }
  return objects;
}

Result<std::vector<ObjectInfo>> ManifestStore::list_range(const std::string& prefix, const std::string& start_after,
                                                          size_t max_count) {
  std::map<std::string, uint64_t> listing;
  if (auto added = add_range(objects_, prefix, start_after, max_count, listing); !added) return added.error();
  std::vector<ObjectInfo> objects;
  objects.reserve(listing.size());
  for (const auto& [key, size_bytes] : listing) objects.push_back({key, size_bytes});
  return objects;
}

// Keys sort by their ends, so the index of a pack's manifest may follow any number of other objects.
Result<void> ManifestStore::add_range(const BackupObjects& objects, const std::string& prefix,
                                      const std::string& start_after, size_t max_count,
                                      std::map<std::string, uint64_t>& listing) {
  const std::optional<Extent> first = parse_pack_key(start_after);
  const std::string start = first ? make_pack_key_bound(first->pack_story, first->end - Duration(1)) : start_after;
  const auto is_beyond_listing = [&](const std::string& key) {
    return listing.size() == max_count && (max_count == 0 || key >= listing.rbegin()->first);
  };
  for (auto entry = objects.upper_bound(std::max(prefix, start));
       entry != objects.end() && entry->first.starts_with(prefix); ++entry) {
    const auto& [key, object] = *entry;
    if (!object.subtree) {
      if (key > start_after && !hidden_keys_.contains(key)) listing.emplace(key, object.size_bytes);
      if (listing.size() > max_count) listing.erase(std::prev(listing.end()));
      continue;
    }
    const std::optional<Extent> manifest = parse_pack_key(key);
    if (!manifest || is_beyond_listing(make_pack_key_bound(manifest->pack_story, manifest->start))) continue;
    const Result<SubtreePointer> subtree = load_subtree(object);
    if (!subtree) return subtree.error();
    if (auto added = add_range(**subtree, prefix, start_after, max_count, listing); !added) return added;
  }
  return {};
}

Result<std::optional<BackupObject>> ManifestStore::find_object(const std::string& key) {
  if (hidden_keys_.contains(key)) return std::optional<BackupObject>();
  return find_object(objects_, key);
}

Result<std::optional<BackupObject>> ManifestStore::find_object(const BackupObjects& objects, const std::string& key) {
  if (const auto object = objects.find(key); object != objects.end()) return std::optional(object->second);
  const std::optional<Extent> pack = parse_pack_key(key);
  if (!pack) return std::optional<BackupObject>();
  const std::string prefix = make_pack_prefix(pack->pack_story);
  for (auto entry = objects.upper_bound(make_pack_key_bound(pack->pack_story, pack->end - Duration(1)));
       entry != objects.end() && entry->first.starts_with(prefix); ++entry) {
    const std::optional<Extent> manifest = entry->second.subtree ? parse_pack_key(entry->first) : std::nullopt;
    if (!manifest || manifest->start > pack->start || manifest->level <= pack->level) continue;
    const Result<SubtreePointer> subtree = load_subtree(entry->second);
    return subtree ? find_object(**subtree, key) : subtree.error();
  }
  return std::optional<BackupObject>();
}

bool ManifestStore::has_intact_tree(const Extent& pack) {
  const Result<std::optional<BackupObject>> object =
      find_object(make_pack_key(pack, pack.level > 0 ? kSubtreeSuffix : kPackSuffix));
  if (!object || !*object || (*object)->is_damaged) return false;
  if (pack.level == 0) return true;
  const auto hidden_key = hidden_keys_.upper_bound(make_pack_key_bound(pack.pack_story, pack.start));
  return (*object)->subtree && (*object)->subtree->is_complete &&
         (hidden_key == hidden_keys_.end() || *hidden_key > make_pack_key_bound(pack.pack_story, pack.end));
}

Result<ManifestStore::SubtreePointer> ManifestStore::load_subtree(const BackupObject& index) {
  std::unique_lock lock(mutex_);
  if (const SubtreePointer* cached = subtrees_.find(index.key)) return *cached;
  lock.unlock();
  const Result<SubtreeObjects> subtree = read_subtree(location_, index);
  if (!subtree) return subtree.error();
  const auto objects = std::make_shared<BackupObjects>();
  for (const BackupObject& object : subtree->objects) objects->emplace(object.key, object);
  lock.lock();
  subtrees_.insert(index.key, objects, objects->size() + 1);
  return SubtreePointer(objects);
}

}  // namespace storylog
