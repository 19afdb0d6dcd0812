#include "clock/saved_time.h"

#include <gtest/gtest.h>

#include "metadata/keys.h"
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

  void restart_after(Duration gap) {
    offset += gap;
    saved_time.emplace(process.get_metadata());
    wait_for_call([&](const auto& callback) { saved_time->load_time(callback); });
    wait_for_call([&](const auto& callback) { saved_time->save_start_time(get_time(), callback); });
  }

  void run_for(Duration duration) {
    simulator.run_for(duration);
    wait_for_call([&](const auto& callback) { saved_time->save_time(get_time(), callback); });
  }

  Timestamp get_time() const { return simulator.get_time() + offset; }
  template <typename Record>
  Record read_stored_record(const std::string& key) {
    return *deserialize_versioned<Record>(simulator.get_metadata().get_key(key).value().value);
  }

  // Returns the running time after a restart `gap` later from a record of a release up to 0.4.0.
  RunningTime upgrade_after(const SavedTimeRecord& record, Duration gap) {
    simulator.get_metadata().put_key(kSavedTimeKey, serialize_versioned(record));
    restart_after(gap);
    EXPECT_TRUE(read_stored_record<SavedTimeRecord>(kSavedTimeKey).is_converted);
    EXPECT_EQ(simulator.get_metadata().get_key(kAppliedRunningTimeKey).value().value,
              simulator.get_metadata().get_key(kRunningTimeKey).value().value);
    return read_stored_record<RunningTime>(kRunningTimeKey);
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.start_process("coordinator");
  Duration offset{};
  std::optional<SavedTime> saved_time;
};

TEST_F(SavedTimeTest, ConversionKeepsTheGapsAndTheUnsavedTime) {
  const Timestamp stop_time = get_time();
  const RunningTime running_time = upgrade_after({stop_time, {{stop_time - 2h, stop_time - 1h}}}, 24h);
  EXPECT_EQ(running_time.end, stop_time + kMaxSaveDelay);
  EXPECT_EQ(running_time.subtract_duration(90min), stop_time + kMaxSaveDelay - 150min);
}

TEST_F(SavedTimeTest, ConversionExcludesADowntime) {
  const Timestamp stop_time = get_time() - 1h;
  EXPECT_EQ(upgrade_after({.time = stop_time + 1h, .downtime = 1h}, 24h).end, stop_time + kMaxSaveDelay);
}

TEST_F(SavedTimeTest, ConversionEndsAtTheStartTime) {
  const Timestamp saved = get_time();
  const Timestamp end = upgrade_after({saved}, 1s).end;
  EXPECT_EQ(end, saved_time->get_time());
  EXPECT_EQ(upgrade_after({saved + 1100ms}, 0s).end, saved + 1100ms);
}

TEST_F(SavedTimeTest, ConvertsOnlyOnce) {
  const RunningTime running_time = upgrade_after({get_time()}, 1h);
  run_for(10s);
  restart_after(1h);
  EXPECT_EQ(read_stored_record<RunningTime>(kRunningTimeKey).end, running_time.end);
}

TEST_F(SavedTimeTest, RefusesAStartTimeAfterAnotherNodeHasSaved) {
  SavedTime other_time(process.get_metadata());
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
