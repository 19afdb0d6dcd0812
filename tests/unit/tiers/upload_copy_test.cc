// An archive that loses objects within their grace period, while two mergers have upload copies.
#include "client/admin_operations.h"
#include "core/coverage.h"
#include "metadata/keys.h"
#include "schema/merger_peer_messages.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class UploadCopies : public ArchiveCluster {
 protected:
  std::vector<Host*> list_copy_holders() {
    const std::string path = "/data/uploads/" + format_segment_file_name(get_catalog_record().extents.at(0).file);
    std::vector<Host*> holders = list_mergers();
    std::erase_if(holders, [&](Host* merger) { return !merger->machine.get_disk().find_file(path); });
    return holders;
  }

  void expect_restoration(const std::string& key) {
    const std::string content = objects_.at(key);
    objects_.erase(key);
    ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(key); }));
    EXPECT_EQ(objects_.at(key), content);
    wait_until_confirmed();
    restart_nodes();
    expect_all_events(Tier::kArchive);
  }
};

TEST_F(UploadCopies, UploadsAMissingObjectAgainWithoutAReader) {
  start_and_archive_events();
  expect_restoration(get_object_key());
}

TEST_F(UploadCopies, FindsAHoleAtTheEndOfTheGracePeriod) {
  start_and_archive_events();
  objects_.at(get_object_key()).front() ^= 1;
  wait_until_confirmed();
  expect_all_events(Tier::kArchive);
}

TEST_F(UploadCopies, OneReadEndsTheGracePeriodsOfBothHolders) {
  options_.archive_grace = 30s;
  start_cluster();
  simulator_.run_for(1min);
  append_events();
  wait_until_archived();
  ASSERT_EQ(count_upload_copies(), 2);
  const uint64_t initial_count = get_coverage_counts().at("merger.upload_verified_by_partner");
  wait_until_confirmed();
  EXPECT_EQ(get_coverage_counts().at("merger.upload_verified_by_partner"), initial_count + 1);
}

TEST_F(UploadCopies, AssemblesTheSecondCopyFromMergedFilesUnlessTheyAreDamaged) {
  options_.archive_after = 20s;
  options_.archive_grace = 10min;
  options_.scrub_interval = 1h;
  start_cluster();
  simulator_.run_for(1min);
  for (const bool damages_sources : {false, true}) {
    for (int file_index = 0; file_index < 3; ++file_index) {
      append_events();
      wait_until_merged();
    }
    const std::string source_path =
        "/data/segments/" + format_segment_file_name(get_catalog_record().extents.back().file);
    std::vector<Host*> holders = list_mergers();
    std::erase_if(holders, [&](Host* merger) { return !merger->machine.get_disk().find_file(source_path); });
    ASSERT_EQ(holders.size(), 2);
    Host* partner = holders.front() == &find_owner() ? holders.back() : holders.front();
    simulator_.run_for(2s);  // For the scrub that follows the id index's read, which would repair the damage.
    if (damages_sources) partner->machine.get_disk().find_file(source_path)->write(0, "damage");
    const uint64_t initial_count = get_coverage_counts().at("merger.ranges_reused");
    wait_until_archived();
    EXPECT_GT(get_coverage_counts().at("merger.ranges_reused"), initial_count);
    const SegmentFileId file = get_catalog_record().extents.back().file;
    for (Host* holder : holders) {
      EXPECT_EQ(holder->machine.get_disk().take_snapshot().files["/data/uploads/" + format_segment_file_name(file)],
                objects_.at(make_archive_key(file)));
    }
  }
}

TEST_F(UploadCopies, AcceptsInterleavedTransfersOfOneFile) {
  options_.archive_grace = 10min;
  start_and_archive_events();
  std::vector<Host*> mergers = list_mergers();
  for (Host* holder : list_copy_holders()) std::erase(mergers, holder);
  const Host& receiver = *mergers.at(0);
  const NodeRecord node =
      *deserialize_versioned<NodeRecord>(simulator_.get_metadata().get_key(make_node_key(receiver.get_name()))->value);
  const SegmentFileId file = get_catalog_record().extents.at(0).file;
  const SharedBytes content(std::string(objects_.at(get_object_key())));
  const size_t first_part_bytes = content.size() / 2;
  for (const bool is_last : {false, true}) {
    for (const uint64_t transfer_id : {1, 2}) {
      WriteFilePartRequest request{file, is_last ? first_part_bytes : 0, is_last, node.incarnation, true};
      request.transfer_id = transfer_id;
      const SharedBytes part = is_last ? content.substr(first_part_bytes) : content.substr(0, first_part_bytes);
      const Result<EmptyReply> written = wait_for_result<EmptyReply>(
          [&](auto callback) { session_->get_rpc_client().call(node.address, request, part, 10s, callback); });
      ASSERT_TRUE(written) << written.error().message;
    }
  }
  simulator_.run_for(10ms);
  const std::string path = "/data/uploads/" + format_segment_file_name(file);
  auto files = receiver.machine.get_disk().take_snapshot().files;
  std::erase_if(files, [&](const auto& entry) { return !entry.first.starts_with(path); });
  EXPECT_THAT(files, testing::ElementsAre(testing::Pair(path, objects_.at(get_object_key()))));
}

TEST_F(UploadCopies, ServesReadsFromAnUploadCopyWhileTheArchiveRefusesTheRepair) {
  start_and_archive_events();
  store_.set_full(true);
  erase_objects(get_object_key());
  expect_all_events();
  simulator_.run_for(10 * options_.archive_grace);
  expect_all_events();
}

