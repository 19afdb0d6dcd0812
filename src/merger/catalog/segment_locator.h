#pragma once

#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "merger/catalog/catalog.h"
#include "runtime/request_coalescer.h"

namespace storylog {

struct SegmentListing {
  CatalogRecordPointer record;
  // Some contiguous segments, of which the first contains the requested timestamp. List again from the end of the
  // last to continue. Empty if the timestamp is not below record->merged_through, and the record is then current.
  // Segments may be joined between two listings, so the first can overlap segments that were listed before.
  std::vector<Extent> segments;
  std::optional<Extent> joined_copy;  // Manifest::joined_copy, if `segments` are from one that has it.
};

Result<Manifest> decode_manifest(StoryId story, const std::string& bytes);

// Finds a story's segments through its catalog record and manifests.
class SegmentLocator {
 public:
  using ManifestReader = std::function<void(StoryId, const Extent&, Callback<Manifest>)>;
  using ManifestPointer = std::shared_ptr<const Manifest>;

  SegmentLocator(Catalog& catalog, ManifestReader read_manifest);

  // Yields kExpired below the record's expired_through. A segment may move after it was listed, so a failure to
  // read it proves a loss only if a later kCurrent listing names the same file. Some of the next manifests below
  // `prefetch_end` are loaded in the background.
  void list_segments(StoryId story, Timestamp timestamp, Freshness freshness, const Callback<SegmentListing>& callback,
                     Timestamp prefetch_end = {});
  // Yields the whole extent of the pack with the key `name`, or kNotFound unless it is among `extents` or below them.
  // `callback` may run at once.
  void find_pack(const Extent& name, std::span<const Extent> extents, const Callback<Extent>& callback);
  // `callback` may be empty. It runs at once if the manifest is cached.
  void load_manifest(StoryId story, const Extent& extent, const Callback<ManifestPointer>& callback);

 private:
  using Key = std::pair<SegmentFileId, uint64_t>;  // The file and the offset.
  struct Lookup;

  void search_extents(const Lookup& lookup, std::span<const Extent> extents,
                      const std::optional<Extent>& joined_copy = std::nullopt);
  void fetch_manifest(StoryId story, const Extent& extent, const Callback<ManifestPointer>& callback);

  Catalog& catalog_;
  ManifestReader read_manifest_;
  LruCache<Key, ManifestPointer> manifests_;
  RequestCoalescer<Key, ManifestPointer> loads_;
};

}  // namespace storylog
