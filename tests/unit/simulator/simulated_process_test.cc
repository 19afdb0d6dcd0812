#include <gtest/gtest.h>

#include <array>

#include "core/coverage.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

// Returns the distinct contents of a file after power fails during a job that opens, writes and syncs it, and then
// syncs its directory.
std::set<std::string> collect_power_loss_outcomes(uint64_t operation_count) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Simulator simulator(seed);
    SimulatedProcess& process = simulator.start_process("machine");
    const auto pool = process.create_worker_pool("disk", 1);
    const auto write_file = [&] {
      const auto file = *process.get_file_system().open_file("/file", OpenMode::kTruncate);
      return file->write(0, std::array<std::string_view, 1>{"content"}) && file->sync() &&
             process.get_file_system().sync_directory("/");
    };
    pool->compute_result(write_file, [](bool) { ADD_FAILURE() << "a completion ran after the power loss"; });
    process.get_machine().cut_power(operation_count);
    simulator.run_for(1s);
    const DiskImage image = process.get_machine().get_disk().take_snapshot();
    outcomes.insert(image.files.empty() ? "absent" : image.files.at("/file"));
  }
  return outcomes;
}

TEST(SimulatedProcessTest, PowerLossTearsUnsyncedWrites) { EXPECT_GT(collect_power_loss_outcomes(2).size(), 4); }

TEST(SimulatedProcessTest, PowerLossMayDropUnsyncedDirectoryEntry) {
  EXPECT_EQ(collect_power_loss_outcomes(3), (std::set<std::string>{"absent", "content"}));
}

TEST(SimulatedProcessTest, PowerLossKeepsSyncedFile) {
  EXPECT_EQ(collect_power_loss_outcomes(4), std::set<std::string>{"content"});
}

TEST(SimulatedProcessTest, TimerFollowsFrozenClock) {
  Simulator simulator;
  SimulatedProcess& process = simulator.start_process("machine");
  const auto timer = process.create_timer();
  timer->start(1s, [] { STORYLOG_COVER("test.timer_expired"); });
  process.get_machine().get_clock().set_rate(0);
  simulator.run_for(5s);
  EXPECT_EQ(get_coverage_counts().at("test.timer_expired"), 0);
  process.get_machine().get_clock().set_rate(1);
  simulator.run_for(1s);
  EXPECT_EQ(get_coverage_counts().at("test.timer_expired"), 1);
}

TEST(SimulatedProcessTest, FailedTransactionMayCommitLaterAndReachesWatch) {
  Simulator simulator;
  simulator.get_metadata().get_faults() = {
      .error_probability = 1, .late_commit_probability = 1, .late_commit_delay = {1s, 1s}};
  MetadataStore& metadata = simulator.start_process("machine").get_metadata();
  size_t change_count = 0;
  const auto watch = metadata.watch_keys("a/", {}, [&](auto changes) { change_count += changes->size(); });
  bool has_failed = false;
  metadata.commit_transaction({.writes = {{"a/1", "x"}, {"b/1", "y"}}}, [&](auto result) { has_failed = !result; });
  ASSERT_TRUE(simulator.run_until([&] { return has_failed; }));
  EXPECT_FALSE(simulator.get_metadata().get_key("a/1"));
  simulator.run_for(2s);
  EXPECT_EQ(change_count, 1);
}

}  // namespace
}  // namespace storylog
