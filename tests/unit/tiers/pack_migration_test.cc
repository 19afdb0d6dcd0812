// The shared objects, manifests and upload copies of earlier releases become packs.
#include "archive_reader/archive_replay.h"
#include "client/admin_operations.h"
#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/files/pack_objects.h"
#include "metadata/keys.h"
#include "recovery/archive_verification.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/metadata_loss.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"
#include "support/rewritten_objects.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

// Starts with a story as release 0.4.0 archived it, and with stopped mergers. Each segment is in an object of its own.
// Its record has a manifest of two manifests, the first with a joined copy; then a third manifest, and two segments.
class PackMigration : public ArchiveCluster {
 protected:
  static constexpr size_t kSegmentsPerManifest = 4;

  void SetUp() override {
    options_.archive_after = 1h;
    start_cluster();
    simulator_.run_for(5s);
    for (size_t index = 0; index < 3 * kSegmentsPerManifest + 2; ++index) {
      append_events(5, kKiB, false);
      wait_until_merged();
    }
    stop_mergers();
    for (const Extent& merged : get_catalog_record().extents) move_to_shared_object(merged);
    const auto get_segments = [&](size_t index) {
      return std::span(segments_).subspan(index * kSegmentsPerManifest, kSegmentsPerManifest);
    };
    joining_manifest_ = store_manifest(get_segments(0), true);
    const std::array children = {joining_manifest_, store_manifest(get_segments(1))};
    write_record({store_manifest(children), store_manifest(get_segments(2)), segments_.end()[-2], segments_.back()});
    store_.write_back();
    options_.archive_after = 2s;
  }

  void stop_mergers() {
    for (Host* merger : list_mergers()) {
      merger->machine.kill_processes();
      merger->restart_time = Timestamp::max();
    }
  }

  void start_mergers() {
    for (Host* merger : list_mergers()) merger->restart_time = simulator_.get_time();
    simulator_.run_for(3s);
  }

  Extent store_shared_object(SegmentFileDraft draft) {
    draft.finish_content();
    assign_location(draft.table, SegmentFileId{++last_file_}, {});
    const EncodedUpload upload = encode_upload(std::move(draft));
    EXPECT_TRUE(write_upload(store_, upload));
    return upload.table.entries.back().extent;
  }

  void move_to_shared_object(const Extent& merged) {
    const std::string path = "/data/segments/" + format_segment_file_name(merged.file);
    std::string bytes;
    for (Host* merger : list_mergers()) {
      DiskImage image = merger->machine.get_disk().take_snapshot();
      if (const auto file = image.files.extract(path)) bytes = get_section(file.mapped(), merged.bytes);
      merger->machine.get_disk().restore_snapshot(image);
    }
    SegmentFileDraft draft{.table = {.stories = {layout_.story}}};
    draft.add_segment(contents_.emplace_back(*verify_segment(bytes, layout_.story.id, merged)), merged.file);
    segments_.push_back(store_shared_object(std::move(draft)));
  }

  Extent store_manifest(std::span<const Extent> extents, bool joins_first_segments = false) {
    SegmentFileDraft draft;
    Manifest manifest{layout_.story.id, {extents.begin(), extents.end()}};
    if (joins_first_segments) {
      draft.add_segment(concatenate_segments(std::span(contents_).first(extents.size())));
      manifest.joined_copy = draft.table.entries.back().extent;
    }
    draft.add_manifest(manifest);
    return store_shared_object(std::move(draft));
  }

  void write_record(std::vector<Extent> extents) {
    const StoryId story = layout_.story.id;
    SimulatedMetadata& metadata = simulator_.get_metadata();
    const CatalogVersion version = *decode_catalog_listing(story, metadata.list_keys(make_catalog_key(story)));
    CatalogRecord record = *version.record;
    record.extents = std::move(extents);
    ASSERT_TRUE(metadata.commit_transaction(make_catalog_write(story, version, record).transaction));
  }

