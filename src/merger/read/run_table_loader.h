#pragma once

#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "core/bytes.h"
#include "core/lru_cache.h"
#include "merger/files/segment_fetcher.h"
#include "runtime/request_coalescer.h"

namespace storylog {

// Returns `bytes`, or kDataLoss if they are damaged.
Result<std::string> verify_run_table(std::string bytes);

// Supplies the encoded run tables of segments. It derives those that are not stored, and caches all of them.
class RunTableLoader {
 public:
  static constexpr size_t kThreadCount = 2;

  RunTableLoader(Runtime& runtime, SegmentFetcher& fetcher);

  // Yields the table of the segment's events below `end`, or an empty string if it is too large. Fails like
  // SegmentFetcher::fetch_ranges.
  void load_table(StoryId story, const Extent& extent, Timestamp end, Callback<std::string> callback);
  // Runs merge_run_tables on a worker thread.
  void merge_tables(std::vector<std::string> tables, const EventFilter& filter, Callback<std::string> callback);
  WorkerPool& get_worker_pool() { return *merge_pool_; }

 private:
  using Key = std::tuple<SegmentFileId, uint64_t, Timestamp>;  // The file, the offset and the end.

  void fetch_table(StoryId story, const Extent& extent, Timestamp end, const Callback<std::string>& callback);
  void derive_table(const Extent& extent, const SegmentIndex& index, Timestamp end,
                    const Callback<std::string>& callback);

  Runtime& runtime_;
  SegmentFetcher& fetcher_;
  LruCache<Key, SharedBytes> tables_;
  RequestCoalescer<Key, std::string> archive_loads_;
  RequestCoalescer<Key, std::string> merged_loads_;
  std::unique_ptr<WorkerPool> merge_pool_;
};

}  // namespace storylog
