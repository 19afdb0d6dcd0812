#include <gtest/gtest.h>

#include "keeper/ids/id_filter_set.h"
#include "simulator/simulator.h"

namespace storylog::keeper {
namespace {

TEST(IdFilterSetTest, MatchesEveryAddedKeyAtItsTime) {
  for (const IdKey key_count : {1, 16, 21, 5000}) {
    IdFilterSet filters;
    for (IdKey key = 0; key < key_count; ++key)
      filters.add_recent_key(key, Timestamp(Duration(key)), Timestamp(Duration(key + 1)));
    std::vector<const IdFileFilters::Part*> spilled_parts;
    for (IdKey key = 0; key < key_count; ++key) {
      const TimeHull times = filters.probe_key(key, spilled_parts);
      ASSERT_TRUE(times.start <= Timestamp(Duration(key)) && Timestamp(Duration(key)) < times.end) << key;
    }
  }
}

TEST(IdFilterCacheTest, ASpilledFilterIsLoadedAgainOnceItFitsInMemory) {
  constexpr size_t kKeyCount = 100;
  Simulator simulator;
  IdFilterCache cache(simulator.start_process("keeper"), "/filters", IdFilter::compute_size_bytes(kKeyCount));
  const auto insert_filter = [&](uint32_t part_index) {
    CachedFilterPointer result;
    cache.insert_filter({.part_index = part_index}, IdFilter(kKeyCount),
                        [&](CachedFilterPointer filter) { result = std::move(filter); });
    simulator.run_until([&] { return result != nullptr; });
    return result;
  };
  CachedFilterPointer resident = insert_filter(0);
  const CachedFilterPointer spilled = insert_filter(1);
  EXPECT_FALSE(spilled->resident);
  EXPECT_EQ(cache.find_filter({.part_index = 1}), spilled);

  resident.reset();
  cache.evict_unreferenced_filters();
  EXPECT_EQ(cache.find_filter({.part_index = 1}), nullptr);
  resident = insert_filter(1);
  EXPECT_TRUE(resident->resident);
  EXPECT_EQ(cache.find_filter({.part_index = 1}), resident);
}

}  // namespace
}  // namespace storylog::keeper
