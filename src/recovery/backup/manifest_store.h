#pragma once

#include "recovery/backup/backup_manifest.h"

namespace storylog {

// Presents the objects of one backup as a read-only archive. Reads do not check the manifest's hashes, because every
// object has checksums of its own.
class ManifestStore : public ObjectStore {
 public:
  // The references must outlive the store.
  ManifestStore(ObjectStore& location, const BackupObjects& objects) : location_(location), objects_(objects) {}

  Result<void> put_object(const std::string& key, std::string_view content) override;
  Result<void> delete_object(const std::string& key) override;
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override;
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override;
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override;

 private:
  ObjectStore& location_;
  const BackupObjects& objects_;
};

}  // namespace storylog
