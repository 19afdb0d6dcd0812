// Lists and visits many objects concurrently. All functions block.
#pragma once

#include <array>
#include <functional>
#include <span>

#include "core/units.h"
#include "storage/object_store.h"

namespace storylog {

constexpr size_t kTransferThreadCount = 16;
constexpr uint64_t kMaxTransferBytes = 512 * kMiB;

struct ArchivePrefix {
  std::string_view name;
  bool has_directories = false;  // It is divided into kArchiveDirectoryCount directories.
};

constexpr ArchivePrefix kMetadataPrefix{"metadata/"};
constexpr ArchivePrefix kEmptyTailPrefix{"empty-tails/"};
// The other prefixes that a backup has, in the order in which it lists them. A summary is written after its object,
// and a file moves only from segments/ to rewritten/, so each listing has all that an earlier one refers to.
constexpr std::array<ArchivePrefix, 5> kContentPrefixes = {
    {{"markers/"}, {"superseded/"}, {"summaries/", true}, {"segments/", true}, {"rewritten/", true}}};

// Returns the objects at any depth below `root` + `prefix`, sorted by key.
Result<std::vector<ObjectInfo>> list_prefix(ObjectStore& store, const ArchivePrefix& prefix,
                                            std::string_view root = {});
// The same for all prefixes of a backup but that of the packs, in no particular order.
Result<std::vector<ObjectInfo>> list_all_prefixes(ObjectStore& store, std::string_view root = {});

// Calls `visit` for each object on kTransferThreadCount threads. The objects of the concurrent calls have at most
// `max_bytes` together, unless there is only one call. Starts no call after an error, and returns the first.
Result<void> visit_concurrently(std::span<const ObjectInfo> objects,
                                const std::function<Result<void>(const ObjectInfo&)>& visit,
                                uint64_t max_bytes = kMaxTransferBytes);

// Returns whether `error` says that an object is absent or too short, and not that its state is unknown.
inline bool is_object_lost(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kDataLoss;
}

}  // namespace storylog
