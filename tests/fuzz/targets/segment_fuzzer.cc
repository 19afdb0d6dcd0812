// A segment whose index is arbitrary, but has valid checksums.
#include "fuzz/event_generation.h"
#include "fuzz/targets/fuzz_target.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_reader.h"

namespace storylog::fuzz {
namespace {

std::string get_range(const std::string& bytes, ByteRange range) {
  return bytes.substr(std::min(range.offset, bytes.size()), range.size_bytes);
}

void append_index(EncodedSegment& segment) {
  for (RowGroup& row_group : segment.index.row_groups) {
    for (SegmentBlock& block : row_group.blocks) {
      block.checksum = compute_hash64(get_range(segment.bytes, block.bytes));
    }
  }
  const std::string sealed_index = seal_record(segment.index);
  segment.bytes += sealed_index;
  segment.index_size_bytes = sealed_index.size();
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) { return serialize(make_segment(draw_event_records(generator))); }

bool check_input(std::string_view input) {
  Result<EncodedSegment> segment = deserialize<EncodedSegment>(input);
  if (!segment) return false;
  append_index(*segment);
  SegmentFileDraft draft;
  draft.add_segment(*segment);
  segment = verify_segment(draft.content, segment->index.story, draft.table.entries.front().extent);
  if (!segment) return false;
  const ByteRangeReader read_range = [&](ByteRange range) { return get_range(segment->bytes, range); };
  for (const BlockRead& read : plan_block_reads(segment->index, {})) {
    const Result<std::string> records = decode_block_read(read, *read_byte_ranges(read.ranges, read_range), {});
    if (!records) return false;
    STORYLOG_CHECK(count_event_records(*records).has_value());
    STORYLOG_CHECK(std::ranges::is_sorted(list_events(*records), {}, get_position_before));
  }
  const Result<std::string> run_table = read_run_table({&*segment, 1});
  STORYLOG_CHECK(!run_table || run_table->empty() || decode_run_table(*run_table).has_value());
  return true;
}

}  // namespace storylog::fuzz
