#include "rpc/rpc_client.h"
#include "schema/replication_messages.h"
#include "storage/wal/wal_format.h"
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

constexpr Duration kMaxFailoverFreeze = 350ms;
constexpr Duration kMaxPlannedFreeze = 70ms;

class FailoverTest : public PartitionFixture {
 protected:
  Result<std::string> read_payload(size_t keeper_index, LogIndex index) {
    std::optional<Result<std::string>> payload;
    get_keeper(keeper_index).read_payload(index, [&](Result<std::string> result) { payload = std::move(result); });
    simulator_.run_until([&] { return payload.has_value(); });
    return payload.value();
  }
};

TEST_F(FailoverTest, KeepsEpochWhileHealthy) {
  const Epoch epoch = get_record().last_claimed_epoch;
  simulator_.get_metadata().get_faults().is_stalled = true;
  EXPECT_LT(measure_freeze(60s), kMaxPlannedFreeze);
  EXPECT_EQ(get_record().last_claimed_epoch, epoch);
}

TEST_F(FailoverTest, ReplacesPausedLeader) {
  get_process(0).pause();
  EXPECT_LT(measure_freeze(30s), kMaxFailoverFreeze);
  get_process(0).resume();
  EXPECT_LT(measure_freeze(10s), kMaxPlannedFreeze);
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FailoverTest, ReplacesIsolatedLeader) {
  simulator_.get_network().isolate_machine(get_name(0));
  EXPECT_LT(measure_freeze(10s), kMaxFailoverFreeze);
  simulator_.get_network().heal_all();
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FailoverTest, ReplacesLeaderThatCannotAnnounceItsEpochAfterOneTimeout) {
  const auto is_recorded_leader = [&] {
    return get_active_epoch(get_record()).members.front().node.name == get_name(0);
  };
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(simulator_.run_until(is_recorded_leader, 2min));  // Its hold-down time grows to 60 s.
    simulator_.get_network().isolate_machine(get_name(0));
    const Duration start_time = simulator_.get_elapsed_time();
    ASSERT_TRUE(simulator_.run_until(std::not_fn(is_recorded_leader)));
    EXPECT_LT((simulator_.get_elapsed_time() - start_time) / 1ms, (options_.failover_timeout + 50ms) / 1ms);
    simulator_.get_network().heal_all();
  }
}

TEST_F(FailoverTest, DoesNotRankACandidateBehindAnUnfinishedClaimant) {
  PartitionRecord record = get_record();
  EXPECT_EQ(get_candidate_rank(record, get_name(2)), 1);
  record.claimant = find_member(get_active_epoch(record), get_name(1))->incarnation;
  ++record.last_claimed_epoch.value;
  EXPECT_EQ(get_candidate_rank(record, get_name(1)), 0);
  EXPECT_EQ(get_candidate_rank(record, get_name(2)), 0);
}

TEST_F(FailoverTest, ReplacesLeaderWithHungDisk) {
  get_machine(0).get_disk().get_faults().is_hung = true;
  EXPECT_LT(measure_freeze(10s), kMaxPlannedFreeze);
  EXPECT_FALSE(get_keeper(0).is_leading());
  get_machine(0).get_disk().get_faults().is_hung = false;
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FailoverTest, ReplacesLeaderWhoseClockJumpsAhead) {
  get_machine(0).get_clock().step_wall_time(8h);
  EXPECT_LT(measure_freeze(20s), kMaxFailoverFreeze);
  EXPECT_LE(applied_log_.rbegin()->second.clock, simulator_.get_time());
}

TEST_F(FailoverTest, ReplacesLeaderWhoseClockFallsBehind) {
  get_machine(0).get_clock().step_wall_time(-8h);
  simulator_.run_for(20s);
  EXPECT_GT(applied_log_.rbegin()->second.clock, simulator_.get_time() - 100ms);
}

TEST_F(FailoverTest, IgnoresFollowerThatCannotHearLeader) {
  simulator_.get_network().cut_link(get_name(0), get_name(1));
  EXPECT_LT(measure_freeze(10s), kMaxPlannedFreeze);
  EXPECT_TRUE(get_keeper(0).is_leading());
}

TEST_F(FailoverTest, HandsOverBeforeGracefulStop) {
  bool is_stopped = false;
  get_keeper(0).get_service().prepare_shutdown([&] { is_stopped = true; });
  EXPECT_LT(measure_freeze(500ms), kMaxPlannedFreeze);
  EXPECT_TRUE(is_stopped);
  get_process(0).kill();
  EXPECT_LT(measure_freeze(5s), kMaxPlannedFreeze);
}

