// What the mergers find out about the archive in the background, and what the status reports.
#include "client/admin_operations.h"
#include "merger/files/empty_tails.h"
#include "metadata/keys.h"
#include "metadata/mirror/mirror_objects.h"
#include "schema/merger_messages.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

using ArchiveStatus = ArchiveCluster;

TEST_F(ArchiveStatus, StatusNamesALostObjectUntilItIsRestored) {
  options_.scrub_interval = 20s;
  start_and_archive_events();
  const std::string key = get_object_key();
  const std::string content = objects_.at(key);
  const auto names_loss = Contains(AllOf(HasSubstr(key), HasSubstr(kStoryPath),
                                         HasSubstr(fmt::format("{})", get_catalog_record().extents.at(0).end))));
  for (const bool is_missing : {true, false}) {
    objects_.at(key).front() ^= 1;
    if (is_missing) objects_.erase(key);
    wait_for_problems(names_loss);
    restart_nodes();
    EXPECT_THAT(fetch_problems(), names_loss);
    objects_[key] = content;
    wait_for_problems(testing::IsEmpty());
  }
}

TEST_F(ArchiveStatus, StatusNamesALossThatAReaderFoundUntilItsStoryIsDeleted) {
  start_and_archive_events();
  const std::string summary_key = make_summary_key(get_catalog_record().extents.at(0));
  erase_objects(get_object_key());
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  wait_for_problems(Contains(HasSubstr(get_object_key())));
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  wait_for_problems(testing::IsEmpty());
  EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(summary_key); }));
}

TEST_F(ArchiveStatus, StatusNamesALossUntilItsRangeExpires) {
  options_.scrub_interval = 5s;
  start_and_archive_events({.retention = 1min});
  erase_objects(get_object_key());
  wait_for_problems(Contains(HasSubstr(get_object_key())));
  simulator_.run_for(9 * options_.collect_interval);
  wait_for_problems(testing::IsEmpty());
  EXPECT_EQ(get_replay_error(), ErrorCode::kExpired);
}

TEST_F(ArchiveStatus, StatusNamesALossAfterTheMergerThatFoundItIsRemoved) {
  start_and_archive_events();
  erase_objects(get_object_key());
  const std::string name = list_mergers().front()->get_name();
  ASSERT_FALSE(wait_for_result<ReadTierReply>([&](auto callback) {
    session_->get_rpc_client().call(name + ":7400", ReadTierRequest{.story = layout_.story.id, .end = end_}, 10s,
                                    callback);
  }));
  wait_for_problems(Contains(HasSubstr(get_object_key())));
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    change_node(*session_, {name, NodeChange::kRemove}, 1min, callback);
  }));
  wait_for_problems(Contains(AllOf(HasSubstr(get_object_key()), testing::Not(HasSubstr(name)))));
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  wait_for_problems(testing::IsEmpty());
}

class MirrorTakeover : public ArchiveCluster {
 protected:
  void expect_takeover_from(const Host& merger) {
    simulator_.run_for(1s);
    ASSERT_TRUE(wait_for_result<StorySummary>(
        [&](auto callback) { session_->call_coordinator(CreateStoryRequest{"project/new"}, 10s, callback); }));
    const StoryId story = wait_for_result<StoryLayout>([&](auto callback) {
                            session_->resolve_story({"project/new"}, 10s, callback);
                          })->story.id;
    const Timestamp start_time = session_->estimate_cluster_time();
    simulator_.run_for(12s);
    EXPECT_TRUE(load_mirror(store_)->value().values.contains(make_story_path_key(story)));
    simulator_.run_for(20s);
    EXPECT_GT(load_empty_tails(store_)->tails[layout_.story.id].end, start_time + 15s);
    EXPECT_THAT(fetch_problems(), Contains(AllOf(HasSubstr(merger.get_name()), HasSubstr("copy of the metadata"))));
  }
};

