#include "keeper/tick_selector.h"

#include <gtest/gtest.h>

namespace storylog::keeper {
namespace {

class TickSelectorTest : public testing::Test {
 protected:
  Duration apply_load(size_t events_per_second, double utilization, Duration duration = 3s) {
    for (Duration time = 0s; time < duration; time += 100ms) {
      for (size_t count = 0; count < events_per_second / 10; count += events_per_request_)
        selector_.count_request(events_per_request_);
      selector_.update_tick(100ms, utilization);
    }
    return selector_.get_tick();
  }

  size_t events_per_request_ = 4;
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

TEST_F(TickSelectorTest, WritersGetTheLongTickOnlyIfItSavesRequestsOrTheMachineIsSaturated) {
  const auto expect_writer_tick = [this](size_t events_per_request, double utilization, Duration expected_tick) {
    events_per_request_ = events_per_request;
    EXPECT_EQ(apply_load(4000, utilization), kLongTick);
    EXPECT_EQ(selector_.get_writer_tick(), expected_tick) << events_per_request << " " << utilization;
  };
  expect_writer_tick(1, 0.65, kShortTick);
  expect_writer_tick(1, 0.75, kLongTick);
  expect_writer_tick(1, 0.65, kLongTick);
  expect_writer_tick(1, 0.55, kShortTick);
  expect_writer_tick(3, 0.55, kLongTick);
}

TEST_F(TickSelectorTest, IgnoresOneBusyInterval) {
  apply_load(4000, 0.3);
  EXPECT_EQ(apply_load(4000, 1, 100ms), kShortTick);
}

}  // namespace
}  // namespace storylog::keeper
