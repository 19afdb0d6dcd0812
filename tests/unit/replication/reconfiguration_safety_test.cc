// Interleavings in which one rule of the failover protocol is all that protects committed entries.
#include "core/coverage.h"
#include "rpc/rpc_client.h"
#include "schema/replication_messages.h"
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

// Longer than a message and an fsync, so that entries that are already in flight have committed.
constexpr Duration kSettlingDuration = 10ms;

class ReconfigurationSafetyTest : public PartitionFixture {
 protected:
  // Isolates the leader before its followers learn of its last commit.
  void isolate_leader_after_commit() {
    ASSERT_TRUE(simulator_.run_until([&, size = applied_log_.size()] { return applied_log_.size() > size; }));
    simulator_.get_network().isolate_machine(get_name(0));
  }

  void start_failover_until_claim() {
    isolate_leader_after_commit();
    const Epoch epoch = get_record().last_claimed_epoch;
    ASSERT_TRUE(simulator_.run_until([&] { return get_record().last_claimed_epoch > epoch; }));
  }

  void expect_no_commit_for(Duration duration) { EXPECT_EQ(measure_freeze(duration), duration); }
};

TEST_F(ReconfigurationSafetyTest, LeaderDoesNotCountItsUnsyncedCopy) {
  for (const size_t index : {0, 2}) get_machine(index).get_disk().get_faults().is_hung = true;
  simulator_.run_for(kSettlingDuration);
  expect_no_commit_for(150ms);
}

TEST_F(ReconfigurationSafetyTest, FencedFollowersAcknowledgeNothing) {
  simulator_.get_metadata().get_faults().is_stalled = true;
  RpcClient client(simulator_.start_process("candidate"));
  const FenceRequest request{{.cluster = {1}, .record = get_record()}};
  for (const size_t index : {1, 2}) client.notify(get_endpoint(index).address, request);
  simulator_.run_for(kSettlingDuration);
  expect_no_commit_for(1s);
}

TEST_F(ReconfigurationSafetyTest, LostNodeIsNoContinuousFollower) {
  get_process(0).pause();
  get_machine(2).cut_power();
  PartitionRecord record = get_record();
  record.lost_nodes = {get_name(2)};
  write_record(record);
  expect_no_commit_for(5s);
}

TEST_F(ReconfigurationSafetyTest, FailedFetchDropsNoCommittedEntry) {
  const auto get_fetch_count = [] { return get_coverage_counts().at("replication.carry_over"); };
  simulator_.get_network().cut_link(get_name(0), get_name(1));
  simulator_.run_for(100ms);
  isolate_leader_after_commit();
  ASSERT_TRUE(simulator_.run_until([&, count = get_fetch_count()] { return get_fetch_count() > count; }));
  simulator_.get_network().reset_connections(get_name(2));
  EXPECT_LT(measure_freeze(5s), 1s);  // RecordingKeeper compares the entries.
}

TEST_F(ReconfigurationSafetyTest, ActivationWaitsForTwoCopiesOfCarriedEntries) {
  start_failover_until_claim();
  const Epoch active_epoch = get_active_epoch(get_record()).number;
  // A disk that hung entirely would also prevent the activation by not recording the epoch.
  for (const size_t index : {2, 3}) get_machine(index).get_disk().get_faults().hung_pool_name = "wal-write";
  simulator_.run_for(1s);
  EXPECT_EQ(get_active_epoch(get_record()).number, active_epoch);
}

TEST_F(ReconfigurationSafetyTest, NewEpochCommitsNothingBeforeActivation) {
  start_failover_until_claim();
  simulator_.get_metadata().get_faults().is_stalled = true;
  expect_no_commit_for(1s);
}

TEST_F(ReconfigurationSafetyTest, KeeperThatIsDrainedAfterTheClaimJoinsNoEpoch) {
  const Epoch old_epoch = get_record().last_claimed_epoch;
  assign_assignees({0, 1, 3});
  ASSERT_TRUE(simulator_.run_until([&] { return get_record().last_claimed_epoch > old_epoch; }));
  PartitionRecord record = get_record();
  record.assignees.pop_back();
  write_record(record);
  ASSERT_TRUE(simulator_.run_until([&] { return get_active_epoch(get_record()).number > old_epoch; }));
  EXPECT_EQ(find_member(get_active_epoch(get_record()), get_name(3)), nullptr);
}

}  // namespace
}  // namespace storylog
