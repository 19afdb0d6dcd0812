#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class ClockJumpTest : public PartitionFixture {};

TEST_F(ClockJumpTest, ResumesOnceALeaderThatWasAheadAndAFollowerHaveRestarted) {
  get_machine(1).kill_processes();
  get_machine(0).get_clock().step_wall_time(1h);
  get_keeper(0).get_log()->flush_entry();
  simulator_.run_for(5s);
  get_machine(0).kill_processes();
  get_machine(0).get_clock().step_wall_time(-1h);
  for (const size_t index : {0, 1}) start_keeper(index);
  EXPECT_LT(measure_freeze(30s), 3s);
}

TEST_F(ClockJumpTest, CommitsTheQueuedEntriesInOrderWithoutANewEpochIfAllClocksHaveJumped) {
  simulator_.get_metadata().get_faults().is_stalled = true;
  for (size_t index = 0; index < kKeeperCount; ++index) get_machine(index).get_clock().step_wall_time(1h);
  ReplicatedLog& log = *get_keeper(0).get_log();
  const size_t backlog_bytes = log.get_backlog_bytes();
  for (int index = 0; index < 3; ++index) log.flush_entry();
  EXPECT_GE(log.get_backlog_bytes(), backlog_bytes + 1800);  // Each has 600 bytes.
  EXPECT_LT(measure_freeze(10s), 70ms);
}

}  // namespace
}  // namespace storylog