TEST_F(MirrorTakeover, AnotherMergerMirrorsWhileTheFirstIsCutOffFromEtcd) {
  start_and_archive_events();
  const Host& merger = *list_mergers().front();
  simulator_.get_network().cut_link(merger.get_name(), SimulatedMetadata::kMachineName);
  simulator_.get_network().cut_link(SimulatedMetadata::kMachineName, merger.get_name());
  expect_takeover_from(merger);
  simulator_.get_network().heal_all();
  wait_for_problems(testing::IsEmpty());
  EXPECT_FALSE(load_mirror(store_)->value().is_truncated);
}

TEST_F(MirrorTakeover, TheThirdMergerMirrorsWhileTheWritesOfTwoHang) {
  start_and_archive_events();
  const std::vector<Host*> mergers = list_mergers();
  for (Host* merger : {mergers[0], mergers[1]}) merger->machine.get_disk().get_faults().hung_pool_name = "mirror";
  expect_takeover_from(*mergers.front());
  for (Host* merger : mergers) merger->machine.get_disk().get_faults().hung_pool_name = {};
  wait_for_problems(testing::IsEmpty());
  EXPECT_FALSE(load_mirror(store_)->value().is_truncated);
}

// A silent watch after a restart looks like a long listing: etcd answers, and the mirror has received nothing.
TEST_F(MirrorTakeover, NoOtherMergerMirrorsWhileTheFirstIsLoading) {
  start_and_archive_events();
  Host& merger = *list_mergers().front();
  simulator_.get_metadata().suspend_watches(merger.get_name());
  merger.process->kill();
  merger.restart_time = simulator_.get_time();
  const auto get_mirrored_revision = [this] { return load_mirror(store_)->value().position.revision; };
  simulator_.run_for(10s);
  const Revision revision = get_mirrored_revision();
  simulator_.run_for(1min);
  EXPECT_EQ(get_mirrored_revision(), revision);
  EXPECT_THAT(fetch_problems(), Contains(HasSubstr("has not kept the archive's copy")));
  simulator_.run_for(10min);
  EXPECT_GT(get_mirrored_revision(), revision);
}

TEST_F(ArchiveStatus, StatusReportsFailingWrites) {
  start_and_archive_events();
  store_.set_full(true);
  append_events();
  simulator_.run_for(8s);
  for (int round = 0; round < 30; ++round) {
    ASSERT_THAT(fetch_problems(), Contains(HasSubstr("no space left")));
    simulator_.run_for(1s);
  }
  store_.set_full(false);
  wait_for_problems(testing::IsEmpty());
}

TEST_F(ArchiveStatus, IdleMergerListsPacksAndSharedObjectsOncePerInterval) {
  start_and_archive_events();
  simulator_.run_for(1min);
  const size_t initial_count = store_.get_listing_count();
  simulator_.run_for(20 * options_.collect_interval);
  // Every tenth interval also lists the stories with id files, and every 16th three prefixes of temporary objects.
  EXPECT_LE(store_.get_listing_count() - initial_count, (43 + 2 * 3) * scenario_.merger_count);
}

TEST_F(ArchiveStatus, StatusNamesAMergedFileThatBothHoldersHaveLost) {
  scenario_.has_archive = false;
  scenario_.merger_count = 2;
  start_cluster();
  simulator_.run_for(2s);
  append_events();
  wait_until_merged();
  std::map<Host*, DiskImage> disks;
  for (Host* holder : list_holders()) {
    holder->machine.kill_processes();
    disks[holder] = holder->machine.get_disk().take_snapshot();
    holder->machine.get_disk().wipe();
  }
  wait_for_problems(Contains(AllOf(HasSubstr("both copies of merged file"), HasSubstr(kStoryPath))));

  for (const auto& [holder, disk] : disks) {
    holder->machine.kill_processes();
    holder->machine.get_disk().restore_snapshot(disk);
  }
  wait_for_problems(testing::IsEmpty());
  expect_all_events();
}

}  // namespace
}  // namespace storylog::simulation
