#include <gtest/gtest.h>

#include <deque>

#include "bench/events/event_generator.h"
#include "core/filter_matcher.h"
#include "core/operation_id.h"
#include "core/units.h"
#include "storage/segment/range_group.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"
#include "storage/segment/window_decoder.h"

namespace storylog {
namespace {

constexpr StoryId kStory{7};
constexpr SegmentFileId kFile{0xabc};
constexpr Timestamp kStart = make_timestamp(1'800'000'000'000'000'000);
constexpr Timestamp kEnd = kStart + 1s;

// Each timestamp has two events: one with a caller-chosen id, then one with a generated id.
std::string generate_records(uint32_t event_count) {
  bench::EventGenerator generator;
  std::string records;
  for (uint32_t index = 0; index < event_count; ++index) {
    const NewEvent event = generator.generate_event(0, {index % 501, index / 501}).event;
    const Timestamp timestamp = kStart + index / 2 * 10us;
    const std::string id = index % 2 == 0 ? fmt::format("{{{}}}/{}", event.run_id, index)
                                          : format_generated_id({timestamp - 1ms, WriterId{index % 501}, index});
    append_event_record(records, {timestamp, id, event.kind, event.run_id, event.payload});
  }
  return records;
}

std::vector<EventView> select_events(const std::string& records, const SegmentQuery& query) {
  std::vector<EventView> events;
  for (const EventView event : EventRecords(records)) {
    if (is_before(event, query.start) || event.timestamp >= query.end) continue;
    if (matches_filter(query.filter, event.kind, event.run_id)) events.push_back(event);
  }
  return events;
}

EncodedSegment encode_range(const std::string& records, Timestamp start, Timestamp end, std::string_view ids = {}) {
  return encode_segment(kStory, start, end, select_events(records, {{start}, end}), ids);
}

Extent make_extent(const EncodedSegment& segment) {
  SegmentFileDraft draft;
  draft.add_segment(segment);
  return draft.table.entries.front().extent;
}

ByteRangeReader make_reader(const std::string& bytes) {
  return [&bytes](ByteRange range) -> Result<std::string> { return bytes.substr(range.offset, range.size_bytes); };
}

// Returns the number of compressed bytes that the query read.
size_t expect_query_result(const EncodedSegment& segment, const std::string& records, const SegmentQuery& query) {
  const SegmentIndex index = verify_segment(segment.bytes, kStory, make_extent(segment))->index;
  std::string actual;
  size_t read_bytes = 0;
  for (const BlockRead& read : plan_block_reads(index, query)) {
    const std::string bytes = *read_byte_ranges(read.ranges, make_reader(segment.bytes));
    read_bytes += bytes.size();
    actual += *decode_block_read(read, bytes, query);
    EXPECT_TRUE(select_events(actual, {}) == select_events(records, {query.start, read.end, query.filter}));
  }
  EXPECT_TRUE(select_events(actual, {}) == select_events(records, query));
  return read_bytes;
}

TEST(Segment, ReturnsExactlyTheEventsOfEachRange) {
  const std::string records = generate_records(10'000);
  const EncodedSegment segment = encode_range(records, kStart, kEnd);
  ASSERT_GE(segment.index.row_groups.size(), 3);
  const Timestamp boundary = segment.index.row_groups.front().end;
  for (const Timestamp timestamp : {kStart + 1ns, boundary - 1ns, boundary, boundary + 1ns, kEnd - 1ns}) {
    expect_query_result(segment, records, {{timestamp}});
    expect_query_result(segment, records, {{}, timestamp});
    expect_query_result(segment, records, {{timestamp, "~"}, timestamp + 1ns});
  }
}

TEST(Segment, SkipsMostBytesForARareKindOrOneRun) {
  const std::string records = generate_records(16'000);
  const EncodedSegment segment = encode_range(records, kStart, kEnd);
  const std::string run_id(decode_event_record(records.data()).run_id);
  const std::string kind(bench::kRareKind);
  EXPECT_LT(expect_query_result(segment, records, {.filter = {.kinds = {kind}}}), segment.bytes.size() / 40);
  EXPECT_LT(expect_query_result(segment, records, {.filter = {.run_ids = {run_id}}}), segment.bytes.size() / 4);
  EXPECT_EQ(expect_query_result(segment, records, {.filter = {.kinds = {"~absent"}}}), 0);
  expect_query_result(segment, records, {.filter = {{kind, ""}, {run_id}}});
}

TEST(Segment, PreservesExtremeFields) {
  const std::string long_text(kMaxNameBytes, 'x');
  std::string records;
  append_event_record(records, {kStart, "a", "", "", ""});
  append_event_record(records, {kStart, long_text, long_text, long_text, std::string(kMaxPayloadBytes, '\0')});
  append_event_record(records, {kStart, format_generated_id({}), "x", "\xc3\xa9", "\xff"});
  append_event_record(records, {kEnd - 1ns, format_generated_id({Timestamp::max(), WriterId{UINT64_MAX}, UINT32_MAX})});
  expect_query_result(encode_range(records, Timestamp(), kEnd), records, {});
}

TEST(Segment, ConcatenationKeepsEventsAndIdSections) {
  const std::string records = generate_records(400);
  const Timestamp middle = kStart + 1ms;
  const EncodedSegment joined = concatenate_segments(std::vector{encode_range(records, Timestamp(), kStart - 1s),
                                                                 encode_range(records, kStart - 1s, middle, "first"),
                                                                 encode_range(records, middle, kEnd, "second")});
  expect_query_result(joined, records, {});
  EXPECT_EQ(joined.index.empty_through, kStart);
  EXPECT_EQ(plan_block_reads(joined.index, {}).front().ranges.size(), 1);
  ASSERT_EQ(joined.index.id_sections.size(), 2);
  EXPECT_EQ(joined.index.id_sections.back().start, middle);
  EXPECT_EQ(*make_reader(joined.bytes)(joined.index.id_sections.back().bytes), "second");
}

TEST(Segment, ALargeConcatenationServesARareKindAndAReplayWithFewRequests) {
  constexpr int kSegmentCount = 40;
  const std::string records = generate_records(kSegmentCount * 1000);
  std::vector<EncodedSegment> segments;
  segments.reserve(kSegmentCount);
  for (int index = 0; index < kSegmentCount; ++index)
    segments.push_back(encode_range(records, kStart + index * 5ms, kStart + (index + 1) * 5ms));
  const EncodedSegment joined = concatenate_segments(segments);
  const auto measure_requests = [&](const SegmentQuery& query) {
    std::pair<size_t, size_t> count_and_bytes;
    for (const BlockRead& read : plan_block_reads(joined.index, query)) {
      for (const RangeGroup& group : group_nearby_ranges(read.ranges))
        count_and_bytes = {count_and_bytes.first + 1, count_and_bytes.second + group.bytes.size_bytes};
    }
    return count_and_bytes;
  };
  const SegmentQuery rare_query{.filter = bench::make_rare_kind_filter()};
  EXPECT_LE(measure_requests(rare_query).first, 2);
  EXPECT_LT(measure_requests(rare_query).second, joined.bytes.size() / 8);
  EXPECT_LE(measure_requests({}).first, 2 * plan_block_reads(joined.index, {}).size());
  expect_query_result(joined, records, rare_query);
  expect_query_result(concatenate_segments(std::array{joined}), records, {{kStart + 190ms}});
}

TEST(ByteRanges, NearbyOnesShareARequestInAnyOrder) {
  std::string file(kMiB, '.');
  file.replace(10, 6, "abcdef").replace(kMiB - 2, 2, "yz");
  const std::vector<ByteRange> ranges = {{14, 2}, {kMiB - 2, 2}, {10, 3}, {12, 1}, {500, 0}};
  EXPECT_EQ(group_nearby_ranges(ranges).size(), 2);
  EXPECT_EQ(*read_byte_ranges(ranges, make_reader(file)), "efyzabcc");
}

TEST(Segment, DetectsADamagedByteAnywhere) {
  const std::string records = generate_records(8);
  const EncodedSegment segment = encode_range(records, kStart, kEnd, "ids");
  const BlockRead read = plan_block_reads(segment.index, {}).front();
  for (size_t offset = 0; offset < segment.bytes.size(); ++offset) {
    std::string damaged = segment.bytes;
    damaged[offset] ^= 1;
    EXPECT_EQ(verify_segment(damaged, kStory, make_extent(segment)).error().code, ErrorCode::kDataLoss);
    EXPECT_EQ(decode_block_read(read, damaged, {}).has_value(), offset >= read.ranges.front().size_bytes);
    EXPECT_FALSE(verify_segment(segment.bytes.substr(0, offset), kStory, make_extent(segment)));
  }
}

TEST(Segment, RejectsTheSegmentOfAnotherStoryOrRange) {
  const EncodedSegment segment = encode_range(generate_records(2), kStart, kEnd);
  Extent extent = make_extent(segment);
  EXPECT_FALSE(verify_segment(segment.bytes, StoryId{8}, extent));
  extent.end += 1ns;
  EXPECT_FALSE(verify_segment(segment.bytes, kStory, extent));
}

bool is_valid_file(const std::string& bytes, SegmentFileId file = kFile) {
  const Result<SegmentFileTable> table = read_file_table(file, bytes.size(), make_reader(bytes));
  return table && verify_file_content(*table, make_reader(bytes));
}

TEST(Segment, RejectsImpossibleSizesWithAValidChecksum) {
  const std::vector<std::function<void(SegmentIndex&)>> edits = {
      [](SegmentIndex& index) { index.row_groups[0].blocks[0].record_bytes = UINT32_MAX; },
      [](SegmentIndex& index) { index.row_groups[0].blocks[0].bytes.size_bytes = uint64_t{1} << 40; },
      [](SegmentIndex& index) { index.row_groups[0].blocks[0].bytes.offset = UINT64_MAX; },
      [](SegmentIndex& index) { index.row_groups.resize(100, RowGroup(index.row_groups[0])); },
      [](SegmentIndex& index) { index.row_groups[0].blocks.resize(100'000); },
      [](SegmentIndex& index) { index.run_table.size_bytes = uint64_t{1} << 40; },
      [](SegmentIndex& index) {
        index.id_sections.push_back({.bytes = {0, uint64_t{1} << 40}});
      }};
  for (const auto& edit_index : edits) {
    EncodedSegment segment = encode_range(generate_records(10), kStart, kEnd);
    edit_index(segment.index);
    const std::string sealed_index = seal_record(segment.index);
    segment.bytes.replace(segment.bytes.size() - segment.index_size_bytes, std::string::npos, sealed_index);
    segment.index_size_bytes = sealed_index.size();
    const Result<SegmentIndex> index = decode_segment_index(segment.bytes, kStory, make_extent(segment));
    ASSERT_FALSE(index) << &edit_index - edits.data();
    EXPECT_EQ(index.error().code, ErrorCode::kDataLoss);
  }
}

TEST(Segment, DecodesNoMoreThanABlockDeclares) {
  const std::string kind(kMaxNameBytes, 'k');
  std::string records;
  for (int index = 0; index < 100; ++index) append_event_record(records, {kStart + index * 1us, "id", kind, kind, ""});
  const EncodedSegment segment = encode_range(records, kStart, kEnd);
  BlockRead read = plan_block_reads(segment.index, {}).at(0);
  ASSERT_TRUE(decode_block_read(read, segment.bytes, {}));
  for (const uint32_t record_bytes : {2000U, UINT32_MAX}) {
    read.record_bytes = read.blocks.at(0).record_bytes = record_bytes;
    EXPECT_FALSE(decode_block_read(read, segment.bytes, {}));
  }
}

TEST(Segment, DecodesAnOversizedRowGroupInBoundedWindows) {
  const std::string payload(32 * kKiB, 'p');
  for (const int run_count : {1, 7}) {
    std::string records;
    for (int index = 0; index < 2000; ++index)
      append_event_record(records,
                          {kStart, fmt::format("{:04}", index), "", std::to_string(index % run_count), payload});
    const EncodedSegment segment = encode_range(records, kStart, kEnd);
    const std::vector<BlockRead> reads = plan_block_reads(segment.index, {});
    ASSERT_TRUE(reads.at(0).is_oversized());
    WindowDecoder decoder(reads[0], {});
    std::string actual;
    size_t decoded_bytes = 0;
    for (std::optional position = StoryPosition(); position;) {
      decoder.start_window(*position);
      while (const BlockRead* part = decoder.get_next_part()) {
        decoded_bytes += part->record_bytes;
        ASSERT_TRUE(decoder.add_part(*read_byte_ranges(part->ranges, make_reader(segment.bytes))));
      }
      const RecordWindow window = decoder.take_window();
      ASSERT_LE(window.records.get_size_bytes(), WindowDecoder::kWindowBytes);
      actual += window.records.view_records();
      position = window.next_position;
    }
    EXPECT_TRUE(actual == records);
    EXPECT_LT(decoded_bytes, (run_count == 1 ? 3 : 5) * records.size());
  }
}

TEST(SegmentFile, DetectsDamageTruncationAndRenaming) {
  SegmentFileDraft draft;
  draft.add_segment(encode_range(generate_records(2), kStart, kEnd));
  draft.finish_content();
  assign_location(draft.table, kFile, {DiskId{1}, DiskId{2}});
  const std::string bytes = draft.content + encode_file_trailer(draft.table);
  EXPECT_TRUE(is_valid_file(bytes));
  EXPECT_FALSE(is_valid_file(bytes, SegmentFileId{1}));
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_FALSE(is_valid_file(damaged));
    EXPECT_FALSE(is_valid_file(bytes.substr(0, offset)));
  }
}

TEST(SegmentFile, ParsesOnlyItsOwnNames) {
  EXPECT_EQ(parse_segment_file_name(format_segment_file_name(kFile)), kFile);
  EXPECT_FALSE(parse_segment_file_name(format_segment_file_name(kFile) + ".tmp"));
  EXPECT_FALSE(parse_segment_file_name("abc.segments"));
}

// The run ids differ only in their first bytes, so the table compresses to less than kMaxRunTableBytes.
// Each run has one event, at its index in units of kRunTimeUnit plus `time_offset`.
std::string encode_runs(int first_index, int end_index, size_t name_bytes, int time_offset = 0) {
  std::deque<std::string> names;
  RunTable table;
  for (int index = first_index; index < end_index; ++index) {
    names.push_back(fmt::format("{:x<{}}", fmt::format("{:08}", index), name_bytes));
    const Timestamp start((index + time_offset) * kRunTimeUnit);
    table.spans.push_back({"kind", names.back(), start, start + kRunTimeUnit});
  }
  return encode_run_table(table);
}

TEST(RunTable, MergesEncodedTablesLikeDecodedOnes) {
  const std::vector tables{encode_runs(50, 200, 8, 7), encode_runs(0, 100, 8), encode_runs(0, 0, 8),
                           encode_runs(90, 300, 9), encode_runs(150, 400, 8, 3)};
  for (const EventFilter& filter : {EventFilter(), EventFilter{.run_ids = {"00000170", "absent", "00000060"}}}) {
    RunTable expected;
    for (const std::string& table : tables) expected.merge_table(*decode_run_table(table, filter));
    EXPECT_EQ(expected.spans.size(), filter.run_ids.empty() ? 610 : 2);
    EXPECT_EQ(*merge_run_tables(tables, filter), encode_run_table(expected));
  }
}

TEST(RunTable, AMergeGivesUpAtItsLimits) {
  const std::vector tables{encode_runs(0, 80'000, kMaxNameBytes), encode_runs(80'000, 160'000, kMaxNameBytes)};
  EXPECT_TRUE(merge_run_tables(tables)->empty());
  EXPECT_FALSE(merge_run_tables(tables, {.kinds = {"other"}})->empty());
  const size_t decoded_bytes = *measure_run_table(tables.front());
  EXPECT_EQ(*merge_run_tables(std::span(tables).first(1), {}, decoded_bytes), tables.front());
  EXPECT_TRUE(merge_run_tables(std::span(tables).first(1), {}, decoded_bytes - 1)->empty());
}

TEST(RunTable, AnOversizedOneIsIgnoredButNotDamaged) {
  const std::string table = encode_runs(0, 160'000, kMaxNameBytes);
  EXPECT_EQ(decode_run_table(table).error().code, ErrorCode::kOverloaded);
  const EncodedSegment segment = encode_range(generate_records(10), kStart, kEnd);
  EXPECT_EQ(plan_run_reads(segment.index, {}, table)->front().ranges.size(), 1);
}

TEST(FilterMatcher, AgreesWithALinearSearchInAnyOrder) {
  const EventFilter filter{.kinds = {"b", ""}, .run_ids = {"7", "3", "30", "3", "9"}};
  FilterMatcher matcher(filter);
  for (const int step : {1, 7, 99}) {
    for (int index = 0; index < 300; ++index) {
      const std::string run_id = std::to_string(index * step % 100);
      const char* kind = std::array{"", "a", "b"}[index % 3];
      EXPECT_EQ(matcher.matches_event(kind, run_id), matches_filter(filter, kind, run_id)) << kind << " " << run_id;
    }
  }
  EXPECT_TRUE(matcher.matches_any_run_id("31", "7"));
  EXPECT_FALSE(matcher.matches_any_run_id("31", "69"));
}

TEST(SealedRecord, DecodesNoRecordThatExpandsBeyondTheLimit) {
  const auto seal_empty_extents = [](size_t extent_count) {
    std::string content(1, Manifest::kFormatVersion);
    while (extent_count-- > 0) content.append("\x12\x00", 2);
    return seal_bytes(content);
  };
  EXPECT_EQ(unseal_record<Manifest>(seal_empty_extents(600'000))->extents.size(), 600'000);
  const Result<Manifest> manifest = unseal_record<Manifest>(seal_empty_extents(2'000'000));
  ASSERT_FALSE(manifest);
  EXPECT_EQ(manifest.error().code, ErrorCode::kDataLoss);
}

TEST(Segment, StoresNoRunTableThatItsReadersRefuse) {
  constexpr size_t kRunsPerSegment = 100'000;
  constexpr size_t kSegmentCount = 23;
  std::vector<EncodedSegment> segments;
  for (size_t segment_index = 0; segment_index < kSegmentCount; ++segment_index) {
    const Timestamp start = kStart + static_cast<int>(segment_index) * 1us;
    std::string records;
    for (size_t index = segment_index * kRunsPerSegment; index < (segment_index + 1) * kRunsPerSegment; ++index) {
      const std::string name = fmt::format("{:08}", index);
      append_event_record(records, {start, name, "", fmt::format("{:x<{}}", name, kMaxNameBytes), ""});
    }
    segments.push_back(encode_range(records, start, start + 1us));
  }
  const EncodedSegment joined = concatenate_segments(segments);
  EXPECT_EQ(joined.index.run_table.size_bytes, 0);
  EXPECT_TRUE(verify_segment(joined.bytes, kStory, make_extent(joined)));
}

TEST(Segment, WithAnOversizedRunTableOfAnEarlierReleaseIsIntact) {
  EncodedSegment segment = encode_range(generate_records(10), kStart, kEnd);
  const std::string table = seal_bytes(std::string(kMaxSealedContentBytes + 1, 'x'));
  segment.bytes.resize(segment.bytes.size() - segment.index_size_bytes);
  segment.index.run_table = {segment.bytes.size(), table.size()};
  const std::string sealed_index = seal_record(segment.index);
  segment.bytes += table + sealed_index;
  segment.index_size_bytes = sealed_index.size();
  EXPECT_TRUE(verify_segment(segment.bytes, kStory, make_extent(segment)));
}

}  // namespace
}  // namespace storylog
