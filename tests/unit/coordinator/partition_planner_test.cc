#include "coordinator/balancer/partition_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "core/serialization.h"
#include "unit/coordinator/cluster_view_builder.h"

namespace storylog {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class PartitionPlannerTest : public testing::Test, public ClusterViewBuilder {
 protected:
  struct Usage {
    int leader_count = 0;
    int assignee_count = 0;
    std::set<std::string> peers;
  };

  std::map<std::string, Usage> count_usage() {
    std::map<std::string, Usage> usage;
    for (const auto& [id, partition] : get_view().partitions) {
      ++usage[partition.assignees.front().name].leader_count;
      for (const NodeEndpoint& assignee : partition.assignees) {
        ++usage[assignee.name].assignee_count;
        for (const NodeEndpoint& peer : partition.assignees) usage[assignee.name].peers.insert(peer.name);
        usage[assignee.name].peers.erase(assignee.name);
      }
    }
    return usage;
  }

  void expect_balanced_placement(size_t keeper_count, int max_assignee_count = 3) {
    const std::map<std::string, Usage> usage = count_usage();
    EXPECT_EQ(usage.size(), keeper_count);
    for (const auto& [name, keeper] : usage) {
      EXPECT_EQ(keeper.leader_count, 1) << name;
      EXPECT_LE(keeper.assignee_count, max_assignee_count) << name;
      EXPECT_LE(keeper.peers.size(), 12U) << name;
    }
  }

  void expect_distinct_assignees(std::string NodeRecord::*field, size_t expected_count = 3) {
    for (const auto& [id, partition] : get_view().partitions) {
      std::set<std::string> values;
      for (const NodeEndpoint& assignee : partition.assignees)
        values.insert(get_view().nodes.at(assignee.name).status.node.*field);
      EXPECT_THAT(values, SizeIs(expected_count)) << id.value;
    }
  }
};

// The parameter is the number of keepers.
class SlowKeeperPlacementTest : public PartitionPlannerTest, public testing::WithParamInterface<int> {
 protected:
  void load_leaders() {
    for (auto& [name, node] : get_view().nodes) {
      node.load.loop_utilization = 0.5;
      for (PartitionLoad& report : node.load.partitions) report.load.events_per_second = report.is_leader ? 50'000 : 0;
    }
  }

  // Returns the number of replicas that move.
  int apply_plans_under_load() {
    int copy_count = 0;
    for (load_leaders(); !plan_changes().empty(); load_leaders()) {
      for (const PartitionRecord& partition : plan_changes()) {
        const auto stored = get_view().partitions.find(partition.id);
        if (stored == get_view().partitions.end()) continue;
        if (!std::ranges::is_permutation(partition.assignees, stored->second.assignees)) ++copy_count;
      }
      apply_plan();
    }
    return copy_count;
  }
};

TEST_P(SlowKeeperPlacementTest, AKeeperThatWasSlowLeadsAgainWithoutACopy) {
  start_keepers(GetParam());
  for (int index = 0; index < GetParam(); ++index) {
    const auto partitions = get_view().partitions;
    const int other_index = (index + GetParam() / 2) % GetParam();
    get_keeper(index).remaining_slow_time = get_keeper(other_index).remaining_slow_time = 1s;
    apply_all_plans();
    ASSERT_EQ(count_usage().at(get_name(index)).leader_count, 0);
    get_keeper(index).remaining_slow_time = 0s;
    apply_all_plans();
    EXPECT_EQ(count_usage().at(get_name(index)).leader_count, 1);
    get_keeper(other_index).remaining_slow_time = 0s;
    apply_all_plans();
    for (const auto& [id, partition] : get_view().partitions)
      ASSERT_TRUE(std::ranges::is_permutation(partition.assignees, partitions.at(id).assignees)) << index;
    expect_balanced_placement(GetParam());
  }
}

TEST_P(SlowKeeperPlacementTest, ABusyClusterCopiesReplicasOnlyForANewKeeper) {
  start_keepers(GetParam());
  // Swapping two replicas keeps three on each keeper, but makes more pairs of keepers share a partition.
  std::vector<NodeEndpoint*> followers;
  for (auto& [id, partition] : get_view().partitions) followers.push_back(&partition.assignees.back());
  std::swap(*followers.front(), *followers[followers.size() / 2]);
  for (auto& [id, partition] : get_view().partitions) partition.standbys.clear();
  activate_epochs();
  EXPECT_EQ(apply_plans_under_load(), 0);
  add_keeper(GetParam());
  EXPECT_GT(apply_plans_under_load(), 0);
  EXPECT_EQ(count_usage().at(get_name(GetParam())).assignee_count, 3);
}

INSTANTIATE_TEST_SUITE_P(KeeperCounts, SlowKeeperPlacementTest, testing::Values(16, 27, 81));

TEST_F(PartitionPlannerTest, CreatesNothingForOneKeeper) {
  add_keeper(0);
  EXPECT_THAT(plan_changes(), IsEmpty());
}

TEST_F(PartitionPlannerTest, KeepersThatStartTogetherNeedNoLaterMove) {
  for (int keeper_count = 2; keeper_count <= 25; ++keeper_count) {
    get_view() = {};
    for (int index = 0; index < keeper_count; ++index) add_keeper(index);
    apply_plan();
    EXPECT_THAT(plan_changes(), IsEmpty()) << keeper_count;
  }
}

TEST_F(PartitionPlannerTest, GrowsFromTwoAssigneesToThree) {
  start_keepers(2);
  expect_distinct_assignees(&NodeRecord::name, 2);
  start_keepers(3);
  expect_distinct_assignees(&NodeRecord::name);
  expect_balanced_placement(3);
}

TEST_F(PartitionPlannerTest, BalancesKeepersThatJoinOneByOne) {
  for (int index = 0; index < 20; ++index) {
    add_keeper(index);
    apply_all_plans();
    if (index >= 2) expect_balanced_placement(index + 1, 4);
  }
  expect_distinct_assignees(&NodeRecord::name);
}

TEST_F(PartitionPlannerTest, Spreads500KeepersThatStartInRandomOrderOverMachines) {
  std::vector<int> indexes(500);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [](int index) { return compute_hash64(get_name(index)); });
  for (size_t position = 0; position < indexes.size(); ++position) {
    add_keeper(indexes[position], "", fmt::format("machine-{}", indexes[position] / 4));
    if (position % 37 == 2) apply_plan();
  }
  apply_all_plans();
  expect_balanced_placement(500, 4);
  expect_distinct_assignees(&NodeRecord::machine);
}

