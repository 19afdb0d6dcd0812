// Uploads while mergers on two machines are not available.
#include "client/admin_operations.h"
#include "metadata/keys.h"
#include "simulation/harness/metadata_loss.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using SingleUploadCopy = ArchiveCluster;

TEST_F(SingleUploadCopy, CoversTheUploadsOfASingleMerger) {
  scenario_.merger_count = 1;
  start_cluster();
  simulator_.run_for(10s);
  erase_objects("summaries/");
  append_events();
  const auto is_summary = [](const auto& object) { return object.first.starts_with("summaries/"); };
  ASSERT_TRUE(simulator_.run_until([&] { return std::ranges::any_of(objects_, is_summary); }));
  const size_t object_count = count_archive_objects();
  erase_objects("segments/");
  wait_until_confirmed();
  EXPECT_EQ(count_archive_objects(), object_count - 1);  // The registry's object had no copy any more.
  restart_nodes();
  expect_all_events(Tier::kArchive);
}

TEST_F(SingleUploadCopy, SurvivesTheLossOfAnObjectAndItsOnlyUploadCopy) {
  scenario_.merger_count = 2;
  options_.archive_after = 5s;
  options_.archive_grace = 1min;
  start_cluster();
  simulator_.run_for(90s);
  const auto synced_objects = objects_;
  append_events();  // These are on both mergers, and the later ones go from the keepers to the archive.
  wait_until_merged();
  const std::vector<Host*> mergers = list_mergers();
  mergers[0]->process->pause();
  append_events();
  simulator_.run_for(40s);
  ASSERT_GE(count_upload_copies(), 2);
  mergers[1]->machine.kill_processes();
  mergers[1]->machine.get_disk().wipe();
  objects_ = synced_objects;
  mergers[0]->process->resume();
  simulator_.run_for(5s);
  expect_all_events();
  wait_until_confirmed();
  expect_all_events(Tier::kArchive);
}

// The recovery cannot tell whether the keepers have trimmed the events of the object, which they have not.
TEST_F(SingleUploadCopy, RecoveryWithoutACoordinatorMirrorPublishesNoUnconfirmedObject) {
  scenario_.merger_count = 1;
  options_.archive_grace = 1min;
  start_cluster();
  simulator_.run_for(90s);
  MetadataLoss loss(simulator_, *cluster_);
  for (const bool is_object_damaged : {true, false}) {
    const auto synced_objects = objects_;
    const auto is_new_segment = [&](const auto& object) {
      return object.first.starts_with("segments/") && !synced_objects.contains(object.first);
    };
    append_events();
    ASSERT_TRUE(simulator_.run_until([&] { return count_upload_copies() > 0; }));
    const std::string key = std::ranges::find_if(objects_, is_new_segment)->first;
    // One machine holds the only upload copy and the coordinator's mirror.
    for (Host& host : cluster_->get_hosts()) {
      if (host.role != NodeRole::kMerger && host.role != NodeRole::kCoordinator) continue;
      host.machine.kill_processes();
      host.machine.get_disk().wipe();
    }
    loss.destroy_metadata(10ms, true);
    simulator_.run_for(40s);
    if (is_object_damaged) objects_.at(key).front() ^= 1;
    ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }));
    simulator_.run_for(3min);
    EXPECT_EQ(make_archive_key(get_catalog_record().extents.back().file) == key, !is_object_damaged);
    expect_all_events();
  }
}

TEST_F(SingleUploadCopy, StatusReportsAFileThatARecoveryHasPublishedFromItsOnlyCopy) {
  scenario_.merger_count = 1;
  options_.archive_grace = 1min;
  start_cluster();
  simulator_.run_for(90s);
  const auto synced_objects = objects_;
  append_events();
  ASSERT_TRUE(simulator_.run_until([&] { return count_upload_copies() > 0; }));
  const auto lacks_second_copy = testing::Contains(testing::HasSubstr("lack a second one"));
  ASSERT_THAT(fetch_problems(), testing::Not(lacks_second_copy));
  // A recovery publishes a single copy only if the keepers lack its events.
  for (Host& host : cluster_->get_hosts()) {
    host.machine.kill_processes();
    if (host.role != NodeRole::kMerger) host.machine.get_disk().wipe();
  }
  objects_ = synced_objects;
  MetadataLoss loss(simulator_, *cluster_);
  loss.destroy_metadata(10ms, true);
  ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }, 5min));
  ASSERT_GE(get_catalog_record().merged_through, end_);
  wait_for_problems(lacks_second_copy);
  wait_until_confirmed();
  EXPECT_THAT(fetch_problems(), testing::Not(lacks_second_copy));
}

