#include "merger/catalog/catalog_edits.h"

#include <gtest/gtest.h>

#include "unit/merger/extents.h"

namespace storylog {
namespace {

constexpr StoryId kStory{1};

// Has the extents [0, 10), [10, 20) and [20, 30) in files 1, 2 and 3.
CatalogRecord make_record() {
  return {.merged_through = make_timestamp(30),
          .extents = {make_merged_extent(0, 10, 1), make_merged_extent(10, 20, 2), make_merged_extent(20, 30, 3)}};
}

SegmentState get_state(const CatalogRecord& record, const SegmentFileEntry& entry) {
  return classify_segment(entry, record, record.extents);
}

TEST(CatalogEdits, PublishesOnlyAtTheWatermark) {
  CatalogRecord record = make_record();
  EXPECT_FALSE(append_extent(record, make_merged_extent(31, 40, 4)));
  EXPECT_FALSE(append_extent(record, make_merged_extent(29, 40, 4)));
  EXPECT_TRUE(append_extent(record, make_merged_extent(30, 40, 4)));
  EXPECT_FALSE(append_extent(record, make_merged_extent(30, 40, 4)));
  EXPECT_EQ(record.merged_through, make_timestamp(40));
}

TEST(CatalogEdits, UnlistedSegmentIsObsoleteOnlyOnceItsRangeIsPublished) {
  CatalogRecord record = make_record();
  const SegmentFileEntry entry{kStory, make_merged_extent(30, 40, 4)};
  EXPECT_EQ(get_state({}, entry), SegmentState::kPending);
  EXPECT_EQ(get_state(record, entry), SegmentState::kPending);
  ASSERT_TRUE(append_extent(record, make_merged_extent(30, 31, 5)));
  EXPECT_EQ(get_state(record, entry), SegmentState::kObsolete);
}

TEST(CatalogEdits, OnlyOneOfTwoRacingCopiesIsPublished) {
  CatalogRecord record = make_record();
  const SegmentFileEntry winner{kStory, make_merged_extent(0, 20, 8), SegmentFileId{1}};
  const SegmentFileEntry loser{kStory, make_archived_extent(0, 20, 9), SegmentFileId{1}};
  EXPECT_EQ(get_state(record, loser), SegmentState::kPending);
  EXPECT_TRUE(replace_with_copy(record, winner));
  EXPECT_FALSE(replace_with_copy(record, winner));
  EXPECT_FALSE(replace_with_copy(record, loser));
  EXPECT_EQ(get_state(record, winner), SegmentState::kLive);
  EXPECT_EQ(get_state(record, loser), SegmentState::kObsolete);
  EXPECT_EQ(get_state(record, {kStory, make_merged_extent(10, 20, 2)}), SegmentState::kObsolete);
}

TEST(CatalogEdits, ArchiveWatermarkHasNoGap) {
  CatalogRecord record = make_record();
  ASSERT_TRUE(replace_with_copy(record, {kStory, make_archived_extent(10, 20, 8), SegmentFileId{2}}));
  EXPECT_EQ(get_archived_through(record), make_timestamp(0));
  ASSERT_TRUE(replace_with_copy(record, {kStory, make_archived_extent(0, 10, 9), SegmentFileId{1}}));
  EXPECT_EQ(get_archived_through(record), make_timestamp(20));
}

TEST(CatalogEdits, ExpiryKeepsPartlyRetainedSegmentsAndUnpublishedRanges) {
  CatalogRecord record = make_record();
  ASSERT_TRUE(expire_extents(record, make_timestamp(19)));
  EXPECT_EQ(get_state(record, {kStory, make_merged_extent(0, 10, 1)}), SegmentState::kObsolete);
  EXPECT_EQ(get_state(record, {kStory, make_merged_extent(10, 20, 2)}), SegmentState::kLive);
  ASSERT_TRUE(expire_extents(record, make_timestamp(99)));
  EXPECT_TRUE(append_extent(record, make_merged_extent(30, 40, 4)));
}

TEST(CatalogEdits, DeletedStoryAcceptsNoSegment) {
  CatalogRecord record = make_record();
  ASSERT_TRUE(expire_extents(record, Timestamp::max()));
  EXPECT_FALSE(append_extent(record, make_merged_extent(30, 40, 4)));
  EXPECT_EQ(get_state(record, {kStory, make_merged_extent(30, 40, 4)}), SegmentState::kObsolete);
}

TEST(CatalogEditsDeathTest, CheckRejectsAGapAndALowerWatermark) {
  const CatalogRecord previous = make_record();
  CatalogRecord record = previous;
  record.extents.erase(record.extents.begin() + 1);
  EXPECT_DEATH(check_catalog_edit(previous, record), "do not cover");
  check_catalog_edit(record, record);  // A stored gap is damage, not a bug.

  record = previous;
  record.extents.pop_back();
  record.merged_through = record.extents.back().end;
  EXPECT_DEATH(check_catalog_edit(previous, record), "merged_through");
}

}  // namespace
}  // namespace storylog