TEST_F(FailoverTest, UsesStandbyWhenOneAssigneeIsLeft) {
  get_process(1).kill();
  get_process(2).pause();
  EXPECT_LT(measure_freeze(5s), 450ms);
  EXPECT_NE(find_member(get_active_epoch(get_record()), get_name(3)), nullptr);
}

TEST_F(FailoverTest, KeepsTheStandbyWhileTheOnlyOtherAssigneeStallsRepeatedly) {
  get_machine(2).cut_power();
  simulator_.run_for(3s);
  const auto stall_assignee = [&] {
    get_process(1).pause();
    const Duration freeze = measure_freeze(450ms);
    get_process(1).resume();
    return std::max(freeze, measure_freeze(500ms));
  };
  stall_assignee();
  const Epoch epoch = get_record().last_claimed_epoch;
  for (int round = 0; round < 20; ++round) EXPECT_LT(stall_assignee(), kMaxPlannedFreeze);
  EXPECT_EQ(get_record().last_claimed_epoch, epoch);
  simulator_.run_for(2 * options_.leader_return_delay);
  EXPECT_NE(find_member(get_active_epoch(get_record()), get_name(1)), nullptr);
}

TEST_F(FailoverTest, RecoversFromPowerLossOnEveryKeeper) {
  for (size_t index = 0; index < kKeeperCount; ++index) get_machine(index).cut_power();
  for (size_t index = 0; index < kKeeperCount; ++index) start_keeper(index);
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FailoverTest, DoesNotCountRestartedFollowerWhileLeaderIsPaused) {
  simulator_.get_network().cut_link(get_name(0), get_name(2));
  simulator_.run_for(1s);
  get_process(0).pause();
  wipe_keeper(1);
  start_keeper(1);
  EXPECT_EQ(measure_freeze(10s), 10s);
  get_process(0).resume();
  simulator_.get_network().heal_all();
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FailoverTest, ProceedsOnceAbsentMemberIsDeclaredLost) {
  for (size_t index = 0; index < 3; ++index) get_machine(index).cut_power();
  start_keeper(0);
  start_keeper(1);
  EXPECT_EQ(measure_freeze(5s), 5s);
  PartitionRecord record = get_record();
  record.lost_nodes = {get_name(2)};
  write_record(record);
  EXPECT_LT(measure_freeze(5s), 1s);
}

TEST_F(FailoverTest, ReportsDataLossAfterTwoDisksAreLost) {
  for (const size_t index : {0, 1}) wipe_keeper(index);
  for (const size_t index : {0, 1}) start_keeper(index);
  EXPECT_GT(measure_freeze(30s), 29s);
  EXPECT_EQ(get_keeper(2).get_log()->check_readable().error().code, ErrorCode::kDataLoss);
}

TEST_F(FailoverTest, ReportsDataLossAfterOneDiskIsLostAndAnotherLogEndIsCorrupted) {
  get_machine(2).cut_power();
  SimulatedDisk& leader_disk = get_machine(0).get_disk();
  DiskImage intact_image = leader_disk.take_snapshot();
  ASSERT_LT(measure_freeze(300ms), 200ms);
  wipe_keeper(1);
  get_machine(0).cut_power();
  for (const auto& [path, content] : leader_disk.take_snapshot().files) {
    if (!path.ends_with(".wal")) continue;
    const uint64_t file_number = std::stoull(path.substr(path.rfind('/') + 1));
    const auto scan = scan_wal_file(content, compute_wal_file_salt(ClusterId{1}, file_number));
    for (const ScannedWalRecord& record : scan->records) {
      if (record.payload_offset > intact_image.files[path].size())
        leader_disk.find_file(path)->flip_bit(8 * record.payload_offset - 1);
    }
  }
  for (const size_t index : {0, 1, 2}) start_keeper(index);
  EXPECT_EQ(measure_freeze(30s), 30s);
  EXPECT_EQ(get_keeper(2).get_log()->check_readable().error().code, ErrorCode::kDataLoss);
}

// The former assignee stays far ahead of the wiped ones, because no keeper has the snapshot from which they must start.
TEST_F(FailoverTest, ReopensAlthoughAFormerAssigneeHasALogThatEndsBeforeTheTrimPoint) {
  ASSERT_TRUE(simulator_.run_until([&] { return applied_log_.size() > 1000; }));
  simulator_.get_network().isolate_machine(get_name(2));
  assign_assignees({0, 1, 3});
  ASSERT_TRUE(wait_until_stable());
  simulator_.run_for(1s);
  for (const size_t index : assignees_) get_keeper(index).trim_log();
  assign_assignees({1, 0, 3});
  ASSERT_TRUE(wait_until_stable());
  ASSERT_GT(get_record().trim_index, get_keeper(2).get_applied_index());

  for (const size_t index : assignees_) wipe_keeper(index);
  for (const size_t index : assignees_) start_keeper(index);
  simulator_.get_network().heal_all();
  simulator_.run_for(1s);
  PartitionRecord record = get_record();
  record.accepted_loss_epoch = get_active_epoch(record).number;
  write_record(record);
  EXPECT_TRUE(simulator_.run_until([&] { return get_record().unrepaired_epoch > record.accepted_loss_epoch; }, 1min));
}

