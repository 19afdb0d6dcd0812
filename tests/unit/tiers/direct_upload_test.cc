// Segments that go from the keepers to the archive, because mergers on two machines are not available.
#include "simulation/harness/metadata_loss.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class DirectUpload : public ArchiveCluster {
 protected:
  // Returns the key of the next shared object.
  std::string wait_for_upload() {
    const auto is_new_segment = [old_objects = objects_](const auto& object) {
      return object.first.starts_with("segments/") && !old_objects.contains(object.first);
    };
    EXPECT_TRUE(simulator_.run_until([&] { return std::ranges::any_of(objects_, is_new_segment); }));
    return std::ranges::find_if(objects_, is_new_segment)->first;
  }
};

TEST_F(DirectUpload, ALostObjectIsBuiltAgainFromTheKeepersAndThenPacked) {
  scenario_.merger_count = 1;
  start_cluster();
  simulator_.run_for(10s);
  append_events();
  objects_.erase(wait_for_upload());
  wait_until_archived();
  expect_all_events(Tier::kArchive);

  const auto is_shared = [](const auto& object) { return object.first.starts_with("segments/"); };
  EXPECT_TRUE(simulator_.run_until([&] { return std::ranges::none_of(objects_, is_shared); }));
  EXPECT_TRUE(get_catalog_record().extents.at(0).is_pack());
  restart_nodes();
  expect_all_events(Tier::kArchive);
}

TEST_F(DirectUpload, SurvivesTheLossOfNewObjectsAndOfTheirUploader) {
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
  ASSERT_GE(objects_.size(), synced_objects.size() + 4);
  mergers[1]->machine.kill_processes();
  mergers[1]->machine.get_disk().wipe();
  objects_ = synced_objects;
  mergers[0]->process->resume();
  simulator_.run_for(5s);
  expect_all_events();
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

// The recovery cannot tell whether the keepers have trimmed the events of the object, which they have not.
TEST_F(DirectUpload, RecoveryWithoutACoordinatorMirrorPublishesNoUnconfirmedObject) {
  scenario_.merger_count = 1;
  options_.archive_grace = 1min;
  options_.archive_after = 1h;
  start_cluster();
  simulator_.run_for(90s);
  MetadataLoss loss(simulator_, *cluster_);
  for (const bool is_object_damaged : {true, false}) {
    append_events();
    const std::string key = wait_for_upload();

    // One machine has the uploader and the coordinator's mirror.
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
    EXPECT_EQ(make_archive_key(get_catalog_record().extents.back()) == key, !is_object_damaged);
    expect_all_events();
  }
}

TEST_F(DirectUpload, ARangeIsPublishedAfterItsGracePeriodOrOnceASecondMergerReturns) {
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

// The uploads have different phases relative to the GraceTimer's probes.
TEST_F(DirectUpload, PublicationFollowsTheGracePeriodWithinOneProbeAndOnePoll) {
  constexpr Duration kProbeInterval = 2500ms;
  constexpr Duration kPollInterval = 200ms;
  constexpr Duration kMaxRequestDuration = 100ms;  // Of the upload, its verification and the catalog write together.
  scenario_.merger_count = 1;
  options_.archive_grace = 1min;
  start_cluster();
  simulator_.run_for(90s);
  std::vector<Timestamp> ends;
  std::vector<Timestamp> upload_times;
  for (int round = 0; round < 10; ++round) {
    append_events();
    wait_for_upload();
    ends.push_back(end_);
    upload_times.push_back(simulator_.get_time());
    simulator_.run_for(2700ms);
  }
  for (size_t index = 0; index < ends.size(); ++index) {
    ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= ends[index]; }, 2min));
    const Duration delay = simulator_.get_time() - upload_times[index];
    EXPECT_GE(delay, options_.archive_grace);
    EXPECT_LE(delay, options_.archive_grace + kProbeInterval + kPollInterval + kMaxRequestDuration);
  }
}

// The parameter is the downtime in milliseconds.
struct MergerMachineReboot : DirectUpload, testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Downtimes, MergerMachineReboot, testing::Values(50, 10'000));

// While only one merger has restarted, the two node records have different boot ids.
TEST_P(MergerMachineReboot, PublishesNothingWithinTheGracePeriod) {
  scenario_.merger_count = 2;
  scenario_.machine_names = {{"merger-0", "a"}, {"merger-1", "a"}};
  options_.archive_grace = 2min;
  start_cluster();
  simulator_.run_for(150s);
  append_events();
  wait_for_upload();
  const auto is_published = [&] { return !get_catalog_record().extents.empty(); };
  const auto list_files = [&] {
    std::vector<std::string> files;
    for (Host* merger : list_mergers()) {
      for (const std::string& name : merger->machine.get_disk().list_directory("/data/segments"))
        files.push_back(merger->get_name() + "/" + name);
    }
    return files;
  };
  std::vector<std::string> revived_files;
  // Either merger may own the story, so each is the first to start once.
  for (const Host* first_merger : list_mergers()) {
    ASSERT_THAT(list_files(), testing::IsSubsetOf(revived_files));
    for (Host* merger : list_mergers()) {
      merger->machine.cut_power();
      ++merger->boot_count;
      merger->restart_time = simulator_.get_time() + GetParam() * 1ms + (merger == first_merger ? 0s : 5s);
    }
    // The power loss may undo the deletion of a file whose second copy had failed.
    revived_files = list_files();
    ASSERT_FALSE(simulator_.run_until(is_published, 25s));
  }
  // The last reboot, 25 s ago, has discarded the grace periods that were running.
  ASSERT_FALSE(simulator_.run_until(is_published, options_.archive_grace - 25s));
  EXPECT_THAT(list_files(), testing::IsSubsetOf(revived_files));
  wait_until_archived();
  EXPECT_THAT(fetch_problems(), testing::IsEmpty());
  expect_all_events(Tier::kArchive);
}

TEST_F(DirectUpload, LaterUploadsAreNotRepeatedWhileAnEarlierOneIsBuiltAgain) {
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
