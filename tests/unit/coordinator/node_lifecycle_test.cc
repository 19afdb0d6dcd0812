#include "metadata/keys.h"
#include "node/node.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class NodeLifecycleTest : public ClusterFixture {
 protected:
  NodeLifecycleTest() { scenario_.node_options.coordinator.replace_after = 5s; }

  // Stores events in every partition.
  void store_events() {
    ASSERT_THAT(call_coordinator(CreateStoryRequest{"lab/sweep", {.expected_events_per_second = UINT64_MAX}}),
                Succeeds());
    for (int index = 0; index < 40; ++index) {
      operation_ids_.push_back(std::to_string(operation_ids_.size()));
      ASSERT_THAT(append_event("lab/sweep", operation_ids_.back()), Succeeds());
    }
  }

  void expect_working_story() {
    store_events();
    expect_operation_ids("lab/sweep", operation_ids_);
  }

  std::vector<std::string> list_assignment_keys() {
    std::vector<std::string> keys;
    for (const KeyValue& entry : simulator_.get_metadata().list_keys("assignments/").entries) keys.push_back(entry.key);
    return keys;
  }

 private:
  std::vector<std::string> operation_ids_;
};

TEST_F(NodeLifecycleTest, RemovedKeepersCanBeDestroyed) {
  start_cluster(6);
  store_events();
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2"}) {
    ASSERT_THAT(change_node(name, NodeChange::kRemove), Succeeds());
    stop_node(name);
    EXPECT_EQ(count_assignments(name), 0U);
  }
  expect_working_story();
  EXPECT_EQ(call_coordinator(GetClusterStatusRequest{})->keepers.registered_count, 3U);
}

// The long name stands for thousands of untrimmed epochs.
TEST_F(NodeLifecycleTest, DeadKeeperIsReplacedAlthoughThePartitionRecordsAreLarge) {
  start_cluster(6);
  simulator_.run_for(2s);
  for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kPartitionPrefix)).entries) {
    PartitionRecord record = *deserialize_versioned<PartitionRecord>(entry.value);
    record.epochs.insert(record.epochs.begin(), {.members = {{{std::string(150 * kKiB, 'k'), "absent:1"}}}});
    simulator_.get_metadata().put_key(entry.key, serialize_versioned(record));
  }
  ASSERT_GT(count_assignments("keeper-0"), 1U);
  stop_node("keeper-0");
  EXPECT_TRUE(wait_until([&] { return count_assignments("keeper-0") == 0; }));
}

TEST_F(NodeLifecycleTest, RemovalContinuesWithoutItsCallerButADrainRemovesNothing) {
  start_cluster(5);
  store_events();
  ASSERT_THAT(change_node("keeper-1", NodeChange::kDrain), Succeeds());
  send_request(0, ChangeNodeRequest{"keeper-0", NodeChange::kRemove});
  const auto is_registered = [&](const char* name) {
    return simulator_.get_metadata().get_key(make_node_key(name)).has_value();
  };
  ASSERT_TRUE(wait_until([&] { return !is_registered("keeper-0"); }));
  stop_node("keeper-0");
  expect_working_story();
  EXPECT_TRUE(is_registered("keeper-1"));
}

TEST_F(NodeLifecycleTest, AcceptingEveryLossSkipsAStoryThatIsDeletedMeanwhile) {
  start_cluster(3);
  for (int index = 0; index < 200; ++index)
    ASSERT_THAT(call_coordinator(CreateStoryRequest{fmt::format("lab/story-{:03}", index)}), Succeeds());
  for (int index = 199; index >= 190; --index) {
    const std::string path = fmt::format("lab/story-{:03}", index);
    send_request(0, DeleteStoryRequest{path, read_story_record(path).story.id});
    EXPECT_THAT(call_coordinator(AcceptStoryLossRequest{"*"}), Succeeds());
  }
}

