#include "storage/segment/segment_reader.h"

#include <algorithm>
#include <memory>

#include "core/filter_matcher.h"
#include "core/units.h"
#include "storage/segment/block_codec.h"
#include "storage/segment/range_group.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"

namespace storylog {
namespace {

// A read takes no further row group once it has reached one of these limits.
constexpr size_t kReadRecordBytes = kMiB;
constexpr size_t kReadRangeCount = 8;  // Nearby ones count once.
constexpr size_t kReadNearbyRangeCount = 128;
// Saving less than this is not worth another request.
constexpr size_t kRequestCostBytes = 16 * kKiB;
// The writer ends a block with the event that takes it to 128 KiB.
constexpr size_t kMaxBlockRecordBytes = 2 * kMaxPayloadBytes;
// The entry of a block, with its four bounds, has less than this multiple of the size of the smallest block.
constexpr size_t kMaxIndexExpansion = 32;

// Readers allocate what an index declares, and a checksum does not prove that a correct writer made it.
Result<void> validate_sizes(const SegmentIndex& index, uint64_t segment_bytes) {
  uint64_t unused_bytes = segment_bytes;
  const auto take_range = [&](ByteRange range) {
    if (range.size_bytes > unused_bytes || range.offset > segment_bytes - range.size_bytes) return false;
    unused_bytes -= range.size_bytes;
    return true;
  };
  bool do_ranges_fit =
      take_range(index.run_table) && std::ranges::all_of(index.id_sections, take_range, &IdSection::bytes);
  for (const RowGroup& row_group : index.row_groups) {
    for (const SegmentBlock& block : row_group.blocks) {
      if (block.record_bytes > kMaxBlockRecordBytes) {
        return make_error(ErrorCode::kDataLoss, "the segment index has a block with record_bytes={}; the limit is {}",
                          block.record_bytes, kMaxBlockRecordBytes);
      }
      do_ranges_fit = do_ranges_fit && take_range(block.bytes);
    }
  }
  if (do_ranges_fit) return {};
  return make_error(ErrorCode::kDataLoss, "the ranges in the segment index exceed size_bytes={}", segment_bytes);
}

std::vector<RunSpan> list_overlapping_spans(std::span<const RunSpan> spans, Timestamp start, Timestamp end) {
  std::vector<RunSpan> overlapping;
  std::ranges::copy_if(spans, std::back_inserter(overlapping),
                       [&](const RunSpan& span) { return span.start < end && start < span.end; });
  return overlapping;
}

// The keys of `spans` ascend, and `times` is the range of the block's row group.
bool may_hold_any_span(const SegmentBlock& block, TimeRange times, std::span<const RunSpan> spans) {
  using Key = std::pair<std::string_view, std::string_view>;
  const auto first = std::ranges::lower_bound(spans, Key(block.kinds.min, block.run_ids.min), {}, &RunSpan::get_key);
  const auto last =
      std::ranges::upper_bound(first, spans.end(), Key(block.kinds.max, block.run_ids.max), {}, &RunSpan::get_key);
  return std::any_of(first, last, [&](const RunSpan& span) {
    return span.start < times.end && times.start < span.end && block.run_ids.min <= span.run_id &&
           span.run_id <= block.run_ids.max;
  });
}

bool have_same_key(const EventView& left, const EventView& right) {
  return left.run_id == right.run_id && left.kind == right.kind;
}

bool is_target(const ReadTargets& targets, const EventView& event) {
  if (targets.times.overlaps_range(event.timestamp, event.timestamp + 1ns)) return true;
  const std::pair key(event.kind, event.run_id);
  const auto span = std::ranges::lower_bound(targets.runs.spans, key, {}, &RunSpan::get_key);
  return span != targets.runs.spans.end() && span->get_key() == key && span->start <= event.timestamp;
}

// A HeaderSelector. `events` is sorted by kind, run id and story order.
size_t select_block_events(const SegmentQuery& query, std::span<EventView> events) {
  size_t count = 0;
  for (size_t index = 0; index < events.size(); ++index) {
    const EventView& event = events[index];
    if (query.selection.mode == SelectionMode::kLatest) {
      const bool has_successor = index + 1 < events.size() && events[index + 1].timestamp < query.end &&
                                 have_same_key(event, events[index + 1]);
      if (has_successor || (query.targets && !is_target(*query.targets, event))) continue;
    }
    if (query.selection.admits_id(event.operation_id)) events[count++] = event;
  }
  return count;
}

void add_block(BlockRead& read, const SegmentBlock& block) {
  if (read.ranges.empty() || read.ranges.back().offset + read.ranges.back().size_bytes != block.bytes.offset) {
    read.ranges.push_back({block.bytes.offset, 0});
  }
  read.ranges.back().size_bytes += block.bytes.size_bytes;
  read.record_bytes += block.record_bytes;
  read.blocks.push_back(block);
}

bool is_full(const BlockRead& read) {
  if (read.record_bytes >= kReadRecordBytes || read.ranges.size() >= kReadNearbyRangeCount) return true;
  return read.ranges.size() >= kReadRangeCount && group_nearby_ranges(read.ranges).size() >= kReadRangeCount;
}

std::string encode_in_story_order(const std::vector<EventView>& events, const SegmentQuery& query) {
  std::vector<std::pair<Timestamp, const EventView*>> order;
  order.reserve(events.size());
  for (const EventView& event : events) {
    if (is_before(event, query.start) || event.timestamp >= query.end) continue;
    order.emplace_back(event.timestamp, &event);
  }
  const auto is_earlier = [](const auto& left, const auto& right) {
    return left.first != right.first ? left.first < right.first : is_before(*left.second, *right.second);
  };
  if (query.selection.mode == SelectionMode::kLast && order.size() > query.selection.last_count) {
    const auto first_selected = order.end() - static_cast<std::ptrdiff_t>(query.selection.last_count);
    std::nth_element(order.begin(), first_selected, order.end(), is_earlier);
    order.erase(order.begin(), first_selected);
  }
  size_t size_bytes = 0;
  for (const auto& entry : order) size_bytes += entry.second->get_record_size();
  std::sort(order.begin(), order.end(), is_earlier);
  std::string records;
  records.reserve(size_bytes);
  for (const auto& entry : order) append_event_record(records, *entry.second);
  return records;
}

}  // namespace

ReadTargets make_latest_targets(RunTable runs) {
  for (RunSpan& span : runs.spans) span.start = span.end - kRunTimeUnit;
  return {.runs = std::move(runs)};
}

std::string_view get_section(std::string_view bytes, ByteRange range) {
  return bytes.substr(std::min(range.offset, bytes.size()), range.size_bytes);
}

std::vector<ByteRange> convert_to_file_ranges(const Extent& extent, std::vector<ByteRange> ranges) {
  for (ByteRange& range : ranges) range.offset += extent.bytes.offset;
  return ranges;
}

ByteRange get_index_range(const Extent& extent) {
  return {extent.bytes.size_bytes - extent.index_size_bytes, extent.index_size_bytes};
}

Result<SegmentIndex> decode_segment_index(std::string_view tail, StoryId story, const Extent& extent) {
  tail.remove_prefix(tail.size() - std::min<size_t>(tail.size(), extent.index_size_bytes));
  Result<SegmentIndex> index = unseal_record<SegmentIndex>(
      tail,
      kMaxIndexExpansion * std::min<uint64_t>(extent.bytes.size_bytes, kMaxSealedContentBytes / kMaxIndexExpansion));
  if (!index) return index;
  if (index->story != story || index->start != extent.start || index->end != extent.end) {
    return make_error(ErrorCode::kDataLoss, "segment holds story={} [{}, {}), expected story={} [{}, {})", index->story,
                      index->start, index->end, story, extent.start, extent.end);
  }
  if (auto valid = validate_sizes(*index, extent.bytes.size_bytes); !valid) return valid.error();
  return index;
}

Result<SegmentIndex> verify_segment_events(std::string_view bytes, StoryId story, const Extent& extent) {
  Result<SegmentIndex> index = decode_segment_index(get_section(bytes, get_index_range(extent)), story, extent);
  if (!index) return index.error();
  for (const RowGroup& row_group : index->row_groups) {
    for (const SegmentBlock& block : row_group.blocks) {
      const Result<void> valid = verify_checksum("block", get_section(bytes, block.bytes), block.checksum);
      if (!valid) return valid.error();
    }
  }
  return index;
}

Result<EncodedSegment> verify_segment(std::string bytes, StoryId story, const Extent& extent) {
  Result<SegmentIndex> index = verify_segment_events(bytes, story, extent);
  if (!index) return index.error();
  for (const IdSection& section : index->id_sections) {
    const Result<void> valid = verify_checksum("id section", get_section(bytes, section.bytes), section.checksum);
    if (!valid) return valid.error();
  }
  if (index->run_table.size_bytes > 0) {
    if (auto valid = verify_sealed_bytes(get_section(bytes, index->run_table)); !valid) return valid.error();
  }
  return EncodedSegment{std::move(bytes), extent.index_size_bytes, std::move(*index)};
}

std::vector<BlockRead> plan_block_reads(const SegmentIndex& index, const SegmentQuery& query) {
  std::vector<BlockRead> reads(1);
  std::vector<RunSpan> segment_spans;
  if (query.targets) segment_spans = list_overlapping_spans(query.targets->runs.spans, index.start, index.end);
  FilterMatcher matcher(query.filter);
  Timestamp next_start = index.start;
  for (const RowGroup& row_group : index.row_groups) {
    const Timestamp start = std::exchange(next_start, row_group.end);
    if (row_group.end <= query.start.timestamp) continue;
    if (is_full(reads.back())) reads.emplace_back();
    const bool needs_any_run = !query.targets || query.targets->times.overlaps_range(start, row_group.end);
    if (reads.back().blocks.empty()) reads.back().start = start;
    for (const SegmentBlock& block : row_group.blocks) {
      if (matcher.matches_any_kind(block.kinds.min, block.kinds.max) &&
          matcher.matches_any_run_id(block.run_ids.min, block.run_ids.max) &&
          (needs_any_run || may_hold_any_span(block, {start, row_group.end}, segment_spans))) {
        add_block(reads.back(), block);
      }
    }
    reads.back().end = row_group.end;
    if (row_group.end >= query.end) break;
  }
  reads.back().end = std::min(index.end, query.end);
  return reads;
}

std::vector<BlockRead> split_oversized_reads(std::vector<BlockRead> reads) {
  std::vector<BlockRead> parts;
  for (BlockRead& read : reads) {
    if (!read.is_oversized()) {
      parts.push_back(std::move(read));
      continue;
    }
    const BlockRead empty_part{.end = read.end, .start = read.start};
    parts.push_back(empty_part);
    for (const SegmentBlock& block : read.blocks) {
      if (parts.back().record_bytes >= kMaxReadRecordBytes / 2) parts.push_back(empty_part);
      add_block(parts.back(), block);
    }
  }
  return parts;
}

bool should_read_run_table(const SegmentIndex& index, const SegmentQuery& query, std::span<const BlockRead> reads) {
  const SelectionMode mode = query.selection.mode;
  if (query.filter.run_ids.empty() || (mode != SelectionMode::kAll && mode != SelectionMode::kLast)) return false;
  uint64_t size_bytes = 0;
  for (const BlockRead& read : reads) {
    for (const ByteRange& range : read.ranges) size_bytes += range.size_bytes;
  }
  return index.run_table.size_bytes > 0 && size_bytes > 2 * index.run_table.size_bytes + kRequestCostBytes;
}

Result<std::vector<BlockRead>> plan_run_reads(const SegmentIndex& index, const SegmentQuery& query,
                                              std::string_view run_table) {
  Result<RunTable> runs = decode_run_table(run_table, query.filter);
  if (!runs && runs.error().code == ErrorCode::kOverloaded) return plan_block_reads(index, query);
  if (!runs) return runs.error();
  return plan_block_reads(
      index,
      {query.start, query.end, query.filter, {}, std::make_shared<ReadTargets>(ReadTargets{.runs = std::move(*runs)})});
}

Result<void> verify_block_read(const BlockRead& read, std::string_view bytes) {
  for (const SegmentBlock& block : read.blocks) {
    const std::string_view block_bytes = bytes.substr(0, block.bytes.size_bytes);
    if (auto valid = verify_checksum("block", block_bytes, block.checksum); !valid) return valid;
    bytes.remove_prefix(block_bytes.size());
  }
  return {};
}

Result<std::string> decode_block_read(const BlockRead& read, std::string_view bytes, const SegmentQuery& query) {
  if (read.is_oversized()) {
    return make_error(ErrorCode::kDataLoss, "the blocks declare record_bytes={}; the limit is {}", read.record_bytes,
                      kMaxReadRecordBytes);
  }
  // Unlike a string or vector, this leaves the buffer uninitialized.
  const auto buffer = std::make_unique_for_overwrite<char[]>(read.record_bytes);  // NOLINT(*-avoid-c-arrays)
  std::span<char> free_space(buffer.get(), read.record_bytes);
  std::vector<EventView> events;
  HeaderSelector select_events;
  if (query.selection.mode != SelectionMode::kAll)
    select_events = std::bind_front(select_block_events, std::cref(query));
  for (const SegmentBlock& block : read.blocks) {
    const std::string_view block_bytes = bytes.substr(0, block.bytes.size_bytes);
    const Result<void> decoded =
        decode_block(block, block_bytes, query.filter, free_space.first(block.record_bytes), events, select_events);
    if (!decoded) return decoded.error();
    bytes.remove_prefix(block_bytes.size());
    free_space = free_space.subspan(block.record_bytes);
  }
  return encode_in_story_order(events, query);
}

Result<std::string> derive_run_table(const BlockRead& read, std::string_view bytes, Timestamp end) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(read.record_bytes);  // NOLINT(*-avoid-c-arrays)
  std::span<char> free_space(buffer.get(), read.record_bytes);
  RunTable table;
  RunTable row_group_table;
  std::vector<RunSpan>& spans = row_group_table.spans;
  const HeaderSelector add_events = [&](std::span<EventView> events) {
    for (const EventView& event : events) {
      if (event.timestamp >= end) continue;
      const RunSpan span{event.kind, event.run_id, event.timestamp, event.timestamp + 1ns};
      if (!spans.empty() && spans.back().get_key() == span.get_key()) {
        spans.back().end = span.end;
        continue;
      }
      // The keys ascend until the next row group starts.
      if (!spans.empty() && span.get_key() < spans.back().get_key())
        table.merge_table(std::exchange(row_group_table, {}));
      spans.push_back(span);
    }
    return size_t{0};
  };
  std::vector<EventView> events;
  for (const SegmentBlock& block : read.blocks) {
    const std::string_view block_bytes = bytes.substr(0, block.bytes.size_bytes);
    const Result<void> decoded =
        decode_block(block, block_bytes, {}, free_space.first(block.record_bytes), events, add_events);
    if (!decoded) return decoded.error();
    bytes.remove_prefix(block_bytes.size());
    free_space = free_space.subspan(block.record_bytes);
  }
  table.merge_table(row_group_table);
  return encode_run_table(table);
}

Result<std::string> read_run_table(std::span<const EncodedSegment> segments) {
  std::vector<std::string> tables;
  for (const EncodedSegment& segment : segments) {
    const auto read_range = [&](ByteRange range) { return std::string(get_section(segment.bytes, range)); };
    if (segment.index.run_table.size_bytes > 0) {
      tables.push_back(read_range(segment.index.run_table));
      continue;
    }
    for (const BlockRead& read : split_oversized_reads(plan_block_reads(segment.index, {}))) {
      Result<std::string> table = derive_run_table(read, *read_byte_ranges(read.ranges, read_range), Timestamp::max());
      if (!table) return table;
      tables.push_back(std::move(*table));
    }
  }
  return merge_run_tables(tables);
}

}  // namespace storylog
