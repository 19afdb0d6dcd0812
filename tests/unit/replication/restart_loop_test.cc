// A keeper that restarts in a loop while nothing is trimmed.
#include <gtest/gtest-spi.h>

#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class RestartLoopTest : public PartitionFixture {
 protected:
  void restart_in_loop(size_t index, size_t restart_count) {
    for (size_t count = 0; count < restart_count; ++count, simulator_.run_for(500ms)) {
      get_machine(index).kill_processes();
      start_keeper(index);
    }
  }

  // Repeats the active epoch, which changes the meaning of no entry.
  void extend_history(size_t epoch_count) {
    restart_in_loop(2, 1);
    ASSERT_TRUE(wait_until_stable());
    PartitionRecord record = get_record();
    EpochRecord epoch = get_active_epoch(record);
    epoch.members.clear();
    record.epochs.insert(record.epochs.end() - 1, epoch_count, epoch);
    write_record(record);
    simulator_.run_for(1s);
  }
};

TEST_F(RestartLoopTest, EndedEpochsDoNotRepeatTheirMembers) {
  restart_in_loop(2, 50);
  ASSERT_GE(get_record().epochs.size(), 40);
  EXPECT_LT(serialize_versioned(get_record()).size(), 500 + 20 * get_record().epochs.size());

  for (const size_t index : assignees_) get_machine(index).cut_power();
  for (const size_t index : assignees_) start_keeper(index);
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(RestartLoopTest, FormerMemberRemainsASourceOfEntries) {
  assign_assignees({0, 1, 3});
  ASSERT_TRUE(wait_until_stable());
  restart_in_loop(3, 3);
  EXPECT_TRUE(contains_node(list_entry_holders(get_record()), get_name(2)));
}

TEST_F(RestartLoopTest, LongHistoryDelaysAThirdMemberUntilTheLogIsTrimmed) {
  extend_history(1000);
  const size_t epoch_count = get_record().epochs.size();
  restart_in_loop(2, 30);
  EXPECT_EQ(get_record().epochs.size(), epoch_count + 1);
  EXPECT_LT(measure_freeze(1s), 100ms);

  get_keeper(0).trim_log();
  EXPECT_TRUE(simulator_.run_until([&] { return has_assignee_members(get_record()); }, 2s));
  EXPECT_LE(get_record().epochs.size(), 2);
}

TEST_F(RestartLoopTest, DelayedKeeperRejoinsWithoutATrim) {
  extend_history(270);
  restart_in_loop(2, 3);
  EXPECT_FALSE(has_assignee_members(get_record()));
  EXPECT_TRUE(simulator_.run_until([&] { return has_assignee_members(get_record()); }, 30s));
}

TEST_F(RestartLoopTest, DelayedKeeperJoinsAtOnceIfItIsNeeded) {
  get_machine(3).kill_processes();
  extend_history(1000);
  restart_in_loop(2, 3);
  get_machine(0).kill_processes();
  EXPECT_LT(measure_freeze(5s), 500ms);
}

TEST_F(RestartLoopTest, VeryLongHistoryDelaysEveryEpoch) {
  extend_history(8200);
  for (const size_t index : {1, 3}) get_machine(index).kill_processes();
  const size_t epoch_count = get_record().epochs.size();
  restart_in_loop(2, 10);
  EXPECT_EQ(get_record().epochs.size(), epoch_count);
  EXPECT_LT(measure_freeze(20s), 15s);
}

// See journal/bugs/restart-loop-fills-partition-record.md.
TEST_F(RestartLoopTest, KnownIssueTheRecordStopsGrowing) {
  extend_history(8200);
  for (const size_t index : {1, 3}) get_machine(index).kill_processes();
  const size_t epoch_count = get_record().epochs.size();
  restart_in_loop(2, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(get_record().epochs.size(), epoch_count), "epoch_count");
}

}  // namespace
}  // namespace storylog
