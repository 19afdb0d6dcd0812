#include "recovery/backup/object_transfer.h"

#include <algorithm>
#include <mutex>

#include "merger/files/archive_objects.h"
#include "recovery/parallel_calls.h"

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
  std::mutex mutex;
  std::vector<ObjectInfo> objects;
  // Each listing takes three consecutive requests per bucket.
  const Result<void> listed = call_in_parallel(prefixes.size(), prefixes.size(), [&](size_t index) -> Result<void> {
    Result<std::vector<ObjectInfo>> listing = list_prefix(store, prefixes[index], root);
    if (!listing) return listing.error();
    const std::scoped_lock lock(mutex);
    std::ranges::move(*listing, std::back_inserter(objects));
    return {};
  });
  if (!listed) return listed.error();
  return objects;
}

Result<void> visit_concurrently(std::span<const ObjectInfo> objects,
                                const std::function<Result<void>(const ObjectInfo&)>& visit, uint64_t max_bytes) {
  ByteBudget budget(max_bytes);
  return call_in_parallel(objects.size(), kTransferThreadCount, [&](size_t index) {
    return budget.run_within(objects[index].size_bytes, [&] { return visit(objects[index]); });
  });
}

}  // namespace storylog
