// An archive that loses objects: within their grace period, which costs nothing, and after it.
#include <gmock/gmock.h>

#include "client/admin_operations.h"
#include "client/read/range_reader.h"
#include "core/coverage.h"
#include "merger/files/file_summary.h"
#include "simulation/harness/metadata_loss.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class ArchiveLoss : public TierCluster {
 protected:
  // The chronicle's registry is archived first, so that the story's events get their own object.
  void start_and_archive_events(const StorySettings& settings = {}) {
    start_cluster(settings);
    simulator_.run_for(10s);
    append_events();
    wait_until_archived();
  }

  std::string get_object_key() { return make_archive_key(get_catalog_record().extents.at(0).file); }

  std::vector<Host*> list_copy_holders() {
    const std::string path = "/data/uploads/" + format_segment_file_name(get_catalog_record().extents.at(0).file);
    std::vector<Host*> holders = list_mergers();
    std::erase_if(holders, [&](Host* merger) { return !merger->machine.get_disk().find_file(path); });
    return holders;
  }

  void erase_objects(std::string_view prefix) {
    std::erase_if(objects_, [&](const auto& object) { return object.first.starts_with(prefix); });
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

  void remove_id_files() {
    for (Host* merger : list_mergers()) {
      SimulatedDisk& disk = merger->machine.get_disk();
      for (const std::string& name : disk.list_directory("/data/ids-v2"))
        disk.relink_file("/data/ids-v2/" + name, "", nullptr);
    }
  }

  void restart_nodes() {
    for (Host& host : cluster_->get_hosts()) host.process->kill();
    simulator_.run_for(5s);
  }

  std::vector<std::string> fetch_problems() {
    return wait_for_result<ClusterStatus>(
               [&](auto callback) { session_->call_coordinator(GetClusterStatusRequest{}, 10s, callback); })
        ->problems;
  }

  template <typename Matcher>
  void wait_for_problems(const Matcher& matcher) {
    for (int attempt = 0; attempt < 90 && !testing::Value(fetch_problems(), matcher); ++attempt) simulator_.run_for(1s);
    ASSERT_THAT(fetch_problems(), matcher);
  }

  // The events travel in one request.
  std::vector<AppendResult> append_ids(const std::vector<std::string>& operation_ids) {
    std::map<size_t, AppendResult> results;
    for (size_t index = 0; index < operation_ids.size(); ++index) {
      writer_->append_event({.operation_id = operation_ids[index]},
                            [&, index](const AppendResult& result) { results.emplace(index, result); });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return results.size() == operation_ids.size(); }));
    std::vector<AppendResult> ordered_results;
    ordered_results.reserve(results.size());
    for (const auto& [index, result] : results) ordered_results.push_back(result);
    return ordered_results;
  }

  Result<std::vector<std::string>> replay_chronicle(const ReplayOptions& options = {}) {
    RangeReader reader(*session_, std::vector<std::string>{"project"}, options);
    std::vector<std::string> payloads;
    while (true) {
      const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      if (!batch) return batch.error();
      for (const Event& event : batch->events) payloads.emplace_back(event.payload);
      if (batch->verdict) return payloads;
    }
  }

  void append_to_story(const std::string& path) {
    StoryWriter writer(*session_, path, StoryWriterOptions{});
    std::optional<AppendResult> result;
    writer.append_event({path}, [&](const AppendResult& appended) { result = appended; });
    ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }));
    ASSERT_TRUE(result.value()) << result.value().error().message;
  }

  SimulatedObjectStore& store_ = simulator_.get_object_store();
  std::map<std::string, std::string>& objects_ = store_.get_objects();
};

TEST_F(ArchiveLoss, UploadsAMissingObjectAgainWithoutAReader) {
  start_and_archive_events();
  expect_restoration(get_object_key());
}

TEST_F(ArchiveLoss, FindsAHoleAtTheEndOfTheGracePeriod) {
  start_and_archive_events();
  objects_.at(get_object_key()).front() ^= 1;
  wait_until_confirmed();
  expect_all_events(Tier::kArchive);
}