TEST_F(NodeLifecycleTest, CancelledDrainPutsKeeperBackToWork) {
  start_cluster(3);
  store_events();
  ASSERT_THAT(change_node("keeper-1", NodeChange::kDrain), Succeeds());
  EXPECT_THAT(change_node("keeper-2", NodeChange::kDrain), FailsWith(ErrorCode::kInvalidArgument));
  store_events();
  ASSERT_THAT(change_node("keeper-1", NodeChange::kCancelDrain), Succeeds());
  ASSERT_TRUE(wait_until([&] { return count_assignments("keeper-1") == 3; }));
  ASSERT_TRUE(wait_until_ready(3));
  stop_node("keeper-0");
  expect_working_story();
}

TEST_F(NodeLifecycleTest, ReplacesDeadKeepersAfterTheBalancerDies) {
  start_cluster(5, 2);
  store_events();
  stop_node(call_coordinator(GetClusterStatusRequest{})->balancer);
  size_t live_keeper_count = 5;
  for (const char* name : {"keeper-0", "keeper-1"}) {
    stop_node(name);
    ASSERT_TRUE(wait_until([&] { return count_assignments(name) == 0; }));
    ASSERT_TRUE(wait_until_ready(--live_keeper_count));
  }
  stop_node("keeper-2");
  expect_working_story();
}

TEST_F(NodeLifecycleTest, KeepsPlacementWhileBalancerCannotReachKeepers) {
  start_cluster(8);
  simulator_.run_for(5s);
  const std::vector<std::string> expected_keys = list_assignment_keys();
  for (int index = 0; index < 4; ++index)
    simulator_.get_network().cut_link("coordinator-0", fmt::format("keeper-{}", index));
  simulator_.run_for(15s);
  simulator_.get_network().heal_all();
  ASSERT_TRUE(wait_until_ready(8));
  EXPECT_EQ(list_assignment_keys(), expected_keys);
}

TEST_F(NodeLifecycleTest, KeepsPlacementWhenAllKeepersRestartAfterLongOutage) {
  start_cluster(8);
  store_events();
  simulator_.run_for(5s);
  const std::vector<std::string> expected_keys = list_assignment_keys();
  for (int index = 0; index < 8; ++index) stop_node(fmt::format("keeper-{}", index), 10s + index * 1s);
  simulator_.run_for(20s);
  expect_working_story();
  EXPECT_EQ(list_assignment_keys(), expected_keys);
}

TEST_F(NodeLifecycleTest, DeclaringKeeperLostRecoversRestartedCluster) {
  start_cluster(4);
  store_events();
  EXPECT_THAT(change_node("keeper-0", NodeChange::kRemoveLost), FailsWith(ErrorCode::kInvalidArgument));
  EXPECT_THAT(change_node("keeper-9", NodeChange::kRemoveLost), FailsWith(ErrorCode::kNotFound));
  stop_node("keeper-0");
  for (const char* name : {"keeper-1", "keeper-2", "keeper-3"}) stop_node(name, 1s);
  simulator_.run_for(10s);
  EXPECT_FALSE(call_coordinator(GetClusterStatusRequest{})->is_ready);
  ASSERT_THAT(change_node("keeper-0", NodeChange::kRemoveLost), Succeeds());
  expect_working_story();
  EXPECT_TRUE(wait_until([&] { return count_assignments("keeper-0") == 0; }));
}

TEST_F(NodeLifecycleTest, NodeIsNotLiveIfAnotherOneAnswersAtItsAddress) {
  scenario_.merger_count = 3;
  start_cluster(3);
  store_events();
  for (const NodeRole role : {NodeRole::kKeeper, NodeRole::kMerger}) {
    const std::string name = fmt::format("{}-1", get_role_name(role));
    stop_node(name);
    SimulatedMachine& machine = cluster_->get_host(name).machine;
    machine.get_disk().wipe();
    NodeOptions options = scenario_.node_options;
    options.role = role;
    options.name = options.boot_id = name + "-replacement";
    options.listen_address = name + ":7400";
    SimulatedProcess& process = machine.start_process();
    process.emplace<Node>(
        process, process.get_metadata(), [](ClusterId) -> ObjectStore* { return nullptr; }, options);
    simulator_.run_for(15s);
    EXPECT_TRUE(simulator_.get_metadata().get_key(make_node_key(options.name)));
    EXPECT_THAT(change_node(name, NodeChange::kRemoveLost), Succeeds());
  }
  expect_working_story();
}

