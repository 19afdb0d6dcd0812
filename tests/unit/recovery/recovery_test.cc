// Destroys the etcd of a simulated cluster of production nodes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "clock/saved_time.h"
#include "merger/files/archive_objects.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_objects.h"
#include "metadata/keys.h"
#include "metadata/mirror/mirror_objects.h"
#include "metadata/unknown_time.h"
#include "schema/clock_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/story_state_messages.h"
#include "schema/token_messages.h"
#include "simulation/harness/metadata_loss.h"
#include "storage/id_file/id_location.h"
#include "storage/segment/segment_writer.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class RecoveryTest : public TierCluster {
 protected:
  // The archive's mirror, which is written four times in this period, must lag behind the coordinators'.
  RecoveryTest() { options_.archive_grace = 5s; }

  void destroy_metadata() {
    if (!loss_) loss_.emplace(simulator_, *cluster_);
    loss_->destroy_metadata(100ms, scenario_.has_archive);
  }

  void wait_until_recovered() {
    ASSERT_TRUE(simulator_.run_until([&] { return !loss_->is_recovering(); }));
  }

  // Also checks that appends and the handoff between tiers work again.
  void expect_full_service() {
    expect_all_events();
    append_events();
    wait_until_merged();
    expect_all_events();
  }

  void wipe_hosts(NodeRole role) {
    for (Host& host : cluster_->get_hosts()) {
      if (host.role != role) continue;
      host.machine.cut_power();
      host.machine.get_disk().wipe();
    }
  }

  void stop_host(const std::string& name, Duration duration) {
    cluster_->get_host(name).process->kill();
    cluster_->get_host(name).restart_time = simulator_.get_time() + duration;
  }

  template <typename Record>
  Record get_record(const std::string& key) {
    return *deserialize_versioned<Record>(simulator_.get_metadata().get_key(key).value().value);
  }

  std::optional<MetadataLoss> loss_;
};

TEST_F(RecoveryTest, KeepsTheEventsOfEveryTierAndKeysThatItDoesNotKnow) {
  start_cluster();
  simulator_.get_metadata().put_key("future/key", "value");
  append_events();
  wait_until_archived();
  append_events();
  wait_until_merged();
  append_events();
  destroy_metadata();
  wait_until_recovered();
  expect_full_service();
  EXPECT_EQ(simulator_.get_metadata().get_key("future/key").value().value, "value");
  EXPECT_THAT(simulator_.get_metadata().list_keys("recovery/").entries, testing::IsEmpty());
}

class UnreadableMirrorTest : public RecoveryTest {
 protected:
  void SetUp() override {
    start_cluster();
    append_events();
    wait_until_archived();
    for (const auto& [key, content] : archive_.get_objects()) {
      if (key.starts_with("metadata/")) archive_.get_unreadable_keys().insert(key);
    }
    ASSERT_FALSE(load_mirror(archive_));
  }

  SimulatedObjectStore& archive_ = simulator_.get_object_store();
};

TEST_F(UnreadableMirrorTest, IsReplacedByANewSnapshot) {
  EXPECT_TRUE(simulator_.run_until([&] { return load_mirror(archive_).has_value(); }, 20s));
}

TEST_F(UnreadableMirrorTest, DoesNotBlockARecoveryThatHasANewerMirror) {
  destroy_metadata();
  wait_until_recovered();
  expect_full_service();
}

class UnreadableObjectTest : public RecoveryTest {
 protected:
  void SetUp() override {
    start_cluster();
    append_events();
    wait_until_archived();
    simulator_.run_for(2min);  // The archive's mirror and empty tails lag.
  }

  void make_objects_unreadable(const std::string& prefix, std::string_view suffix = {}) {
    std::vector<ObjectInfo> objects = *archive_.list_tree(prefix);
    std::erase_if(objects, [&](const ObjectInfo& object) { return !object.key.ends_with(suffix); });
    ASSERT_FALSE(objects.empty()) << prefix;
    for (const ObjectInfo& object : objects) archive_.get_unreadable_keys().insert(object.key);
  }

