#include "merger/maintenance/temporary_object_collector.h"

#include <charconv>

#include "merger/files/archive_keys.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

using DirectoryIndexes = std::map<std::string, size_t>;  // By key.

// Blocks.
Result<DirectoryIndexes> list_temporary_objects(ObjectStore& store, const std::string& directory) {
  DirectoryIndexes indexes;
  for (const std::string prefix : {"segments/", "summaries/", "rewritten/"}) {
    const Result<std::vector<ObjectInfo>> listing = store.list_tree(prefix + directory);
    if (!listing) return listing.error();
    for (const auto& [key, size_bytes] : *listing) {
      if (key.ends_with(kTemporaryKeySuffix) && is_archive_key(key))
        std::from_chars(key.data() + prefix.size(), key.data() + key.size(), indexes[key], 16);
    }
  }
  return indexes;
}

}  // namespace

void TemporaryObjectCollector::collect_objects(const std::string& directory) {
  const auto on_listed = [this, directory](const Result<DirectoryIndexes>& indexes) {
    if (!indexes) return;
    const std::set<std::string> earlier_keys = std::exchange(found_keys_[directory], {});
    for (const auto& [key, directory_index] : *indexes) {
      if (!tiers_.directory.is_assigned_to_self(directory_index)) continue;
      found_keys_[directory].insert(key);
      if (earlier_keys.contains(key)) tiers_.archive.delete_derived_object(key);
    }
  };
  tiers_.archive.run_maintenance_job<DirectoryIndexes>(
      [directory](ObjectStore& store) { return list_temporary_objects(store, directory); }, on_listed);
}

}  // namespace storylog