TEST_F(NodeLifecycleTest, NodeThatAnotherCoordinatorReachesCannotBeDeclaredLost) {
  start_cluster(4, 2);
  simulator_.get_network().cut_link("operator", "coordinator-1");
  simulator_.get_network().cut_link("coordinator-0", "keeper-0");
  simulator_.run_for(10s);
  EXPECT_THAT(change_node("keeper-0", NodeChange::kRemoveLost), FailsWith(ErrorCode::kUnavailable));
  stop_node("keeper-0");
  EXPECT_THAT(change_node("keeper-0", NodeChange::kRemoveLost), Succeeds());
}

// The coordinator's mirror is alone on its machine once the merger that had the second one has left.
TEST_F(NodeLifecycleTest, ClusterIsHealthyOnlyWithASecondMirror) {
  scenario_.merger_count = 3;
  scenario_.has_archive = true;
  start_cluster(3);
  simulator_.run_for(5s);
  const auto has_mirror = [](simulation::Host& host) {
    return host.role != NodeRole::kCoordinator && host.process->is_alive() &&
           std::ranges::any_of(host.machine.get_disk().take_snapshot().files,
                               [](const auto& file) { return file.first.starts_with("/data/metadata/"); });
  };
  ASSERT_EQ(std::ranges::count_if(cluster_->get_hosts(), has_mirror), 1);
  const std::string holder = std::ranges::find_if(cluster_->get_hosts(), has_mirror)->get_name();
  ASSERT_THAT(change_node(holder, NodeChange::kDrain), Succeeds());
  simulator_.run_for(10s);
  ASSERT_THAT(change_node(holder, NodeChange::kRemove), Succeeds());
  stop_node(holder);
  for (int attempt = 0; !call_coordinator(GetClusterStatusRequest{})->is_healthy(); ++attempt) ASSERT_LT(attempt, 1000);
  EXPECT_TRUE(std::ranges::any_of(cluster_->get_hosts(), has_mirror));
}

class DrainedMergerTest : public ClusterFixture {
 protected:
  void SetUp() override {
    scenario_.merger_count = 3;
    start_cluster(3);
    simulator_.run_for(5s);
    ASSERT_THAT(change_node("merger-2", NodeChange::kDrain), Succeeds());
  }

  Result<void> remove_after_coordinator_restart() {
    stop_node("merger-2");
    stop_node("coordinator-0", 1s);
    simulator_.run_for(10s);
    return change_node("merger-2", NodeChange::kRemove);
  }
};

TEST_F(DrainedMergerTest, CanBeRemovedAfterTheCoordinatorRestarts) {
  EXPECT_THAT(remove_after_coordinator_restart(), Succeeds());
}

TEST_F(DrainedMergerTest, MustDrainAgainAfterACancellation) {
  ASSERT_THAT(change_node("merger-2", NodeChange::kCancelDrain), Succeeds());
  EXPECT_THAT(remove_after_coordinator_restart(), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(NodeLifecycleTest, RestartedClusterDoesNotWaitForARemovedMember) {
  start_cluster(4);
  store_events();
  stop_node("keeper-0");
  for (const char* name : {"keeper-1", "keeper-2", "keeper-3"}) stop_node(name, 1s);
  // As a coordinator with an outdated view could do.
  const std::string state = serialize_versioned(NodeStateRecord{"keeper-0", NodeState::kRemoved});
  ASSERT_TRUE(simulator_.get_metadata().commit_transaction(
      {.writes = {{make_node_key("keeper-0")}, {make_node_state_key("keeper-0"), state}}}));
  expect_working_story();
}

}  // namespace
}  // namespace storylog
