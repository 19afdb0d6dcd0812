#include "merger/files/rollup.h"

#include <gtest/gtest.h>

#include "core/event_record.h"
#include "merger/files/pack_key.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

Extent make_manifest(uint64_t record_bytes) {
  return {.end = make_timestamp(100),
          .file = SegmentFileId{7},
          .level = 1,
          .record_bytes = record_bytes,
          .pack_story = StoryId{5},
          .pack_generation = kPermanentGeneration};
}

std::string encode_records(const std::vector<EventView>& events) {
  std::string records;
  for (const EventView& event : events) append_event_record(records, event);
  return records;
}

TEST(Rollup, HasTheLastEventOfEachKindAndRunInStoryOrder) {
  const EventView replaced{make_timestamp(1), "1", "step", "a", "old"};
  const EventView other_run{make_timestamp(2), "2", "step", "b"};
  const EventView other_kind{make_timestamp(3), "3", "crash", "a"};
  const EventView last{make_timestamp(4), "4", "step", "a", "new"};
  RollupEncoder encoder;
  encoder.add_records(encode_records({replaced, other_run}));
  encoder.add_records(encode_records({other_kind, last}));
  const Extent manifest = make_manifest(kMiB);
  const std::string object = encoder.encode_object(manifest);
  const Extent rollup = decode_rollup_header(manifest, object)->value();
  EXPECT_TRUE(is_rollup(rollup) && !is_rollup(manifest));
  const EncodedSegment segment = *verify_segment(std::string(get_section(object, rollup.bytes)), StoryId{5}, rollup);
  const BlockRead read = plan_block_reads(segment.index, {}).at(0);
  EXPECT_EQ(*decode_block_read(read, get_section(segment.bytes, read.ranges.at(0)), {}),
            encode_records({other_run, other_kind, last}));
}

TEST(Rollup, IsOmittedIfItHasOverHalfOfTheRange) {
  const std::string records = encode_records({{make_timestamp(1), "1"}});
  RollupEncoder encoder;
  encoder.add_records(records);
  const Extent manifest = make_manifest(2 * records.size() - 2);
  EXPECT_FALSE(decode_rollup_header(manifest, encoder.encode_object(manifest))->has_value());
}

TEST(Rollup, RejectsAShortHeaderAndThatOfAnotherManifest) {
  Extent manifest = make_manifest(0);
  const std::string object = RollupEncoder().encode_object(manifest);
  EXPECT_FALSE(decode_rollup_header(manifest, std::string_view(object).substr(1)));
  ++manifest.file.value;
  EXPECT_FALSE(decode_rollup_header(manifest, object));
}

}  // namespace
}  // namespace storylog