  void destroy_cluster() {
    destroy_metadata();
    for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kKeeper, NodeRole::kMerger}) wipe_hosts(role);
  }

  // The range excludes the time that a restore loses.
  void expect_appended_events() {
    const Result<std::string> records = replay_story({.end = end_});
    ASSERT_TRUE(records) << records.error().message;
    EXPECT_EQ(*records, expected_records_);
  }

  void expect_recovery_to_keep_objects() {
    ASSERT_NO_FATAL_FAILURE(wait_until_recovered());
    const Result<std::string> records = replay_story({.end = end_});
    ASSERT_FALSE(records);
    EXPECT_EQ(records.error().code, ErrorCode::kUnavailable);
    archive_.get_unreadable_keys().clear();
    expect_appended_events();
  }

  void expect_recovery_to_wait_for_objects() {
    simulator_.run_for(3min);
    EXPECT_TRUE(loss_->is_recovering());
    archive_.get_unreadable_keys().clear();
    wait_until_recovered();
    expect_appended_events();
  }

  SimulatedObjectStore& archive_ = simulator_.get_object_store();
};

TEST_F(UnreadableObjectTest, RecoveryFinishesAndKeepsTheSegments) {
  make_objects_unreadable("packs/", ".pack");
  destroy_metadata();
  expect_recovery_to_keep_objects();
  expect_full_service();
}

TEST_F(UnreadableObjectTest, RestoreFinishesAndKeepsTheSegments) {
  make_objects_unreadable("packs/", ".pack");
  destroy_cluster();
  expect_recovery_to_keep_objects();
}

TEST_F(UnreadableObjectTest, RestoreWaitsForASegmentThatIsNewerThanTheMirror) {
  const std::map<std::string, std::string> earlier_objects = archive_.get_objects();
  append_events();
  wait_until_archived();
  std::erase_if(archive_.get_objects(), [](const auto& object) { return object.first.starts_with("metadata/"); });
  archive_.get_objects().insert(earlier_objects.begin(), earlier_objects.end());
  make_objects_unreadable("packs/", ".pack");
  destroy_cluster();
  expect_recovery_to_wait_for_objects();
}

// A single merger writes shared objects, and only its collector would pack them.
class UnreadableSharedObjectTest : public UnreadableObjectTest {
 protected:
  UnreadableSharedObjectTest() {
    scenario_.merger_count = 1;
    options_.collect_interval = 1h;
  }
};

TEST_F(UnreadableSharedObjectTest, RecoveryFinishesAndKeepsTheSegments) {
  make_objects_unreadable("segments/");
  destroy_metadata();
  expect_recovery_to_keep_objects();
}

TEST_F(UnreadableSharedObjectTest, RecoveryWaitsIfTheSummaryIsUnreadableToo) {
  make_objects_unreadable("segments/");
  make_objects_unreadable("summaries/");
  destroy_metadata();
  expect_recovery_to_wait_for_objects();
}

TEST_F(UnreadableObjectTest, RecoveryWithEveryLogNeedsNoEmptyTails) {
  make_objects_unreadable("empty-tails/");
  destroy_metadata();
  ASSERT_NO_FATAL_FAILURE(wait_until_recovered());
  expect_full_service();
}

TEST_F(UnreadableObjectTest, RestoreWaitsForTheEmptyTails) {
  make_objects_unreadable("empty-tails/");
  destroy_cluster();
  expect_recovery_to_wait_for_objects();
}

class RecoveryIsolationTest : public RecoveryTest {
 protected:
  struct Peer {
    ClusterId cluster;
    std::optional<RecoveryId> recovery;  // Absent for a client.
  };

  Peer get_node_peer() {
    const Runtime& node = *cluster_->get_host("keeper-0").process;
    return {node.get_cluster_id(), node.get_recovery_id()};
  }

