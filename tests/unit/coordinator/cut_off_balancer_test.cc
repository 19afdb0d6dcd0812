// A balancer that reaches the metadata store, but few keepers or none.
#include "coordinator/balancer/balancer_election.h"
#include "metadata/keys.h"
#include "replication/failover/membership.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class CutOffBalancerTest : public ClusterFixture {
 protected:
  static constexpr const char* kStory = "lab/sweep";
  static constexpr size_t kKeeperCount = 6;

  void start_with_story(size_t coordinator_count) {
    scenario_.node_options.coordinator.replace_after = 3s;
    scenario_.node_options.coordinator.merge_after = 20s;
    start_cluster(kKeeperCount, coordinator_count);
    ASSERT_THAT(append_event(kStory, "first"), Succeeds());
    simulator_.run_for(5s);
  }

  template <typename Record>
  Record read_stored_record(std::string_view key) {
    return *deserialize_versioned<Record>(simulator_.get_metadata().get_key(std::string(key)).value().value);
  }
  std::string find_balancer() { return read_stored_record<BalancerLease>(kBalancerKey).name; }
  PartitionRecord read_partition() {
    return read_stored_record<PartitionRecord>(make_partition_key(read_story_record(kStory).shards.at(0).partition));
  }

  static std::string get_keeper_name(size_t index) { return fmt::format("keeper-{}", index); }

  void cut_off_keepers(const std::string& coordinator, size_t keeper_count) {
    for (size_t index = 0; index < keeper_count; ++index) {
      simulator_.get_network().cut_link(coordinator, get_keeper_name(index));
      simulator_.get_network().cut_link(get_keeper_name(index), coordinator);
    }
  }

  void expect_constant_balancer() {
    const std::string balancer = find_balancer();
    EXPECT_FALSE(wait_until([&] { return find_balancer() != balancer; }, 40s));
  }
};

TEST_F(CutOffBalancerTest, CoordinatorThatReachesMoreKeepersTakesOverOnce) {
  start_with_story(3);
  const std::string balancer = find_balancer();
  cut_off_keepers(balancer, 4);
  ASSERT_TRUE(wait_until([&] { return find_balancer() != balancer; }, 10s));
  expect_constant_balancer();
  simulator_.get_network().heal_all();
  expect_constant_balancer();
}

TEST_F(CutOffBalancerTest, FailureAndReturnOfMostKeepersDoNotMoveTheRole) {
  start_with_story(3);
  for (size_t index = 0; index < 4; ++index) simulator_.get_network().isolate_machine(get_keeper_name(index));
  expect_constant_balancer();
  simulator_.get_network().heal_all();
  expect_constant_balancer();
}

TEST_F(CutOffBalancerTest, PartitionSurvivesTwoFailuresWhileTheOnlyCoordinatorReachesNoKeeper) {
  start_with_story(1);
  const PartitionRecord partition = read_partition();
  cut_off_keepers(find_balancer(), kKeeperCount);
  simulator_.run_for(15s);
  EXPECT_EQ(read_partition().standbys, partition.standbys);
  for (const size_t index : {1, 0}) {
    stop_node(get_active_epoch(partition).members.at(index).node.name);
    simulator_.run_for(5s);
  }
  EXPECT_THAT(append_event(kStory, "second"), Succeeds());
}

TEST_F(CutOffBalancerTest, JoinsNoShardsOfUnknownLoad) {
  start_with_story(1);
  ASSERT_THAT(call_coordinator(ReshardStoryRequest{kStory, 4}), Succeeds());
  ASSERT_THAT(call_coordinator(ReshardStoryRequest{kStory}), Succeeds());
  cut_off_keepers(find_balancer(), kKeeperCount);
  simulator_.run_for(40s);
  EXPECT_EQ(read_story_record(kStory).target_shard_count, 4);
  simulator_.get_network().heal_all();
  EXPECT_TRUE(wait_until([&] { return read_story_record(kStory).shards.size() == 1; }));
}

}  // namespace
}  // namespace storylog
