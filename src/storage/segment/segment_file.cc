#include "storage/segment/segment_file.h"

#include <algorithm>
#include <charconv>

#include "core/bytes.h"
#include "core/hash.h"
#include "core/logging.h"
#include "storage/segment/range_group.h"
#include "storage/segment/sealed_record.h"

namespace storylog {

void SegmentFileDraft::add_segment(const EncodedSegment& segment, SegmentFileId source_file) {
  Extent extent{.start = segment.index.start,
                .end = segment.index.end,
                .empty_through = segment.index.empty_through,
                .bytes = {get_prefix_bytes() + content.size(), segment.bytes.size()},
                .index_size_bytes = segment.index_size_bytes};
  for (const RowGroup& row_group : segment.index.row_groups) {
    for (const SegmentBlock& block : row_group.blocks) {
      extent.event_count += block.event_count;
      extent.record_bytes += block.record_bytes;
    }
  }
  table.entries.push_back({segment.index.story, extent, source_file});
  content.append(segment.bytes);
}

void SegmentFileDraft::add_streamed_segment(const StreamedSegment& segment, SegmentFileId source_file) {
  STORYLOG_CHECK(table.entries.empty(), "entry_count={}", table.entries.size());
  add_segment(segment.rest, source_file);
  prefix = segment.prefix;
  table.entries.front().extent.bytes.size_bytes += get_prefix_bytes();
}

void SegmentFileDraft::add_manifest(const Manifest& manifest) {
  const std::string sealed_manifest = seal_record(manifest);
  Extent extent{.start = manifest.extents.front().start,
                .end = manifest.extents.back().end,
                .empty_through = manifest.extents.front().start,
                .bytes = {get_prefix_bytes() + content.size(), sealed_manifest.size()},
                .level = static_cast<uint8_t>(std::ranges::max(manifest.extents, {}, &Extent::level).level + 1),
                .excludes_loss = std::ranges::all_of(manifest.extents, [](const Extent& part) {
                  return part.level > 0 ? part.excludes_loss : !part.is_lost;
                })};
  for (const Extent& part : manifest.extents) {
    extent.event_count += part.event_count;
    extent.record_bytes += part.record_bytes;
  }
  table.entries.push_back({manifest.story, extent});
  content.append(sealed_manifest);
}

void SegmentFileDraft::finish_content() {
  table.content_size_bytes = get_prefix_bytes() + content.size();
  table.content_checksum = prefix ? prefix->compute_hash(content) : compute_hash64(content);
}

void inherit_source_state(Extent& copy, std::span<const Extent> sources) {
  STORYLOG_CHECK(copy.start == sources.front().start && copy.end == sources.back().end,
                 "the copy has the range [{}, {}), unlike its sources", copy.start, copy.end);
  copy.is_lost = sources.front().is_lost;
  for (const Extent& source : sources) {
    STORYLOG_CHECK(source.is_lost == copy.is_lost, "only some sources from {} on are lost", copy.start);
    copy.last_loss_at = std::max(copy.last_loss_at, source.last_loss_at);
    copy.ids_expired_through = std::max(copy.ids_expired_through, source.ids_expired_through);
    copy.max_id_lead = std::max(copy.max_id_lead, source.max_id_lead);
  }
}

std::set<StoryId> list_stories(std::span<const SegmentFileEntry> entries) {
  std::set<StoryId> stories;
  for (const SegmentFileEntry& entry : entries) stories.insert(entry.story);
  return stories;
}

void merge_id_expiries(const SegmentFileTable& table, std::map<StoryId, Timestamp>& expiries) {
  for (const auto& [story, expired_through] : table.id_expiries)
    expiries[story] = std::max(expiries[story], expired_through);
}

void assign_location(SegmentFileTable& table, SegmentFileId file, const std::vector<DiskId>& holders) {
  table.file = file;
  table.holders = holders;
  for (SegmentFileEntry& entry : table.entries) {
    entry.extent.file = file;
    entry.extent.holders = holders;
  }
}

std::string encode_file_trailer(const SegmentFileTable& table) {
  std::string trailer = seal_record(table);
  const uint64_t table_size_bytes = trailer.size();
  trailer.append(view_bytes(table_size_bytes));
  return trailer;
}

Result<std::string> read_byte_ranges(std::span<const ByteRange> ranges, const ByteRangeReader& read) {
  const std::vector<RangeGroup> groups = group_nearby_ranges(ranges);
  std::vector<std::string> contents;
  for (const RangeGroup& group : groups) {
    Result<std::string> bytes = read(group.bytes);
    if (!bytes) return bytes.error();
    contents.push_back(std::move(*bytes));
  }
  return extract_ranges(ranges, groups, std::move(contents));
}

Result<SegmentFileTable> read_file_table(SegmentFileId file, uint64_t file_size_bytes, const ByteRangeReader& read) {
  const Error invalid_trailer =
      make_error(ErrorCode::kDataLoss, "file={:016x} of {} bytes has an invalid trailer", file, file_size_bytes);
  if (file_size_bytes <= sizeof(uint64_t)) return invalid_trailer;
  const uint64_t table_end = file_size_bytes - sizeof(uint64_t);
  const Result<std::string> size_field = read({table_end, sizeof(uint64_t)});
  if (!size_field) return size_field.error();
  const auto table_size_bytes = load_value<uint64_t>(size_field->data());
  if (table_size_bytes == 0 || table_size_bytes > table_end) return invalid_trailer;

  const Result<std::string> sealed_table = read({table_end - table_size_bytes, table_size_bytes});
  if (!sealed_table) return sealed_table.error();
  Result<SegmentFileTable> table = unseal_record<SegmentFileTable>(*sealed_table);
  if (table && (table->file != file || table->content_size_bytes != table_end - table_size_bytes)) {
    return invalid_trailer;
  }
  return table;
}

Result<void> verify_file_content(const SegmentFileTable& table, const ByteRangeReader& read) {
  const auto read_range = [&read](uint64_t offset, uint64_t size_bytes) { return read({offset, size_bytes}); };
  return verify_streamed_checksum(format_segment_file_name(table.file), {table.content_size_bytes, read_range},
                                  table.content_checksum);
}

std::string format_segment_file_name(SegmentFileId file) { return fmt::format("{:016x}.segments", file); }

SegmentFileId parse_segment_file_name(std::string_view name) {
  SegmentFileId file;
  std::from_chars(name.begin(), name.end(), file.value, 16);
  return name == format_segment_file_name(file) ? file : SegmentFileId{};
}

}  // namespace storylog
