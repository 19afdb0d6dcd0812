#pragma once

#include <memory>
#include <mutex>

#include "core/lru_cache.h"
#include "recovery/backup/backup_subtrees.h"
#include "schema/catalog.h"

namespace storylog {

// Presents the objects of one backup as a read-only archive. Reads do not check the manifest's hashes, because every
// object has checksums of its own. Only list_range includes the packs below manifests.
class ManifestStore : public ObjectStore {
 public:
  // The references must outlive the store.
  ManifestStore(ObjectStore& location, const BackupObjects& objects) : location_(location), objects_(objects) {}

  Result<void> put_object(const std::string& key, std::string_view content) override;
  Result<void> delete_object(const std::string& key) override;
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override;
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override;
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override;
  Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override;

  // Returns nullopt if the backup lacks the object.
  Result<std::optional<BackupObject>> find_object(const std::string& key);
  // Makes the objects with these keys absent. Not thread-safe.
  void hide_objects(std::set<std::string> keys) { hidden_keys_ = std::move(keys); }
  // Returns true only if `pack`, and every pack below it, is present and was intact when it was copied.
  bool has_intact_tree(const Extent& pack);

 private:
  using SubtreePointer = std::shared_ptr<const BackupObjects>;

  Result<SubtreePointer> load_subtree(const BackupObject& index);
  Result<std::optional<BackupObject>> find_object(const BackupObjects& objects, const std::string& key);
  // Adds objects until `listing` has the first `max_count` of the range.
  Result<void> add_range(const BackupObjects& objects, const std::string& prefix, const std::string& start_after,
                         size_t max_count, std::map<std::string, uint64_t>& listing);

  ObjectStore& location_;
  const BackupObjects& objects_;
  std::set<std::string> hidden_keys_;
  std::mutex mutex_;
  LruCache<std::string, SubtreePointer> subtrees_{50'000};  // By the key of the index. Its objects are the weight.
};

}  // namespace storylog
