#include "client/read/plan/chronicle_cache.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

TEST(ChronicleCacheTest, SessionsShareTheCapacityButNoEntries) {
  const auto store = std::make_shared<ChronicleCache::Store>(/*capacity=*/150);
  ChronicleCache first(store, 1);
  ChronicleCache second(store, 2);
  const StoryId registry{};
  for (ChronicleCache* cache : {&first, &second}) {
    EXPECT_TRUE(cache->get_chronicle(registry)->entries.empty());
    cache->get_chronicle(registry)->entries.resize(100);
    cache->update_size(registry);
  }
  EXPECT_EQ(second.get_chronicle(registry)->entries.size(), 100);
  EXPECT_TRUE(first.get_chronicle(registry)->entries.empty());
}

}  // namespace
}  // namespace storylog
