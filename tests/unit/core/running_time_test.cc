#include "core/running_time.h"

#include <gtest/gtest.h>

#include <random>

namespace storylog {
namespace {

using namespace std::chrono_literals;

const Timestamp kStart(1000h);

RunningTime make_started_time() {
  RunningTime running_time;
  running_time.add_gap(kStart);
  return running_time;
}

TEST(RunningTimeTest, CountsRunsOnBothSidesOfAGap) {
  RunningTime running_time = make_started_time();
  running_time.add_run(kStart + 100s);
  running_time.add_gap(kStart + 4h);
  running_time.add_gap(kStart + 8h);
  running_time.add_run(kStart + 8h + 30s);
  EXPECT_EQ(running_time.gaps.size(), 2);
  EXPECT_EQ(running_time.subtract_duration(10s), kStart + 8h + 20s);
  EXPECT_EQ(running_time.subtract_duration(100s), kStart + 30s);
  EXPECT_EQ(running_time.subtract_duration(131s), Timestamp());
  EXPECT_EQ(running_time.subtract_duration(Duration::max()), Timestamp());
}

TEST(RunningTimeTest, ExcessGapsReviveNoEventAndExpireNoneEarly) {
  std::minstd_rand random(1);
  RunningTime running_time = make_started_time();
  RunningTime exact_time = running_time;  // It keeps all gaps.
  std::vector<Timestamp> cutoffs(300);    // For retentions of 5 s, 10 s and so on.
  const auto check_cutoffs = [&] {
    exact_time.end = running_time.end;
    for (size_t index = 0; index < cutoffs.size(); ++index) {
      const Duration retention = 5s * (index + 1);
      const Timestamp cutoff = running_time.subtract_duration(retention);
      ASSERT_GE(cutoff, std::exchange(cutoffs[index], cutoff));
      ASSERT_LE(cutoff, exact_time.subtract_duration(retention));
    }
  };
  for (int gap_count = 0; gap_count < 200; ++gap_count) {
    for (size_t step_count = 3 + random() % 10; step_count > 0; --step_count) {
      running_time.add_run(running_time.end + 1s);
      ASSERT_NO_FATAL_FAILURE(check_cutoffs());
    }
    running_time.add_gap(exact_time.gaps.emplace_back(TimeGap{running_time.end, running_time.end + 1h}).end);
    ASSERT_NO_FATAL_FAILURE(check_cutoffs());
  }
  for (int step_count = 0; step_count < 2000; ++step_count) running_time.add_run(running_time.end + 1s);
  EXPECT_EQ(running_time.gaps.size(), RunningTime::kTargetGapCount);
}

}  // namespace
}  // namespace storylog