  void add_upload_copy(const Extent& extent) {
    SimulatedDisk& disk = list_mergers().front()->machine.get_disk();
    DiskImage image = disk.take_snapshot();
    image.directories.insert("/data/uploads");
    image.files["/data/uploads/" + format_segment_file_name(extent.file)] = objects_.at(make_archive_key(extent));
    disk.restore_snapshot(image);
  }

  size_t count_upload_copies() {
    return list_mergers().front()->machine.get_disk().list_directory("/data/uploads").size();
  }

  // Removes the merger that has the upload copies, and stops it if that succeeds.
  bool remove_holder(Duration timeout) {
    Host& holder = *list_mergers().front();
    const Result<void> removed = wait_for_result<void>([&](auto callback) {
      change_node(*session_, {holder.get_name(), NodeChange::kRemove}, timeout, callback);
    });
    if (!removed) return false;
    holder.machine.kill_processes();
    holder.restart_time = Timestamp::max();
    return true;
  }

  void lose_object(const Extent& extent) {
    for (const std::string& key : {make_archive_key(extent), make_summary_key(extent)})
      ASSERT_EQ(objects_.erase(key), 1);
  }

  size_t count_old_objects() {
    return std::ranges::count_if(objects_, [](const auto& object) {
      const std::string& key = object.first;
      return key.starts_with("segments/") || key.starts_with("summaries/") || key.starts_with("rewritten/");
    });
  }

  // Stores a second object with the first segment's range, like a merger that crashed before it could publish it.
  Extent store_unpublished_object() {
    SegmentFileDraft draft{.table = {.stories = {layout_.story}}};
    draft.add_segment(contents_.front());
    const Extent extent = store_shared_object(std::move(draft));
    store_.write_back();
    return extent;
  }

  void expect_complete_migration() {
    EXPECT_TRUE(simulator_.run_until([&] { return count_old_objects() == 0; }, 5min));
    EXPECT_TRUE(std::ranges::all_of(get_catalog_record().extents, &Extent::is_pack));
    remove_id_files();
    restart_nodes();
    expect_all_events(Tier::kArchive);
    const EventView event = decode_event_record(expected_records_.data());
    EXPECT_EQ(append_ids({std::string(event.operation_id)}).at(0).error().code, ErrorCode::kOperationIdConflict);
  }

  // Reads the archive as the offline commands do.
  void expect_readable_archive() {
    const Result<ArchiveVerification> report = verify_archive(store_);
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_THAT(report->losses, testing::IsEmpty());
    const auto scan = start_archive_replay(store_, {kStoryPath}, {}, segments_.back().end, simulator_.get_time());
    ASSERT_TRUE(scan) << scan.error().message;
    size_t event_count = 0;
    Result<EventBatch> batch = EventBatch();
    for (; !batch->verdict; event_count += batch->events.size()) {
      batch = (*scan)->read_batch();
      ASSERT_TRUE(batch) << batch.error().message;
    }
    EXPECT_TRUE(batch->verdict->complete);
    EXPECT_EQ(event_count, 5 * segments_.size());
  }

  std::vector<Extent> segments_;
  std::vector<EncodedSegment> contents_;  // Indexed like `segments_`.
  Extent joining_manifest_;
  uint64_t last_file_ = 0;
};

TEST_F(PackMigration, AnIdleStoryIsReadableThroughoutItsMigration) {
  options_.collect_interval = 20s;
  start_mergers();
  const uint64_t initial_count = get_coverage_counts().at("merger.joined_copy_read");
  for (int round = 0; count_old_objects() > 0; ++round) {
    ASSERT_LT(round, 1000);
    expect_all_events(Tier::kArchive);
    simulator_.run_for(200ms);
  }
  EXPECT_GT(get_coverage_counts().at("merger.joined_copy_read"), initial_count);
  expect_complete_migration();
}

TEST_F(PackMigration, ContinuesAfterCrashesAndPowerLossesAtRandomTimes) {
  options_.collect_interval = 500ms;
  options_.permanent_pack_bytes = 8 * kKiB;
  start_mergers();
  SeededRandom& random = simulator_.get_random();
  for (int round = 0; round < 60; ++round) {
    if (round % 4 == 0) append_events(1);
    list_mergers().at(random.draw_integer(0, 2))->machine.cut_power();
    store_.cut_power();
    simulator_.run_for(random.draw_duration({0ms, 1500ms}));
  }
  wait_until_archived();
  expect_complete_migration();
}

