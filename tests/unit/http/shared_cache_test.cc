#include "http/shared_cache.h"

#include <gtest/gtest.h>

namespace storylog::http {
namespace {

TEST(SharedCacheTest, EvictsLeastRecentlyUsedObjectThatIsNotInUse) {
  SharedCache<int> cache(3);
  const std::shared_ptr<int> used_object = cache.add_object("used", std::make_shared<int>());
  cache.add_object("recent", std::make_shared<int>());
  cache.add_object("old", std::make_shared<int>());
  cache.find_object("recent");

  cache.add_object("new", std::make_shared<int>());

  EXPECT_FALSE(cache.find_object("old"));
  EXPECT_TRUE(cache.find_object("recent"));
  EXPECT_EQ(cache.find_object("used"), used_object);
}

}  // namespace
}  // namespace storylog::http
