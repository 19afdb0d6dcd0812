#include "merger/read/block_cache.h"

#include "merger/read/loss_monitor.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kCapacityBytes = 512 * kMiB;
constexpr size_t kEntryOverheadBytes = 200;

std::pair<SegmentFileId, uint64_t> make_block_key(const Extent& extent, const SegmentBlock& block) {
  return {extent.file, block.checksum};
}

}  // namespace

BlockCache::BlockCache(SegmentFetcher& fetcher, FairWorkerPool& decode_jobs, const LossMonitor& losses)
    : fetcher_(fetcher), decode_jobs_(decode_jobs), losses_(losses), blocks_(kCapacityBytes) {}

std::optional<std::string> BlockCache::find_blocks(const Extent& extent, const BlockRead& read) {
  const MonotonicTime min_fetch_time = losses_.get_min_fetch_time();
  size_t size_bytes = 0;
  for (const SegmentBlock& block : read.blocks) {
    const Entry* entry = blocks_.find(make_block_key(extent, block));
    if (entry == nullptr || entry->fetch_time < min_fetch_time) return std::nullopt;
    size_bytes += block.bytes.size_bytes;
  }
  std::string bytes;
  bytes.reserve(size_bytes);
  for (const SegmentBlock& block : read.blocks) bytes.append(blocks_.find(make_block_key(extent, block))->bytes);
  return bytes;
}

void BlockCache::add_segment(const Extent& extent, const SegmentIndex& index, std::string_view bytes) {
  for (const RowGroup& row_group : index.row_groups) {
    for (const SegmentBlock& block : row_group.blocks) {
      const std::string_view content = get_section(bytes, block.bytes);
      if (verify_checksum("block", content, block.checksum)) add_block(extent, block, content);
    }
  }
}

void BlockCache::fetch_verified_blocks(const Extent& extent, const BlockRead& read, Callback<std::string> callback) {
  const auto verify_blocks = [read](std::string bytes) -> Result<std::string> {
    if (auto valid = verify_block_read(read, bytes); !valid) return valid.error();
    return bytes;
  };
  fetcher_.fetch_ranges<std::string>(extent, read.ranges, verify_blocks, std::move(callback), DecodeThread::kEventLoop);
}

void BlockCache::fetch_blocks(const Extent& extent, const BlockRead& read, Callback<std::string> callback) {
  const auto send_request = [=, this](const Callback<std::string>& on_done) {
    const auto on_fetched = [=, this](Result<std::string> bytes) {
      if (!bytes) return on_done(bytes.error());
      std::string_view remainder = *bytes;
      for (const SegmentBlock& block : read.blocks) {
        add_block(extent, block, remainder.substr(0, block.bytes.size_bytes));
        remainder.remove_prefix(block.bytes.size_bytes);
      }
      on_done(std::move(bytes));
    };
    fetch_verified_blocks(extent, read, on_fetched);
  };
  std::vector<BlockKey> keys;
  keys.reserve(read.blocks.size());
  for (const SegmentBlock& block : read.blocks) keys.push_back(make_block_key(extent, block));
  fetches_.join_request(keys, send_request, std::move(callback));
}

void BlockCache::add_block(const Extent& extent, const SegmentBlock& block, std::string_view bytes) {
  blocks_.insert(make_block_key(extent, block), {std::string(bytes), losses_.get_monotonic_time()},
                 bytes.size() + kEntryOverheadBytes);
}

}  // namespace storylog
