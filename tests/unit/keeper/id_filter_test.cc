#include <gtest/gtest.h>

#include "keeper/ids/id_filter_set.h"

namespace storylog::keeper {
namespace {

IdKey make_key(int64_t time) { return compute_hash64(view_bytes(time)); }

void add_keys(IdFilterSet& filters, int64_t start, int64_t end) {
  for (int64_t time = start; time < end; ++time)
    filters.add_key(make_key(time), make_timestamp(time), make_timestamp(time + 1));
}

void expect_matches(IdFilterSet& filters, int64_t start, int64_t end) {
  for (int64_t time = start; time < end; ++time) {
    const BoundingInterval times = filters.probe_key(make_key(time));
    ASSERT_TRUE(times.start <= make_timestamp(time) && make_timestamp(time) < times.end) << time;
  }
}

TEST(IdFilterSetTest, MatchesEveryAddedKeyAtItsTime) {
  for (const int64_t key_count : {1, 16, 21, 5000}) {
    IdFilterSet filters(kMiB);
    add_keys(filters, 0, key_count);
    expect_matches(filters, 0, key_count);
    filters.drop_filters();
    EXPECT_EQ(filters.get_size_bytes(), 0);
    expect_matches(filters, 0, key_count);
  }
}

TEST(IdFilterSetTest, GrowsWithFewFalsePositives) {
  constexpr int64_t kKeyCount = 3'000'000;
  IdFilterSet filters(64 * kMiB);
  add_keys(filters, 0, kKeyCount);
  expect_matches(filters, 0, kKeyCount);
  EXPECT_LT(filters.get_size_bytes(), 10 * kKeyCount);
  int match_count = 0;
  for (int64_t time = -1'000'000; time < 0; ++time) match_count += filters.probe_key(make_key(time)).is_empty() ? 0 : 1;
  EXPECT_LT(match_count, 300);
}

TEST(IdFilterSetTest, AllocatesLargeFiltersGradually) {
  constexpr int64_t kKeysPerLogEntry = 16'000;
  constexpr size_t kPartBytes = kBlocksPerFilterPart * sizeof(IdFilterBlock);
  IdFilterSet filters(64 * kMiB);
  size_t previous_bytes = 0;
  for (int64_t start = 0; previous_bytes < 16 * kMiB; start += kKeysPerLogEntry) {
    add_keys(filters, start, start + kKeysPerLogEntry);
    size_t allocated_bytes = filters.get_size_bytes();
    if (const IdFilter* filter = filters.get_next_filter())
      allocated_bytes -= filter->get_size_bytes() - filter->get_part_count() * kPartBytes;
    ASSERT_LE(allocated_bytes - std::exchange(previous_bytes, allocated_bytes), kMiB) << "start=" << start;
  }
}

TEST(IdFilterSetTest, MatchesEveryKeyUntilTheLastPartIsLoaded) {
  IdFilterSet filters(kMiB);
  filters.skip_through(make_timestamp(100));
  add_keys(filters, 100, 200);
  filters.add_loaded_part(kBlocksPerFilterPart + 1, IdFilterPart(kBlocksPerFilterPart));
  expect_matches(filters, 0, 200);
  filters.add_loaded_part(kBlocksPerFilterPart + 1, IdFilterPart(1));
  EXPECT_TRUE(filters.probe_key(make_key(1)).is_empty());
  expect_matches(filters, 100, 200);
  filters.skip_through(make_timestamp(150));
  expect_matches(filters, 0, 200);
}

TEST(IdFilterSetTest, FreesExpiredFilters) {
  IdFilterSet filters(kKiB);
  add_keys(filters, 0, 10'000);
  filters.drop_expired_filters(make_timestamp(9900));
  EXPECT_LT(filters.get_size_bytes(), 3 * kKiB);
  expect_matches(filters, 9900, 10'000);
}

}  // namespace
}  // namespace storylog::keeper
