#include "keeper/append/rate_trend.h"

#include <gtest/gtest.h>

namespace storylog::keeper {
namespace {

TEST(RateTrendTest, ReportsTheGrowthOfARampAsSoonAsItsRate) {
  RateTrend trend;
  for (const double rate : {1000, 2000, 3000}) trend.add_sample(rate);
  EXPECT_EQ(trend.compute_rate(), 0);
  trend.add_sample(4000);
  EXPECT_EQ(trend.compute_rate(), 1000);
  EXPECT_DOUBLE_EQ(trend.compute_growth(100ms), 10'000);
}

TEST(RateTrendTest, StepAndBurstAfterAStallAreNotGrowth) {
  RateTrend trend;
  for (const double rate : {500, 1000, 1000, 1000, 1000, 1000, 0, 0, 3000, 1000, 1000, 1000}) {
    trend.add_sample(rate);
    EXPECT_LE(trend.compute_rate(), 1000);
    EXPECT_EQ(trend.compute_growth(100ms), 0);
  }
  EXPECT_EQ(trend.compute_rate(), 1000);
}

}  // namespace
}  // namespace storylog::keeper
