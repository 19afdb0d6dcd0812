#include "merger/catalog/catalog_rebuild.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

constexpr StoryId kStory{1};
const std::vector<DiskId> kHolders = {{1}, {2}};

Extent make_extent(int64_t start, int64_t end, uint64_t file, const std::vector<DiskId>& holders = {}) {
  return {make_timestamp(start), make_timestamp(end), make_timestamp(start), {file}, {}, 0, 0, holders};
}

class CatalogRebuildTest : public testing::Test {
 protected:
  Extent store_segment(const Extent& extent, size_t copy_count = 1) {
    for (size_t index = 0; index < copy_count; ++index)
      files_.add_file({.file = extent.file, .entries = {{kStory, extent}}});
    return extent;
  }

  CatalogRecord rebuild_record(const std::vector<Extent>& known, LogState logs = LogState::kMaybeTrimmed,
                               int64_t cutoff = 0) {
    const CatalogRecord record{.merged_through = known.empty() ? Timestamp() : known.back().end, .extents = known};
    return rebuild_catalog_record(kStory, record, files_, logs, make_timestamp(cutoff));
  }

  StoredFiles files_{.merger_disks = {{1}, {2}}};
};

TEST_F(CatalogRebuildTest, KeepsPublishedExtentsInPreferenceToEqualCopies) {
  store_segment(make_extent(0, 20, 3));
  const std::vector known = {store_segment(make_extent(0, 10, 1)), store_segment(make_extent(10, 20, 2, kHolders), 2)};
  EXPECT_EQ(rebuild_record(known).extents, known);
}

TEST_F(CatalogRebuildTest, FindsTheCopyThatJoinedADeletedSegmentWithLaterOnes) {
  const Extent copy = store_segment(make_extent(0, 30, 2));
  const CatalogRecord record = rebuild_record({make_extent(0, 10, 1, kHolders)});
  EXPECT_EQ(record.extents, std::vector{copy});
  EXPECT_EQ(record.merged_through, copy.end);
}

TEST_F(CatalogRebuildTest, PublishesNoObjectThatTheArchiveMayStillLoseIfItCanBeAvoided) {
  store_segment(make_extent(0, 10, 2));
  const Extent with_upload_copy = store_segment(make_extent(0, 10, 3), 2);
  store_segment(make_extent(10, 20, 4));
  EXPECT_EQ(rebuild_record({make_extent(0, 10, 1, kHolders)}, LogState::kUntrimmed).extents,
            std::vector{with_upload_copy});
}

TEST_F(CatalogRebuildTest, LeavesARangeToTheKeepersIfItsObjectHasOneUploadCopy) {
  const Extent with_two_upload_copies = store_segment(make_extent(0, 10, 1), 3);
  store_segment(make_extent(10, 20, 2), 2);
  EXPECT_EQ(rebuild_record({}, LogState::kUntrimmed).extents, std::vector{with_two_upload_copies});
}

TEST_F(CatalogRebuildTest, KeepsIntactExtentsInPreferenceToALongerSegmentWithOneCopy) {
  const std::vector known = {store_segment(make_extent(0, 10, 1)), store_segment(make_extent(10, 20, 2))};
  store_segment(make_extent(10, 30, 3));
  EXPECT_EQ(rebuild_record(known, LogState::kUntrimmed).extents, known);
}

// The mirror may lack a compaction, because keepers do not wait for one.
TEST_F(CatalogRebuildTest, ReplacesACompactedFileByItsCopyInPreferenceToALongerUpload) {
  const Extent compacted = store_segment(make_extent(0, 20, 2, kHolders), 2);
  store_segment(make_extent(0, 30, 3));
  EXPECT_EQ(rebuild_record({make_extent(0, 20, 1, kHolders)}, LogState::kUntrimmed).extents, std::vector{compacted});
}

