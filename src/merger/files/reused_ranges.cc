#include "merger/files/reused_ranges.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {
namespace {

uint64_t get_end_offset(const ReusedRange& range) { return range.offset + range.source.size_bytes; }

void append_range(std::vector<ReusedRange>& ranges, const ReusedRange& range) {
  if (!ranges.empty() && ranges.back().source_file == range.source_file &&
      get_end_offset(ranges.back()) == range.offset &&
      ranges.back().source.offset + ranges.back().source.size_bytes == range.source.offset) {
    ranges.back().source.size_bytes += range.source.size_bytes;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace

void add_reused_ranges(ReusedRangesByHolder& ranges, uint64_t offset, const SegmentIndex& joined_index,
                       std::span<const EncodedSegment> segments, std::span<const SegmentFileEntry> sources) {
  const auto add_section = [&](const Extent& source, ByteRange original, ByteRange copy) {
    STORYLOG_CHECK(original.size_bytes == copy.size_bytes, "file={:016x} offset={}", source.file, original.offset);
    const ReusedRange range{
        offset + copy.offset, source.file, {source.bytes.offset + original.offset, copy.size_bytes}};
    for (const DiskId holder : source.holders) append_range(ranges[holder], range);
  };
  size_t row_group_index = 0;
  for (size_t index = 0; index < segments.size(); ++index) {
    for (const RowGroup& row_group : segments[index].index.row_groups) {
      const std::vector<SegmentBlock>& copies = joined_index.row_groups.at(row_group_index++).blocks;
      for (size_t block_index = 0; block_index < copies.size(); ++block_index)
        add_section(sources[index].extent, row_group.blocks.at(block_index).bytes, copies[block_index].bytes);
    }
  }
  size_t section_index = 0;
  for (size_t index = 0; index < segments.size(); ++index) {
    for (const IdSection& section : segments[index].index.id_sections)
      add_section(sources[index].extent, section.bytes, joined_index.id_sections.at(section_index++).bytes);
  }
}

std::vector<ReusedRange> clip_reused_ranges(std::span<const ReusedRange> ranges, ByteRange part) {
  const uint64_t part_end = part.offset + part.size_bytes;
  std::vector<ReusedRange> clipped_ranges;
  for (auto range = std::ranges::upper_bound(ranges, part.offset, {}, get_end_offset);
       range != ranges.end() && range->offset < part_end; ++range) {
    const uint64_t start = std::max(range->offset, part.offset);
    const uint64_t end = std::min(get_end_offset(*range), part_end);
    clipped_ranges.push_back({start, range->source_file, {range->source.offset + start - range->offset, end - start}});
  }
  return clipped_ranges;
}

std::string omit_reused_ranges(const WriteFilePartRequest& request, std::string_view part) {
  std::string attachment;
  uint64_t offset = request.offset;
  for (const ReusedRange& range : request.reused_ranges) {
    attachment.append(part.substr(offset - request.offset, range.offset - offset));
    offset = get_end_offset(range);
  }
  return attachment.append(part.substr(offset - request.offset));
}

Result<std::string> assemble_file_part(const WriteFilePartRequest& request, std::string_view attachment,
                                       const SegmentDirectory& sources) {
  std::string part;
  part.reserve(kMaxFileTransferBytes);
  for (const ReusedRange& range : request.reused_ranges) {
    // The difference wraps if the range overlaps the previous one.
    const uint64_t gap_bytes = range.offset - request.offset - part.size();
    if (gap_bytes > attachment.size() || range.source.size_bytes > kMaxFileTransferBytes ||
        part.size() + gap_bytes + range.source.size_bytes > kMaxFileTransferBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the reused range at offset={} is outside its part", range.offset);
    }
    const Result<std::string> bytes = sources.read_ranges(range.source_file, {range.source});
    if (!bytes) return Error{ErrorCode::kDataLoss, bytes.error().message};
    part.append(attachment.substr(0, gap_bytes)).append(*bytes);
    attachment.remove_prefix(gap_bytes);
  }
  part.append(attachment);
  return part;
}

}  // namespace storylog
