#include "keeper/tick_selector.h"

#include <gtest/gtest.h>

namespace storylog::keeper {
namespace {

class TickSelectorTest : public testing::Test {
 protected:
  Duration apply_load(size_t events_per_second, double utilization, Duration duration = 3s) {
    for (Duration time = 0s; time < duration; time += 100ms) {
      selector_.count_events(events_per_second / 10);
      for (size_t count = 0; count < 5; ++count) selector_.count_commit(commit_latency_);
      selector_.update_tick(100ms, utilization);
    }
    return selector_.get_tick();
  }

  Duration commit_latency_ = 2ms;
  TickSelector selector_{TickThresholds()};
};

TEST_F(TickSelectorTest, EventRateStartsAndEndsTheShortTick) {
  EXPECT_EQ(apply_load(400, 0.1), 0ms);
  EXPECT_EQ(apply_load(600, 0.1), kShortTick);
  EXPECT_EQ(apply_load(400, 0.1), kShortTick);
  EXPECT_EQ(apply_load(200, 0.1), 0ms);
}

TEST_F(TickSelectorTest, LongTickOutlastsTheDropInLoadThatItCauses) {
  EXPECT_EQ(apply_load(4000, 0.4), kShortTick);
  EXPECT_EQ(apply_load(15000, 0.6, 500ms), kLongTick);
  EXPECT_EQ(apply_load(15000, 0.35), kLongTick);
  EXPECT_EQ(apply_load(4000, 0.2), kShortTick);
}

TEST_F(TickSelectorTest, OverloadNeedsABusyMachineAndSlowCommitsAndEndsLate) {
  EXPECT_EQ(apply_load(15000, 0.9), kLongTick);
  apply_load(15000, 0.4);
  commit_latency_ = 25ms;
  EXPECT_EQ(apply_load(15000, 0.4), kLongTick);
  EXPECT_EQ(apply_load(15000, 0.85, 500ms), kOverloadTick);
  commit_latency_ = 14ms;
  EXPECT_EQ(apply_load(15000, 0.6, 10s), kOverloadTick);
  commit_latency_ = 10ms;
  EXPECT_EQ(apply_load(15000, 0.6, 2s), kOverloadTick);
  EXPECT_EQ(apply_load(15000, 0.6, 2s), kLongTick);
}

TEST_F(TickSelectorTest, PeriodicStallsAreNoOverload) {
  for (int round = 0; round < 10; ++round) {
    commit_latency_ = 7ms;
    apply_load(15000, 0.7, 1700ms);
    commit_latency_ = 100ms;
    EXPECT_EQ(apply_load(15000, 1, 300ms), kLongTick);
  }
  EXPECT_EQ(apply_load(15000, 1, 1s), kOverloadTick);
}

TEST_F(TickSelectorTest, IgnoresOneBusyInterval) {
  apply_load(4000, 0.3);
  EXPECT_EQ(apply_load(4000, 1, 100ms), kShortTick);
}

}  // namespace
}  // namespace storylog::keeper
