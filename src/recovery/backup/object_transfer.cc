#include "recovery/backup/object_transfer.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "merger/files/archive_objects.h"

namespace storylog {

Result<std::vector<ObjectInfo>> list_prefix(ObjectStore& store, const ArchivePrefix& prefix, std::string_view root) {
  const std::string path = fmt::format("{}{}", root, prefix.name);
  if (!prefix.has_directories) return store.list_tree(path);
  // One listing needs fewer requests while it has fewer pages than there are directories, but reads them one at a time.
  constexpr size_t kMaxSampleSizeForOneListing = 100;
  const Result<std::vector<ObjectInfo>> sample = store.list_tree(path + "00/");
  if (!sample || sample->size() <= kMaxSampleSizeForOneListing) return sample ? store.list_tree(path) : sample;
  std::vector<ObjectInfo> directories(kArchiveDirectoryCount);
  for (size_t index = 0; index < directories.size(); ++index)
    directories[index].key = fmt::format("{}{:02x}/", path, index);
  std::mutex mutex;
  std::vector<ObjectInfo> objects;
  const Result<void> listed = visit_concurrently(directories, [&](const ObjectInfo& directory) -> Result<void> {
    Result<std::vector<ObjectInfo>> listing = store.list_tree(directory.key);
    if (!listing) return listing.error();
    const std::scoped_lock lock(mutex);
    std::ranges::move(*listing, std::back_inserter(objects));
    return {};
  });
  if (!listed) return listed.error();
  std::ranges::sort(objects, {}, &ObjectInfo::key);
  return objects;
}

Result<std::vector<ObjectInfo>> list_all_prefixes(ObjectStore& store, std::string_view root) {
  std::vector<ArchivePrefix> prefixes = {kMetadataPrefix, kEmptyTailPrefix};
  prefixes.insert(prefixes.end(), kContentPrefixes.begin(), kContentPrefixes.end());
  std::vector<ObjectInfo> objects;
  for (const ArchivePrefix& prefix : prefixes) {
    Result<std::vector<ObjectInfo>> listing = list_prefix(store, prefix, root);
    if (!listing) return listing;
    std::ranges::move(*listing, std::back_inserter(objects));
  }
  return objects;
}

Result<void> visit_concurrently(std::span<const ObjectInfo> objects,
                                const std::function<Result<void>(const ObjectInfo&)>& visit, uint64_t max_bytes) {
  std::mutex mutex;
  std::condition_variable call_ended;
  size_t next_index = 0;
  uint64_t used_bytes = 0;
  Result<void> status;
  const auto is_finished = [&] { return !status || next_index == objects.size(); };
  const auto may_start = [&] { return used_bytes == 0 || used_bytes + objects[next_index].size_bytes <= max_bytes; };
  const auto visit_objects = [&] {
    std::unique_lock lock(mutex);
    while (true) {
      call_ended.wait(lock, [&] { return is_finished() || may_start(); });
      if (is_finished()) return;
      const ObjectInfo& object = objects[next_index++];
      used_bytes += object.size_bytes;
      lock.unlock();
      Result<void> visited = visit(object);
      lock.lock();
      used_bytes -= object.size_bytes;
      if (status) status = std::move(visited);
      call_ended.notify_all();
    }
  };
  std::vector<std::jthread> threads(std::min(kTransferThreadCount, objects.size()));
  for (std::jthread& thread : threads) thread = std::jthread(visit_objects);
  threads.clear();
  return status;
}

}  // namespace storylog
