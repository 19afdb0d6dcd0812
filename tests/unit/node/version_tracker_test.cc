#include <gmock/gmock.h>

#include "node/node.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::HasSubstr;

constexpr ClusterVersion kCurrent = kBaseClusterVersion;
constexpr ClusterVersion kNext = kBaseClusterVersion + 1;

struct GatedRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::optional<int> condition;

  STORYLOG_FIELDS((1, condition, kNext))
};

struct VersionTrackerTest : testing::Test {
  // Replaces the running node. Returns "started", or the error that ended the process.
  std::string start_node(VersionRange versions) {
    simulator.get_machine("machine").kill_processes();
    process = &simulator.start_process("machine");
    process->set_supported_versions(versions);
    node = &process->emplace<Node>(*process, process->get_metadata(), nullptr, options);
    node->guard_metadata(process->get_metadata(), [] { ADD_FAILURE() << "the node has restarted"; });
    EXPECT_TRUE(simulator.run_until([&] { return !process->is_alive() || node->get_context() != nullptr; }));
    return process->get_termination_error().value_or(Error{.message = "started"}).message;
  }

  ClusterRecord read_cluster() {
    return *deserialize_versioned<ClusterRecord>(simulator.get_metadata().get_key(kClusterKey).value().value);
  }

  void store_version(ClusterVersion version) {
    ClusterRecord cluster = read_cluster();
    cluster.version = version;
    simulator.get_metadata().put_key(kClusterKey, serialize_versioned(cluster));
  }

  bool try_store_gated_record() {
    std::optional<bool> is_stored;
    const CallbackScope scope;
    update_record<GatedRecord>(
        node->get_context()->metadata, scope, "gated",
        [](std::optional<GatedRecord>& record, Transaction&) { return !std::exchange(record, GatedRecord{1}); },
        [&](const Result<StoredRecord<GatedRecord>>& stored) { is_stored = stored.has_value(); });
    EXPECT_TRUE(simulator.run_until([&] { return is_stored.has_value(); }));
    return is_stored.value();
  }

  Simulator simulator;
  NodeOptions options{.role = NodeRole::kCoordinator, .name = "first", .data_directory = "/data"};
  SimulatedProcess* process = nullptr;
  Node* node = nullptr;
};

TEST_F(VersionTrackerTest, NewClusterHasTheNewestVersion) {
  ASSERT_EQ(start_node({kCurrent, kNext}), "started");
  EXPECT_EQ(read_cluster().version, kNext);
}

TEST_F(VersionTrackerTest, NewReleaseStoresNothingThatPreventsARollback) {
  ASSERT_EQ(start_node({kCurrent, kCurrent}), "started");
  const Revision revision = simulator.get_metadata().get_key(kClusterKey).value().revision;
  ASSERT_EQ(start_node({kCurrent, kNext}), "started");
  EXPECT_FALSE(try_store_gated_record());
  EXPECT_FALSE(simulator.get_metadata().get_key("gated"));
  EXPECT_EQ(simulator.get_metadata().get_key(kClusterKey).value().revision, revision);
  EXPECT_EQ(start_node({kCurrent, kCurrent}), "started");
}

TEST_F(VersionTrackerTest, FirstRequestAfterFinalizationAdoptsTheVersion) {
  ASSERT_EQ(start_node({kCurrent, kCurrent}), "started");
  ASSERT_EQ(start_node({kCurrent, kNext}), "started");
  store_version(kNext);
  EXPECT_TRUE(try_store_gated_record());
  EXPECT_EQ(process->get_cluster_version(), kNext);
}

TEST_F(VersionTrackerTest, RefusesAnEtcdWhoseVersionHasDecreased) {
  ASSERT_EQ(start_node({kCurrent, kNext}), "started");
  store_version(kCurrent);
  EXPECT_FALSE(try_store_gated_record());
  EXPECT_EQ(process->get_cluster_version(), kNext);
}

TEST_F(VersionTrackerTest, NodeEndsWithoutTheClusterVersion) {
  ASSERT_EQ(start_node({kCurrent, kCurrent}), "started");
  EXPECT_THAT(start_node({kNext, kNext + 1}), HasSubstr("too new for cluster_version=6"));
  ASSERT_EQ(start_node({kCurrent, kCurrent}), "started");
  store_version(kNext);
  ASSERT_TRUE(simulator.run_until([&] { return !process->is_alive(); }));
  EXPECT_THAT(process->get_termination_error()->message, HasSubstr("too old for cluster_version=7"));
  EXPECT_THAT(start_node({kCurrent, kCurrent}), HasSubstr("too old for cluster_version=7"));
}

}  // namespace
}  // namespace storylog
