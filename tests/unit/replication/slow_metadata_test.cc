// Failovers while every transaction of the metadata store is slow, but succeeds.
#include <gtest/gtest-spi.h>

#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

class SlowMetadataTest : public PartitionFixture {
 protected:
  void set_transaction_delay(Duration delay) { simulator_.get_metadata().get_faults().transaction_delay = delay; }

  uint64_t count_record_reads() {
    const std::string key = make_partition_key(kPartition);
    return simulator_.get_metadata().get_traffic().at(key.substr(0, key.find('/'))).read_count;
  }

  bool wait_for_successor() {
    return simulator_.run_until(
        [&] { return get_keeper(1).is_leading() || get_keeper(2).is_leading() || get_keeper(3).is_leading(); }, 30s);
  }
};

TEST_F(SlowMetadataTest, ADeadLeaderIsReplacedIfTransactionsMeetTheStepTimeout) {
  set_transaction_delay(500ms);
  get_machine(0).cut_power();
  EXPECT_TRUE(wait_for_successor());
}

TEST_F(SlowMetadataTest, ADeadLeaderIsReplacedIfTransactionsExceedTheStepTimeout) {
  // Above kStepTimeout of a reconfiguration (2 s), and below kMinRequestTimeout of the etcd client (3 s).
  set_transaction_delay(2500ms);
  get_machine(0).cut_power();
  EXPECT_TRUE(wait_for_successor());
}

TEST_F(SlowMetadataTest, ACandidateThatLosesTheStoreAfterAFastClaimIsReplacedAfterTheStepTimeout) {
  const Epoch epoch = get_record().last_claimed_epoch;
  get_machine(0).cut_power();
  ASSERT_TRUE(simulator_.run_until([&] { return get_record().last_claimed_epoch > epoch; }, 30s));
  // The delay keeps the activation from committing before the link is cut.
  set_transaction_delay(1h);
  simulator_.run_for(100ms);
  simulator_.get_network().cut_link(get_name(1), SimulatedMetadata::kMachineName);
  set_transaction_delay(0s);
  const Timestamp cut_time = simulator_.get_time();
  ASSERT_TRUE(wait_for_successor());
  EXPECT_FALSE(get_keeper(1).is_leading());
  EXPECT_LT(simulator_.get_time() - cut_time, 3s);
}

TEST_F(SlowMetadataTest, ADeadLeaderIsReplacedIfTransactionsTakeSevenSeconds) {
  set_transaction_delay(7s);
  get_machine(0).cut_power();
  EXPECT_TRUE(wait_for_successor());
}

TEST_F(SlowMetadataTest, AFastClaimAndASlowActivationNeedOneEpoch) {
  const Epoch epoch = get_record().last_claimed_epoch;
  get_machine(0).cut_power();
  ASSERT_TRUE(simulator_.run_until([&] { return get_record().last_claimed_epoch > epoch; }, 30s));
  set_transaction_delay(4s);
  ASSERT_TRUE(wait_for_successor());
  EXPECT_EQ(get_record().last_claimed_epoch.value, epoch.value + 1);
}

TEST_F(SlowMetadataTest, AssigneesTakeTheBalancersChangeWithoutARead) {
  simulator_.run_for(1s);
  const uint64_t read_count = count_record_reads();
  PartitionRecord record = get_record();
  record.replaceable_assignees = {get_name(2)};
  ASSERT_FALSE(get_keeper(2).get_log()->is_replaceable());
  write_record(record);
  simulator_.run_for(1s);
  EXPECT_TRUE(get_keeper(2).get_log()->is_replaceable());
  EXPECT_EQ(count_record_reads(), read_count);
}

TEST_F(SlowMetadataTest, TheLoserOfARaceForTheClaimDoesNotReadTheRecord) {
  simulator_.run_for(1s);
  set_transaction_delay(100ms);
  const uint64_t read_count = count_record_reads();
  get_machine(0).cut_power();
  ASSERT_TRUE(wait_for_successor());
  simulator_.run_for(1s);
  EXPECT_EQ(count_record_reads(), read_count);
}

TEST_F(SlowMetadataTest, TheRemovalOfASilentFollowerFreezesNothing) {
  set_transaction_delay(400ms);
  get_machine(2).cut_power();
  const Duration freeze = measure_freeze(5s);
  ASSERT_EQ(get_record().epochs.back().members.size(), 2U);
  EXPECT_LT(freeze / 1ms, 100);
}

// See journal/follower-removal.md.
TEST_F(SlowMetadataTest, KnownIssueTheReturnOfAFollowerFreezesNothing) {
  get_machine(2).cut_power();
  simulator_.run_for(3s);
  set_transaction_delay(400ms);
  start_keeper(2);
  const Duration freeze = measure_freeze(3s);
  ASSERT_TRUE(has_assignee_members(get_record()));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(freeze / 1ms, 100), "freeze");
}

}  // namespace
}  // namespace storylog