TEST_F(UploadCopies, SurvivesALostObjectTogetherWithAWipedMerger) {
  options_.archive_grace = 30s;
  start_cluster();
  for (Host* merger : list_mergers()) {
    append_events();
    wait_until_archived();
    merger->machine.kill_processes();
    merger->machine.get_disk().wipe();
    expect_restoration(make_archive_key(get_catalog_record().extents.back().file));
  }
}

// The paused holder would find the second upload intact at the end of the first upload's period.
TEST_F(UploadCopies, SurvivesTwoPowerLossesAndTheLossOfTheHolderThatUploadsAgain) {
  scenario_.merger_count = 2;
  options_.archive_grace = 9s;
  start_and_archive_events();
  const std::string key = get_object_key();
  const std::vector<Host*> holders = list_copy_holders();
  ASSERT_EQ(holders.size(), 2);
  holders[1]->process->pause();
  objects_.erase(key);
  simulator_.run_for(20s);
  holders[0]->machine.kill_processes();
  holders[0]->machine.get_disk().wipe();
  holders[0]->restart_time = simulator_.get_time() + 10s;
  holders[1]->process->resume();
  simulator_.run_for(4s);
  objects_.erase(key);
  simulator_.run_for(10s);
  wait_until_confirmed();
  expect_all_events(Tier::kArchive);
}

TEST_F(UploadCopies, KeepsACopyWhileTheMergerThatAnnouncedAnUploadIsPaused) {
  scenario_.merger_count = 2;
  options_.archive_grace = 9s;
  start_and_archive_events();
  const std::string key = get_object_key();
  const std::vector<Host*> holders = list_copy_holders();
  ASSERT_EQ(holders.size(), 2);
  objects_.erase(key);
  ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(key); }));
  for (Host* holder : holders) holder->process->pause();
  // Its restart also discards the announcement.
  holders[1]->process->kill();
  simulator_.run_for(5 * options_.archive_grace);
  EXPECT_EQ(list_copy_holders(), holders);
  holders[0]->process->resume();
  wait_until_confirmed();
  expect_all_events(Tier::kArchive);
}

TEST_F(UploadCopies, IsHealthyOnlyOnceTheCopiesOfAWipedMergerAreReplaced) {
  options_.archive_grace = 10min;
  start_and_archive_events();
  for (int round = 0; round < 4; ++round) {
    Host* holder = list_copy_holders().at(round % 2);
    holder->machine.kill_processes();
    holder->machine.get_disk().wipe();
    for (int attempt = 0; !fetch_problems().empty(); ++attempt) {
      ASSERT_LT(attempt, 1000);
      simulator_.run_for(20ms);
    }
    ASSERT_GE(list_copy_holders().size(), 2);
  }
  erase_objects(get_object_key());
  expect_all_events();
}

TEST_F(UploadCopies, DrainingHolderKeepsItsCopyUntilTwoMergersHaveOne) {
  options_.archive_grace = 10min;
  start_and_archive_events();
  const std::vector<Host*> holders = list_copy_holders();
  ASSERT_EQ(holders.size(), 2);
  Host* spare = nullptr;
  for (Host* merger : list_mergers()) {
    if (std::ranges::count(holders, merger) == 0) spare = merger;
  }
  ASSERT_NE(spare, nullptr);
  spare->machine.get_disk().get_faults().capacity_bytes = kKiB;
  ASSERT_TRUE(wait_for_result<ChangeNodeReply>([&](auto callback) {
    session_->call_coordinator(ChangeNodeRequest{holders[0]->get_name(), NodeChange::kDrain}, 10s, callback);
  }));
  simulator_.run_for(20s);
  ASSERT_EQ(list_copy_holders(), holders);
  spare->machine.get_disk().get_faults() = spare->healthy_disk;
  simulator_.run_for(20s);
  EXPECT_THAT(list_copy_holders(), testing::UnorderedElementsAre(holders[1], spare));
  erase_objects(get_object_key());
  expect_all_events();
}

TEST_F(UploadCopies, IsRetryableWhileTheHoldersAreDown) {
  start_and_archive_events();
  const std::vector<Host*> holders = list_copy_holders();
  ASSERT_EQ(holders.size(), 2);
  for (Host* holder : holders) holder->process->pause();
  erase_objects(get_object_key());
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  for (Host* holder : holders) holder->process->resume();
  expect_all_events();
}

TEST_F(UploadCopies, KeepsCopiesThroughRestartsAndWallClockSteps) {
  options_.archive_grace = 1min;
  start_and_archive_events();
  const std::vector<Host*> holders = list_copy_holders();
  ASSERT_EQ(holders.size(), 2);
  for (Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(24h);
  simulator_.run_for(40s);
  restart_nodes();
  simulator_.run_for(40s);
  EXPECT_THAT(list_copy_holders(), testing::IsSupersetOf(holders));  // A restart may add a holder.
  expect_restoration(get_object_key());
}

TEST_F(UploadCopies, CoversTheUploadsOfMergersBelowTheirDiskReserve) {
  options_.disk_reserve_bytes = UINT64_MAX / 8;
  start_and_archive_events();
  expect_restoration(get_object_key());
}

TEST_F(UploadCopies, CoversManifests) {
  options_.archive_after = 10ms;
  start_cluster();
  while (get_catalog_record().extents.empty() || get_catalog_record().extents.front().level == 0) {
    append_events(1);
    simulator_.run_for(1s);
  }
  expect_restoration(get_object_key());
}

TEST_F(UploadCopies, MergerHandsItsCopiesOverBeforeItIsRemoved) {
  scenario_.merger_count = 4;
  options_.archive_grace = 3min;
  start_and_archive_events();
  for (Host* merger : list_copy_holders()) {
    ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
      change_node(*session_, {merger->get_name(), NodeChange::kRemove}, 30s, callback);
    }));
  }
  erase_objects(get_object_key());
  expect_all_events();
}

}  // namespace
}  // namespace storylog::simulation
