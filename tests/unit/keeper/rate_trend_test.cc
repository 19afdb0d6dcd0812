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

TEST(RateTrendTest, GrowthSurvivesNoisySamplesAndEndsWithTheRamp) {
  RateTrend trend;
  for (const double rate : {1000, 2000, 3000, 4000, 5000, 6000}) trend.add_sample(rate);
  for (const double rate : {7600, 7400, 9600, 9400, 11'600, 11'400}) {
    trend.add_sample(rate);
    EXPECT_NEAR(trend.compute_growth(100ms), 10'000, 4500);
  }
  for (int count = 0; count < 5; ++count) trend.add_sample(12'000);
  EXPECT_EQ(trend.compute_growth(100ms), 0);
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
