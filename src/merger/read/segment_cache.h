#pragma once

#include <memory>
#include <utility>

#include "merger/read/block_cache.h"

namespace storylog {

// Keeps the indexes of recently read segments. Concurrent, hedged and repeated reads share one fetch, so a read that
// timed out finds its work done when it is retried.
class SegmentCache {
 public:
  using IndexPointer = std::shared_ptr<const SegmentIndex>;

  SegmentCache(SegmentFetcher& fetcher, FairWorkerPool& decode_jobs, const LossMonitor& losses);

  // Returns whether load_index fetches the whole segment, and adds its blocks to the block cache.
  static bool is_fetched_whole(const Extent& extent);

  // Returns null if the index is not cached.
  IndexPointer find_index(const Extent& extent);
  // Fails like SegmentFetcher::fetch_ranges.
  void load_index(StoryId story, const Extent& extent, Callback<IndexPointer> callback);
  BlockCache& get_blocks() { return blocks_; }

 private:
  using Key = std::pair<SegmentFileId, uint64_t>;  // The file and the end of the segment in it.

  void fetch_index(StoryId story, const Extent& extent, const Callback<IndexPointer>& callback);

  SegmentFetcher& fetcher_;
  BlockCache blocks_;
  LruCache<Key, IndexPointer> indexes_;
  RequestCoalescer<Key, IndexPointer> loads_;
};

}  // namespace storylog