TEST_F(CatalogRebuildTest, EndsAChainOfReplacementsWithTwoCopies) {
  const std::vector expected = {store_segment(make_extent(0, 10, 2, kHolders), 2),
                                store_segment(make_extent(10, 20, 3, kHolders), 2)};
  store_segment(make_extent(10, 30, 4, kHolders));
  store_segment(make_extent(30, 40, 5, kHolders), 2);
  EXPECT_EQ(rebuild_record({make_extent(0, 20, 1, kHolders)}, LogState::kUntrimmed).extents, expected);
}

TEST_F(CatalogRebuildTest, AvoidsAnUnpublishedSegmentThatNothingContinues) {
  store_segment(make_extent(0, 15, 1));
  const std::vector expected = {store_segment(make_extent(0, 10, 2)), store_segment(make_extent(10, 20, 3))};
  EXPECT_EQ(rebuild_record({}).extents, expected);
}

TEST_F(CatalogRebuildTest, PassesAGapOnlyIfTheLogsAreLost) {
  const Extent first = store_segment(make_extent(0, 10, 1));
  const Extent last = store_segment(make_extent(20, 30, 2));
  EXPECT_EQ(rebuild_record({}).extents, std::vector{first});
  EXPECT_EQ(rebuild_record({}, LogState::kLost).extents,
            (std::vector{first, make_lost_extent(first.end, last.start), last}));
}

TEST_F(CatalogRebuildTest, LeavesARangeToTheKeepersIfItsFileWasNotWrittenToBothHolders) {
  const Extent extent = store_segment(make_extent(0, 10, 1, kHolders));
  EXPECT_EQ(rebuild_record({}).merged_through, Timestamp());
  files_.merger_disks.erase(DiskId{2});
  EXPECT_EQ(rebuild_record({}).extents, std::vector{extent});
}

TEST_F(CatalogRebuildTest, MarksAPublishedRangeWithoutFilesAsLostUnlessRetentionExplainsIt) {
  const std::vector known = {make_extent(0, 10, 1, kHolders), make_extent(10, 20, 2, kHolders)};
  const CatalogRecord record = rebuild_record(known, LogState::kLost, 15);
  EXPECT_EQ(record.expired_through, known[0].end);
  EXPECT_EQ(record.extents, std::vector{make_lost_extent(known[1].start, known[1].end)});
  EXPECT_EQ(record.merged_through, known[1].end);
  EXPECT_EQ(record.lost_through, known[1].end);
}

TEST_F(CatalogRebuildTest, KeepsAMissingMergedFileWhileTheKeepersKnowOfNoLoss) {
  const std::vector known = {make_extent(0, 10, 1, kHolders), make_extent(10, 20, 2, kHolders)};
  const CatalogRecord record = rebuild_record(known, LogState::kUntrimmed, 15);
  EXPECT_EQ(record.expired_through, known[0].end);
  EXPECT_EQ(record.extents, std::vector{known[1]});
  EXPECT_EQ(record.merged_through, known[1].end);
}

TEST_F(CatalogRebuildTest, NeverExpiresAnEmptyTail) {
  files_.empty_tails[kStory] = {kStory, Timestamp(), make_timestamp(10)};
  EXPECT_EQ(rebuild_record({}, LogState::kLost, 1000).expired_through, Timestamp());
}

TEST_F(CatalogRebuildTest, NeverExpiresASegmentThatExists) {
  const std::vector known = {store_segment(make_extent(0, 10, 1))};
  EXPECT_EQ(rebuild_record(known, LogState::kUntrimmed, 1000).extents, known);
}

TEST_F(CatalogRebuildTest, RevivesNeitherExpiredNorLostRanges) {
  store_segment(make_extent(0, 10, 1));
  store_segment(make_extent(10, 20, 2));
  const Extent lost = make_lost_extent(make_timestamp(10), make_timestamp(20));
  const CatalogRecord known{.expired_through = lost.start, .merged_through = lost.end, .extents = {lost}};
  const CatalogRecord record = rebuild_catalog_record(kStory, known, files_, LogState::kLost, Timestamp());
  EXPECT_EQ(record.expired_through, known.expired_through);
  EXPECT_EQ(record.extents, known.extents);
}

}  // namespace
}  // namespace storylog
