// What the mergers find out about the archive in the background, and what the status reports.
#include "client/admin_operations.h"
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
  wait_until_confirmed();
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
  wait_until_confirmed();
  const SegmentFileId file = get_catalog_record().extents.at(0).file;
  erase_objects(get_object_key());
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  wait_for_problems(Contains(HasSubstr(get_object_key())));
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  wait_for_problems(testing::IsEmpty());
  EXPECT_FALSE(objects_.contains(make_summary_key(file)));
}

TEST_F(ArchiveStatus, StatusNamesALossUntilItsRangeExpires) {
  options_.scrub_interval = 5s;
  start_and_archive_events({.retention = 1min});
  wait_until_confirmed();
  erase_objects(get_object_key());
  wait_for_problems(Contains(HasSubstr(get_object_key())));
  wait_for_problems(testing::IsEmpty());
  EXPECT_EQ(get_replay_error(), ErrorCode::kExpired);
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

TEST_F(ArchiveStatus, IdleMergerListsTheArchiveOncePerInterval) {
  start_and_archive_events();
  simulator_.run_for(1min);
  const size_t initial_count = store_.get_listing_count();
  simulator_.run_for(20 * options_.collect_interval);
  // Every tenth interval also lists the stories with id files.
  EXPECT_LE(store_.get_listing_count() - initial_count, 23 * scenario_.merger_count);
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
