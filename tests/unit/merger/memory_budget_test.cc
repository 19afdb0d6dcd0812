#include "merger/read/memory_budget.h"

#include <gtest/gtest.h>

#include "merger/summary/statistics_encoder.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

TEST(MemoryBudget, KeepsItsLastEighthForSmallReservations) {
  const MemoryBudget budget(64 * kMiB);
  {
    MemoryReservation large(budget);
    EXPECT_EQ(large.get_max_size_bytes(), 56 * kMiB);
    EXPECT_TRUE(large.try_grow(56 * kMiB));
    EXPECT_FALSE(large.try_grow(1));
    std::array small{MemoryReservation(budget), MemoryReservation(budget), MemoryReservation(budget)};
    EXPECT_FALSE(small[0].try_grow(4 * kMiB + 1));
    EXPECT_TRUE(small[0].try_grow(4 * kMiB));
    EXPECT_TRUE(small[1].try_grow(4 * kMiB));
    EXPECT_FALSE(small[2].try_grow(1));
    large.shrink_to(kMiB);
    EXPECT_EQ(budget.get_used_bytes(), 9 * kMiB);
  }
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

// Each event has its own run. Only the last has numbers, at 64 paths, which extends each column to all runs at once.
EncodedSegment encode_sparse_segment(int run_count) {
  std::string last_payload = R"({"0":1)";
  for (int index = 1; index < 64; ++index) last_payload += fmt::format(R"(,"{}":1)", index);
  last_payload += '}';
  std::string records;
  for (int index = 0; index < run_count; ++index) {
    append_event_record(records, {Timestamp(1ns * index), "id", "", fmt::format("{:08}", index),
                                  index + 1 < run_count ? std::string() : last_payload});
  }
  std::vector<EventView> events;
  for (const EventView event : EventRecords(records)) events.push_back(event);
  return encode_segment(StoryId{1}, Timestamp(), Timestamp(1s), events, {});
}

TEST(MemoryBudget, StatisticsThatDoNotFitNowAreAnErrorInsteadOfOmitted) {
  const std::array segments{encode_sparse_segment(1000)};
  const Extent pack{.record_bytes = 100 * kMiB};
  EXPECT_EQ(encode_pack_statistics(pack, segments, MemoryBudget(kMiB)).error().code, ErrorCode::kOverloaded);
  const MemoryBudget budget(64 * kMiB);
  EXPECT_FALSE(decode_statistics_index(pack, *encode_pack_statistics(pack, segments, budget))->is_omitted);
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

TEST(MemoryBudget, StatisticsThatCanNeverFitAreOmitted) {
  const std::array segments{encode_sparse_segment(100'000)};
  const Extent pack{.record_bytes = 100 * kMiB};
  EXPECT_EQ(*encode_pack_statistics(pack, segments, MemoryBudget(512 * kMiB)), encode_omitted_statistics(pack));
}

}  // namespace
}  // namespace storylog
