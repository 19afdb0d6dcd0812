#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/streamed_content.h"
#include "storylog/result.h"

namespace storylog {

// Holds the object that names the cluster and the position of an archive location.
constexpr const char* kLocationMarkerPrefix = "storylog-archive/";

struct ObjectInfo {
  std::string key;
  uint64_t size_bytes = 0;
};

// Sorts `objects` by key, and removes all but the first `max_count`.
inline void keep_first_objects(std::vector<ObjectInfo>& objects, size_t max_count) {
  std::ranges::sort(objects, {}, &ObjectInfo::key);
  objects.resize(std::min(objects.size(), max_count));
}

inline std::vector<std::string> sort_distinct_names(std::vector<std::string> names) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

// The archive's storage: S3 or a shared directory. Objects are immutable, and a key is never reused for other bytes.
// Keys consist of ASCII letters, digits, '-', '_', '.' and '/'.
//
// Blocking and thread-safe; call it from WorkerPool jobs. Every call returns within a bounded time. kNotFound means
// that the store itself is reachable and has no such object; an outage or a missing bucket or mount is kUnavailable.
class ObjectStore {
 public:
  using Probe = std::function<Result<void>()>;

  virtual ~ObjectStore() = default;

  // Marks an empty location as this cluster's archive. Idempotent. It must not be called once the cluster has
  // recorded a success: it would accept an empty mount point or a wrong bucket, whose objects then look absent.
  virtual Result<void> initialize_store() { return {}; }
  // Fails if a location may be an empty mount point, whose missing markers must not be written again.
  virtual Result<void> check_mounted() { return {}; }
  // Returns whether the location is a path, where an empty mount point can replace the archive at any time.
  virtual bool can_be_unmounted() const { return false; }
  // Returns calls that together read, list, put `put_key` and delete `deleted_key` at every location of an archive.
  // They block and may run concurrently; this function does not block.
  virtual std::vector<Probe> make_probes(const std::string& /*put_key*/, const std::string& /*deleted_key*/) {
    return {};
  }

  // On success the store claims that the object is durable. Some servers lose or truncate it nevertheless if their
  // power fails soon afterwards, so a caller reads it back later, before it deletes the source.
  virtual Result<void> put_object(const std::string& key, std::string_view content) = 0;
  // Like put_object. A store that is not in memory overrides it, and holds one chunk at a time.
  virtual Result<void> put_streamed_object(const std::string& key, const StreamedContent& content) {
    const Result<std::string> bytes = content.read_range(0, content.size_bytes);
    return bytes ? put_object(key, *bytes) : bytes.error();
  }
  // Returns how many attempts of put_object have so far been repeated although the server may still execute them.
  // It does not block.
  virtual uint64_t get_abandoned_put_count() const { return 0; }
  // Returns exactly `size_bytes`, or kDataLoss if the object is shorter.
  virtual Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) = 0;
  // Makes the next read of the object bypass this machine's page cache. Succeeds if the object is absent.
  virtual Result<void> evict_cached_object(const std::string& /*key*/) { return {}; }
  // Succeeds if the object is already absent.
  virtual Result<void> delete_object(const std::string& key) = 0;
  // Returns the objects directly under `prefix`, which ends with '/', sorted by key.
  virtual Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) = 0;
  // Like list_objects, and includes the objects at any depth.
  virtual Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) = 0;
  // Returns the first `max_count` objects of list_tree whose keys exceed `start_after`. Fewer mean that no more exist.
  // A store that is not in memory overrides it, so that its cost does not grow with the other objects.
  virtual Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                                     size_t max_count) {
    Result<std::vector<ObjectInfo>> objects = list_tree(prefix);
    if (!objects) return objects;
    std::erase_if(*objects, [&](const ObjectInfo& object) { return object.key <= start_after; });
    keep_first_objects(*objects, max_count);
    return objects;
  }
  // Returns the sorted NAME of each `prefix` + NAME + '/' with which a key starts, and perhaps of some without keys.
  // A store that is not in memory overrides it too.
  virtual Result<std::vector<std::string>> list_subdirectories(const std::string& prefix) {
    const Result<std::vector<ObjectInfo>> objects = list_tree(prefix);
    if (!objects) return objects.error();
    std::vector<std::string> names;
    for (const ObjectInfo& object : *objects) {
      const size_t end = object.key.find('/', prefix.size());
      if (end != std::string::npos) names.push_back(object.key.substr(prefix.size(), end - prefix.size()));
    }
    return sort_distinct_names(std::move(names));
  }
};

}  // namespace storylog
