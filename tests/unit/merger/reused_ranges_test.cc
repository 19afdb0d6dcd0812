#include "merger/files/reused_ranges.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr DiskId kHolder{1};

class ReusedRanges : public testing::Test {
 protected:
  // Stores each segment in a file of its own.
  ReusedRanges() {
    EXPECT_TRUE(directory_.recover_files());
    for (int64_t index = 1; index <= 3; ++index) {
      const std::string text = fmt::format("text of segment {}", index);
      const EventView event{make_timestamp(index), "id", "kind", "run", text};
      segments_.push_back(encode_segment(StoryId{1}, event.timestamp, event.timestamp + 1ns, {&event, 1}, text));
      SegmentFileDraft draft{.content = std::string(index, '-')};
      draft.add_segment(segments_.back());
      draft.finish_content();
      assign_location(draft.table, SegmentFileId{static_cast<uint64_t>(index)}, {kHolder});
      EXPECT_TRUE(directory_.write_part({draft.table.file}, 0, draft.content + encode_file_trailer(draft.table)));
      EXPECT_TRUE(directory_.commit_file({draft.table.file}));
      sources_.push_back(draft.table.entries.front());
    }
  }

  Simulator simulator_;
  SegmentDirectory directory_{simulator_.start_process("merger").get_file_system(), "/segments"};
  std::vector<EncodedSegment> segments_;
  std::vector<SegmentFileEntry> sources_;
};

TEST_F(ReusedRanges, PartsOfAnySizeCarryOnlyTheNewBytes) {
  const std::string prefix = "earlier segment";
  const EncodedSegment joined = concatenate_segments(segments_);
  const std::string content = prefix + joined.bytes;
  ReusedRangesByHolder ranges;
  add_reused_ranges(ranges, prefix.size(), joined.index, segments_, sources_);
  for (const size_t part_bytes : {1, 7, 64, 1'000'000}) {
    std::string sent_bytes;
    for (size_t offset = 0; offset < content.size(); offset += part_bytes) {
      const std::string part = content.substr(offset, part_bytes);
      const WriteFilePartRequest request{
          .offset = offset, .reused_ranges = clip_reused_ranges(ranges.at(kHolder), {offset, part.size()})};
      const std::string attachment = omit_reused_ranges(request, part);
      ASSERT_EQ(*assemble_file_part(request, attachment, directory_), part);
      sent_bytes += attachment;
    }
    EXPECT_EQ(sent_bytes, prefix + content.substr(content.size() - joined.index_size_bytes));
  }
}

TEST_F(ReusedRanges, RefusesRangesOutsideThePartOrTheSource) {
  const auto get_error_code = [this](std::vector<ReusedRange> ranges) {
    return assemble_file_part({.offset = 10, .reused_ranges = std::move(ranges)}, "new", directory_).error().code;
  };
  const SegmentFileId file{1};
  EXPECT_EQ(get_error_code({{9, file, {0, 2}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({{14, file, {0, 2}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({{10, file, {0, 2}}, {11, file, {0, 2}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({{11, file, {0, UINT64_MAX}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({{10, file, {0, kMiB}}}), ErrorCode::kDataLoss);
  EXPECT_EQ(get_error_code({{10, SegmentFileId{4}, {0, 2}}}), ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace storylog