  bool is_served(const Peer& peer) {
    SimulatedProcess& process = simulator_.start_process(fmt::format("peer-{}", ++peer_count_));
    RpcClient& client = process.emplace<RpcClient>(process);
    peer.recovery ? process.set_cluster_id(peer.cluster, *peer.recovery) : client.expect_cluster(peer.cluster);
    return wait_for_result<GetTimeReply>(
               [&](auto callback) { client.call(cluster_->get_coordinators()[0], GetTimeRequest{}, 5s, callback); })
        .has_value();
  }

  void recover_metadata(bool keeps_disks) {
    destroy_metadata();
    for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kKeeper, NodeRole::kMerger}) {
      if (!keeps_disks) wipe_hosts(role);
    }
    wait_until_recovered();
    simulator_.run_for(10s);
  }

  int peer_count_ = 0;
};

TEST_F(RecoveryIsolationTest, RestoredClusterRefusesTheNodesAndClientsOfItsOriginal) {
  start_cluster();
  append_events();
  wait_until_archived();
  const Peer original = get_node_peer();
  for (const bool keeps_disks : {false, true}) {
    recover_metadata(keeps_disks);
    EXPECT_FALSE(is_served(original));
    EXPECT_FALSE(is_served({original.cluster}));
    EXPECT_TRUE(is_served(get_node_peer()));
    EXPECT_TRUE(is_served({get_node_peer().cluster}));
  }
}

TEST_F(RecoveryIsolationTest, RecoveredClusterKeepsItsClientsButRefusesNodesOfTheOldEtcd) {
  start_cluster();
  const Peer original = get_node_peer();
  recover_metadata(/*keeps_disks=*/true);
  EXPECT_FALSE(is_served(original));
  EXPECT_TRUE(is_served({original.cluster}));
}

TEST_F(RecoveryTest, FinishesIfADelayedRequestRestartsItInAnEtcdThatWasEmptiedAgain) {
  start_cluster();
  append_events();
  SimulatedMetadata& metadata = simulator_.get_metadata();
  for (const bool has_same_revision : {true, false}) {
    destroy_metadata();
    stop_host("keeper-0", 10s);
    simulator_.run_for(8s);
    const std::string cluster_value = metadata.get_key(kClusterKey).value().value;
    const RecoveryId recovery = get_record<ClusterRecord>(kClusterKey).pending_recovery.value();
    metadata.destroy_content();
    if (!has_same_revision) metadata.put_key(kClusterKey, cluster_value);
    metadata.commit_transaction({.writes = {{make_pending_key(recovery), ""}, {kClusterKey, cluster_value}}});
    wait_until_recovered();
    expect_full_service();
  }
}

TEST_F(RecoveryTest, DelayedWriteOfTheClusterIdDoesNotReplaceAnotherRecovery) {
  scenario_.has_archive = false;
  start_cluster();
  SimulatedMetadata& metadata = simulator_.get_metadata();
  for (Host& host : cluster_->get_hosts()) {
    if (host.role) stop_host(host.get_name(), 1s);
  }
  simulator_.run_for(500ms);
  // When the first node has written the cluster id, the transactions of the other nodes are in flight.
  for (const RecoveryId recovery : {RecoveryId{1}, RecoveryId{2}}) {
    const std::string cluster_value = serialize_versioned(ClusterRecord{.pending_recovery = recovery});
    metadata.destroy_content();
    metadata.commit_transaction({.writes = {{make_pending_key(recovery), ""}, {kClusterKey, cluster_value}}});
    ASSERT_TRUE(simulator_.run_until([&] { return get_record<ClusterRecord>(kClusterKey).id != ClusterId(); }));
    EXPECT_EQ(get_record<ClusterRecord>(kClusterKey).pending_recovery, recovery);
  }
}

