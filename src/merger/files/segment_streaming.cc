#include "merger/files/segment_streaming.h"

#include "core/coverage.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

// Takes the next verified bytes of the segment.
using BlockSink = std::function<void(std::string bytes, const Callback<void>& on_done)>;

// Divides the blocks into reads of one range each, which are contiguous from offset 0. Returns none if they are not.
std::vector<BlockRead> plan_sequential_reads(const SegmentIndex& index, uint64_t read_bytes) {
  std::vector<SegmentBlock> blocks;
  for (const RowGroup& row_group : index.row_groups) std::ranges::copy(row_group.blocks, std::back_inserter(blocks));
  std::ranges::sort(blocks, {}, [](const SegmentBlock& block) { return block.bytes.offset; });
  std::vector<BlockRead> reads;
  uint64_t offset = 0;
  for (SegmentBlock& block : blocks) {
    if (block.bytes.offset != offset) return {};
    if (reads.empty() || reads.back().ranges.front().size_bytes >= read_bytes)
      reads.push_back({.ranges = {{offset, 0}}});
    reads.back().ranges.front().size_bytes += block.bytes.size_bytes;
    offset += block.bytes.size_bytes;
    reads.back().blocks.push_back(std::move(block));
  }
  return reads;
}

// `bytes` are those of the segment from `offset` on.
Result<EncodedSegment> verify_rest(StoryId story, const Extent& extent, uint64_t offset, std::string bytes) {
  Result<SegmentIndex> index = decode_segment_index(bytes, story, extent);
  if (!index) return index.error();
  const auto read_section = [&](ByteRange range) {
    return get_section(bytes, {range.offset - offset, range.size_bytes});
  };
  for (const IdSection& section : index->id_sections) {
    if (auto valid = verify_checksum("id section", read_section(section.bytes), section.checksum); !valid)
      return valid.error();
  }
  if (index->run_table.size_bytes > 0) {
    if (auto valid = verify_sealed_bytes(read_section(index->run_table)); !valid) return valid.error();
  }
  return EncodedSegment{std::move(bytes), extent.index_size_bytes, std::move(*index)};
}

void stream_blocks(Tiers& tiers, const Extent& extent, const std::shared_ptr<const std::vector<BlockRead>>& reads,
                   const BlockSink& sink, const Callback<void>& callback) {
  const auto fetch_part = [=, &tiers](size_t index, const Callback<void>& on_done) {
    const auto verify = [reads, index](std::string bytes) -> Result<std::string> {
      if (auto valid = verify_block_read((*reads)[index], bytes); !valid) return valid.error();
      return bytes;
    };
    tiers.fetcher.fetch_ranges<std::string>(extent, (*reads)[index].ranges, verify, [=](Result<std::string> bytes) {
      bytes ? sink(std::move(*bytes), on_done) : on_done(bytes.error());
    });
  };
  run_operations(tiers.runtime, reads->size(), 1, fetch_part, callback);
}

// Passes the blocks to `sink`, and yields the bytes after them. If a derived section is damaged in every copy, its
// repair needs the whole segment, which is then yielded instead.
void stream_segment(Tiers& tiers, StoryId story, const Extent& extent, const BlockSink& sink,
                    const Callback<EncodedSegment>& callback) {
  STORYLOG_COVER("merger.segment_streamed");
  const auto on_index = [=, &tiers](const Result<SegmentIndex>& index) {
    if (!index) return callback(index.error());
    const auto reads = std::make_shared<const std::vector<BlockRead>>(plan_sequential_reads(
        *index, std::min(StreamedContent::kChunkBytes, tiers.options.max_resident_segment_bytes)));
    if (reads->empty()) return tiers.fetcher.fetch_segment(story, extent, callback);
    const auto on_rest = [=, &tiers](Result<EncodedSegment> rest) {
      if (rest || rest.error().code != ErrorCode::kDataLoss) return callback(std::move(rest));
      tiers.fetcher.fetch_segment(story, extent, callback);
    };
    stream_blocks(tiers, extent, reads, sink, [=, &tiers](const Result<void>& streamed) {
      if (!streamed) return callback(streamed.error());
      const uint64_t offset = reads->back().ranges.front().offset + reads->back().ranges.front().size_bytes;
      tiers.fetcher.fetch_ranges<EncodedSegment>(extent, {{offset, extent.bytes.size_bytes - offset}},
                                                 std::bind_front(verify_rest, story, extent, offset), on_rest);
    });
  };
  tiers.fetcher.fetch_ranges<SegmentIndex>(
      extent, {get_index_range(extent)},
      [story, extent](const std::string& bytes) { return decode_segment_index(bytes, story, extent); }, on_index);
}

}  // namespace

void verify_stored_segment(Tiers& tiers, StoryId story, const Extent& extent, const Callback<void>& callback) {
  const auto on_fetched = [callback](const Result<EncodedSegment>& segment) {
    callback(segment ? Result<void>() : segment.error());
  };
  if (!needs_streaming(tiers.options, extent)) return tiers.fetcher.fetch_segment(story, extent, on_fetched);
  stream_segment(
      tiers, story, extent, [](const std::string& /*bytes*/, const Callback<void>& on_done) { on_done({}); },
      on_fetched);
}

// If the local copy is damaged, the fetch marks it as degraded, the read of the prefix fails, and a retry copies.
void fetch_streamed_segment(Tiers& tiers, StoryId story, const Extent& extent,
                            const Callback<StreamedSegment>& callback) {
  const LocalFile* local_file = tiers.local_files.find_file(extent.file);
  const bool uses_local_copy = local_file != nullptr && !local_file->is_degraded;
  const auto on_opened = [=, &tiers](const Result<std::shared_ptr<StoredPrefix>>& opened) {
    if (!opened) {
      if (opened.error().code == ErrorCode::kDataLoss)
        tiers.local_files.mark_degraded(extent.file, opened.error().message);
      return callback(Error{ErrorCode::kUnavailable, opened.error().message});
    }
    const auto add_blocks = [&tiers, uses_local_copy, prefix = *opened](std::string bytes,
                                                                        const Callback<void>& on_done) {
      if (!uses_local_copy) return tiers.local_files.write_prefix(prefix, std::move(bytes), on_done);
      tiers.fetcher.get_decode_pool().submit_job([prefix, bytes = std::move(bytes)] { prefix->add_bytes(bytes); },
                                                 [on_done] { on_done({}); });
    };
    stream_segment(tiers, story, extent, add_blocks, [=, prefix = *opened](Result<EncodedSegment> rest) {
      if (!rest) return callback(rest.error());
      const bool is_whole = rest->bytes.size() == extent.bytes.size_bytes;
      callback(StreamedSegment{is_whole ? nullptr : prefix, std::move(*rest)});
    });
  };
  uses_local_copy ? tiers.local_files.open_prefix(extent, on_opened) : tiers.local_files.create_prefix(on_opened);
}

}  // namespace storylog
