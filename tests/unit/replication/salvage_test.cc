#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

// The parameter is the number of entries that only the standby has.
class SalvageTest : public PartitionFixture, public testing::WithParamInterface<LogIndex> {};

TEST_P(SalvageTest, KeepsTheEntriesOfAStandbyThatNoEpochNames) {
  const LogIndex last_index = GetParam();
  ASSERT_TRUE(simulator_.run_until([&] { return get_keeper(2).get_applied_index() > last_index + 5; }, 10min));
  wipe_keeper(0);
  wipe_keeper(1);
  get_machine(2).kill_processes();

  // Keeper 2 is left in the state of a standby that has copied the log for an epoch that was never activated.
  assign_assignees({0, 1});
  PartitionRecord record = get_record();
  for (EpochRecord& epoch : record.epochs)
    std::erase_if(epoch.members, [](const EpochMember& member) { return member.node.name == get_name(2); });
  record.accepted_loss_epoch = get_active_epoch(record).number;
  write_record(record);
  start_keeper(2);
  simulator_.run_for(1s);
  start_keeper(0);
  start_keeper(1);

  ASSERT_TRUE(simulator_.run_until([&] { return get_keeper(0).is_leading() || get_keeper(1).is_leading(); }, 30s));
  const auto count_copies = [&](LogIndex index) {
    return std::ranges::count(applied_log_, applied_log_.at(index).content.payload.view(),
                              [](const auto& entry) { return entry.second.content.payload.view(); });
  };
  EXPECT_EQ(count_copies(last_index), 2);
}

INSTANTIATE_TEST_SUITE_P(EntryCounts, SalvageTest, testing::Values(20, 400));

using RemovedFollowerSalvageTest = PartitionFixture;

TEST_F(RemovedFollowerSalvageTest, WaitsForAFollowerThatWasRemovedFromTheFirstEpoch) {
  constexpr LogIndex kLastIndex = 20;
  ASSERT_TRUE(simulator_.run_until([&] { return get_keeper(2).get_applied_index() > kLastIndex + 5; }, 10min));
  get_machine(2).kill_processes();
  ASSERT_TRUE(simulator_.run_until([&] { return get_active_epoch(get_record()).members.size() == 2; }, 10s));
  PartitionRecord record = get_record();
  ASSERT_EQ(get_active_epoch(record).base_index, 0);
  wipe_keeper(0);
  wipe_keeper(1);
  record.accepted_loss_epoch = get_active_epoch(record).number;
  write_record(record);
  start_keeper(0);
  start_keeper(1);
  simulator_.run_for(10s);
  start_keeper(2);

  ASSERT_TRUE(simulator_.run_until([&] { return get_record().unrepaired_epoch != Epoch(); }, 30s));
  simulator_.run_for(5s);
  EXPECT_EQ(std::ranges::count(applied_log_, applied_log_.at(kLastIndex).content.payload.view(),
                               [](const auto& entry) { return entry.second.content.payload.view(); }),
            2);
}

using SalvagedReadTest = PartitionFixture;

// The indexes of the copy exceed every barrier index of the lost log, although it lacks acknowledged entries.
TEST_F(SalvagedReadTest, ReplicaIsUnreadableUntilItAppliesTheLossEntry) {
  ASSERT_TRUE(simulator_.run_until([&] { return get_keeper(2).get_applied_index() > 20; }, 10min));
  wipe_keeper(0);
  wipe_keeper(1);
  get_machine(2).kill_processes();
  PartitionRecord record = get_record();
  record.accepted_loss_epoch = get_active_epoch(record).number;
  write_record(record);
  for (const size_t index : assignees_) start_keeper(index);
  ASSERT_TRUE(simulator_.run_until([&] { return get_record().unrepaired_epoch != Epoch(); }, 30s));

  const LogIndex loss_index = get_active_epoch(get_record()).base_index + 1;
  simulator_.run_for(5s);
  ASSERT_TRUE(wait_until_stable());
  ASSERT_EQ(applied_log_.at(loss_index).content.payload.view(), "loss");
  for (const size_t index : assignees_) EXPECT_FALSE(get_keeper(index).was_readable_at(loss_index - 1)) << index;
}

}  // namespace
}  // namespace storylog