TEST_F(PartitionPlannerTest, SpreadsAssigneesOverZonesThatStartOneAfterAnother) {
  for (int index = 0; index < 90; ++index) {
    add_keeper(index, fmt::format("zone-{}", index / 30));
    if (index % 30 == 29) apply_all_plans();
  }
  expect_balanced_placement(90, 4);
  expect_distinct_assignees(&NodeRecord::zone);
}

TEST_F(PartitionPlannerTest, FewPairsOfKeepersShareAPartition) {
  for (const int zone_count : {0, 3}) {
    get_view() = {};
    for (int index = 0; index < 24; ++index)
      add_keeper(index, zone_count == 0 ? "" : fmt::format("zone-{}", index % zone_count));
    apply_all_plans();
    expect_balanced_placement(24);
    for (const auto& [name, keeper] : count_usage()) EXPECT_THAT(keeper.peers, SizeIs(2)) << name;
  }
}

TEST_F(PartitionPlannerTest, KeepsAllStandbysWhileAtMostHalfOfTheKeepersAreLive) {
  for (const int live_count : {0, 2, 6}) {
    get_view() = {};
    start_keepers(12);
    const std::map<PartitionId, PartitionRecord> partitions = get_view().partitions;
    for (int index = live_count; index < 12; ++index) stop_keeper(index, 1h);
    for (const PartitionRecord& partition : plan_changes()) {
      for (const NodeEndpoint& standby : partitions.at(partition.id).standbys)
        EXPECT_TRUE(contains_node(partition.standbys, standby.name)) << live_count << " " << standby.name;
      get_view().partitions[partition.id] = partition;
    }
    for (int index = live_count; index < 12; ++index) add_keeper(index);
    activate_epochs();
    apply_all_plans();
    for (const auto& [id, partition] : get_view().partitions) EXPECT_THAT(partition.standbys, SizeIs(2));
  }
}

TEST_F(PartitionPlannerTest, SeparatesZonesOfAnySize) {
  for (int index = 0; index < 21; ++index) add_keeper(index, index == 0 ? "small" : fmt::format("zone-{}", index % 2));
  apply_all_plans();
  expect_distinct_assignees(&NodeRecord::zone);
  for (const auto& [id, partition] : get_view().partitions) {
    EXPECT_EQ(partition.failure_domain, FailureDomain::kZone);
    std::set<std::string> standby_zones;
    for (const NodeEndpoint& standby : partition.standbys)
      standby_zones.insert(get_view().nodes[standby.name].status.node.zone);
    EXPECT_THAT(standby_zones, SizeIs(2)) << "the small zone has no further keeper";
  }
}

