
#include <gtest/gtest-spi.h>

#include "simulator/log_damage.h"
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class LogEndTest : public PartitionFixture, public testing::WithParamInterface<int> {
 protected:
  LogEndTest() : PartitionFixture(GetParam()) {}

  void run_until_next_commit() {
    simulator_.run_for(simulator_.get_random().draw_duration({0s, 1s}));
    ASSERT_TRUE(simulator_.run_until([&, size = applied_log_.size()] { return applied_log_.size() > size; }));
  }

  void damage_log(size_t index) { damage_log_end(get_machine(index).get_disk(), "/data/wal", simulator_.get_random()); }

  // RecordingKeeper fails the test if an index gets another entry than before.
  bool restart_keepers() {
    for (const size_t index : assignees_) start_keeper(index);
    return measure_freeze(5s) < 5s;
  }

  bool reports_data_loss() {
    return std::ranges::any_of(assignees_, [&](size_t index) {
      const Result<void> readable = get_keeper(index).get_log()->check_readable();
      return !readable && readable.error().code == ErrorCode::kDataLoss;
    });
  }
};

TEST_P(LogEndTest, ContinuesAfterOneLogIsDamagedInAPowerLoss) {
  run_until_next_commit();
  for (const size_t index : assignees_) get_machine(index).cut_power();
  damage_log(GetParam() % assignees_.size());
  EXPECT_TRUE(restart_keepers());
}

TEST_P(LogEndTest, KeepsEveryEntryOrReportsDataLossAfterAllLogsAreDamaged) {
  run_until_next_commit();
  for (const size_t index : assignees_) get_machine(index).kill_processes();
  for (const size_t index : assignees_) damage_log(index);
  const bool is_committing = restart_keepers();
  EXPECT_NE(is_committing, reports_data_loss());
}

TEST_P(LogEndTest, KeepsEveryEntryOrReportsDataLossAfterAllLogsAndOneSlotAreDamagedInAPowerLoss) {
  run_until_next_commit();
  for (const size_t index : assignees_) get_machine(index).cut_power();
  for (const size_t index : assignees_) {
    damage_log(index);
    get_machine(index).get_disk().find_file("/data/wal_progress")->flip_bit(GetParam() % 3 * 8 * 64 * kKiB);
  }
  const bool is_committing = restart_keepers();
  EXPECT_NE(is_committing, reports_data_loss());
}

TEST_P(LogEndTest, ReportsDataLossAfterAPowerLossIfOlderWritesAreMissing) {
  run_until_next_commit();
  std::vector<DiskImage> images;
  for (const size_t index : assignees_) images.push_back(get_machine(index).get_disk().take_snapshot());
  simulator_.run_for(100ms + options_.idle_interval * 2);
  for (const size_t index : assignees_) {
    get_machine(index).cut_power();
    SimulatedDisk& disk = get_machine(index).get_disk();
    images[index].files["/data/wal_progress"] = disk.find_file("/data/wal_progress")->get_content();
    disk.restore_snapshot(images[index]);
  }
  EXPECT_FALSE(restart_keepers());
  EXPECT_TRUE(reports_data_loss());
}

TEST_P(LogEndTest, ReportsDataLossIfTheEvidenceIsDamagedToo) {
  run_until_next_commit();
  for (const size_t index : assignees_) {
    get_machine(index).kill_processes();
    damage_log(index);
    get_machine(index).get_disk().find_file("/data/wal_progress")->damage_end(GetParam(), GetParam() % 2 == 0);
  }
  EXPECT_FALSE(restart_keepers());
  EXPECT_TRUE(reports_data_loss());
}

