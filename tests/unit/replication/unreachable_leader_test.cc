// A leader commits over outgoing connections, so commits do not prove that it can receive requests.
#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class UnreachableLeaderTest : public PartitionFixture, public testing::WithParamInterface<int> {
 protected:
  UnreachableLeaderTest() : PartitionFixture(GetParam()) {}

  void expect_replacement_of_blocked_leader() {
    simulator_.get_network().block_incoming_connections(get_name(0));
    EXPECT_LT(measure_freeze(3500ms), 300ms);
    EXPECT_FALSE(get_keeper(0).is_leading());
    EXPECT_EQ(find_member(get_active_epoch(get_record()), get_name(0)), nullptr);
  }

  void expect_no_new_epoch() {
    const Epoch epoch = get_record().last_claimed_epoch;
    EXPECT_LT(measure_freeze(30s), 300ms);
    EXPECT_EQ(get_record().last_claimed_epoch, epoch);
  }
};

TEST_P(UnreachableLeaderTest, IsReplacedOnceAndReturnsWhenItsPortIsOpen) {
  expect_no_new_epoch();
  expect_replacement_of_blocked_leader();
  expect_no_new_epoch();
  simulator_.get_network().heal_all();
  EXPECT_TRUE(wait_until_stable());
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, IsReplacedByItsOnlyFollowerAndAStandby) {
  get_machine(2).cut_power();
  simulator_.run_for(5s);
  expect_replacement_of_blocked_leader();
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, KeepsCommittingUntilASecondKeeperIsReachable) {
  get_machine(2).cut_power();
  get_machine(3).cut_power();
  simulator_.run_for(5s);
  simulator_.get_network().block_incoming_connections(get_name(0));
  expect_no_new_epoch();
  start_keeper(2);
  simulator_.run_for(10s);
  EXPECT_FALSE(get_keeper(0).is_leading());
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, DoesNotDelayTheFailoverOfItsSuccessor) {
  expect_replacement_of_blocked_leader();
  get_machine(get_keeper(1).is_leading() ? 1 : 2).cut_power();
  EXPECT_LT(measure_freeze(5s), 500ms);
  EXPECT_FALSE(get_keeper(0).is_leading());
}

TEST_P(UnreachableLeaderTest, OneCutLinkDoesNotMoveTheLeadership) {
  simulator_.get_network().cut_link(get_name(1 + GetParam() % 2), get_name(0));
  EXPECT_FALSE(simulator_.run_until([&] { return get_keeper(1).is_leading() || get_keeper(2).is_leading(); }, 10s));
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, ABusyLeaderIsNotReplaced) {
  get_process(0).set_utilization(0.95);
  simulator_.get_network().set_link_faults(get_name(0), {.delay = 40ms});
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, DoesNotTakeOverAfterItsRestart) {
  expect_replacement_of_blocked_leader();
  get_machine(0).cut_power();
  start_keeper(0);
  expect_no_new_epoch();
  get_machine(get_keeper(1).is_leading() ? 1 : 2).cut_power();
  EXPECT_FALSE(simulator_.run_until([&] { return get_keeper(0).is_leading(); }, 5s));
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, AFollowerThatCanOpenNoConnectionToTheLeaderDoesNotMoveIt) {
  simulator_.get_network().drop_connection_attempts(get_name(1 + GetParam() % 2), get_name(0));
  expect_no_new_epoch();
}

TEST_P(UnreachableLeaderTest, RareLossDoesNotMoveTheLeadership) {
  simulator_.get_network().set_link_faults(get_name(0), {.incoming_loss_probability = 0.005});
  expect_no_new_epoch();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnreachableLeaderTest, testing::Range(1, 9));

// Keeper 1 accepts no packets, and there is no standby.
class BlockedFollowerTest : public UnreachableLeaderTest {
 protected:
  void expect_no_takeover(Duration pause_delay, size_t paused_index, Duration pause_duration) {
    get_machine(3).cut_power();
    simulator_.run_for(2s);
    ASSERT_TRUE(get_keeper(0).is_leading());
    simulator_.get_network().block_incoming_connections(get_name(1));
    const auto has_taken_over = [&] { return get_keeper(1).is_leading(); };
    ASSERT_FALSE(simulator_.run_until(has_taken_over, pause_delay));
    get_process(paused_index).pause();
    EXPECT_FALSE(simulator_.run_until(has_taken_over, pause_duration));
    get_process(paused_index).resume();
    EXPECT_FALSE(simulator_.run_until(has_taken_over, 1500ms));
    EXPECT_TRUE(get_keeper(0).is_leading() || get_keeper(2).is_leading());
    EXPECT_LT(measure_freeze(5s), 300ms);
  }
};

