#include "coordinator/quotas/rate_division.h"

#include <gmock/gmock.h>

#include <cmath>

namespace storylog {
namespace {

using testing::ElementsAre;

TEST(RateDivisionTest, MeetsSmallDemandsFirst) {
  EXPECT_THAT(divide_rate(100, {HUGE_VAL, 10, 0, 60}), ElementsAre(45, 10, 0, 45));
}

TEST(RateDivisionTest, SpreadsTheUnusedRate) { EXPECT_THAT(divide_rate(100, {70, 0, 0}), ElementsAre(80, 10, 10)); }

}  // namespace
}  // namespace storylog
