#include "merger/merge/story_plan.h"

#include <gtest/gtest.h>

#include "merger/catalog/catalog_edits.h"
#include "unit/merger/extents.h"

namespace storylog {
namespace {

// Has one shard with `size_bytes` in [100, 400).
StoryPlan make_plan(uint64_t size_bytes, Timestamp closed_through = make_timestamp(500)) {
  StoryPlan plan;
  plan.update_shard({.shard = {ShardId{1}, PartitionId{2}},
                     .closed_through = closed_through,
                     .highest_timestamp = make_timestamp(399),
                     .oldest_timestamp = make_timestamp(100),
                     .size_bytes = size_bytes},
                    {});
  return plan;
}

// Returns the ends of the pending ranges. The first has BuildId 1.
std::vector<int64_t> start_all_pending_ranges(StoryPlan& plan) {
  std::vector<int64_t> ends;
  while (const std::optional<PendingRangeProposal> proposal = plan.propose_pending_range()) {
    ends.push_back(get_nanoseconds(proposal->end));
    plan.start_pending_range(*proposal, BuildId{ends.size()});
  }
  return ends;
}

TEST(StoryPlan, StopsAtTheClosedTimestamp) {
  StoryPlan plan = make_plan(kKiB, make_timestamp(300));
  EXPECT_EQ(start_all_pending_ranges(plan), std::vector<int64_t>{300});
}

TEST(StoryPlan, PublishesParallelPendingRangesInOrderAndRefillsGaps) {
  StoryPlan plan = make_plan(3 * kTargetBuildBytes + kKiB);
  EXPECT_EQ(start_all_pending_ranges(plan), (std::vector<int64_t>{200, 300, 400}));
  plan.finish_pending_range(make_timestamp(200), BuildId{2}, make_merged_extent(200, 300, 2), {});
  EXPECT_TRUE(plan.list_publishable_extents().empty());

  plan.finish_pending_range(make_timestamp(0), BuildId{1}, make_merged_extent(0, 150, 1), {});
  EXPECT_EQ(plan.list_publishable_extents().size(), 1);
  EXPECT_EQ(start_all_pending_ranges(plan), std::vector<int64_t>{200});
  plan.finish_pending_range(make_timestamp(150), BuildId{1}, make_merged_extent(150, 200, 3), {});
  EXPECT_EQ(plan.list_publishable_extents().size(), 3);
}

TEST(StoryPlan, KeepsARangeBehindAnotherBuildOnlyWhileItsCopiesAreConfirmed) {
  StoryPlan plan = make_plan(3 * kTargetBuildBytes + kKiB);
  start_all_pending_ranges(plan);
  const Extent extent = make_merged_extent(200, 300, 2);
  plan.finish_pending_range(make_timestamp(200), BuildId{2}, extent, {});
  EXPECT_EQ(plan.list_extents_to_confirm(MonotonicTime(20s)), std::vector{extent});
  plan.confirm_copies({extent.file}, MonotonicTime(20s));
  EXPECT_FALSE(plan.remove_stale_state(MonotonicTime(45s)));
  EXPECT_TRUE(plan.remove_stale_state(MonotonicTime(55s)));
}

TEST(StoryPlan, ConfirmsNoRangeThatOnlyWaitsForEtcd) {
  StoryPlan plan = make_plan(kKiB);
  start_all_pending_ranges(plan);
  plan.finish_pending_range(make_timestamp(0), BuildId{1}, make_merged_extent(0, 400, 1), {});
  EXPECT_TRUE(plan.list_extents_to_confirm(MonotonicTime(20s)).empty());
}

TEST(StoryPlan, LimitsAPublicationToOneTransaction) {
  StoryPlan plan;
  constexpr int64_t kExtentCount = kMaxEditedExtentCount + 1;
  for (int64_t start = 0; start < kExtentCount; ++start) {
    plan.start_pending_range({make_timestamp(start), make_timestamp(start + 1)}, BuildId{1});
    plan.finish_pending_range(make_timestamp(start), BuildId{1}, make_merged_extent(start, start + 1, 1), {});
  }
  ASSERT_EQ(plan.list_publishable_extents().size(), kMaxEditedExtentCount);
  plan.advance_watermark(plan.list_publishable_extents().back().end);
  EXPECT_EQ(plan.list_publishable_extents().size(), 1);
}

TEST(StoryPlan, DropsAPendingRangeThatAnotherOwnerOvertook) {
  StoryPlan plan = make_plan(kKiB);
  start_all_pending_ranges(plan);
  plan.advance_watermark(make_timestamp(250));
  plan.finish_pending_range(make_timestamp(0), BuildId{1}, make_merged_extent(0, 400, 1), {});
  EXPECT_TRUE(plan.list_publishable_extents().empty());
  EXPECT_EQ(plan.propose_pending_range()->start, make_timestamp(250));
}

TEST(StoryPlan, TrimsOnlyAfterPublication) {
  StoryPlan plan = make_plan(kKiB);
  start_all_pending_ranges(plan);
  plan.finish_pending_range(make_timestamp(0), BuildId{1}, make_merged_extent(0, 400, 1), {});
  EXPECT_TRUE(plan.take_partitions_to_trim().empty());
  plan.advance_watermark(make_timestamp(400));
  EXPECT_EQ(plan.take_partitions_to_trim(), std::set{PartitionId{2}});
  EXPECT_FALSE(plan.has_shards());
}

TEST(MergeDelay, GrowsWithTheStoryCountUntilTheLogIsLarge) {
  const auto compute_delay = [](size_t shard_count, uint64_t bytes_per_second) {
    const ShardDescription shard{.closed_through = Timestamp(1s), .size_bytes = bytes_per_second / shard_count};
    return compute_merge_delay(std::vector(shard_count, shard), 600, 5s);
  };
  EXPECT_EQ(compute_delay(2, kKiB), 0s);
  EXPECT_EQ(compute_delay(16, kKiB), 27s);
  EXPECT_EQ(compute_delay(1000, kKiB), 1min);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(compute_delay(16, 8 * kMiB)), 3s);
  EXPECT_EQ(compute_delay(16, 100 * kMiB), 0s);
}

}  // namespace
}  // namespace storylog