TEST_F(PartitionPlannerTest, MovesAssigneesOnceAllKeepersHaveZones) {
  start_keepers(12);
  for (int index = 0; index < 12; ++index) {
    for (const auto& [id, partition] : get_view().partitions)
      EXPECT_EQ(partition.failure_domain, FailureDomain::kMachine);
    get_keeper(index).status.node.zone = fmt::format("zone-{}", index / 4);
    apply_all_plans();
  }
  expect_distinct_assignees(&NodeRecord::zone);
  expect_balanced_placement(12, 4);
  for (const auto& [id, partition] : get_view().partitions) EXPECT_EQ(partition.failure_domain, FailureDomain::kZone);
}

TEST_F(PartitionPlannerTest, OverloadedKeeperOfANewZoneGetsNoFurtherPartition) {
  for (int index = 0; index < 12; ++index) add_keeper(index, fmt::format("zone-{}", index % 2));
  apply_all_plans();
  add_keeper(12, "new");
  get_keeper(12).averages.utilization = 0.9;
  apply_all_plans();
  EXPECT_EQ(count_usage()[get_name(12)].assignee_count, 3);
  get_keeper(12).averages.utilization = 0.5;
  apply_all_plans();
  expect_distinct_assignees(&NodeRecord::zone);
}

TEST_F(PartitionPlannerTest, KeepsTheAssigneesOfAnAbsentZoneUnlessThereIsAFourth) {
  for (const int zone_count : {3, 4}) {
    get_view() = {};
    for (int index = 0; index < 12; ++index) add_keeper(index, fmt::format("zone-{}", index % zone_count));
    apply_all_plans();
    for (int index = 0; index < 12; index += zone_count) stop_keeper(index, 1h);
    activate_epochs();
    apply_all_plans();
    expect_distinct_assignees(&NodeRecord::zone);
    EXPECT_EQ(count_usage().contains(get_name(0)), zone_count == 3);
  }
}

TEST_F(PartitionPlannerTest, LossOfAZoneChangesNoRecord) {
  for (int index = 0; index < 12; ++index) add_keeper(index, fmt::format("zone-{}", index % 3));
  apply_all_plans();
  for (int index = 0; index < 12; index += 3) stop_keeper(index, 2s);
  EXPECT_THAT(plan_partitions(get_view(), 45s, SIZE_MAX), SizeIs(0));
}

TEST_F(PartitionPlannerTest, CreatesNothingOnOneMachine) {
  for (int index = 0; index < 3; ++index) add_keeper(index, "", "machine");
  EXPECT_THAT(plan_changes(), IsEmpty());
}

TEST_F(PartitionPlannerTest, MakesTheOnlyKeeperOnAnotherMachineAnAssigneeOfEveryPartition) {
  for (int index = 0; index < 30; ++index) add_keeper(index, "", index == 0 ? "small" : "large");
  apply_all_plans();
  expect_distinct_assignees(&NodeRecord::name, 2);
  expect_distinct_assignees(&NodeRecord::machine, 2);
  for (const auto& [name, keeper] : count_usage()) EXPECT_EQ(keeper.leader_count, 1) << name;
}

TEST_F(PartitionPlannerTest, KeepsTheAssigneesOfAnAbsentMachineIfThereIsNoFourth) {
  for (int index = 0; index < 9; ++index) add_keeper(index, "", fmt::format("machine-{}", index / 3));
  apply_all_plans();
  for (int index = 0; index < 3; ++index) stop_keeper(index, 1h);
  activate_epochs();
  apply_all_plans();
  expect_distinct_assignees(&NodeRecord::machine);
}

TEST_F(PartitionPlannerTest, SeparatesAssigneesAndStandbysWhoseMachinesTurnOutToBeOne) {
  for (const int machine_count : {2, 3}) {
    get_view() = {};
    start_keepers(12);
    const auto get_machine = [&](const NodeEndpoint& node) {
      return get_view().nodes.at(node.name).status.node.machine;
    };
    for (int index = 0; index < 12; ++index)
      add_keeper(index, "", fmt::format("machine-{}", index * machine_count / 12));
    activate_epochs();
    apply_all_plans();
    expect_distinct_assignees(&NodeRecord::name, machine_count);
    expect_distinct_assignees(&NodeRecord::machine, machine_count);
    for (const auto& [name, keeper] : count_usage()) EXPECT_EQ(keeper.leader_count, 1) << name;
    for (const auto& [id, partition] : get_view().partitions)
      EXPECT_NE(get_machine(partition.standbys.at(0)), get_machine(partition.standbys.at(1)));
  }
}