TEST_F(RecoveryTest, WorksWithoutAnArchiveEvenIfTheCoordinatorsDisksAreLost) {
  scenario_.has_archive = false;
  start_cluster();
  append_events();
  wait_until_merged();
  append_events();
  destroy_metadata();
  wipe_hosts(NodeRole::kCoordinator);
  wait_until_recovered();
  expect_full_service();
}

TEST_F(RecoveryTest, WithoutAnArchiveSurvivesTheLossOfTheCoordinatorAndOfAnyMerger) {
  scenario_.has_archive = false;
  start_cluster();
  for (Host* merger : list_mergers()) {
    append_events();
    wait_until_merged();
    const Duration retention = 5h + simulator_.get_time().time_since_epoch() % 1h;
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(SetRetentionRequest{kStoryPath, retention}, 5s, callback);
    }));
    simulator_.run_for(1s);
    destroy_metadata();
    wipe_hosts(NodeRole::kCoordinator);
    merger->machine.cut_power();
    merger->machine.get_disk().wipe();
    wait_until_recovered();
    ASSERT_EQ(get_record<StoryRecord>(make_story_key(kStoryPath)).retention, retention);
    expect_full_service();
    simulator_.run_for(10s);  // The merger's files are repaired.
  }
}

// With one merger, segments go straight to the archive.
class OutdatedMirrorTest : public RecoveryTest, public testing::WithParamInterface<size_t> {};

TEST_P(OutdatedMirrorTest, FindsTrimmedEventsAlthoughTheCoordinatorsDiskWasRolledBack) {
  scenario_.merger_count = GetParam();
  start_cluster();
  simulator_.run_for(10s);  // After this, only deferred keys change.
  SimulatedMachine& coordinator = cluster_->get_host("coordinator-0").machine;
  const auto old_disk = coordinator.get_disk().take_snapshot();
  append_events();
  wait_until_archived();
  destroy_metadata();
  for (Host& host : cluster_->get_hosts()) host.machine.cut_power();
  coordinator.get_disk().restore_snapshot(old_disk);
  wait_until_recovered();
  expect_full_service();
}

INSTANTIATE_TEST_SUITE_P(MergerCounts, OutdatedMirrorTest, testing::Values(1, 3));

// The story has a published merged file, later events on the keepers, and an unpublished upload with all of them.
class AbandonedUploadTest : public RecoveryTest {
 protected:
  void SetUp() override {
    options_.merge_after = 30s;
    options_.archive_after = 1h;
    start_cluster();
    append_events();
    wait_until_merged();
    const CatalogRecord published = get_catalog_record();
    append_events();
    simulator_.run_for(1s);
    std::vector<EventView> events;
    for (const EventView event : EventRecords(expected_records_)) events.push_back(event);
    SegmentFileDraft draft;
    draft.add_segment(
        encode_segment(layout_.story.id, published.extents.front().start, end_, events, build_id_section(events)));
    draft.finish_content();
    assign_location(draft.table, kUpload, {});
    upload_content_ = draft.content + encode_file_trailer(draft.table);
    destroy_metadata();
    for (Host& host : cluster_->get_hosts()) host.machine.cut_power();
  }

  void damage_merged_files() {
    for (Host* merger : list_mergers()) damage_files(*merger, [](std::string& content) { content[0] ^= 1; });
  }

  static constexpr SegmentFileId kUpload{77};
  std::string upload_content_;
};

TEST_F(AbandonedUploadTest, IsNotPublishedIfTheCoordinatorsDiskIsLost) {
  auto& disk = cluster_->get_host("merger-0").machine.get_disk();
  DiskImage image = disk.take_snapshot();
  image.files["/data/uploads/" + format_segment_file_name(kUpload)] = upload_content_;
  disk.restore_snapshot(image);
  wipe_hosts(NodeRole::kCoordinator);
  wait_until_recovered();
  ASSERT_NE(get_catalog_record().extents.front().file, kUpload);
  cluster_->get_host("merger-0").machine.cut_power();
  disk.wipe();
  expect_full_service();
}

