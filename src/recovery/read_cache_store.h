#pragma once

#include <map>
#include <mutex>

#include "storage/object_store.h"

namespace storylog {

// Forwards all calls to another store, but repeats no successful read below one prefix. It keeps at most 64 MiB.
// A mirror has hundreds of small objects, which one command loads several times.
class ReadCacheStore final : public ObjectStore {
 public:
  // `store` must outlive this one. The keys below `prefix` must determine their objects' content.
  ReadCacheStore(ObjectStore& store, std::string prefix) : store_(store), prefix_(std::move(prefix)) {}

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override;
  Result<void> evict_cached_object(const std::string& key) override;
  Result<void> put_object(const std::string& key, std::string_view content) override;
  Result<void> delete_object(const std::string& key) override;

  Result<void> check_mounted() override { return store_.check_mounted(); }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_.list_objects(prefix);
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return store_.list_tree(prefix); }
  Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    return store_.list_range(prefix, start_after, max_count);
  }
  Result<std::vector<std::string>> list_subdirectories(const std::string& prefix) override {
    return store_.list_subdirectories(prefix);
  }

 private:
  void forget_object(const std::string& key);

  ObjectStore& store_;
  const std::string prefix_;
  std::mutex mutex_;
  std::map<std::string, std::string> contents_;  // From offset 0.
  uint64_t added_bytes_ = 0;
};

}  // namespace storylog