TEST_F(PackMigration, CollectsUnpublishedObjectsThatAreTruncatedOrMissing) {
  objects_.at(make_archive_key(store_unpublished_object())).resize(3);
  ASSERT_EQ(objects_.erase(make_archive_key(store_unpublished_object())), 1);
  const Extent extent = store_unpublished_object();
  ASSERT_EQ(objects_.erase(make_archive_key(extent)), 1);
  objects_.at(make_summary_key(extent)).pop_back();
  start_mergers();
  expect_complete_migration();
}

TEST_F(PackMigration, KeepsALiveObjectWhoseTableIsDamaged) {
  const std::string key = make_archive_key(segments_.back());
  objects_.at(key).pop_back();
  options_.archive_after = 1h;
  options_.migration_bytes_per_second = 1;
  start_mergers();
  simulator_.run_for(20s);
  ASSERT_FALSE(get_catalog_record().extents.back().is_pack());
  EXPECT_TRUE(objects_.contains(key));
  expect_all_events(Tier::kArchive);
}

TEST_F(PackMigration, CollectsATruncatedUnpublishedObjectWithoutASummary) {
  const Extent extent = store_unpublished_object();
  objects_.at(make_archive_key(extent)).resize(3);
  ASSERT_EQ(objects_.erase(make_summary_key(extent)), 1);
  start_mergers();
  expect_complete_migration();
}

TEST_F(PackMigration, KeepsLiveObjectsWithoutATableOrSummary) {
  options_.archive_after = 1h;
  options_.migration_bytes_per_second = 1;
  const std::array extents = {segments_[segments_.size() - 3], segments_.back()};  // In a manifest, and in the record.
  for (const Extent& extent : extents) {
    objects_.at(make_archive_key(extent)).pop_back();
    ASSERT_EQ(objects_.erase(make_summary_key(extent)), 1);
  }
  for (const bool has_manifests : {true, false}) {
    if (!has_manifests) write_record(segments_);
    start_mergers();
    simulator_.run_for(2min);
    expect_all_events(Tier::kArchive);
    stop_mergers();
    for (const Extent& extent : extents) EXPECT_TRUE(objects_.contains(make_archive_key(extent)));
  }
}

TEST_F(PackMigration, TheArchiveAloneIsReadableWheneverTheMigrationIsInterrupted) {
  options_.collect_interval = 500ms;
  options_.permanent_pack_bytes = 8 * kKiB;
  options_.migration_bytes_per_second = 128 * kKiB;
  start_mergers();
  for (int round = 0; count_old_objects() > 0; ++round) {
    ASSERT_LT(round, 2000);
    ASSERT_NO_FATAL_FAILURE(expect_readable_archive()) << "round=" << round;
    if (round % 60 == 59) list_mergers().at(round / 60 % 3)->machine.cut_power();
    simulator_.run_for(100ms);
  }
  expect_readable_archive();
}

// The objects of the manifests stay, as they do while they hold those of other stories.
TEST_F(PackMigration, ARecoveryFromAnOutdatedMirrorKeepsThePacksOfAManifest) {
  options_.permanent_pack_bytes = 1;  // A pack that also replaces a segment of the record would be selected for that.
  options_.archive_after = 1h;
  start_mergers();
  simulator_.run_for(5s);
  stop_mergers();
  ASSERT_EQ(load_archive_content(store_)->stories.at(1).catalog.extents.at(0).level, 2);
  std::map<std::string, std::string> old_objects = objects_;
  std::erase_if(old_objects, [&](const auto& object) {
    return std::ranges::any_of(segments_, [&](const Extent& segment) {
      return object.first == make_archive_key(segment) || object.first == make_summary_key(segment);
    });
  });
  options_.archive_after = 2s;
  start_mergers();
  expect_complete_migration();

  MetadataLoss loss(simulator_, *cluster_);
  loss.destroy_metadata(100ms, true);
  for (Host& host : cluster_->get_hosts()) {
    host.machine.cut_power();
    host.machine.get_disk().wipe();
  }
  erase_objects("metadata/");
  objects_.merge(old_objects);
  ASSERT_TRUE(simulator_.run_until([&] { return !loss.is_recovering(); }, 5min));
  simulator_.run_for(5min);
  const Result<std::string> records = replay_story({.end = end_});
  ASSERT_TRUE(records) << records.error().message;
  EXPECT_EQ(*records, expected_records_);
}