TEST_F(AbandonedUploadTest, ReplacesAMergedFileWithoutAnIntactCopy) {
  damage_merged_files();
  simulator_.get_object_store().get_objects()[make_archive_key(kUpload)] = upload_content_;
  wait_until_recovered();
  ASSERT_EQ(get_catalog_record().extents.front().file, kUpload);
  expect_full_service();
}

TEST_F(AbandonedUploadTest, ReplacesNoFileIfItIsDamagedItself) {
  damage_merged_files();
  upload_content_[0] ^= 1;
  simulator_.get_object_store().get_objects()[make_archive_key(kUpload)] = upload_content_;
  wait_until_recovered();
  EXPECT_NE(get_catalog_record().extents.front().file, kUpload);
}

TEST_F(RecoveryTest, FindsAnEpochThatStartedWhileNoMirrorWasRunning) {
  start_cluster();
  append_events();
  const PartitionId partition = layout_.shards[0].partition;
  const std::string leader =
      get_record<PartitionRecord>(make_partition_key(partition)).epochs.back().members[0].node.name;
  for (const char* name : {"coordinator-0", "merger-0", "merger-1", "merger-2"}) stop_host(name, 10s);
  stop_host(leader, 10s);
  append_events();
  destroy_metadata();
  wait_until_recovered();
  expect_full_service();
}

TEST_F(RecoveryTest, KeepsAChangeThatWasConfirmedJustBeforeTheLossOfEtcdAndOfItsCoordinator) {
  scenario_.coordinator_count = 2;
  start_cluster();
  simulator_.run_for(1s);
  cluster_->get_host("coordinator-1").machine.get_disk().get_faults().job_latency = {50ms, 50ms};
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->get_rpc_client().call(cluster_->get_coordinators()[0], SetRetentionRequest{kStoryPath, 5h}, 5s, callback);
  }));
  destroy_metadata();
  for (Host& host : cluster_->get_hosts()) host.machine.cut_power();
  cluster_->get_host("coordinator-0").machine.get_disk().wipe();
  wait_until_recovered();
  EXPECT_EQ(get_record<StoryRecord>(make_story_key(kStoryPath)).retention, 5h);
}

TEST_F(RecoveryTest, KeepsAChangeThatWasConfirmedJustBeforeTheLossOfEtcdAndOfAZone) {
  scenario_.zone_count = 3;
  scenario_.coordinator_count = 4;  // The first and the last are in one zone.
  start_cluster();
  simulator_.run_for(1s);
  for (const char* name : {"coordinator-1", "coordinator-2"})
    cluster_->get_host(name).machine.get_disk().get_faults().job_latency = {50ms, 50ms};
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->get_rpc_client().call(cluster_->get_coordinators()[0], SetRetentionRequest{kStoryPath, 5h}, 5s, callback);
  }));
  destroy_metadata();
  for (Host& host : cluster_->get_hosts()) {
    host.machine.cut_power();
    if (host.zone == "zone-0") host.machine.get_disk().wipe();
  }
  wait_until_recovered();
  EXPECT_EQ(get_record<StoryRecord>(make_story_key(kStoryPath)).retention, 5h);
  EXPECT_FALSE(simulator_.get_metadata().get_key(kUnknownTimeKey));
}

TEST_F(RecoveryTest, KeepersDoNotTrimBeyondTheMirroredCatalog) {
  start_cluster();
  DiskFaults& faults = cluster_->get_host("coordinator-0").machine.get_disk().get_faults();
  faults.is_hung = true;
  append_events();
  simulator_.run_for(10s);
  EXPECT_GE(get_catalog_record().merged_through, end_);
  expect_all_events(Tier::kKeeper);
  faults.is_hung = false;
  wait_until_merged();
}