TEST_P(BlockedFollowerTest, DoesNotTakeOverAsAMember) { expect_no_takeover(300ms, 2, 500ms); }

TEST_P(BlockedFollowerTest, DoesNotTakeOverAfterItsRemoval) { expect_no_takeover(4s, 2, 500ms); }

TEST_P(BlockedFollowerTest, DoesNotTakeOverDuringALongPause) { expect_no_takeover(300ms, 2, 5s); }

TEST_P(BlockedFollowerTest, DoesNotReplaceAPausedLeader) { expect_no_takeover(300ms, 0, 500ms); }

INSTANTIATE_TEST_SUITE_P(Seeds, BlockedFollowerTest, testing::Range(1, 9));

class UnreachableOwnAddressTest : public PartitionFixture {
 protected:
  void SetUp() override { assign_assignees({0, 1, 2}); }
};

// Behind a NAT without hairpinning, no keeper answers its own probe, so one such keeper must start the epoch.
TEST_F(UnreachableOwnAddressTest, KeeperStartsTheFirstEpochIfNoPeerDoes) {
  simulator_.get_network().block_incoming_connections(get_name(0));
  for (const size_t index : {1, 2}) simulator_.get_network().cut_link(get_name(index), SimulatedMetadata::kMachineName);
  for (const size_t index : assignees_) start_keeper(index);
  EXPECT_TRUE(simulator_.run_until([&] { return get_keeper(0).is_leading(); }, 3s));
}

// See journal/bugs/no-failover-behind-nat.md.
TEST_F(UnreachableOwnAddressTest, ADeadLeaderIsReplaced) {
  for (const size_t index : assignees_) {
    simulator_.get_network().block_self_connections(get_name(index));
    start_keeper(index);
  }
  const auto is_leading = [&](size_t index) { return get_keeper(index).is_leading(); };
  simulator_.run_for(10s);
  ASSERT_EQ(std::ranges::count_if(assignees_, is_leading), 1);
  ASSERT_TRUE(has_assignee_members(get_record()));

  const size_t leader_index = *std::ranges::find_if(assignees_, is_leading);
  get_machine(leader_index).cut_power();
  const auto has_successor = [&] { return is_leading((leader_index + 1) % 3) || is_leading((leader_index + 2) % 3); };
  EXPECT_TRUE(simulator_.run_until(has_successor, 500ms));
  EXPECT_LT(measure_freeze(5s), 500ms);
}

using RefusedConnectionsTest = PartitionFixture;

TEST_F(RefusedConnectionsTest, ALeaderThatAcceptsNoNewConnectionIsReplaced) {
  simulator_.run_for(2s);
  // This closes the advertised port, and keeps the established connections.
  ASSERT_TRUE(nodes_[0].server->listen(get_name(0) + ":2"));
  simulator_.run_for(1s);
  EXPECT_FALSE(simulator_.run_until([&] { return get_keeper(0).is_leading(); }, 30s));
}

TEST_F(RefusedConnectionsTest, ALeaderWithoutIncomingConnectionsIsReplacedWithinOneSecond) {
  simulator_.run_for(2s);
  ASSERT_TRUE(get_keeper(0).is_leading());
  simulator_.get_network().block_incoming_connections(get_name(0));
  EXPECT_TRUE(simulator_.run_until([&] { return get_keeper(1).is_leading() || get_keeper(2).is_leading(); }, 1s));
}

TEST_F(RefusedConnectionsTest, AFollowerThatAcceptsNoNewConnectionDoesNotTakeOver) {
  simulator_.run_for(2s);
  ASSERT_TRUE(nodes_[1].server->listen(get_name(1) + ":2"));
  get_process(0).pause();
  ASSERT_TRUE(simulator_.run_until([&] { return get_keeper(1).is_leading() || get_keeper(2).is_leading(); }, 350ms));
  EXPECT_FALSE(get_keeper(1).is_leading());
}

}  // namespace
}  // namespace storylog
