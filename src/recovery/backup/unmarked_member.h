#pragma once

#include <memory>

#include "storage/object_store.h"

namespace storylog {

// Passes every check of a marker, so that a restore can inspect an archive that has lost one without changing it.
class UnmarkedMember final : public ObjectStore {
 public:
  explicit UnmarkedMember(std::unique_ptr<ObjectStore> store) : store_(std::move(store)) {}

  Result<void> put_object(const std::string& key, std::string_view content) override {
    return store_->put_object(key, content);
  }
  Result<void> delete_object(const std::string& key) override { return store_->delete_object(key); }
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    if (key.starts_with(kLocationMarkerPrefix)) return std::string(size_bytes, '\0');
    return store_->read_object(key, offset, size_bytes);
  }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_->list_objects(prefix);
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return store_->list_tree(prefix); }
  Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    return store_->list_range(prefix, start_after, max_count);
  }

 private:
  const std::unique_ptr<ObjectStore> store_;
};

}  // namespace storylog