TEST_F(RecoveryTest, AnotherKeeperOfTheSecondMachineReplacesADeadOneAsMirror) {
  scenario_.machine_names = {{"coordinator-0", "a"}, {"merger-0", "a"}, {"merger-1", "a"}, {"merger-2", "a"},
                             {"keeper-0", "a"},      {"keeper-1", "b"}, {"keeper-2", "b"}};
  start_cluster();
  stop_host("keeper-1", 1h);
  EXPECT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(SetRetentionRequest{kStoryPath, 5h}, 10s, callback);
  }));
}

TEST_F(RecoveryTest, FindsAMirrorWhileAllOfTheFirstCandidatesAreDead) {
  scenario_.merger_count = 4;
  start_cluster();
  for (const char* name : {"keeper-0", "keeper-1", "keeper-2", "merger-0", "merger-1", "merger-2"}) stop_host(name, 1h);
  stop_host("coordinator-0", 1s);
  simulator_.run_for(1min);
  EXPECT_TRUE(wait_for_result<ListMergersReply>(
      [&](auto callback) { session_->call_coordinator(ListMergersRequest{}, 10s, callback); }));
}

TEST_F(RecoveryTest, CreatesStoriesPromptlyWhileOneOfTwoCoordinatorsIsPaused) {
  scenario_.coordinator_count = 2;
  start_cluster();
  cluster_->get_host("coordinator-1").process->pause();
  const Timestamp start_time = simulator_.get_time();
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      const CreateStoryRequest request{fmt::format("project/story-{}", index)};
      session_->get_rpc_client().call(cluster_->get_coordinators()[0], request, 5s, callback);
    }));
  }
  EXPECT_LT(simulator_.get_time() - start_time, 2s);
}

TEST_F(RecoveryTest, ResumesFromTheTimeThatPassedWithoutEtcdAlthoughWallClocksAreBehind) {
  start_cluster();
  for (Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(-1h);
  append_events();
  simulator_.get_metadata().get_faults().is_stalled = true;
  simulator_.run_for(3min);
  append_events();
  destroy_metadata();
  simulator_.get_metadata().get_faults().is_stalled = false;
  wait_until_recovered();
  ASSERT_GE(get_record<SavedTimeRecord>(kSavedTimeKey).time + kMaxSaveDelay, end_);
  expect_full_service();
}

TEST_F(RecoveryTest, RestoreResumesAboveTheLostClusterAlthoughTheWallClocksWereSetBack) {
  options_.archive_grace = 2min;
  start_cluster();
  append_events();
  wait_until_archived();
  const auto get_archived_time = [&] {
    return MetadataImage((*load_mirror(simulator_.get_object_store()))->values).get_saved_time().time;
  };
  const auto get_lag = [&] { return get_record<SavedTimeRecord>(kSavedTimeKey).time - get_archived_time(); };
  for (int count = 0; count < 120 && get_lag() < 20s; ++count) simulator_.run_for(1s);
  ASSERT_GE(get_lag(), 20s);
  const Timestamp reached_time = get_record<SavedTimeRecord>(kSavedTimeKey).time;
  destroy_metadata();
  for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kKeeper, NodeRole::kMerger}) wipe_hosts(role);
  for (Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(-15s);
  simulator_.get_machine("recovery-operator").get_clock().step_wall_time(-15s);
  wait_until_recovered();
  EXPECT_GE(get_record<SavedTimeRecord>(kSavedTimeKey).time, reached_time + kSaveInterval);
}

// See journal/bugs/restore-refills-complete-range.md.
TEST_F(RecoveryTest, KnownIssueRestoreOfAnOlderBackupResumesAboveTheLostClusterAlthoughTheWallClocksWereSetBack) {
  start_cluster();
  append_events();
  wait_until_archived();
  const auto backup_objects = simulator_.get_object_store().get_objects();
  simulator_.run_for(3min);
  const Timestamp reached_time = get_record<SavedTimeRecord>(kSavedTimeKey).time;
  destroy_metadata();
  for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kKeeper, NodeRole::kMerger}) wipe_hosts(role);
  simulator_.get_object_store().get_objects() = backup_objects;
  for (Host& host : cluster_->get_hosts()) host.machine.get_clock().step_wall_time(-2min);
  simulator_.get_machine("recovery-operator").get_clock().step_wall_time(-2min);
  wait_until_recovered();
  simulator_.run_for(10s);
  const Timestamp resumed_time = get_record<SavedTimeRecord>(kSavedTimeKey).time;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(resumed_time, reached_time), "resumed_time");
}

