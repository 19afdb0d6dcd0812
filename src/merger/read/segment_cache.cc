#include "merger/read/segment_cache.h"

namespace storylog {
namespace {

constexpr size_t kCapacityBytes = 128 * kMiB;
constexpr size_t kMaxWholeSegmentBytes = 16 * kKiB;
// A second request to the archive takes longer than the transfer of this many times as much.
constexpr size_t kArchiveSizeFactor = 8;

struct SegmentTail {
  SegmentCache::IndexPointer index;
  std::string bytes;
};

// Another version may write a lost rollup again, with other bytes.
std::pair<SegmentFileId, uint64_t> make_key(const Extent& extent) {
  return {extent.file, extent.bytes.offset + extent.bytes.size_bytes};
}

size_t estimate_memory_bytes(const SegmentIndex& index, const Extent& extent) {
  constexpr size_t kEntryOverheadBytes = 400;
  size_t size_bytes = kEntryOverheadBytes + extent.index_size_bytes;
  for (const RowGroup& row_group : index.row_groups) {
    size_bytes += sizeof(row_group) + row_group.blocks.size() * sizeof(SegmentBlock);
  }
  return size_bytes;
}

}  // namespace

SegmentCache::SegmentCache(SegmentFetcher& fetcher, FairWorkerPool& decode_jobs, const LossMonitor& losses)
    : fetcher_(fetcher), blocks_(fetcher, decode_jobs, losses), indexes_(kCapacityBytes) {}

bool SegmentCache::is_fetched_whole(const Extent& extent) {
  return extent.bytes.size_bytes <= kMaxWholeSegmentBytes * (extent.is_archived() ? kArchiveSizeFactor : 1);
}

SegmentCache::IndexPointer SegmentCache::find_index(const Extent& extent) {
  const IndexPointer* index = indexes_.find(make_key(extent));
  return index != nullptr ? *index : nullptr;
}

void SegmentCache::load_index(StoryId story, const Extent& extent, Callback<IndexPointer> callback) {
  loads_.join_request(make_key(extent), std::bind_front(&SegmentCache::fetch_index, this, story, extent),
                      std::move(callback));
}

void SegmentCache::fetch_index(StoryId story, const Extent& extent, const Callback<IndexPointer>& callback) {
  const bool is_whole = is_fetched_whole(extent);
  const auto decode = [story, extent](std::string bytes) -> Result<SegmentTail> {
    Result<SegmentIndex> index = decode_segment_index(bytes, story, extent);
    if (!index) return index.error();
    return SegmentTail{std::make_shared<const SegmentIndex>(std::move(*index)), std::move(bytes)};
  };
  const auto on_loaded = [this, extent, is_whole, callback](const Result<SegmentTail>& tail) {
    if (!tail) return callback(tail.error());
    indexes_.insert(make_key(extent), tail->index, estimate_memory_bytes(*tail->index, extent));
    if (is_whole) blocks_.add_segment(extent, *tail->index, tail->bytes);
    callback(tail->index);
  };
  fetcher_.fetch_ranges<SegmentTail>(extent,
                                     {is_whole ? ByteRange{0, extent.bytes.size_bytes} : get_index_range(extent)},
                                     decode, on_loaded, is_whole ? DecodeThread::kEventLoop : DecodeThread::kWorker);
}

}  // namespace storylog