TEST_F(PartitionPlannerTest, NewKeeperTakesOverASurplusPartitionThatHasAFollowerOnItsMachine) {
  for (int index = 0; index < 6; ++index) add_keeper(index, "", fmt::format("machine-{}", index / 2));
  apply_all_plans();
  get_keeper(0).status.state = NodeState::kDraining;
  apply_all_plans();
  add_keeper(6, "", "machine-2");
  apply_all_plans();
  expect_distinct_assignees(&NodeRecord::machine);
  for (const auto& [name, keeper] : count_usage()) EXPECT_EQ(keeper.leader_count, 1) << name;
  EXPECT_EQ(count_usage()[get_name(6)].leader_count, 1);
}

TEST_F(PartitionPlannerTest, ReplacesAbsentKeeperOnlyAfterTimeout) {
  start_keepers(6);
  stop_keeper(2, kReplaceAfter - 1s);
  activate_epochs();
  EXPECT_THAT(plan_changes(), IsEmpty());
  stop_keeper(2, kReplaceAfter);
  apply_all_plans();
  EXPECT_FALSE(count_usage().contains(get_name(2)));
  expect_distinct_assignees(&NodeRecord::name);
}

TEST_F(PartitionPlannerTest, NewKeeperTakesOverTheSurplusPartition) {
  start_keepers(6);
  stop_keeper(2, kReplaceAfter);
  activate_epochs();
  apply_all_plans();
  add_keeper(6);
  apply_all_plans();
  EXPECT_THAT(get_view().partitions, SizeIs(6));
  expect_balanced_placement(6, 4);
}

TEST_F(PartitionPlannerTest, KeepsAbsentKeeperWithoutReplacement) {
  start_keepers(3);
  stop_keeper(0, 1h);
  activate_epochs();
  EXPECT_THAT(plan_changes(), IsEmpty());
}

TEST_F(PartitionPlannerTest, KeepsAssigneesThatOnlyTheCoordinatorCannotReach) {
  start_keepers(20);
  for (int index = 0; index < 12; ++index) stop_keeper(index, 1h);
  for (const PartitionRecord& partition : plan_changes()) {
    for (const NodeEndpoint& assignee : get_view().partitions.at(partition.id).assignees) {
      EXPECT_TRUE(contains_node(partition.assignees, assignee.name));
    }
  }
}

TEST_F(PartitionPlannerTest, WaitsForCatchUpBeforeChangingAnotherAssignee) {
  start_keepers(6);
  PartitionRecord& partition = get_view().partitions.begin()->second;
  const std::vector<NodeEndpoint> drained_assignees = partition.assignees;
  for (const NodeEndpoint& assignee : drained_assignees)
    get_view().nodes[assignee.name].status.state = NodeState::kDraining;
  const auto count_drained_assignees = [&] {
    return std::ranges::count_if(partition.assignees,
                                 [&](const auto& assignee) { return contains_node(drained_assignees, assignee.name); });
  };
  for (int round = 0; round < 3; ++round) {
    for (const PartitionRecord& changed : plan_changes()) get_view().partitions[changed.id] = changed;
  }
  EXPECT_EQ(count_drained_assignees(), 2);
  for (const NodeEndpoint& assignee : drained_assignees)
    EXPECT_FALSE(get_view().is_drained(get_view().nodes[assignee.name]));
  activate_epochs();
  apply_all_plans();
  EXPECT_EQ(count_drained_assignees(), 0);
  for (const NodeEndpoint& assignee : drained_assignees)
    EXPECT_TRUE(get_view().is_drained(get_view().nodes[assignee.name]));
}

TEST_F(PartitionPlannerTest, NamesLostMemberOfPartitionWithoutLeader) {
  start_keepers(3);
  get_view().nodes.erase(get_name(0));
  get_view().lost_nodes.insert(get_name(0));
  const std::vector<PartitionRecord> changes = plan_changes();
  ASSERT_THAT(changes, SizeIs(3));
  for (const PartitionRecord& partition : changes) EXPECT_THAT(partition.lost_nodes, testing::ElementsAre(get_name(0)));
}

TEST_F(PartitionPlannerTest, UpdatesAddressOfRestartedKeeper) {
  start_keepers(5);
  get_keeper(1).status.node.address = "elsewhere:2";
  for (const PartitionRecord& partition : plan_changes()) get_view().partitions[partition.id] = partition;
  for (const auto& [id, partition] : get_view().partitions) {
    EXPECT_THAT(serialize(partition), testing::Not(testing::HasSubstr("keeper-1:1")));
    EXPECT_THAT(serialize(partition), testing::HasSubstr("elsewhere:2"));
  }
}

}  // namespace
}  // namespace storylog
