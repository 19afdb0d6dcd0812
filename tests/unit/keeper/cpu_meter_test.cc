#include "keeper/cpu_meter.h"

#include <gtest/gtest.h>

namespace storylog::keeper {
namespace {

// The arguments are times per second.
CpuMeter measure_steady_load(Duration loop_time, MachineCpuTime machine_time) {
  CpuMeter meter(0s, {});
  for (int count = 1; count <= 20; ++count) {
    meter.add_sample(1s, loop_time * count,
                     {machine_time.busy * count, machine_time.stolen * count, machine_time.idle * count});
  }
  return meter;
}

TEST(CpuMeterTest, CountsTheKernelAndStolenTimeOfASmallMachine) {
  const CpuMeter meter = measure_steady_load(300ms, {.busy = 1300ms, .stolen = 300ms, .idle = 400ms});
  EXPECT_NEAR(meter.get_own_utilization(), 0.65, 0.01);
  EXPECT_NEAR(meter.get_utilization(), 0.95, 0.01);
}

TEST(CpuMeterTest, CountsASaturatedLoopOnALargeMachineOrWithoutMachineTimes) {
  EXPECT_NEAR(measure_steady_load(1s, {.busy = 1s, .idle = 31s}).get_own_utilization(), 1, 0.01);
  EXPECT_NEAR(measure_steady_load(1s, {}).get_own_utilization(), 1, 0.01);
}

TEST(CpuMeterTest, TickUtilizationScalesOnlyAMachineWithSeveralCores) {
  EXPECT_NEAR(measure_steady_load(600ms, {.busy = 1s, .idle = 31s}).get_tick_utilization(), 0.6, 0.01);
  EXPECT_NEAR(measure_steady_load(600ms, {.busy = 1200ms, .idle = 800ms}).get_tick_utilization(), 0.86, 0.01);
  EXPECT_NEAR(measure_steady_load(600ms, {.busy = 700ms, .idle = 300ms}).get_tick_utilization(), 0.7, 0.01);
}

TEST(CpuMeterTest, LoopIsTheBottleneckUnlessSeveralCoresSaturateFirst) {
  EXPECT_TRUE(measure_steady_load(900ms, {.busy = 20s, .idle = 12s}).is_loop_bottleneck());
  EXPECT_TRUE(measure_steady_load(800ms, {.busy = 950ms, .idle = 50ms}).is_loop_bottleneck());
  EXPECT_FALSE(measure_steady_load(430ms, {.busy = 1s, .idle = 1s}).is_loop_bottleneck());
}

TEST(CpuMeterTest, StolenTimeDoesNotMakeTheLoopOfASmallMachineTheBottleneck) {
  EXPECT_FALSE(measure_steady_load(650ms, {.busy = 840ms, .stolen = 790ms, .idle = 370ms}).is_loop_bottleneck());
}

TEST(CpuMeterTest, CountsOtherProcessesOfALargeMachineOnlyIfFewCoresAreIdle) {
  EXPECT_NEAR(measure_steady_load(100ms, {.busy = 26s, .idle = 6s}).get_utilization(), 0.1, 0.01);
  const CpuMeter meter = measure_steady_load(100ms, {.busy = 31s, .idle = 1s});
  EXPECT_NEAR(meter.get_utilization(), 0.75, 0.01);
  EXPECT_NEAR(meter.get_own_utilization(), 0.1, 0.01);
}

}  // namespace
}  // namespace storylog::keeper