TEST_F(RecoveryTest, KeeperReportsNoExpiryByARetentionThatTheMirrorsMayLack) {
  start_cluster({.retention = 24h});
  append_events();
  simulator_.run_for(20s);
  const auto read_expiry = [&] {
    const Result<GetStoryStateReply> reply = wait_for_result<GetStoryStateReply>([&](auto callback) {
      session_->get_rpc_client().call(layout_.routes.front().keepers.front().address,
                                      GetStoryStateRequest{kStoryPath, layout_.story.id}, 10s, callback);
    });
    return reply ? std::optional(reply->expired_through) : std::nullopt;
  };
  session_->call_coordinator(SetRetentionRequest{kStoryPath, 2s}, 1s, [](const auto& /*reply*/) {});
  ASSERT_TRUE(
      simulator_.run_until([&] { return get_record<StoryRecord>(make_story_key(kStoryPath)).retention == 2s; }));
  stop_host("coordinator-0", 20s);
  EXPECT_LT(read_expiry(), layout_.story.created_at + 1ns);
  simulator_.run_for(40s);
  stop_host("coordinator-0", 1h);
  EXPECT_GE(read_expiry(), end_);
}

TEST_F(RecoveryTest, CoordinatorListsTheRecordsOfAChronicleInPages) {
  start_cluster();
  const auto call_coordinator = [&]<typename Request>(const Request& request) {
    return wait_for_result<typename Request::Reply>(
        [&](auto callback) { session_->call_coordinator(request, 30s, callback); });
  };
  const std::vector<std::string> paths = {"paged/a", "paged/b", "paged/c"};
  for (const std::string& path : paths) ASSERT_TRUE(call_coordinator(CreateStoryRequest{path}));
  EXPECT_EQ(call_coordinator(ListStoryRecordsRequest{"paged/"})->records.size(), paths.size());
  ListStoryRecordsRequest request{.path = "paged/", .page_bytes = 1};
  for (const std::string& path : paths) {
    const Result<ListStoryRecordsReply> page = call_coordinator(request);
    ASSERT_EQ(page->records.size(), 1);
    EXPECT_EQ(page->records[0].story.path, path);
    EXPECT_EQ(page->has_more, path != paths.back());
    request.start_after = path;
  }
}

TEST_F(RecoveryTest, MergersDeleteTheTemporaryObjectsOfInterruptedPuts) {
  start_cluster();
  auto& objects = simulator_.get_object_store().get_objects();
  const std::vector<std::string> keys = {make_archive_key(SegmentFileId{7}) + ".1-1.tmp",
                                         make_summary_key(SegmentFileId{8}) + ".1-2.tmp"};
  for (const std::string& key : keys) objects[key] = "content";
  objects["segments/07/foreign.1.tmp"] = "content";
  simulator_.run_for(50 * options_.collect_interval);
  for (const std::string& key : keys) EXPECT_FALSE(objects.contains(key)) << key;
  EXPECT_TRUE(objects.contains("segments/07/foreign.1.tmp"));
}

TEST_F(RecoveryTest, RestartResumesFromTheTimeThatPassedWithoutEtcdAlthoughWallClocksAreBehind) {
  start_cluster();
  append_events();
  simulator_.get_metadata().get_faults().is_stalled = true;
  simulator_.run_for(3min);
  append_events();
  for (Host& host : cluster_->get_hosts()) {
    if (!host.role) continue;
    stop_host(host.get_name(), 30s);
    host.machine.get_clock().step_wall_time(-1h);
  }
  simulator_.get_metadata().get_faults().is_stalled = false;
  simulator_.run_for(40s);
  ASSERT_GE(get_record<SavedTimeRecord>(kSavedTimeKey).time, end_);
  expect_full_service();
}