TEST_F(PackMigration, KeepsToItsRateAndDelaysNoMergedExtent) {
  options_.permanent_pack_bytes = 1;
  options_.migration_bytes_per_second = 16 * kKiB;  // Each of the small segments takes 4 s.
  start_mergers();
  append_events();
  ASSERT_TRUE(simulator_.run_until([&] { return get_archived_through(get_catalog_record()) >= end_; }, 15s));
  const auto count_packed_segments = [&] {
    const std::vector<Extent> extents = get_catalog_record().extents;
    return std::ranges::count_if(
        segments_, [&](const Extent& segment) { return find_extents_from(extents, segment.start).front().is_pack(); });
  };
  EXPECT_LT(count_packed_segments(), segments_.size() - kSegmentsPerManifest);
  expect_complete_migration();
}

TEST_F(PackMigration, ALastCopyIsPackedAheadOfTheMigrationWhateverItsAge) {
  options_.archive_after = 1h;
  for (const Extent& segment : {segments_[6], segments_.back()}) {
    add_upload_copy(segment);
    lose_object(segment);
  }
  options_.migration_bytes_per_second = 1;
  start_mergers();
  EXPECT_TRUE(simulator_.run_until([&] { return count_upload_copies() == 0; }, 1min));
  expect_all_events(Tier::kArchive);
}

TEST_F(PackMigration, ANamedSegmentInsideAManifestIsGivenUp) {
  options_.archive_after = 1h;
  options_.collect_interval = 1h;
  objects_.erase(make_archive_key(segments_[5]));
  start_mergers();
  const AcceptStoryLossRequest request{.path = kStoryPath, .object_keys = {make_archive_key(segments_[5])}};
  ASSERT_TRUE(wait_for_result<EmptyReply>([&](auto callback) { session_->call_coordinator(request, 1min, callback); }));
  const std::vector<Extent> extents = get_catalog_record().extents;
  EXPECT_THAT(extents, testing::Contains(make_lost_extent(segments_[5].start, segments_[5].end)));
  EXPECT_EQ(std::ranges::count(extents, true, &Extent::is_lost), 1);
}

TEST_F(PackMigration, PacksARewrittenObject) {
  SegmentFileDraft draft;
  draft.add_segment(encode_segment(StoryId{1}, {}, Timestamp(1s), {}, ""));
  draft.add_segment(contents_.back());
  const Extent extent = store_shared_object(std::move(draft));
  const ArchiveObject object{extent.file, make_archive_key(extent), objects_.at(make_archive_key(extent)).size()};
  ASSERT_TRUE(finish_rewrite(store_, object, *rewrite_archive_object(store_, object, {{layout_.story.id, extent}}, 1)));
  std::vector<Extent> extents = get_catalog_record().extents;
  extents.back() = extent;
  write_record(extents);
  start_mergers();
  expect_complete_migration();
}

TEST_F(PackMigration, AJoinedCopyReplacesItsLostOriginal) {
  lose_object(segments_[1]);
  remove_id_files();
  start_mergers();
  expect_complete_migration();
}

TEST_F(PackMigration, TheOriginalsReplaceADamagedJoinedCopy) {
  objects_.at(make_archive_key(joining_manifest_)).front() ^= 1;
  start_mergers();
  expect_all_events();
  expect_complete_migration();
}

TEST_F(PackMigration, ALostSegmentDelaysNoOtherAndIsPackedOnceItIsRestored) {
  const std::string key = make_archive_key(segments_[5]);
  const std::string content = objects_.extract(key).mapped();
  start_mergers();
  ASSERT_TRUE(simulator_.run_until([&] { return count_old_objects() == 1; }, 5min));
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  objects_[key] = content;
  expect_complete_migration();
}

