#include "coordinator/cluster/zone_checks.h"

#include <gmock/gmock.h>

#include "coordinator/cluster/machine_checks.h"
#include "unit/coordinator/cluster_view_builder.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ZoneChecksTest : public testing::Test, public ClusterViewBuilder {
 protected:
  // `zones` has one letter for each keeper, or a space for none.
  void start_zones(std::string_view zones) {
    for (int index = 0; index < std::ssize(zones); ++index)
      add_keeper(index, std::string(zones[index] == ' ' ? 0 : 1, zones[index]));
    apply_all_plans();
  }

  NodeStatus& add_node(NodeRole role, const std::string& zone) {
    const std::string name = fmt::format("node-{}", get_view().nodes.size());
    NodeStatus& status = get_view().nodes[name].status;
    status.node = {.name = name, .address = name + ":1", .role = role, .zone = zone};
    return status;
  }

  ZoneAssessment assess_cluster() { return assess_zones(get_view(), options_, etcd_member_count_); }

  void expect_problem(const std::string& text) {
    EXPECT_THAT(assess_cluster().problems, ElementsAre(HasSubstr(text)));
    EXPECT_FALSE(assess_cluster().tolerates_zone_loss);
  }

  void expect_no_problem(bool tolerates_zone_loss) {
    EXPECT_THAT(assess_cluster().problems, testing::IsEmpty());
    EXPECT_EQ(assess_cluster().tolerates_zone_loss, tolerates_zone_loss);
  }

  CoordinatorOptions options_{.etcd_zones = {"a", "b", "c"}};
  size_t etcd_member_count_ = 3;
};

TEST_F(ZoneChecksTest, ReportsLabelsThatPromiseTooMuch) {
  start_zones("   ");
  expect_no_problem(false);
  start_zones("aaa");
  expect_problem("need 3 zones, and have 1");
  start_zones("aab");
  expect_problem("need 3 zones, and have 2");
  start_zones("abc ");
  expect_problem("such as keeper-3, have no node.zone");
  start_zones("abca");
  expect_no_problem(true);
}

TEST_F(ZoneChecksTest, ReportsPartitionsUntilTheyHaveMoved) {
  start_zones("aabb");
  add_keeper(4, "c");
  expect_problem("4 partitions are not in three zones");
  apply_all_plans();
  expect_no_problem(true);
}

TEST_F(ZoneChecksTest, ReportsARoleInOneZone) {
  start_zones("abc");
  for (const NodeRole role : {NodeRole::kMerger, NodeRole::kCoordinator}) {
    add_node(role, "a");
    expect_no_problem(false);
    add_node(role, "a");
    expect_problem(fmt::format("all active {}s are in zone \"a\"", get_role_name(role)));
    add_node(role, "b");
    expect_no_problem(true);
  }
}

TEST_F(ZoneChecksTest, IgnoresDrainedNodesOfARole) {
  start_zones("abc");
  for (const NodeRole role : {NodeRole::kMerger, NodeRole::kCoordinator}) {
    add_node(role, "a");
    add_node(role, "a");
    NodeStatus& remote_node = add_node(role, "b");
    remote_node.state = NodeState::kDraining;
    expect_problem(fmt::format("all active {}s are in zone \"a\"", get_role_name(role)));
    remote_node.state = NodeState::kActive;
    expect_no_problem(true);
  }
}

TEST_F(ZoneChecksTest, RefusesADrainThatLeavesTheKeepersInOneZone) {
  start_zones("abca");
  const NodeRecord& keeper = get_view().find_node("keeper-1")->status.node;
  EXPECT_TRUE(validate_remaining_machines(get_view(), keeper));
  get_view().nodes.at("keeper-2").status.state = NodeState::kDraining;
  const Result<void> refusal = validate_remaining_machines(get_view(), keeper);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("all live and active keepers in zone \"a\""));
  get_view().nodes.erase("keeper-2");
  EXPECT_FALSE(validate_remaining_machines(get_view(), keeper));
}

TEST_F(ZoneChecksTest, AllowsADrainOfTheSecondZoneIfThereNeverWereThree) {
  start_zones("aba");
  EXPECT_TRUE(validate_remaining_machines(get_view(), get_keeper(1).status.node));
}

TEST_F(ZoneChecksTest, KeepsTheZoneAsFailureDomainUntilNoKeeperHasOne) {
  const auto expect_failure_domain = [this](FailureDomain expected) {
    apply_all_plans();
    for (const auto& [id, partition] : get_view().partitions) EXPECT_EQ(partition.failure_domain, expected);
  };
  start_zones("abcabc");
  for (const int index : {2, 5}) get_view().nodes.erase(get_name(index));
  expect_failure_domain(FailureDomain::kZone);
  expect_problem("would stop appends");
  add_keeper(6);
  expect_failure_domain(FailureDomain::kZone);
  for (const int index : {0, 1, 3, 4}) add_keeper(index);
  expect_failure_domain(FailureDomain::kMachine);
}

TEST_F(ZoneChecksTest, RefusesADrainThatLeavesTheMergersInOneZoneWithoutAnArchive) {
  start_zones("abc");
  NodeStatus* merger = nullptr;
  for (const char* zone : {"a", "a", "b"}) {
    merger = &add_node(NodeRole::kMerger, zone);
    merger->is_live = true;
    merger->node.machine = merger->node.name;
  }
  const Result<void> refusal = validate_remaining_machines(get_view(), merger->node);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("all live and active mergers in zone \"a\""));
  merger->is_live = false;
  EXPECT_THAT(list_machine_problems(get_view()), ElementsAre(HasSubstr("merging needs mergers in two zones")));
  get_view().nodes.at("node-3").merger_status.has_archive = true;
  EXPECT_TRUE(validate_remaining_machines(get_view(), merger->node));
  EXPECT_THAT(list_machine_problems(get_view()), testing::IsEmpty());
}

TEST_F(ZoneChecksTest, AssumesTheWorstOfEtcdMembersWhoseZoneIsUnknown) {
  start_zones("abcd");
  options_.etcd_zones.clear();
  options_.etcd_endpoints = {"keeper-0:2379", "keeper-1:2379", "keeper-2:2379"};
  expect_no_problem(true);
  options_.etcd_endpoints.back() = "elsewhere:2379";
  expect_no_problem(false);
  options_.etcd_endpoints = {"load-balancer:2379"};
  expect_no_problem(false);
  etcd_member_count_ = 5;
  options_.etcd_endpoints = {"keeper-0:2379", "keeper-1:2379", "keeper-2:2379", "keeper-3:2379", "elsewhere:2379"};
  expect_no_problem(true);
}

TEST_F(ZoneChecksTest, ReportsAZoneWithHalfOfEtcd) {
  start_zones("abca");
  options_.etcd_zones.clear();
  options_.etcd_endpoints = {"keeper-0:2379", "keeper-1:2379", "keeper-3:2379"};
  expect_problem("etcd loses its quorum with zone \"a\", which has 2 of its 3 members");
  options_.etcd_zones = {"a", "b", "elsewhere"};
  expect_no_problem(true);
  etcd_member_count_ = 4;
  expect_problem("etcd.zones has 3 elements, but etcd has 4 voting members");
  options_.etcd_zones.emplace_back("b");
  expect_problem("zone \"b\", which has 2 of its 4 members");
  etcd_member_count_ = 1;
  options_.etcd_zones = {"a"};
  expect_no_problem(false);
}

}  // namespace
}  // namespace storylog
