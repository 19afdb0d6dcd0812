// Administrative requests while a running keeper or merger does not answer the coordinators.
#include <gtest/gtest-spi.h>

#include "metadata/keys.h"
#include "replication/failover/membership.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

constexpr const char* kStory = "lab/sweep";

// The leader of kStory reaches every node except the coordinators. See
// journal/bugs/cut-keeper-blocks-administration.md.
class CutOffLeaderTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(3, 3);
    ASSERT_THAT(append_event(kStory, "first"), Succeeds());
    simulator_.run_for(5s);
    const PartitionId partition = read_story_record(kStory).shards.at(0).partition;
    const KeyValue entry = simulator_.get_metadata().get_key(make_partition_key(partition)).value_or(KeyValue{});
    const Result<PartitionRecord> record = deserialize_versioned<PartitionRecord>(entry.value);
    ASSERT_THAT(record, Succeeds());
    const std::string& leader_name = get_active_epoch(*record).members.front().node.name;
    for (const simulation::Host& host : cluster_->get_hosts()) {
      if (host.role != NodeRole::kCoordinator) continue;
      simulator_.get_network().cut_link(host.get_name(), leader_name);
      simulator_.get_network().cut_link(leader_name, host.get_name());
    }
    simulator_.run_for(5s);
    ASSERT_THAT(append_event(kStory, "second"), Succeeds());
    expect_operation_ids(kStory, {"first", "second"});
  }
};

TEST_F(CutOffLeaderTest, ReshardSucceeds) { EXPECT_THAT(call_coordinator(ReshardStoryRequest{kStory, 2}), Succeeds()); }

TEST_F(CutOffLeaderTest, StatusReportsOnlyTheBrokenLink) {
  const Result<ClusterStatus> status = call_coordinator(GetClusterStatusRequest{});
  ASSERT_THAT(status, Succeeds());
  EXPECT_THAT(status->problems, testing::ElementsAre(testing::HasSubstr("but it runs, and other keepers reach it")));
  EXPECT_EQ(status->lagging_story_count, 0);
}

TEST_F(CutOffLeaderTest, RetentionChangeSucceeds) {
  EXPECT_THAT(call_coordinator(SetRetentionRequest{kStory, 1h}), Succeeds());
}

TEST_F(CutOffLeaderTest, DeletionSucceeds) {
  EXPECT_THAT(delete_story(kStory), Succeeds());
  EXPECT_EQ(read_story_record(kStory).state, StoryState::kDeleted);
}

class PausedMergerTest : public ClusterFixture {
 protected:
  void SetUp() override {
    scenario_.merger_count = 2;
    start_cluster(3, 3);
    // The story id selects the merger that is asked for the watermarks, so several stories cover both mergers.
    for (int index = 0; index < 12; ++index)
      ASSERT_THAT(append_event(fmt::format("{}-{}", kStory, index), "first"), Succeeds());
    simulator_.run_for(2s);
    ASSERT_THAT(fetch_status(2s), Succeeds());
    cluster_->get_host("merger-0").process->pause();
  }

  Result<ClusterStatus> fetch_status(Duration timeout) {
    const CallbackScope scope;
    return wait_for_callback<ClusterStatus>(
        [&](auto callback) { fetch_cluster_status(*session_, scope, 0s, timeout, callback); });
  }
};

TEST_F(PausedMergerTest, StatusWithALongTimeoutNamesTheMerger) {
  const Result<ClusterStatus> status = fetch_status(kTimeout);
  ASSERT_THAT(status, Succeeds());
  EXPECT_THAT(status->problems, testing::Contains(testing::HasSubstr("merger-0")));
}

TEST_F(PausedMergerTest, StatusSucceedsWithinTwoSeconds) { EXPECT_THAT(fetch_status(2s), Succeeds()); }

TEST_F(PausedMergerTest, StatusHasTheReportAndWatermarksOfTheOtherMerger) {
  SimulatedProcess& merger = *cluster_->get_host("merger-0").process;
  merger.resume();
  simulator_.run_for(10s);  // Both mergers then hold merged files.
  merger.pause();
  const Result<ClusterStatus> status = fetch_status(2s);
  ASSERT_THAT(status, Succeeds());
  EXPECT_THAT(status->problems, testing::UnorderedElementsAre(
                                    testing::HasSubstr("merger-0 did not confirm its health"),
                                    testing::HasSubstr("merger-1 has files whose other holder did not answer")));
  ASSERT_FALSE(status->stories.empty());
  for (const StoryProgress& story : status->stories) EXPECT_GT(story.merged_through, Timestamp()) << story.path;
}

class PausedMergerWithArchiveTest : public PausedMergerTest {
 protected:
  PausedMergerWithArchiveTest() { scenario_.has_archive = true; }
};

TEST_F(PausedMergerWithArchiveTest, StatusHasTheReportAndWatermarksOfTheOtherMergerDespiteASlowArchive) {
  SimulatedProcess& merger = *cluster_->get_host("merger-0").process;
  merger.resume();
  simulator_.run_for(10s);  // Both mergers then hold merged files.
  merger.pause();
  cluster_->get_host("merger-1").machine.get_disk().get_faults().hung_pool_name = "archive-probe";
  const Result<ClusterStatus> status = fetch_status(2s);
  ASSERT_THAT(status, Succeeds());
  EXPECT_THAT(status->problems, testing::UnorderedElementsAre(
                                    testing::HasSubstr("merger-0 did not confirm its health"),
                                    testing::HasSubstr("merger-1 cannot use the archive"),
                                    testing::HasSubstr("merger-1 has files whose other holder did not answer")));
  ASSERT_FALSE(status->stories.empty());
  for (const StoryProgress& story : status->stories) EXPECT_GT(story.merged_through, Timestamp()) << story.path;
}

}  // namespace
}  // namespace storylog
