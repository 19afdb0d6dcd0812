#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/lru_cache.h"
#include "merger/files/segment_fetcher.h"
#include "merger/read/fair_worker_pool.h"
#include "runtime/request_coalescer.h"
#include "storage/segment/segment_reader.h"

namespace storylog {

class LossMonitor;

// Keeps compressed blocks whose checksums were verified, and lets concurrent reads of the same blocks share one fetch.
// A key includes the checksum, so an entry cannot become outdated, but its file can be lost; see LossMonitor.
class BlockCache {
 public:
  BlockCache(SegmentFetcher& fetcher, FairWorkerPool& decode_jobs, const LossMonitor& losses);

  // Returns the concatenation of read.ranges, or nothing if a block is not cached.
  std::optional<std::string> find_blocks(const Extent& extent, const BlockRead& read);
  // Adds the intact blocks of a whole segment.
  void add_segment(const Extent& extent, const SegmentIndex& index, std::string_view bytes);

  // Like SegmentFetcher::fetch_ranges for read.ranges, with `decode` on a worker thread.
  template <typename T>
  void decode_blocks(const JobOwner& owner, const Extent& extent, const BlockRead& read,
                     std::function<Result<T>(std::string)> decode, Callback<T> callback) {
    auto on_loaded = [this, owner, decode, callback](Result<std::string> bytes) {
      if (!bytes) return callback(bytes.error());
      decode_jobs_.compute_result<T>(
          owner, [decode, bytes = std::move(*bytes)]() mutable { return decode(std::move(bytes)); }, callback);
    };
    if (std::optional<std::string> bytes = find_blocks(extent, read)) return on_loaded(std::move(*bytes));
    // The holder's page cache has a merged file.
    extent.is_archived() ? fetch_blocks(extent, read, std::move(on_loaded))
                         : fetch_verified_blocks(extent, read, std::move(on_loaded));
  }
  // Yields the concatenation of read.ranges, without the cache.
  void fetch_verified_blocks(const Extent& extent, const BlockRead& read, Callback<std::string> callback);

 private:
  using BlockKey = std::pair<SegmentFileId, uint64_t>;  // The file and the block's checksum.
  struct Entry {
    std::string bytes;
    MonotonicTime fetch_time;
  };

  void fetch_blocks(const Extent& extent, const BlockRead& read, Callback<std::string> callback);
  void add_block(const Extent& extent, const SegmentBlock& block, std::string_view bytes);

  SegmentFetcher& fetcher_;
  FairWorkerPool& decode_jobs_;
  const LossMonitor& losses_;
  LruCache<BlockKey, Entry> blocks_;
  RequestCoalescer<std::vector<BlockKey>, std::string> fetches_;
};

}  // namespace storylog