TEST_F(PackMigration, TheSegmentsOfALostManifestStayUntilItsLossIsAccepted) {
  lose_object(get_catalog_record().extents.at(1));
  start_mergers();
  simulator_.run_for(2min);
  EXPECT_EQ(count_old_objects(), 2 * kSegmentsPerManifest);
  ASSERT_TRUE(wait_for_result<AcceptStoryLossRequest::Reply>(
      [&](auto callback) { session_->call_coordinator(AcceptStoryLossRequest{kStoryPath}, 1min, callback); }));
  expect_complete_migration();
}

TEST_F(PackMigration, AnUploadCopyIsTheSourceOfALostObject) {
  options_.collect_interval = 20s;
  options_.archive_grace = 10s;
  add_upload_copy(segments_[6]);
  add_upload_copy(segments_.back());
  start_mergers();
  lose_object(segments_[6]);
  expect_all_events();
  EXPECT_EQ(count_upload_copies(), 2);
  wait_for_problems(testing::Contains(testing::HasSubstr("last copies of 1 lost archive objects")));
  EXPECT_EQ(count_upload_copies(), 1);
  EXPECT_TRUE(simulator_.run_until([&] { return count_upload_copies() == 0; }, 5min));
  expect_complete_migration();
  wait_for_problems(testing::IsEmpty());
}

TEST_F(PackMigration, ALostObjectIsRetryableWhileTheHolderOfItsUploadCopyIsDown) {
  options_.collect_interval = 20s;
  options_.archive_grace = 10s;
  add_upload_copy(segments_[6]);
  lose_object(segments_[6]);
  start_mergers();
  Host& holder = *list_mergers().front();
  holder.process->pause();
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  // The holder's registration expires, and the others pack the remaining segments.
  holder.machine.kill_processes();
  holder.restart_time = Timestamp::max();
  simulator_.run_for(5min);
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  start_mergers();
  expect_all_events();
  EXPECT_TRUE(simulator_.run_until([&] { return count_upload_copies() == 0; }, 5min));
  expect_complete_migration();
}

TEST_F(PackMigration, TheHolderOfTheLastCopyIsRemovedOnlyAfterTheCopyIsPacked) {
  options_.archive_grace = 10s;
  add_upload_copy(segments_[6]);
  lose_object(segments_[6]);
  store_.set_full(true);
  start_mergers();
  EXPECT_FALSE(remove_holder(50s));
  EXPECT_EQ(count_upload_copies(), 1);
  expect_all_events();

  store_.set_full(false);
  ASSERT_TRUE(simulator_.run_until([&] { return count_upload_copies() == 0; }, 5min));
  ASSERT_TRUE(remove_holder(50s));
  expect_all_events(Tier::kArchive);
}

TEST_F(PackMigration, AHolderIsRemovedOnlyAfterTheGracePeriodOfItsUploadCopy) {
  options_.archive_after = 1min;  // The last segment is packed only at this age.
  options_.collect_interval = 20s;
  options_.archive_grace = 30s;
  add_upload_copy(segments_.back());
  start_mergers();
  EXPECT_FALSE(remove_holder(20s));
  ASSERT_EQ(count_upload_copies(), 1);
  lose_object(segments_.back());
  expect_all_events();
  ASSERT_TRUE(simulator_.run_until([&] { return count_upload_copies() == 0; }, 2min));
  ASSERT_TRUE(remove_holder(20s));
  expect_all_events(Tier::kArchive);
}

TEST_F(PackMigration, DeletingAStoryDeletesItsSharedObjects) {
  options_.archive_after = 1h;
  start_mergers();
  ASSERT_TRUE(wait_for_result<void>([&](auto callback) { delete_story(*session_, kStoryPath, 10s, callback); }));
  EXPECT_TRUE(simulator_.run_until([&] { return count_old_objects() == 0; }));
}

}  // namespace
}  // namespace storylog::simulation
