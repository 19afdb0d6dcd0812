#include "clock/saved_time.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace storylog {
namespace {

struct SavedTimeTest : testing::Test {
  SavedTimeTest() { restart_after(0s); }

  void wait_for_call(const std::function<void(Callback<void>)>& call) {
    bool has_succeeded = false;
    call([&](const Result<void>& result) { has_succeeded = result.has_value(); });
    ASSERT_TRUE(simulator.run_until([&] { return has_succeeded; }));
  }

  // Returns the cluster time of the start.
  Timestamp restart_after(Duration gap) {
    offset += gap;
    saved_time.emplace(process, process.get_metadata());
    wait_for_call([&](const auto& callback) { saved_time->load_time(callback); });
    wait_for_call([&](const auto& callback) { saved_time->save_start_time(get_time(), callback); });
    return saved_time->get_time();
  }

  void run_for(Duration duration) {
    simulator.run_for(duration);
    wait_for_call([&](const auto& callback) { saved_time->save_time(get_time(), callback); });
  }

  Timestamp get_time() const { return simulator.get_time() + offset; }
  double measure_cutoff_seconds(Duration retention, Timestamp origin) const {
    return std::chrono::duration<double>(saved_time->subtract_running_time(get_time(), retention) - origin).count();
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.start_process("coordinator");
  Duration offset{};
  std::optional<SavedTime> saved_time;
};

TEST_F(SavedTimeTest, CountsRunningTimeOnBothSidesOfAGap) {
  const Timestamp first_start = get_time();
  run_for(100s);
  const Timestamp second_start = restart_after(8 * 24h);
  run_for(30s);
  EXPECT_NEAR(measure_cutoff_seconds(10s, second_start), 20, 1);
  EXPECT_NEAR(measure_cutoff_seconds(100s, first_start), 35, 1);  // Includes kMaxSaveDelay.
}

TEST_F(SavedTimeTest, DoesNotCountAJumpThatIsNotSavedYet) {
  const Timestamp start = get_time();
  run_for(100s);
  offset += 8h;
  EXPECT_NEAR(measure_cutoff_seconds(60s, start), 45, 1);
}

TEST_F(SavedTimeTest, CountsRunningTimeWithoutTheMetadataStore) {
  const Timestamp start = get_time();
  simulator.run_for(1h);
  EXPECT_NEAR(measure_cutoff_seconds(60s, start), 3540, 1);
  run_for(0s);
  EXPECT_NEAR(measure_cutoff_seconds(60s, start), 3540, 1);
}

TEST_F(SavedTimeTest, DoesNotCountASuspend) {
  const Timestamp start = get_time();
  run_for(100s);
  process.pause();
  simulator.run_for(8h);
  process.resume();
  EXPECT_NEAR(measure_cutoff_seconds(60s, start), 45.5, 1);
  run_for(10s);
  EXPECT_NEAR(measure_cutoff_seconds(60s, start), 55.5, 1);
}

TEST_F(SavedTimeTest, MergingGapsAgesNoEvent) {
  const Timestamp first_start = get_time();
  run_for(1000s);
  std::vector<Timestamp> starts;
  for (int index = 0; index < 200; ++index) {
    starts.push_back(restart_after(24h));
    run_for(95s);
  }
  for (size_t count = 1; count <= starts.size(); ++count)
    EXPECT_LT(measure_cutoff_seconds(100s * count, starts[starts.size() - count]), 1) << count;
  EXPECT_NEAR(measure_cutoff_seconds(100s * starts.size() + 50s, first_start), 950, 2);
}

TEST(SavedTimeRecordTest, SkippingToALaterTimeTurnsADowntimeIntoAGap) {
  const Timestamp stop_time = Timestamp() + 100h;
  SavedTimeRecord record{.time = stop_time + 1h, .downtime = 1h};
  EXPECT_EQ(record.skip_gaps(record.time - 1min, record.time), stop_time + kMaxSaveDelay - 1min);
  record.skip_to_time(stop_time + 2h);
  EXPECT_EQ(record.get_running_through(), stop_time + 2h);
  EXPECT_EQ(record.skip_gaps(record.time - 1min, record.time), stop_time + kMaxSaveDelay - 1min);
}

TEST_F(SavedTimeTest, RefusesAStartTimeAfterAnotherNodeHasSaved) {
  SavedTime other_time(process, process.get_metadata());
  wait_for_call([&](const auto& callback) { other_time.load_time(callback); });
  run_for(10s);
  std::optional<Result<void>> saved;
  other_time.save_start_time(get_time() + 8h, [&](const Result<void>& result) { saved = result; });
  ASSERT_TRUE(simulator.run_until([&] { return saved.has_value(); }));
  EXPECT_FALSE(saved.value());
  EXPECT_EQ(other_time.get_time(), saved_time->get_time());
}

}  // namespace
}  // namespace storylog
