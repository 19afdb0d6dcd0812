#include "node/node.h"

#include <gmock/gmock.h>

#include "core/hash.h"
#include "metadata/keys.h"
#include "runtime/files.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::HasSubstr;

struct NodeTest : testing::Test {
  NodeTest() { EXPECT_EQ(start_node(), "started"); }

  // Returns "started", "waiting", or the error that ended the process.
  std::string start_node(const std::string& machine_name = "machine") {
    SimulatedProcess& process = simulator.start_process(machine_name);
    const Node& node = process.emplace<Node>(process, process.get_metadata(), nullptr, options);
    if (!simulator.run_until([&] { return !process.is_alive() || node.get_context() != nullptr; })) return "waiting";
    return process.get_termination_error().value_or(Error{.message = "started"}).message;
  }

  NodeRecord read_registration() {
    return *deserialize_versioned<NodeRecord>(
        simulator.get_metadata().list_keys(make_node_key(options.name)).entries.at(0).value);
  }

  Simulator simulator;
  SimulatedMachine& machine = simulator.get_machine("machine");
  NodeOptions options{.role = NodeRole::kCoordinator, .name = "first", .data_directory = "/data"};
};

TEST_F(NodeTest, RestartKeepsDiskIdAndChangesIncarnation) {
  const NodeRecord previous = read_registration();
  machine.cut_power();
  ASSERT_EQ(start_node(), "started");
  EXPECT_EQ(read_registration().disk, previous.disk);
  EXPECT_NE(read_registration().incarnation, previous.incarnation);
}

TEST_F(NodeTest, EmptyDiskGetsNewDiskId) {
  const NodeRecord previous = read_registration();
  machine.cut_power();
  ASSERT_EQ(start_node("replacement"), "started");
  EXPECT_NE(read_registration().disk, previous.disk);
}

TEST_F(NodeTest, RefusesLockedDirectory) { EXPECT_THAT(start_node(), HasSubstr("\"/data\" is in use")); }

TEST_F(NodeTest, RefusesNameOfRunningNode) {
  EXPECT_THAT(start_node("other"), HasSubstr("is in use by the coordinator"));
}

TEST_F(NodeTest, RefusesAnotherNodesDirectory) {
  machine.kill_processes();
  options.name = "second";
  EXPECT_THAT(start_node(), HasSubstr("belongs to coordinator \"first\""));
}

TEST_F(NodeTest, RefusesDamagedIdentity) {
  machine.kill_processes();
  ASSERT_TRUE(machine.get_disk().flip_random_bit("/data/identity"));
  EXPECT_THAT(start_node(), HasSubstr("fails its checksum"));
}

TEST_F(NodeTest, RaisesOlderDataVersionInEtcdAndRefusesNewer) {
  const std::string current = simulator.get_metadata().get_key(kClusterKey).value().value;
  const auto start_with_version = [&](char version) {
    machine.kill_processes();
    simulator.get_metadata().commit_transaction({.writes = {{kClusterKey, version + current.substr(1)}}});
    return start_node();
  };
  EXPECT_GT(current.front(), 1);
  EXPECT_EQ(start_with_version(1), "started");
  EXPECT_EQ(simulator.get_metadata().get_key(kClusterKey).value().value, current);
  EXPECT_THAT(start_with_version(kDataVersion + 1), HasSubstr("needs a newer release"));
}

TEST_F(NodeTest, RefusesDirectoryOfNewerDataVersion) {
  machine.kill_processes();
  FileSystem& file_system = machine.start_process().get_file_system();
  std::string record = read_file(file_system, "/data/identity")->substr(sizeof(uint64_t));
  ++record.front();
  ASSERT_TRUE(
      write_file_atomically(file_system, "/data/identity", std::string(view_bytes(compute_hash64(record))) + record));
  EXPECT_THAT(start_node(), HasSubstr("needs a newer release"));
}

TEST_F(NodeTest, RefusesEmptyOrForeignMetadata) {
  machine.kill_processes();
  simulator.get_metadata().commit_transaction({.writes = {{"cluster", std::nullopt}}});
  EXPECT_THAT(start_node(), HasSubstr("etcd holds no cluster"));
  ASSERT_EQ(start_node("other"), "started");
  EXPECT_THAT(start_node(), HasSubstr("etcd holds cluster"));
}

TEST_F(NodeTest, RefusesToAdvertiseWildcardAddress) {
  machine.kill_processes();
  options.advertise_address = "0.0.0.0:7400";
  EXPECT_THAT(start_node(), HasSubstr("set node.advertise_address"));
}

TEST_F(NodeTest, WaitsForMetadataStore) {
  const NodeRecord previous = read_registration();
  machine.kill_processes();
  simulator.get_metadata().get_faults().is_stalled = true;
  EXPECT_EQ(start_node(), "waiting");
  simulator.get_metadata().get_faults() = {.error_probability = 0.3, .lost_reply_probability = 0.5};
  simulator.run_for(30s);
  EXPECT_NE(read_registration().incarnation, previous.incarnation);
}

}  // namespace
}  // namespace storylog
