#include <gtest/gtest.h>

#include <list>

#include "client/admin_operations.h"
#include "metadata/keys.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

TEST(NodeRemovalTest, ConcurrentCancellationOfADrainKeepsTheNodeLost) {
  Simulator simulator;
  const Scenario scenario{.keeper_count = 3, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  simulator.run_for(2s);
  simulator.get_network().isolate_machine("keeper-0");
  simulator.run_for(5s);

  simulator.get_metadata().get_faults().latency = {20ms, 20ms};
  Session session(simulator.start_process("operator"), cluster.get_coordinators());
  for (const NodeChange change : {NodeChange::kRemoveLost, NodeChange::kCancelDrain}) {
    session.call_coordinator(ChangeNodeRequest{"keeper-0", change}, 5s, [](const Result<ChangeNodeReply>&) {});
    simulator.run_for(10ms);
  }
  simulator.run_for(1s);
  const KeyValue entry = simulator.get_metadata().get_key(make_node_state_key("keeper-0")).value();
  EXPECT_EQ(deserialize_versioned<NodeStateRecord>(entry.value)->state, NodeState::kLost);
}

TEST(NodeRemovalTest, OperatorCancelsADrainThatBlocksARemoval) {
  Simulator simulator;
  const Scenario scenario{.keeper_count = 2, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  simulator.run_for(2s);
  const std::string state = serialize_versioned(NodeStateRecord{"keeper-1", NodeState::kDraining});
  ASSERT_TRUE(simulator.get_metadata().commit_transaction({.writes = {{make_node_state_key("keeper-1"), state}}}));
  simulator.run_for(1s);

  ClusterOperator cluster_operator(simulator, cluster);
  cluster_operator.replace_node(cluster.get_host("keeper-0"), NodeChange::kRemove);
  EXPECT_TRUE(simulator.run_until([&] { return !cluster_operator.is_replacing_node(); }, 60s));
}

TEST(NodeRemovalTest, OperatorRemovesALostNodeOnlyAfterItsRegistration) {
  Simulator simulator;
  const Scenario scenario{
      .keeper_count = 2, .coordinator_count = 1, .merger_count = 2, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  ClusterOperator cluster_operator(simulator, cluster);
  SimulatedMetadata& metadata = simulator.get_metadata();
  simulator.run_for(2s);
  cluster_operator.add_merger();
  cluster_operator.replace_node(cluster.get_host("merger-2"), NodeChange::kRemoveLost);
  EXPECT_TRUE(simulator.run_until([&] { return !cluster_operator.is_replacing_node(); }, 60s));
  EXPECT_TRUE(cluster_operator.wait_for_repair(60s));

  // A registration that was sent before the power loss can commit after it.
  NodeRecord record = *deserialize_versioned<NodeRecord>(metadata.get_key(make_node_key("merger-0")).value().value);
  record.name = "merger-2";
  record.address = "merger-2:7400";
  ASSERT_TRUE(metadata.commit_transaction({.writes = {{make_node_key("merger-2"), serialize_versioned(record)}}}));
  ASSERT_TRUE(simulator.run_until([&] { return cluster_operator.is_replacing_node(); }, 1s));
  ASSERT_TRUE(simulator.run_until([&] { return !cluster_operator.is_replacing_node(); }, 60s));
  const KeyValue entry = metadata.get_key(make_node_state_key("merger-2")).value();
  EXPECT_EQ(deserialize_versioned<NodeStateRecord>(entry.value)->state, NodeState::kLost);
}

TEST(NodeRemovalTest, ReadmittedDisksCanReturnAfterAStartWithoutThem) {
  Simulator simulator;
  const Scenario scenario{.keeper_count = 3, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  const std::set<std::string> names = {"keeper-0", "keeper-1"};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  ClusterOperator cluster_operator(simulator, cluster);
  Session session(simulator.start_process("administrator"), cluster.get_coordinators());
  simulator.run_for(2s);
  for (const std::string& name : names) {
    for (const NodeChange change : {NodeChange::kRemove, NodeChange::kReadmit}) {
      std::optional<Result<void>> changed;
      change_node(session, {name, change}, 60s, [&](const Result<void>& result) { changed = result; });
      simulator.run_until([&] { return changed.has_value(); });
      ASSERT_TRUE(changed.value());
    }
    cluster_operator.restart_with_disk(cluster.get_host(name), DiskChange::kNone);
    ASSERT_TRUE(cluster_operator.wait_for_repair(60s));
    simulator.run_for(30s);
  }

  cluster_operator.save_disks();
  cluster_operator.restart_with_disk(cluster.get_host("keeper-2"), DiskChange::kNone);
  for (const std::string& name : names) cluster_operator.restart_with_disk(cluster.get_host(name), DiskChange::kWipe);
  simulator.run_for(30s);
  EXPECT_TRUE(cluster_operator.is_reopening_advised());
  for (const std::string& name : names)
    cluster_operator.restart_with_disk(cluster.get_host(name), DiskChange::kRollBack);
  simulator.run_for(10s);
  EXPECT_EQ(cluster.get_unexpected_exits(), std::vector<std::string>());
  for (const std::string& name : names) EXPECT_TRUE(cluster.get_host(name).process->is_alive());
}

using DrainAfterRebootTest = testing::TestWithParam<std::string>;

// Node 2 registers with the new boot id of its machine, while node 1 still counts as live with the previous one.
TEST_P(DrainAfterRebootTest, CountsTheRebootedMachineOnce) {
  const std::string& role = GetParam();
  Simulator simulator;
  Scenario scenario{
      .keeper_count = 3, .coordinator_count = 1, .merger_count = 3, .node_options = {.data_directory = "/data"}};
  scenario.machine_names = {{role + "-1", "shared"}, {role + "-2", "shared"}};
  WorkloadState workload;
  SimulatedCluster cluster(simulator, scenario, workload);
  Session session(simulator.start_process("administrator"), cluster.get_coordinators());
  const auto drain_node = [&](const std::string& name) {
    std::optional<Result<ChangeNodeReply>> reply;
    session.call_coordinator(ChangeNodeRequest{name, NodeChange::kDrain}, 10s,
                             [&](const Result<ChangeNodeReply>& result) { reply = result; });
    simulator.run_until([&] { return reply.has_value(); }, 20s);
    return reply.value();
  };
  simulator.run_for(5s);

  simulator.get_network().isolate_machine(role + "-1");
  Host& rebooted_host = cluster.get_host(role + "-2");
  ++rebooted_host.boot_count;
  rebooted_host.process->kill();
  simulator.run_for(1s);
  const Result<ChangeNodeReply> reply = drain_node(role + "-0");
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::kInvalidArgument) << reply.error().message;

  // A node that has just started on another machine only delays the drain.
  cluster.start_host(rebooted_host.role);
  ASSERT_TRUE(
      simulator.run_until([&] { return simulator.get_metadata().get_key(make_node_key(role + "-3")).has_value(); }));
  simulator.run_for(500ms);
  EXPECT_TRUE(drain_node(role + "-0"));
}

INSTANTIATE_TEST_SUITE_P(Roles, DrainAfterRebootTest, testing::Values("keeper", "merger"));

using RestartDuringRemovalTest = testing::TestWithParam<std::tuple<std::string, DiskChange>>;

// The restart takes place at each stage from before the removal's transaction to after it.
TEST_P(RestartDuringRemovalTest, RemovedNodeStaysUnregistered) {
  const auto& [name, change] = GetParam();
  for (Duration delay = 0ms; delay < 100ms; delay += 5ms) {
    Simulator simulator(delay.count());
    const Scenario scenario{
        .keeper_count = 4, .coordinator_count = 2, .merger_count = 3, .node_options = {.data_directory = "/data"}};
    WorkloadState workload{.removed_nodes = {name}};
    SimulatedCluster cluster(simulator, scenario, workload);
    ClusterOperator cluster_operator(simulator, cluster);
    Session session(simulator.start_process("administrator"), cluster.get_coordinators());
    simulator.run_for(2s);
    cluster_operator.save_disks();
    for (const NodeChange node_change : {NodeChange::kDrain, NodeChange::kRemove}) {
      std::optional<Result<void>> changed;
      change_node(session, {name, node_change}, 30s, [&](const Result<void>& result) { changed = result; });
      if (node_change == NodeChange::kRemove) {
        simulator.run_for(delay);
        cluster_operator.restart_with_disk(cluster.get_host(name), change);
      }
      simulator.run_until([&] { return changed.has_value(); });
      ASSERT_TRUE(changed.value());
      simulator.get_metadata().get_faults().latency = {1ms, 30ms};
    }
    cluster_operator.restart_with_disk(cluster.get_host(name), change);
    simulator.run_for(2s);
    EXPECT_FALSE(simulator.get_metadata().get_key(make_node_key(name))) << delay.count();
    EXPECT_FALSE(cluster.get_host(name).process->is_alive());
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, RestartDuringRemovalTest,
                         testing::Combine(testing::Values("keeper-0", "merger-0"),
                                          testing::Values(DiskChange::kNone, DiskChange::kWipe,
                                                          DiskChange::kRollBack)));

// Replays a chronicle from its start, again and again.
class RepeatedReplay {
 public:
  explicit RepeatedReplay(Session& session) : session_(session) { start_replay(); }

 private:
  void start_replay() {
    reader_ = std::make_unique<RangeReader>(session_, std::vector<std::string>{"chronicle"}, ReplayOptions{});
    request_batch();
  }

  void request_batch() {
    reader_->read_batch([this](const Result<EventBatch>& batch) {
      if (batch && !batch->verdict) return request_batch();
      session_.schedule_task(2s, [this] { start_replay(); });
    });
  }

  Session& session_;
  std::unique_ptr<RangeReader> reader_;
};

// Two mergers with many small files, whose slow disks are saturated by readers.
struct SaturatedMergerTest : testing::Test {
  SaturatedMergerTest() {
    simulator.run_for(60s);
    session.emplace(simulator.start_process("reader"), cluster.get_coordinators());
    for (int index = 0; index < 16; ++index) replays.emplace_back(*session);
    simulator.run_for(1s);
  }

  static Scenario make_scenario() {
    Scenario scenario{.keeper_count = 3,
                      .coordinator_count = 1,
                      .merger_count = 2,
                      .client_count = 2,
                      .node_options = {.data_directory = "/data"},
                      .merger_job_latency = {1ms, 40ms},
                      .max_append_interval = 100ms,
                      .max_read_interval = 1s,
                      .max_payload_bytes = 100};
    scenario.node_options.merger.merge_after = 100ms;
    for (int index = 0; index < 20; ++index) scenario.stories.push_back(fmt::format("chronicle/{}", index));
    return scenario;
  }

  Simulator simulator;
  const Scenario scenario = make_scenario();
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  std::optional<Session> session;
  std::list<RepeatedReplay> replays;
};

TEST_F(SaturatedMergerTest, Drains) {
  ClusterOperator cluster_operator(simulator, cluster);
  cluster_operator.replace_node(cluster.get_host("merger-0"), NodeChange::kRemove);
  EXPECT_TRUE(simulator.run_until([&] { return !cluster_operator.is_replacing_node(); }, 60s));
}

TEST_F(SaturatedMergerTest, VerifiesItsFilesAfterARestart) {
  ClusterOperator cluster_operator(simulator, cluster);
  cluster_operator.restart_with_disk(cluster.get_host("merger-0"), DiskChange::kNone);
  EXPECT_TRUE(cluster_operator.wait_for_repair(15s));
}

}  // namespace
}  // namespace storylog::simulation
