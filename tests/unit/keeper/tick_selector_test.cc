#include "keeper/tick_selector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace storylog::keeper {
namespace {

using Ticks = std::pair<Duration, Duration>;  // Of the entries and of the writers.

constexpr Ticks kFastTicks(kShortTick / 2, kMinTick);
constexpr Ticks kEntryBatchingTicks(kShortTick, kMinTick);
constexpr Ticks kShortTicks(kShortTick, kShortTick);
constexpr Ticks kLongTicks(kLongTick, kLongTick);
constexpr Ticks kOverloadTicks(kOverloadTick, kOverloadTick);

// A keeper whose utilization follows from the ticks that it selects. Its costs differ from the selector's estimates.
class TickSelectorTest : public testing::Test {
 protected:
  Ticks get_ticks() const { return {selector_.get_tick(), selector_.get_writer_tick()}; }

  Ticks apply_load(size_t writer_count, double writer_rate, Duration duration = 5s) {
    for (Duration time = 0s; time < duration; time += 100ms) {
      const double event_rate = static_cast<double>(writer_count) * writer_rate;
      const double request_rate = event_rate / (1 + writer_rate * selector_.get_writer_tick() / 1s);
      const auto request_count = static_cast<size_t>(request_rate / 10);
      const auto event_count = static_cast<size_t>(event_rate / 10);
      for (size_t index = 0; index < request_count; ++index)
        selector_.count_append(WriterId{index % writer_count}, (event_count + index) / request_count);
      selector_.count_commit(commit_latency_);
      utilization_ =
          request_rate * 20e-6 + event_rate * 10e-6 + entry_seconds_ * 1s / get_slot_interval(selector_.get_tick());
      const Ticks previous_ticks = get_ticks();
      selector_.update_tick(100ms, std::min(utilization_, 1.0), is_loop_bottleneck_,
                            machine_share_ * std::min(utilization_, 1.0));
      if (get_ticks() != previous_ticks) ++change_count_;
    }
    return get_ticks();
  }

