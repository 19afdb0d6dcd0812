#include "merger/catalog/catalog.h"

#include <gtest/gtest.h>

#include "merger/catalog/catalog_edits.h"
#include "simulator/simulator.h"
#include "unit/merger/extents.h"

namespace storylog {
namespace {

class CatalogTest : public testing::Test {
 protected:
  // Publishes `extent` in the stories 1 to `story_count`.
  CatalogRecords publish_extent(Catalog& catalog, uint64_t story_count, const Extent& extent) {
    std::set<StoryId> stories;
    while (stories.size() < story_count) stories.insert(StoryId{stories.size() + 1});
    std::optional<CatalogRecords> result;
    catalog.update_records(
        stories, [extent](StoryId, CatalogRecord& record) { return append_extent(record, extent); },
        [&](const CatalogRecords& records) { result = records; });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  Simulator simulator_;
  Catalog first_{simulator_.start_process("first").get_metadata()};
  Catalog second_{simulator_.start_process("second").get_metadata()};
};

TEST_F(CatalogTest, PublishesAThousandStoriesInEightTransactions) {
  const Revision initial_revision = simulator_.get_metadata().get_revision();
  EXPECT_EQ(publish_extent(first_, 1000, make_merged_extent(0, 10, 1)).size(), 1000);
  EXPECT_EQ(simulator_.get_metadata().get_revision().value - initial_revision.value, 8);
}

TEST_F(CatalogTest, StaleCacheNeitherOverwritesNorSuppressesAnUpdate) {
  publish_extent(first_, 1, make_merged_extent(0, 10, 1));
  publish_extent(second_, 1, make_merged_extent(10, 20, 2));
  EXPECT_EQ(publish_extent(first_, 1, make_merged_extent(10, 25, 3)).at(StoryId{1})->extents.back().file.value, 2);
  publish_extent(second_, 1, make_merged_extent(20, 30, 4));
  EXPECT_EQ(publish_extent(first_, 1, make_merged_extent(30, 40, 5)).at(StoryId{1})->extents.size(), 4);
}

TEST_F(CatalogTest, RecognizesACommitThatReportedFailure) {
  simulator_.get_metadata().get_faults().lost_reply_probability = 1;
  const Extent extent = make_merged_extent(0, 10, 1);
  EXPECT_EQ(publish_extent(first_, 1, extent).at(StoryId{1})->extents, std::vector{extent});
}

TEST_F(CatalogTest, OmitsStoriesWhileTheStoreIsUnavailable) {
  simulator_.get_metadata().get_faults().is_stalled = true;
  EXPECT_TRUE(publish_extent(first_, 1000, make_merged_extent(0, 10, 1)).empty());
}

}  // namespace
}  // namespace storylog