TEST_F(SingleUploadCopy, StatusReportsAPublishedFileAfterTheRemovalOfTheOtherMerger) {
  scenario_.merger_count = 2;
  options_.archive_grace = 2min;
  start_cluster();
  simulator_.run_for(150s);
  append_events();
  wait_until_archived();
  ASSERT_GT(count_upload_copies(), 0);
  Host& lost_merger = *list_mergers().front();
  lost_merger.process->pause();
  simulator_.run_for(20s);
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    change_node(*session_, {lost_merger.get_name(), NodeChange::kRemoveLost}, 10s, callback);
  }));
  simulator_.run_for(5s);
  const auto lacks_second_copy = testing::Contains(testing::HasSubstr("lack a second one"));
  EXPECT_THAT(fetch_problems(), lacks_second_copy);
  simulator_.run_for(3min);
  EXPECT_THAT(fetch_problems(), testing::Not(lacks_second_copy));
}

// The parameter is the downtime in milliseconds.
struct MergerMachineReboot : SingleUploadCopy, testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Downtimes, MergerMachineReboot, testing::Values(50, 10'000));

TEST_P(MergerMachineReboot, StatusOmitsAnUnpublishedFile) {
  scenario_.merger_count = 2;
  scenario_.machine_names = {{"merger-0", "a"}, {"merger-1", "a"}};
  options_.archive_grace = 2min;
  start_cluster();
  simulator_.run_for(150s);
  ASSERT_EQ(count_upload_copies(), 0);
  append_events();
  ASSERT_TRUE(simulator_.run_until([&] { return count_upload_copies() > 0; }));
  const auto lacks_second_copy = testing::Contains(testing::HasSubstr("lack a second one"));
  ASSERT_THAT(fetch_problems(), testing::Not(lacks_second_copy));
  // Either merger may hold the copy, so each is the first to start once.
  for (const Host* first_merger : list_mergers()) {
    for (Host* merger : list_mergers()) {
      merger->machine.cut_power();
      ++merger->boot_count;
      merger->restart_time = simulator_.get_time() + GetParam() * 1ms + (merger == first_merger ? 0s : 5s);
    }
    simulator_.run_for(25s);
  }
  ASSERT_GT(count_upload_copies(), 0);
  ASSERT_THAT(get_catalog_record().extents, testing::IsEmpty());
  EXPECT_THAT(fetch_problems(), testing::Not(lacks_second_copy));
  simulator_.run_for(options_.archive_grace);
  wait_until_confirmed();
  EXPECT_THAT(fetch_problems(), testing::Not(lacks_second_copy));
  expect_all_events();
}

TEST_F(SingleUploadCopy, StatusOmitsAnUnpublishedFileAfterARestartWithoutTheCatalog) {
  scenario_.merger_count = 1;
  options_.archive_grace = 2min;
  start_cluster();
  simulator_.run_for(150s);
  append_events();
  ASSERT_TRUE(simulator_.run_until([&] { return count_upload_copies() > 0; }));
  SimulatedMetadata& metadata = simulator_.get_metadata();
  const auto read_node_record = [&] { return metadata.get_key(make_node_key("merger-0")).value().value; };
  const std::string old_record = read_node_record();
  list_mergers().front()->process->kill();
  ASSERT_TRUE(simulator_.run_until([&] { return read_node_record() != old_record; }));
  metadata.get_faults() = {.is_stalled = true};
  simulator_.run_for(40s);
  metadata.get_faults() = {};
  simulator_.run_for(40s);
  ASSERT_GT(count_upload_copies(), 0);
  ASSERT_THAT(get_catalog_record().extents, testing::IsEmpty());
  EXPECT_THAT(fetch_problems(), testing::Not(testing::Contains(testing::HasSubstr("lack a second one"))));
}

TEST_F(SingleUploadCopy, PublishesASingleCopyAfterItsGracePeriodOrOnceASecondMergerReturns) {
  scenario_.merger_count = 2;
  options_.archive_grace = 1min;
  start_and_archive_events();
  Host& absent_merger = *list_mergers().front();
  absent_merger.process->pause();
  simulator_.run_for(10s);
  // The grace periods of successive uploads overlap.
  std::vector<Timestamp> ends;
  for (int round = 0; round < 30; ++round) {
    append_events();
    ends.push_back(end_);
    simulator_.run_for(5s);
    if (round < 12) continue;
    ASSERT_GE(get_catalog_record().merged_through, ends[round - 12]);
    ASSERT_LT(get_catalog_record().merged_through, ends[round - 10]);
  }
  absent_merger.process->resume();
  EXPECT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }, 10s));
  expect_all_events();
}

TEST_F(SingleUploadCopy, LaterUploadsAreNotRepeatedWhileAnEarlierOneRestartsItsGracePeriod) {
  scenario_.merger_count = 1;
  options_.archive_grace = 1min;
  start_cluster();
  simulator_.run_for(90s);
  const auto old_objects = objects_;
  append_events();
  simulator_.run_for(3s);
  for (auto& [key, content] : objects_) {
    if (key.starts_with("segments/") && !old_objects.contains(key)) content.front() ^= 1;
  }
  append_events();
  simulator_.run_for(100s);
  ASSERT_EQ(get_catalog_record().merged_through, Timestamp());
  EXPECT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }, 25s));
  expect_all_events(Tier::kArchive);
}

}  // namespace
}  // namespace storylog::simulation