TEST_F(ArchiveLoss, OneReadEndsTheGracePeriodsOfBothHolders) {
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

TEST_F(ArchiveLoss, AssemblesTheSecondCopyFromMergedFilesUnlessTheyAreDamaged) {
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

TEST_F(ArchiveLoss, ServesReadsFromAnUploadCopyWhileTheArchiveRefusesTheRepair) {
  start_and_archive_events();
  store_.set_full(true);
  erase_objects(get_object_key());
  expect_all_events();
  simulator_.run_for(10 * options_.archive_grace);
  expect_all_events();
}

TEST_F(ArchiveLoss, SurvivesALostObjectTogetherWithAWipedMerger) {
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
TEST_F(ArchiveLoss, SurvivesTwoPowerLossesAndTheLossOfTheHolderThatUploadsAgain) {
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

TEST_F(ArchiveLoss, KeepsACopyWhileTheMergerThatAnnouncedAnUploadIsPaused) {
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

TEST_F(ArchiveLoss, IsHealthyOnlyOnceTheCopiesOfAWipedMergerAreReplaced) {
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

TEST_F(ArchiveLoss, DrainingHolderKeepsItsCopyUntilTwoMergersHaveOne) {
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

TEST_F(ArchiveLoss, IsRetryableWhileTheHoldersAreDown) {
  start_and_archive_events();
  const std::vector<Host*> holders = list_copy_holders();
  ASSERT_EQ(holders.size(), 2);
  for (Host* holder : holders) holder->process->pause();
  erase_objects(get_object_key());
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  for (Host* holder : holders) holder->process->resume();
  expect_all_events();
}

TEST_F(ArchiveLoss, KeepsCopiesThroughRestartsAndWallClockSteps) {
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

TEST_F(ArchiveLoss, CoversTheUploadsOfASingleMerger) {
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

TEST_F(ArchiveLoss, SurvivesTheLossOfAnObjectAndItsOnlyUploadCopy) {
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
TEST_F(ArchiveLoss, RecoveryWithoutACoordinatorMirrorPublishesNoUnconfirmedObject) {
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

TEST_F(ArchiveLoss, PublishesASingleCopyAfterItsGracePeriodOrOnceASecondMergerReturns) {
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

TEST_F(ArchiveLoss, LaterUploadsAreNotRepeatedWhileAnEarlierOneRestartsItsGracePeriod) {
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

TEST_F(ArchiveLoss, CoversTheUploadsOfMergersBelowTheirDiskReserve) {
  options_.disk_reserve_bytes = UINT64_MAX / 8;
  start_and_archive_events();
  expect_restoration(get_object_key());
}

TEST_F(ArchiveLoss, CoversManifests) {
  options_.archive_after = 10ms;
  start_cluster();
  while (get_catalog_record().extents.empty() || get_catalog_record().extents.front().level == 0) {
    append_events(1);
    simulator_.run_for(1s);
  }
  expect_restoration(get_object_key());
}

TEST_F(ArchiveLoss, LostManifestCostsNoReadAndIsRestoredAfterTheGracePeriod) {
  options_.archive_after = 10ms;
  options_.scrub_interval = 20s;
  start_cluster();
  while (get_catalog_record().extents.empty() || get_catalog_record().extents.front().level == 0) {
    append_events(1);
    simulator_.run_for(1s);
  }
  wait_until_confirmed();
  const std::string key = get_object_key();
  const std::string content = objects_.at(key);
  // As in an archive of release 0.1.0.
  const std::string summary_key = make_summary_key(get_catalog_record().extents.front().file);
  objects_.erase(summary_key);
  ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(summary_key); }));

  store_.set_full(true);
  objects_.at(key).front() ^= 1;
  restart_nodes();
  expect_all_events(Tier::kArchive);
  objects_.erase(key);
  restart_nodes();
  list_mergers().front()->process->pause();
  expect_all_events(Tier::kArchive);
  list_mergers().front()->process->resume();

  store_.set_full(false);
  ASSERT_TRUE(simulator_.run_until([&] { return objects_.contains(key); }));
  EXPECT_EQ(objects_.at(key), content);
  wait_for_problems(testing::IsEmpty());
}

TEST_F(ArchiveLoss, MergerHandsItsCopiesOverBeforeItIsRemoved) {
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

TEST_F(ArchiveLoss, RestoresMarkersAndIdsAfterLosingEverythingThatIsNew) {
  options_.archive_grace = 1min;
  start_cluster();
  const Timestamp timestamp = append_ids({"first"}).at(0)->timestamp;
  for (int round = 0; round < 3; ++round) {
    append_events();
    wait_until_archived();
  }
  objects_.clear();
  wait_until_confirmed();
  remove_id_files();
  restart_nodes();
  expect_all_events(Tier::kArchive);
  EXPECT_EQ(append_ids({"first"}).at(0)->timestamp, timestamp);
}

TEST_F(ArchiveLoss, ReplacesALostMarkerWhoseWriterIsWiped) {
  options_.archive_grace = 10min;
  start_cluster();
  objects_.clear();
  for (Host* merger : list_mergers()) {
    merger->machine.kill_processes();
    merger->machine.get_disk().wipe();
  }
  append_events();
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

TEST_F(ArchiveLoss, RestoresALostMarkerLongBeforeTheGracePeriodEnds) {
  options_.archive_grace = 10min;
  start_and_archive_events();
  erase_objects("markers/");
  simulator_.run_for(15s);
  EXPECT_THAT(objects_, Contains(testing::Key(testing::StartsWith("markers/"))));
}

TEST_F(ArchiveLoss, DoesNotTakeAnEmptyStoreForTheArchiveAfterTheGracePeriod) {
  start_and_archive_events();
  wait_until_confirmed();
  objects_.clear();
  simulator_.run_for(15s);
  restart_nodes();
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  EXPECT_THAT(objects_, testing::Not(Contains(testing::Key(testing::StartsWith("markers/")))));
}

TEST_F(ArchiveLoss, StatusNamesALostObjectUntilItIsRestored) {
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

TEST_F(ArchiveLoss, StatusNamesALossThatAReaderFoundUntilItsStoryIsDeleted) {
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

TEST_F(ArchiveLoss, StatusNamesALossUntilItsRangeExpires) {
  options_.scrub_interval = 5s;
  start_and_archive_events({.retention = 1min});
  wait_until_confirmed();
  erase_objects(get_object_key());
  wait_for_problems(Contains(HasSubstr(get_object_key())));
  wait_for_problems(testing::IsEmpty());
  EXPECT_EQ(get_replay_error(), ErrorCode::kExpired);
}

TEST_F(ArchiveLoss, StatusReportsFailingWrites) {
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

TEST_F(ArchiveLoss, IdleMergerListsTheArchiveOncePerInterval) {
  start_and_archive_events();
  simulator_.run_for(1min);
  const size_t initial_count = store_.get_listing_count();
  simulator_.run_for(20 * options_.collect_interval);
  // Every tenth interval also lists the stories with id files.
  EXPECT_LE(store_.get_listing_count() - initial_count, 23 * scenario_.merger_count);
}

TEST_F(ArchiveLoss, LostObjectFailsOnlyTheRetriesOfItsOwnGeneratedIds) {
  start_cluster();
  simulator_.run_for(10s);
  const Timestamp lost_timestamp = append_ids({"lost"}).at(0)->timestamp;
  append_events();
  const std::string generated_id(decode_event_record(expected_records_.data()).operation_id);
  wait_until_archived();
  // As in an archive of release 0.1.0.
  wait_until_confirmed();
  erase_objects("summaries/");
  const Timestamp timestamp = append_ids({"kept"}).at(0)->timestamp;
  append_events();
  wait_until_confirmed();
  erase_objects(get_object_key());
  remove_id_files();
  restart_nodes();
  const std::vector<AppendResult> results = append_ids({"new", generated_id, "kept", "newer"});
  ASSERT_TRUE(results.at(0) && results.at(2) && results.at(3));
  EXPECT_FALSE(results.at(0)->duplicate);
  EXPECT_EQ(results.at(2)->timestamp, timestamp);
  ASSERT_FALSE(results.at(1));
  EXPECT_THAT(results.at(1).error().message, HasSubstr("unreadable range"));
  EXPECT_EQ(append_ids({generated_id}).at(0).error().code, ErrorCode::kDataLoss);
  // The summary has all that the retry of an indexed id needs.
  EXPECT_EQ(append_ids({"lost"}).at(0)->timestamp, lost_timestamp);
}

TEST_F(ArchiveLoss, LostRegistryObjectsCostNothingWhileAMergerIsStopped) {
  start_cluster();
  simulator_.run_for(30s);
  ASSERT_GT(count_archive_objects(), 0);
  erase_objects("segments/");
  Host& stopped_merger = *list_mergers().front();
  stopped_merger.restart_time = simulator_.get_time() + 1h;
  restart_nodes();

  const std::vector<std::string> paths = {"project/a", "project/b"};
  for (const std::string& path : paths) append_to_story(path);
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  const Result<std::vector<std::string>> payloads = replay_chronicle({.skip_expired = true});
  ASSERT_TRUE(payloads) << payloads.error().message;
  EXPECT_EQ(*payloads, paths);
  EXPECT_FALSE(stopped_merger.process->is_alive());
}

TEST_F(ArchiveLoss, LostRegistryObjectsCostNothing) {
  start_cluster();
  for (const char* path : {"project/deleted", "project/reused", "project/a"}) {
    ASSERT_TRUE(wait_for_result<StorySummary>(
        [&](auto callback) { session_->call_coordinator(CreateStoryRequest{path}, 1min, callback); }));
  }
  for (const char* path : {"project/deleted", "project/reused"}) {
    ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, path, 10s, callback); }));
  }
  ASSERT_TRUE(wait_for_result<StorySummary>(
      [&](auto callback) { session_->call_coordinator(CreateStoryRequest{"project/reused"}, 1min, callback); }));
  simulator_.run_for(30s);
  const Timestamp start = session_->estimate_cluster_time();
  ASSERT_GT(count_archive_objects(), 0);
  erase_objects("segments/");
  restart_nodes();

  for (const char* path : {"project/a", "project/reused", "project/new"}) append_to_story(path);
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  const std::vector<std::string> expected_payloads = {"project/a", "project/reused", "project/new"};
  EXPECT_EQ(*replay_chronicle({.skip_expired = true}), expected_payloads);
  EXPECT_EQ(replay_chronicle({.start = start}).error().code, ErrorCode::kExpired);
  const Timestamp later_start = session_->estimate_cluster_time() + 1s;
  simulator_.run_for(2s);
  append_to_story("project/a");
  simulator_.run_for(30s);
  erase_objects("segments/");
  restart_nodes();
  const Timestamp last_start = session_->estimate_cluster_time();
  simulator_.run_for(1s);
  append_to_story("project/new");
  EXPECT_EQ(*replay_chronicle({.start = last_start}), std::vector<std::string>{"project/new"});
  EXPECT_EQ(replay_chronicle({.start = later_start}).error().code, ErrorCode::kDataLoss);
}

TEST_F(ArchiveLoss, StatusNamesAMergedFileThatBothHoldersHaveLost) {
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
