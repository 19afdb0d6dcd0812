#include "recovery/backup/backup_subtrees.h"

#include "merger/files/pack_key.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/parallel_calls.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr uint64_t kMinPartObjectCount = 50'000;
constexpr size_t kListingPageSize = 10'000;

// Returns the objects below `prefix` whose keys are between the exclusive bounds.
Result<std::vector<ObjectInfo>> list_between(ObjectStore& store, const std::string& prefix, std::string start_after,
                                             const std::string& end) {
  std::vector<ObjectInfo> objects;
  for (; start_after < end; start_after = objects.back().key) {
    Result<std::vector<ObjectInfo>> page = store.list_range(prefix, start_after, kListingPageSize);
    if (!page) return page;
    std::ranges::move(*page, std::back_inserter(objects));
    if (page->size() < kListingPageSize) break;
  }
  std::erase_if(objects, [&](const ObjectInfo& object) { return object.key >= end; });
  return objects;
}

Result<SubtreeObjects> list_stored_packs(ObjectStore& location, const Extent& manifest) {
  const std::string root(kStoredObjectPrefix);
  const Result<std::vector<ObjectInfo>> listing =
      list_between(location, root + make_pack_prefix(manifest.pack_story),
                   root + make_pack_key_bound(manifest.pack_story, manifest.start),
                   root + make_pack_key_bound(manifest.pack_story, manifest.end));
  if (!listing) return listing.error();
  SubtreeObjects subtree{.is_index_lost = true};
  for (const ObjectInfo& stored : *listing) {
    std::optional<BackupObject> object = parse_stored_key(stored);
    if (object && !object->key.ends_with(kSubtreeSuffix)) subtree.objects.push_back(std::move(*object));
  }
  // An intact copy precedes a damaged one.
  std::ranges::sort(subtree.objects, {},
                    [](const BackupObject& object) { return std::tie(object.key, object.is_damaged); });
  return subtree;
}

// Replaces the subtree indexes among the part's objects by what they list, one level at a time.
Result<void> expand_subtrees(ObjectStore& location, BackupPart& part) {
  std::set<std::string> index_keys;
  for (std::vector<BackupObject> added = std::exchange(part.objects, {}); !added.empty();) {
    std::vector<BackupObject> indexes;
    for (BackupObject& object : std::exchange(added, {})) {
      if (!object.subtree) {
        part.objects.push_back(std::move(object));
      } else if (index_keys.insert(object.make_stored_key()).second) {
        indexes.push_back(std::move(object));
      }
    }
    std::mutex mutex;
    const Result<void> read = call_in_parallel(indexes.size(), kTransferThreadCount, [&](size_t index) -> Result<void> {
      Result<SubtreeObjects> subtree = read_subtree(location, indexes[index]);
      if (!subtree) return subtree.error();
      const std::scoped_lock lock(mutex);
      if (subtree->is_index_lost) part.lost_index_keys.push_back(indexes[index].make_stored_key());
      std::ranges::move(subtree->objects, std::back_inserter(added));
      return {};
    });
    if (!read) return read;
  }
  std::ranges::stable_sort(part.objects, {}, &BackupObject::key);
  const auto is_same_copy = [](const BackupObject& first, const BackupObject& second) {
    return first.key == second.key && first.make_stored_key() == second.make_stored_key();
  };
  part.objects.erase(std::unique(part.objects.begin(), part.objects.end(), is_same_copy), part.objects.end());
  part.index_keys.assign(index_keys.begin(), index_keys.end());
  return {};
}

}  // namespace

Result<SubtreeObjects> read_subtree(ObjectStore& location, const BackupObject& index) {
  const Result<std::string> bytes = location.read_object(index.make_stored_key(), 0, index.size_bytes);
  if (!bytes && !is_object_lost(bytes.error())) return bytes.error();
  if (bytes && compute_hash128(*bytes) == index.hash) {
    Result<BackupIndex> record = unseal_record<BackupIndex>(*bytes);
    if (!record) return record.error();
    return SubtreeObjects{std::move(record->objects)};
  }
  const std::optional<Extent> manifest = parse_pack_key(index.key);
  if (!manifest) return make_error(ErrorCode::kDataLoss, "the backup has a subtree index with the key {}", index.key);
  return list_stored_packs(location, *manifest);
}

Result<std::vector<ObjectInfo>> BackupPart::list_objects(ObjectStore& store, std::string_view root) const {
  if (start_after.empty()) return list_all_prefixes(store, root);
  const std::string root_text(root);
  return list_between(store, root_text + kPackPrefix, root_text + start_after, root_text + end);
}

const BackupObject* BackupPart::find_object(const std::string& key) const {
  const auto object = std::ranges::lower_bound(objects, key, {}, &BackupObject::key);
  return object != objects.end() && object->key == key ? &*object : nullptr;
}

Result<void> visit_backup_parts(ObjectStore& location, const std::vector<BackupObject>& roots,
                                const std::function<Result<void>(const BackupPart&)>& visit) {
  const auto is_pack = [](const BackupObject& object) { return object.key.starts_with(kPackPrefix); };
  BackupPart part;
  std::ranges::remove_copy_if(roots, std::back_inserter(part.objects), is_pack);
  if (auto visited = visit(part); !visited) return visited;

  const auto finish_part = [&](const std::string& end) {
    part.end = end;
    Result<void> status = expand_subtrees(location, part);
    if (status) status = visit(part);
    part = {.start_after = end};
    return status;
  };
  part = {.start_after = kPackPrefix};
  const size_t story_prefix_size = make_pack_prefix(StoryId()).size();
  uint64_t object_count = 0;
  for (const BackupObject& object : roots) {
    if (!is_pack(object)) continue;
    const std::string story_prefix = object.key.substr(0, story_prefix_size);
    if (object_count >= kMinPartObjectCount && !part.objects.back().key.starts_with(story_prefix)) {
      if (auto visited = finish_part(story_prefix); !visited) return visited;
      object_count = 0;
    }
    part.objects.push_back(object);
    object_count += object.count_archive_objects();
  }
  return finish_part(std::string(kPackPrefix) + '~');
}

Result<void> visit_backup_parts(ObjectStore& location, const BackupObjects& roots,
                                const std::function<Result<void>(const BackupPart&)>& visit) {
  std::vector<BackupObject> objects;
  objects.reserve(roots.size());
  for (const auto& [key, object] : roots) objects.push_back(object);
  return visit_backup_parts(location, objects, visit);
}

}  // namespace storylog
