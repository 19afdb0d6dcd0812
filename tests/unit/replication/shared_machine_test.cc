#include "unit/replication/partition_fixture.h"

namespace storylog {
namespace {

// Keeper 3 is on the machine of keeper 0.
class SharedMachineTest : public PartitionFixture {
 protected:
  SharedMachineTest() { nodes_.at(3).machine = get_name(0); }

  bool wait_for_members(const std::vector<size_t>& indexes) {
    return simulator_.run_until([&] {
      const auto get_member_name = [](const EpochMember& member) { return member.node.name; };
      return std::ranges::equal(get_active_epoch(get_record()).members, indexes, {}, get_member_name, get_name);
    });
  }
};

TEST_F(SharedMachineTest, StandbyOnTheLeadersMachineCommitsNothing) {
  get_process(1).kill();
  ASSERT_TRUE(wait_for_members({0, 2}));
  get_process(2).kill();
  simulator_.run_for(1s);
  EXPECT_GE(measure_freeze(60s), 60s);
  start_keeper(1);
  EXPECT_TRUE(wait_for_members({0, 1}));
}

TEST_F(SharedMachineTest, OnlyOneOfTwoAssigneesOnAMachineIsAMember) {
  assign_assignees({0, 3, 1});
  ASSERT_TRUE(wait_for_members({0, 1}));
  const Epoch epoch = get_record().last_claimed_epoch;
  EXPECT_LT(measure_freeze(10s), 70ms);
  EXPECT_EQ(get_record().last_claimed_epoch, epoch);
}

TEST_F(SharedMachineTest, FormerAssigneeHandsOverToTheOnlyLiveAssigneeOnItsOwnMachine) {
  assign_assignees({0, 1});
  ASSERT_TRUE(wait_until_stable());
  get_process(1).kill();
  ASSERT_TRUE(wait_for_members({0, 2}));
  assign_assignees({3, 1});
  EXPECT_TRUE(wait_for_members({3, 2}));
}

}  // namespace
}  // namespace storylog