TEST_F(FailoverTest, WipedKeeperStartsFromSnapshot) {
  simulator_.run_for(20s);
  const uint64_t untrimmed_bytes = get_keeper(1).get_service().get_wal_bytes();
  for (const size_t index : assignees_) get_keeper(index).trim_log();
  wipe_keeper(0);
  start_keeper(0);
  simulator_.run_for(100ms);
  EXPECT_LT(get_keeper(1).get_service().get_wal_bytes(), untrimmed_bytes / 4);
  EXPECT_TRUE(wait_until_stable());
  EXPECT_EQ(get_keeper(0).get_skip_count(), 1);
}

TEST_F(FailoverTest, RecoversAfterTrimmingAtTheLastCommittedEntry) {
  ASSERT_TRUE(simulator_.run_until([&] { return applied_log_.rbegin()->second.content.is_snapshot; }));
  get_keeper(0).trim_log();
  simulator_.run_for(2ms);  // Syncs the trim record, but no entry that records the commit.
  for (size_t index = 0; index < kKeeperCount; ++index) get_process(index).kill(0);
  start_keeper(0);
  RpcClient client(simulator_.start_process("candidate"));
  simulator_.run_for(1s);
  std::optional<Result<FenceReply>> reply;
  client.call(get_endpoint(0).address, FenceRequest{{.cluster = {1}, .record = get_record()}}, 1s,
              [&](const Result<FenceReply>& result) { reply = result; });
  const LogIndex snapshot_index = applied_log_.rbegin()->first;
  ASSERT_TRUE(simulator_.run_until([&] { return reply && *reply; }));
  EXPECT_EQ(reply.value()->commit_index, snapshot_index);
  for (size_t index = 1; index < kKeeperCount; ++index) start_keeper(index);
  EXPECT_TRUE(wait_until_stable());
}

TEST_F(FailoverTest, StandbyThatWasReplacedBeforeCatchingUpDeletesItsReplica) {
  get_process(1).kill();
  get_process(2).pause();
  ASSERT_TRUE(simulator_.run_until([&] {
    const ReplicatedLog* log = get_keeper(3).get_log();
    return log != nullptr && std::ranges::count(log->get_route().keepers, get_endpoint(3)) > 0;
  }));
  for (size_t index = 0; index < 3; ++index) {
    simulator_.get_network().cut_link(get_name(index), get_name(3));
    simulator_.get_network().cut_link(get_name(3), get_name(index));
  }
  simulator_.run_for(100ms);
  start_keeper(1);
  get_process(2).resume();
  ASSERT_TRUE(wait_until_stable());
  simulator_.run_for(5s);
  for (size_t index = 0; index < 3; ++index) get_keeper(index).trim_log();

  ASSERT_EQ(get_keeper(3).get_applied_index(), 0);
  simulator_.get_network().reset_connections(get_name(3), 1);  // Discards the messages that name later epochs.
  simulator_.get_network().heal_all();
  EXPECT_TRUE(simulator_.run_until([&] { return get_keeper(3).get_log() == nullptr; }));
}

TEST_F(FailoverTest, FormerAssigneeDeletesItsReplica) {
  assign_assignees({3, 1, 2});
  EXPECT_LT(measure_freeze(10s), kMaxPlannedFreeze);
  EXPECT_TRUE(wait_until_stable());
  EXPECT_EQ(get_keeper(0).get_log(), nullptr);
}

TEST_F(FailoverTest, RepairsDamagedEntryFromPeer) {
  simulator_.run_for(5s);
  for (int count = 0; count < 50; ++count) get_machine(1).get_disk().flip_random_bit("/data/wal");
  size_t damaged_count = 0;
  for (LogIndex index = get_keeper(1).get_applied_index(); index > 0; --index) {
    if (!read_payload(1, index)) {
      ++damaged_count;
      simulator_.run_for(100ms);
    }
    EXPECT_EQ(*read_payload(1, index), applied_log_.at(index).content.payload.view());
  }
  EXPECT_GT(damaged_count, 0);
}

}  // namespace
}  // namespace storylog
