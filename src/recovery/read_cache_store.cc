#include "recovery/read_cache_store.h"

#include "core/units.h"

namespace storylog {

Result<std::string> ReadCacheStore::read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) {
  constexpr uint64_t kMaxCachedBytes = 64 * kMiB;
  if (offset > 0 || !key.starts_with(prefix_)) return store_.read_object(key, offset, size_bytes);
  std::unique_lock lock(mutex_);
  if (const auto cached = contents_.find(key); cached != contents_.end() && cached->second.size() == size_bytes)
    return cached->second;
  lock.unlock();
  Result<std::string> content = store_.read_object(key, offset, size_bytes);
  lock.lock();
  if (content && added_bytes_ + size_bytes <= kMaxCachedBytes) {
    added_bytes_ += size_bytes;
    contents_[key] = *content;
  }
  return content;
}

Result<void> ReadCacheStore::evict_cached_object(const std::string& key) {
  forget_object(key);
  return store_.evict_cached_object(key);
}

Result<void> ReadCacheStore::put_object(const std::string& key, std::string_view content) {
  forget_object(key);
  return store_.put_object(key, content);
}

Result<void> ReadCacheStore::delete_object(const std::string& key) {
  forget_object(key);
  return store_.delete_object(key);
}

void ReadCacheStore::forget_object(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  contents_.erase(key);
}

}  // namespace storylog