// See journal/bugs/keeper-failure-after-recovery.md.
TEST_P(LogEndTest, WaitsForTheThirdKeeperAfterARestartBecauseAnotherMayBeRolledBack) {
  run_until_next_commit();
  const DiskImage image = get_machine(1).get_disk().take_snapshot();
  get_machine(2).cut_power();
  ASSERT_TRUE(simulator_.run_until([&, size = applied_log_.size()] { return applied_log_.size() > size + 3; }));
  for (const size_t index : {0, 1}) get_machine(index).cut_power();
  get_machine(1).get_disk().restore_snapshot(image);
  for (const size_t index : {1, 2}) start_keeper(index);
  EXPECT_EQ(measure_freeze(5s), 5s);
  start_keeper(0);
  EXPECT_LT(measure_freeze(5s), 5s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogEndTest, testing::Range(1, 25));

class LogRollbackTest : public PartitionFixture {
 protected:
  // Runs for `duration`, and restarts all assignees. The first `disk_count` of them lose what they wrote meanwhile.
  void roll_back_disks(size_t disk_count, Duration duration, bool copies_files = false) {
    std::vector<DiskImage> images;
    for (const size_t index : assignees_) images.push_back(get_machine(index).get_disk().take_snapshot());
    for (DiskImage& image : images) {
      if (copies_files) image.birth_times.clear();
    }
    simulator_.run_for(duration);
    for (const size_t index : assignees_) get_machine(index).cut_power();
    if (disk_count == assignees_.size())
      applied_log_.clear();  // Otherwise each replaced entry is a failure of its own.
    for (const size_t index : assignees_) {
      if (index < disk_count) get_machine(index).get_disk().restore_snapshot(images[index]);
      start_keeper(index);
    }
    simulator_.run_for(5s);
  }
};

// See journal/bugs/log-end-evidence.md.
TEST_F(LogRollbackTest, KnownIssueRollbackOfAllBlockDevicesWithinTheCommitMarkIsDataLoss) {
  roll_back_disks(3, 1s);
  const bool reports_loss =
      std::ranges::any_of(assignees_, [&](size_t index) { return !get_keeper(index).get_log()->check_readable(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reports_loss), "reports_loss");
}

TEST_F(LogRollbackTest, RollbackOfAllDisksBeyondTheCommitMarkIsDataLoss) {
  roll_back_disks(3, 11s);
  EXPECT_TRUE(std::ranges::none_of(assignees_, [&](size_t index) { return get_keeper(index).is_leading(); }));
  EXPECT_TRUE(std::ranges::any_of(assignees_, [&](size_t index) {
    const Result<void> readable = get_keeper(index).get_log()->check_readable();
    return !readable && readable.error().code == ErrorCode::kDataLoss;
  }));
}

TEST_F(LogRollbackTest, OneCurrentDiskSatisfiesTheCommitMark) {
  roll_back_disks(2, 11s);
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(LogRollbackTest, RollbackOfAllDisksToFileCopiesIsDataLoss) {
  roll_back_disks(3, 1s, /*copies_files=*/true);
  EXPECT_TRUE(std::ranges::none_of(assignees_, [&](size_t index) { return get_keeper(index).is_leading(); }));
  EXPECT_TRUE(std::ranges::any_of(assignees_, [&](size_t index) {
    const Result<void> readable = get_keeper(index).get_log()->check_readable();
    return !readable && readable.error().code == ErrorCode::kDataLoss;
  }));
}

TEST_F(LogRollbackTest, RollbackOfOneDiskToAFileCopyLosesNothing) {
  roll_back_disks(1, 1s, /*copies_files=*/true);
  EXPECT_TRUE(wait_until_stable());
}

// The fault model states these two. The disks then have the same bytes as after a power loss, which must not be an
// error.
TEST_F(LogRollbackTest, RollbackOfAllBlockDevicesWithinTheCommitMarkCountsAsAPowerLoss) {
  roll_back_disks(3, 1s);
  for (const size_t index : assignees_) EXPECT_TRUE(get_keeper(index).get_log()->check_readable());
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(LogRollbackTest, FileCopiesWithoutBirthTimesCountAsAPowerLoss) {
  for (const size_t index : assignees_) get_machine(index).get_disk().get_faults().lacks_birth_times = true;
  roll_back_disks(3, 1s, /*copies_files=*/true);
  EXPECT_TRUE(wait_until_stable());
}

}  // namespace
}  // namespace storylog