TEST_F(RecoveryTest, WaitsForAMissingNodeUntilItIsDeclaredLost) {
  scenario_.keeper_count = 4;
  start_cluster();
  append_events();
  stop_host("keeper-0", 24h);
  destroy_metadata();
  simulator_.run_for(30s);
  EXPECT_TRUE(loss_->is_recovering());
  EXPECT_THAT(get_record<RecoveryProgress>(kProgressKey).missing_nodes, testing::ElementsAre("keeper-0"));
  cluster_->get_host("keeper-0").restart_time = Timestamp::max();
  wait_until_recovered();
  expect_full_service();
  EXPECT_EQ(get_record<NodeStateRecord>(make_node_state_key("keeper-0")).state, NodeState::kLost);
}

TEST_F(RecoveryTest, RunningCoordinatorEndsOnceItFindsThatItHasMissedARecovery) {
  scenario_.coordinator_count = 3;
  start_cluster();
  append_events();
  Host& coordinator = cluster_->get_host("coordinator-2");
  coordinator.restart_time = Timestamp::max();
  coordinator.process->pause();
  destroy_metadata();
  wait_until_recovered();
  coordinator.process->resume();
  EXPECT_TRUE(simulator_.run_until([&] { return !coordinator.process->is_alive(); }, 10s));
  expect_full_service();
}

// Two coordinators that cannot reach each other may each declare the other lost.
TEST(MetadataRebuildTest, BackupWithoutARegisteredCoordinatorMayBeOutdated) {
  const TokenRecord token{.description = {.id = "id"}};
  const Result<RecoveryOutput> output = rebuild_metadata(
      {.cluster = {.pending_recovery = RecoveryId{1}},
       .mirror = MirrorObject{.values = {{make_token_key(token.description.id), serialize_versioned(token)}}}},
      nullptr);
  ASSERT_TRUE(output);
  EXPECT_EQ(output->cluster.adjustments.value_or(RecoveryAdjustments{}).revoked_token_count, 1);
  EXPECT_TRUE(output->values.contains(kUnknownTimeKey));
}

TEST_F(RecoveryTest, SurvivesFurtherLossesAtAnyPointOfARecovery) {
  start_cluster();
  append_events();
  wait_until_archived();
  append_events();
  for (Duration delay = 100ms; delay < 8s; delay += delay / 5) {
    destroy_metadata();
    simulator_.run_for(delay);
  }
  wait_until_recovered();
  expect_full_service();
}

TEST_F(RecoveryTest, ReadsAStoryFromTheArchiveThatNoSnapshotHas) {
  std::map<std::string, std::string>& objects = simulator_.get_object_store().get_objects();
  start_cluster();
  append_events();
  wait_until_archived();
  const auto is_change = [](const auto& object) {
    return object.first.starts_with("metadata/") && object.first.find("-0000000000000000-") == std::string::npos;
  };
  std::erase_if(objects, is_change);
  ASSERT_FALSE((*load_mirror(simulator_.get_object_store()))->values.contains(make_story_key(kStoryPath)));
  StoredFiles files;
  const std::vector<ListedPack> packs = group_pack_objects(*simulator_.get_object_store().list_tree(kPackPrefix));
  for (const ListedPack& pack : packs) files.add_file(*read_pack_table(simulator_.get_object_store(), pack));
  MetadataImage image((*load_mirror(simulator_.get_object_store()))->values);
  const std::vector<StoryRecord> stories = image.list_newer_stories(files);
  ASSERT_EQ(stories.size(), 2);  // The first is the registry.
  EXPECT_EQ(serialize(stories[1].story), serialize(layout_.story));
}

}  // namespace
}  // namespace storylog::simulation