  Duration commit_latency_ = 1ms;
  double entry_seconds_ = 250e-6;
  bool is_loop_bottleneck_ = false;
  double machine_share_ = 0.68;  // Of a saturated keeper's machine.
  double utilization_ = 0;
  int change_count_ = 0;
  TickSelector selector_{0ms};
};

TEST_F(TickSelectorTest, IdleKeeperHasNoTick) {
  EXPECT_EQ(apply_load(10, 40), Ticks());
  EXPECT_EQ(apply_load(10, 60), kFastTicks);
  EXPECT_EQ(apply_load(10, 40), kFastTicks);
  EXPECT_EQ(apply_load(10, 20), Ticks());
}

TEST_F(TickSelectorTest, WritersWaitOnlyWhileTheKeeperLacksCpuTime) {
  EXPECT_EQ(apply_load(100, 200), kFastTicks);
  EXPECT_EQ(apply_load(200, 200), kShortTicks);
  EXPECT_EQ(apply_load(400, 200), kLongTicks);
  EXPECT_EQ(apply_load(200, 200), kShortTicks);
  EXPECT_EQ(apply_load(80, 200), kFastTicks);
  EXPECT_LE(change_count_, 8);
}

TEST_F(TickSelectorTest, SparseWritersGetTheirLatencyBackAfterABurst) {
  EXPECT_EQ(apply_load(2000, 25), kLongTicks);
  EXPECT_EQ(apply_load(1000, 25, 20s).second, kMinTick);
}

TEST_F(TickSelectorTest, WritersOfASaturatedEventLoopDoNotSendTogether) {
  is_loop_bottleneck_ = true;
  const auto [entry_tick, writer_tick] = apply_load(400, 200);
  EXPECT_EQ(entry_tick, kShortTick);
  EXPECT_GT(writer_tick, kShortTick);
  EXPECT_EQ(compute_send_delay(Timestamp(5ms), writer_tick), writer_tick);
  commit_latency_ = 30ms;
  EXPECT_EQ(apply_load(400, 200), Ticks(kLongTick, writer_tick));
  selector_ = TickSelector(kLongTick);
  EXPECT_EQ(apply_load(400, 200), kLongTicks);
}

TEST_F(TickSelectorTest, SaturatedMachineWithSlowCommitsHasTheOverloadTickUntilItsLoadFalls) {
  EXPECT_EQ(apply_load(500, 200), kLongTicks);
  commit_latency_ = 30ms;
  EXPECT_EQ(apply_load(500, 200, 500ms), kOverloadTicks);
  commit_latency_ = 8ms;
  change_count_ = 0;
  EXPECT_EQ(apply_load(500, 200, 30s), kOverloadTicks);
  EXPECT_EQ(change_count_, 0);
  EXPECT_GT(selector_.compute_load_factor(), 1.1);
  EXPECT_EQ(apply_load(300, 200, 3s), kLongTicks);
  EXPECT_EQ(selector_.compute_load_factor(), 1);
}

TEST_F(TickSelectorTest, SlowCommitsAloneAreNoOverload) {
  apply_load(500, 200);
  for (int stall = 0; stall < 10; ++stall) {
    commit_latency_ = 300ms;
    EXPECT_EQ(apply_load(500, 200, 300ms), kLongTicks);
    commit_latency_ = 8ms;
    apply_load(500, 200, 300ms);
  }
  commit_latency_ = 30ms;
  EXPECT_EQ(apply_load(250, 200), kLongTicks);
  is_loop_bottleneck_ = true;
  EXPECT_LT(apply_load(500, 200).second, kOverloadTick);
}

TEST_F(TickSelectorTest, KeeperWithFewEventsIsNotOverloadedByOtherProcesses) {
  entry_seconds_ = 1;
  commit_latency_ = 30ms;
  EXPECT_EQ(apply_load(10, 200), kLongTicks);
}

TEST_F(TickSelectorTest, SlowCommitsLengthenOnlyTheSlots) {
  commit_latency_ = 4ms;
  EXPECT_EQ(apply_load(100, 50), kEntryBatchingTicks);
  commit_latency_ = 2ms;
  EXPECT_EQ(apply_load(100, 50), kFastTicks);
}

TEST_F(TickSelectorTest, OnlyFastWritersOfASplitStoryWaitOnAnUnsaturatedKeeper) {
  apply_load(400, 25);
  EXPECT_EQ(selector_.get_writer_tick(/*is_story_split=*/true), kMinTick);
  EXPECT_EQ(apply_load(50, 200), kFastTicks);
  EXPECT_EQ(selector_.get_writer_tick(/*is_story_split=*/true), kShortTick);
}

TEST_F(TickSelectorTest, ReportedLoadExcludesOnlyTheCpuTimeSpentOnLatency) {
  const auto measure_load = [this](Duration min_tick) {
    selector_ = TickSelector(min_tick);
    apply_load(100, 200);
    return utilization_ * selector_.compute_load_factor();
  };
  const double expected_load = measure_load(kShortTick);
  EXPECT_EQ(expected_load, utilization_);
  const double load_at_long_tick = measure_load(kLongTick);
  EXPECT_EQ(load_at_long_tick, utilization_);
  EXPECT_NEAR(measure_load(0ms), expected_load, 0.05);
  EXPECT_GT(utilization_, 1.5 * expected_load);
}

TEST_F(TickSelectorTest, WrongPredictionIsRetriedLessAndLessOften) {
  entry_seconds_ = 4e-3;  // As with thousands of readers.
  apply_load(100, 200, 120s);
  change_count_ = 0;
  apply_load(100, 200, 64s);
  EXPECT_LE(change_count_, 6);
}

TEST_F(TickSelectorTest, StepToAnOverloadReachesTheLongTickQuickly) {
  EXPECT_EQ(apply_load(20, 200), kFastTicks);
  EXPECT_EQ(apply_load(1200, 50, 600ms), kLongTicks);
}

// See journal/bugs/sudden-load-and-slow-keepers.md.
TEST_F(TickSelectorTest, KnownIssueStepToALoadThatFitsTheLongTickQueuesUnder100MsOfWork) {
  apply_load(300, 2);
  double backlog_ms = 0;
  double max_backlog_ms = 0;
  for (Duration time = 0s; time < 5s; time += 100ms) {
    apply_load(300, 200, 100ms);
    backlog_ms = std::max(backlog_ms + 100 * (utilization_ - 1), 0.0);
    max_backlog_ms = std::max(max_backlog_ms, backlog_ms);
  }
  ASSERT_EQ(backlog_ms, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_backlog_ms, 100), "max_backlog_ms");
}

TEST_F(TickSelectorTest, RampNeverSaturatesTheKeeperWhileALongerTickWouldSuffice) {
  apply_load(300, 2);
  for (int writer_rate = 15; writer_rate <= 210; writer_rate += 15) {
    apply_load(300, writer_rate, 100ms);
    EXPECT_LT(utilization_, 1) << "writer_rate=" << writer_rate;
  }
}

TEST_F(TickSelectorTest, IgnoresTheBurstAfterAStall) {
  apply_load(100, 200);
  apply_load(100, 100, 100ms);
  EXPECT_EQ(apply_load(100, 300, 100ms), kFastTicks);
}

TEST_F(TickSelectorTest, IgnoresOneBusyInterval) {
  apply_load(80, 200);
  selector_.update_tick(100ms, 1);
  EXPECT_EQ(get_ticks(), kFastTicks);
}

}  // namespace
}  // namespace storylog::keeper
