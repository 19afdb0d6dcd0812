// An outdated list of mergers, or an outdated report of one, decides neither a loss nor the end of a drain.
#include <gmock/gmock.h>

#include "client/admin_operations.h"
#include "metadata/keys.h"
#include "schema/health_messages.h"
#include "schema/merger_peer_messages.h"
#include "schema/protocol/tier_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class OutdatedMembership : public TierCluster {
 protected:
  static constexpr const char* kOutdatedCoordinator = "coordinator-0";
  static constexpr const char* kCurrentCoordinator = "coordinator-1";

  OutdatedMembership() {
    scenario_.coordinator_count = 2;
    scenario_.has_archive = false;
  }

  void cut_link(const std::string& first, const std::string& second) {
    simulator_.get_network().cut_link(first, second);
    simulator_.get_network().cut_link(second, first);
  }

  // The other coordinator then has time to become the balancer.
  void cut_off_first_coordinator() {
    cut_link(kOutdatedCoordinator, SimulatedMetadata::kMachineName);
    cut_link(kOutdatedCoordinator, "client");
    simulator_.run_for(10s);
  }

  // merger-0 and merger-1 miss the start of merger-2 and merger-3, which store all events.
  void store_events_on_new_mergers() {
    for (const std::string name : {"merger-0", "merger-1"}) cluster_->get_host(name).process->pause();
    for (const std::string name : {"merger-2", "merger-3"}) {
      cut_link(name, kOutdatedCoordinator);
      cluster_->start_host(NodeRole::kMerger);
    }
    simulator_.run_for(10s);
    append_events();
    wait_until_merged();
    for (const std::string name : {"merger-0", "merger-1"}) cut_link(name, kCurrentCoordinator);
  }

  void resume_old_mergers() {
    for (const std::string name : {"merger-0", "merger-1"}) cluster_->get_host(name).process->resume();
    simulator_.run_for(10s);
  }

  Result<void> change_node(const std::string& name, NodeChange change, Duration timeout = 1min) {
    return wait_for_result<void>([&](auto callback) {
      storylog::change_node(*session_, {name, change}, timeout, callback);
    });
  }

  Result<ReadTierReply> read_from_merger(const std::string& name) {
    const ReadTierRequest request{
        .story = layout_.story.id, .position = {decode_event_record(expected_records_.data()).timestamp}, .end = end_};
    return wait_for_result<ReadTierReply>(
        [&](auto callback) { session_->get_rpc_client().call(name + ":7400", request, 30s, callback); });
  }

  static size_t count_files(Host& merger) {
    return std::ranges::count_if(merger.machine.get_disk().take_snapshot().files,
                                 [](const auto& file) { return file.first.starts_with("/data/segments/"); });
  }
};

TEST_F(OutdatedMembership, ReadsFilesOfMergersThatTheListingLacks) {
  scenario_.merger_count = 2;
  start_cluster();
  cut_off_first_coordinator();
  ASSERT_NO_FATAL_FAILURE(store_events_on_new_mergers());
  resume_old_mergers();
  const Result<ReadTierReply> reply = read_from_merger("merger-0");
  EXPECT_TRUE(reply) << reply.error().message;
}

TEST_F(OutdatedMembership, DrainedMergerTakesNoFileAfterAnOlderListing) {
  start_cluster();
  append_events();
  wait_until_merged();
  cut_off_first_coordinator();
  Host& drained = find_owner();
  for (const Host* merger : list_mergers()) simulator_.get_network().cut_link(merger->get_name(), kOutdatedCoordinator);
  ASSERT_TRUE(change_node(drained.get_name(), NodeChange::kDrain));
  for (const Host* merger : list_mergers()) {
    simulator_.get_network().heal_link(merger->get_name(), kOutdatedCoordinator);
    cut_link(merger->get_name(), kCurrentCoordinator);
  }
  simulator_.run_for(10s);
  append_events();
  wait_until_merged();
  EXPECT_EQ(count_files(drained), 0);
}

TEST_F(OutdatedMembership, DrainWaitsForAnAdmittedWrite) {
  start_cluster();
  cluster_->start_host(NodeRole::kMerger);
  Host& merger = *list_mergers().back();
  simulator_.run_for(5s);
  const auto record = deserialize_versioned<NodeRecord>(
      simulator_.get_metadata().get_key(make_node_key(merger.get_name())).value().value);
  ASSERT_TRUE(change_node(merger.get_name(), NodeChange::kDrain));
  ASSERT_TRUE(change_node(merger.get_name(), NodeChange::kCancelDrain));
  simulator_.run_for(1s);
  merger.machine.get_disk().get_faults().is_hung = true;
  session_->get_rpc_client().call(record->address, WriteFilePartRequest{SegmentFileId{1}, 0, true, record->incarnation},
                                  SharedBytes(std::string("content")), 1min, [](const Result<EmptyReply>&) {});
  simulator_.run_for(100ms);
  EXPECT_FALSE(change_node(merger.get_name(), NodeChange::kDrain, 10s));
  merger.machine.get_disk().get_faults().is_hung = false;
  EXPECT_TRUE(change_node(merger.get_name(), NodeChange::kDrain));
}

// The coordinator's last poll reaches the merger after the cancellation, but before the merger learns of it.
TEST_F(OutdatedMembership, ReportOfACancelledDrainDoesNotFinishTheNext) {
  scenario_.coordinator_count = 1;
  start_cluster();
  Host& merger = find_owner();
  ASSERT_TRUE(change_node(merger.get_name(), NodeChange::kDrain));
  merger.process->pause();
  ASSERT_TRUE(change_node(merger.get_name(), NodeChange::kCancelDrain));
  cut_link(merger.get_name(), SimulatedMetadata::kMachineName);
  simulator_.run_for(1200ms);
  merger.process->resume();
  simulator_.run_for(20ms);
  cut_link(merger.get_name(), "coordinator-0");
  simulator_.run_for(5s);
  EXPECT_FALSE(change_node(merger.get_name(), NodeChange::kRemove, 10s));
  simulator_.get_network().heal_all();
  EXPECT_TRUE(change_node(merger.get_name(), NodeChange::kRemove));
}

TEST_F(OutdatedMembership, MergerLeavesACoordinatorWhoseListingIsOutdated) {
  scenario_.merger_count = 1;
  start_cluster();
  cut_link("merger-0", kCurrentCoordinator);
  cut_off_first_coordinator();
  simulator_.get_network().heal_link("merger-0", kCurrentCoordinator);
  simulator_.get_network().heal_link(kCurrentCoordinator, "merger-0");
  cut_link("merger-1", kOutdatedCoordinator);
  cluster_->start_host(NodeRole::kMerger);
  simulator_.run_for(10s);
  append_events();
  wait_until_merged();
  // It confirms a file's second copy only on a merger that it knows as live.
  const Result<HealthReport> report = wait_for_result<HealthReport>(
      [&](auto callback) { session_->get_rpc_client().call("merger-0:7400", CheckHealthRequest{}, 10s, callback); });
  ASSERT_TRUE(report);
  EXPECT_THAT(report->problems, testing::IsEmpty());
}

}  // namespace
}  // namespace storylog::simulation
