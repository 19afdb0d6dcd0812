#include "merger/files/segment_repair.h"

#include "storage/id_file/id_location.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

Result<void> repair_id_section(EncodedSegment& segment, const IdSection& section) {
  const auto read_range = [&](ByteRange range) { return std::string(get_section(segment.bytes, range)); };
  const SegmentQuery query{{section.start}, section.end};
  std::string content;
  for (const BlockRead& read : plan_block_reads(segment.index, query)) {
    const Result<std::string> records = decode_block_read(read, *read_byte_ranges(read.ranges, read_range), query);
    if (!records) return records.error();
    std::vector<EventView> events;
    for (const EventView event : EventRecords(*records)) events.push_back(event);
    content += build_id_section(events);
  }
  content.resize(section.bytes.size_bytes);
  if (auto valid = verify_checksum("id section", content, section.checksum); !valid) return valid;
  segment.bytes.replace(section.bytes.offset, content.size(), content);
  return {};
}

// Another version of zstd may encode the table in another size. Every reader can do without the damaged one.
void repair_run_table(EncodedSegment& segment) {
  const ByteRange range = std::exchange(segment.index.run_table, {});
  const Result<std::string> table = read_run_table({&segment, 1});
  if (!table || table->size() != range.size_bytes) return;
  segment.bytes.replace(range.offset, range.size_bytes, *table);
  segment.index.run_table = range;
}

}  // namespace

Result<EncodedSegment> verify_or_repair_segment(std::string bytes, StoryId story, const Extent& extent) {
  Result<SegmentIndex> index = verify_segment_events(bytes, story, extent);
  if (!index) return index.error();
  EncodedSegment segment{std::move(bytes), extent.index_size_bytes, std::move(*index)};
  for (const IdSection& section : segment.index.id_sections) {
    if (verify_checksum("id section", get_section(segment.bytes, section.bytes), section.checksum)) continue;
    if (auto repaired = repair_id_section(segment, section); !repaired) return repaired.error();
  }
  const ByteRange table = segment.index.run_table;
  if (table.size_bytes > 0 && !verify_sealed_bytes(get_section(segment.bytes, table))) repair_run_table(segment);
  return segment;
}

}  // namespace storylog
