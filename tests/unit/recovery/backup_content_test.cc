// A backup of a release before 0.5.0 never deletes an object, so it also has those that its cluster has discarded.
#include <gmock/gmock.h>

#include "archive_reader/archive_replay.h"
#include "backup_content_fixture.h"
#include "support/rewritten_objects.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(BackupContentTest, StoryThatARestoreAbandonedDoesNotReplaceTheLiveOne) {
  record_restore(10, 50);
  const std::vector extents = {store_segment(story_, 0, 10), make_lost_extent(make_time(10), make_time(50)),
                               store_segment(story_, 50, 60)};
  publish_extents(story_, extents);
  store_segment({.id = {3}, .path = story_.path, .created_at = make_time(20)}, 0, 30);
  store_segment({.id = {4}, .path = "c/abandoned", .created_at = make_time(20)}, 0, 30);
  expect_story(story_, extents);
  EXPECT_FALSE(restore_backup().get_values().contains(make_story_key("c/abandoned")));
}

TEST_F(BackupContentTest, StoryThatIsNewerThanTheMetadataReplacesItsPredecessor) {
  record_restore(10, 50);
  const StoryDescriptor successor{.id = {3}, .path = story_.path, .created_at = make_time(99)};
  expect_story(successor, {store_segment(successor, 0, 110)});
}

TEST_F(BackupContentTest, RegistrySegmentThatARestoreAbandonedIsIgnoredBeforeItsRangeIsPublishedAsLost) {
  record_restore(10, 50);
  const Extent restored = store_segment(registry_, 0, 15);
  publish_extents(registry_, {restored});
  store_segment(registry_, 15, 30);
  expect_story(registry_, {restored, make_lost_extent(make_time(15), make_time(50)), store_segment(registry_, 50, 60)});
}

TEST_F(BackupContentTest, RegistrySegmentThatARestoreAbandonedIsIgnoredBeforeTheLossIsArchived) {
  record_restore(10, 50);
  const Extent restored = store_segment(registry_, 0, 15);
  publish_extents(registry_, {restored, make_merged_loss(15, 50)});
  store_segment(registry_, 15, 30);
  expect_story(registry_, {restored, make_lost_extent(make_time(15), make_time(50)), store_segment(registry_, 50, 60)});
}

TEST_F(BackupContentTest, OnlyAnEmptyTailInTheLostRangeIsIgnored) {
  record_restore(10, 50);
  publish_extents(registry_, {store_segment(registry_, 0, 15)});
  for (const int start_seconds : {5, 15, 30, 50}) {
    StoredFiles files;
    files.segments[registry_.id] = {store_segment(registry_, 15, 30)};
    files.empty_tails[registry_.id] = {registry_.id, make_time(start_seconds), make_time(start_seconds + 10)};
    image_.remove_abandoned_ranges(files);
    EXPECT_EQ(files.empty_tails.empty(), start_seconds == 15 || start_seconds == 30) << start_seconds;
  }
}

TEST_F(BackupContentTest, AbandonedEventsAreIgnoredBeforeTheLossIsArchived) {
  record_restore(10, 50);
  publish_extents(story_, {store_segment(story_, 0, 15), make_merged_loss(15, 50)});
  const Extent abandoned = store_segment(story_, 15, 30);
  const std::vector<Extent> extents = restore_backup().get_catalog_version(story_.id).record->extents;
  EXPECT_EQ(std::ranges::count(extents, abandoned), 0);
}

TEST_F(BackupContentTest, RegistrySegmentInAnUnknownRangeIsUsedIfTheRecoveryHadDisks) {
  record_restore(10, 50);
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}}});
  expect_story(registry_, {store_segment(registry_, 0, 30)});
}

TEST_F(BackupContentTest, AbandonedSegmentIsIgnoredWhileItsLostExtentIsNotArchived) {
  record_restore(10, 50);
  for (const StoryDescriptor& story : {registry_, story_}) {
    const Extent restored = store_segment(story, 0, 15);
    store_segment(story, 15, 49);
    store_segment(story, 49, 50);
    publish_extents(story, {restored});
    expect_story(story, {restored});
    publish_extents(story, {restored, make_merged_loss(15, 51)});
    expect_story(story, {restored, make_lost_extent(make_time(15), make_time(51)), store_segment(story, 51, 60)});
  }
}

TEST_F(BackupContentTest, AbandonedEmptyTailImpliesNoLostObject) {
  record_restore(10, 50);
  for (const StoryDescriptor& story : {registry_, story_}) {
    const Extent restored = store_segment(story, 0, 15);
    store_segment(story, 15, 30);
    store_empty_tail(story, 30, 40);
    publish_extents(story, {restored});
    EXPECT_THAT(list_lost_keys(), IsEmpty());
    publish_extents(story, {restored, make_merged_loss(15, 51)});
    EXPECT_THAT(list_lost_keys(), IsEmpty());
  }
}

TEST_F(BackupContentTest, EmptyTailOfTheRestoredClusterRevealsALostObject) {
  record_restore(10, 50);
  publish_extents(story_, {store_segment(story_, 0, 15)});
  store_segment(story_, 15, 51, /*is_lost=*/true);
  const Extent live = store_segment(story_, 51, 60);
  store_empty_tail(story_, 60, 70);
  EXPECT_THAT(list_lost_keys(), IsEmpty());
  delete_object_and_summary(live);
  EXPECT_THAT(list_lost_keys(), ElementsAre(""));
}

TEST_F(BackupContentTest, AbandonedObjectsDoNotReplaceALostSegmentWithNewEvents) {
  record_restore(10, 50);
  const Extent restored = store_segment(story_, 0, 15);
  publish_extents(story_, {restored});
  const std::vector extents = {restored, store_segment(story_, 15, 60, /*is_lost=*/true),
                               store_segment(story_, 60, 70)};
  store_empty_tail(story_, 15, 20);
  expect_story(story_, extents);
  store_segment(story_, 15, 30);
  store_empty_tail(story_, 30, 40);
  expect_story(story_, extents);
}

TEST_F(BackupContentTest, SegmentThatEndsAfterTheRestoreIsUsed) {
  record_restore(10, 50);
  const Extent restored = store_segment(story_, 0, 15);
  publish_extents(story_, {restored});
  expect_story(story_, {restored, store_segment(story_, 15, 51)});
}

TEST_F(BackupContentTest, SegmentInAnUnknownRangeIsUsedIfAnUnregisteredKeeperHadALog) {
  const PartitionRecord partition{.id = {1}, .epochs = {{.number = {1}}}};
  image_ = restore_backup({{.name = "keeper", .disk = {1}, .epochs = {partition}}});
  UnknownTimeRecord unknown_time = image_.find_record<UnknownTimeRecord>(kUnknownTimeKey).value();
  unknown_time.ranges.back().end = make_time(150);
  record_restore(97, 150);
  image_.put_record(kUnknownTimeKey, unknown_time);
  expect_story(story_, {store_segment(story_, 0, 120)});
}

TEST_F(BackupContentTest, StoryCreatedAfterTheRestoreKeepsItsSegmentsInTheUnknownRange) {
  record_restore(10, 50);
  const StoryDescriptor story{.id = {3}, .path = "c/new", .created_at = make_time(51)};
  image_.put_record(make_story_key(story.path), StoryRecord{.story = story,
                                                            .state = StoryState::kActive,
                                                            .shards = {{{2}, {1}}},
                                                            .unknown_ranges = {{make_time(10), make_time(50)}}});
  image_.put_record(make_story_path_key(story.id), StoryPathRecord{story.path});
  expect_story(story, {store_segment(story, 0, 40)});
}

TEST_F(BackupContentTest, AbandonedEventsAreIgnoredIfARecoveryFollowsTheRestoreBeforeTheLossIsArchived) {
  record_restore(10, 50);
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}, {8}}, .last_restore = {7}});
  publish_extents(story_, {store_segment(story_, 0, 15), make_merged_loss(15, 50)});
  const Extent abandoned = store_segment(story_, 15, 30);
  const std::vector<Extent> extents = restore_backup().get_catalog_version(story_.id).record->extents;
  EXPECT_EQ(std::ranges::count(extents, abandoned), 0);
}

TEST_F(BackupContentTest, OnlyTheRestoresUnknownRangeIsIgnoredIfALaterRecoveryAddsAnother) {
  const Extent restored = store_segment(story_, 0, 100);
  publish_extents(story_, {restored});
  const PartitionRecord partition{.id = {1}, .epochs = {{.number = {1}}}};
  const NodeReport report{.name = "keeper", .disk = {1}, .epochs = {partition}};
  for (const int end_seconds : {150, 200}) {
    image_ = restore_backup(end_seconds == 150 ? std::vector<NodeReport>() : std::vector{report});
    UnknownTimeRecord unknown_time = image_.find_record<UnknownTimeRecord>(kUnknownTimeKey).value();
    unknown_time.ranges.back().end = make_time(end_seconds);
    record_restore(97, end_seconds);
    image_.put_record(kUnknownTimeKey, unknown_time);
  }
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}, {8}}, .last_restore = {7}});
  store_segment(story_, 100, 120);
  expect_story(story_, {restored, make_lost_extent(make_time(100), make_time(151)), store_segment(story_, 151, 170)});
}

// Release 0.3.0 records no last_restore.
TEST_F(BackupContentTest, LostExtentIdentifiesAbandonedSegmentsWithoutLastRestore) {
  record_restore(10, 50);
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}}});
  const Extent restored = store_segment(story_, 0, 15);
  store_segment(story_, 15, 30);
  publish_extents(story_, {restored, make_merged_loss(15, 51)});
  const Extent live = store_segment(story_, 51, 60);
  expect_story(story_, {restored, make_lost_extent(make_time(15), make_time(51)), live});

  publish_extents(story_, {restored});
  expect_story(story_, {restored, store_segment(story_, 15, 40, /*is_lost=*/true),
                        store_segment(story_, 40, 51, /*is_lost=*/true), live});
  store_empty_tail(story_, 60, 70);
  EXPECT_THAT(list_lost_keys(), IsEmpty());
}

TEST_F(BackupContentTest, SegmentBelowTheLostExtentIsUsedWithoutLastRestore) {
  record_restore(10, 50);
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}}});
  expect_story(story_, {store_segment(story_, 0, 15, /*is_lost=*/true), store_segment(story_, 15, 30),
                        store_segment(story_, 30, 51, /*is_lost=*/true), store_segment(story_, 51, 60)});
}

TEST_F(BackupContentTest, CatalogOfADeletedStoryDoesNotAdvanceNow) {
  const StoryDescriptor deleted{.id = {3}, .path = "other/deleted", .created_at = make_time(3)};
  image_.put_record(make_story_key(deleted.path), StoryRecord{.story = deleted, .state = StoryState::kDeleted});
  image_.put_catalog_record(deleted.id, {}, {.expired_through = Timestamp::max(), .merged_through = Timestamp::max()});
  publish_extents(story_, {store_segment(story_, 0, 60), store_segment(story_, 60, 90)});
  store_metadata();
  const auto scan = start_archive_replay(store_, {story_.path}, {.start = Now{-50s}}, Now{}, make_time(100));
  ASSERT_TRUE(scan);
  const Result<EventBatch> batch = (*scan)->read_batch();
  EXPECT_EQ(batch->events.size(), 1);
  EXPECT_EQ(batch->verdict.value().start, make_time(50));
  EXPECT_EQ(batch->verdict.value().end, make_time(100));
}

// The registry and the story are archived through 200 s, and the metadata through 97 s.
class LostRegistryRangeTest : public BackupContentTest {
 protected:
  LostRegistryRangeTest() {
    publish_extents(story_, {store_segment(story_, 0, 60), store_segment(story_, 60, 200)});
    lose_registry_range(15, 51);
  }

  static Extent make_empty_extent(int start_seconds, int end_seconds) {
    return {.start = make_time(start_seconds), .end = make_time(end_seconds), .empty_through = make_time(end_seconds)};
  }

  void lose_registry_range(int start_seconds, int end_seconds) {
    publish_extents(registry_, {make_empty_extent(0, start_seconds),
                                make_lost_extent(make_time(start_seconds), make_time(end_seconds)),
                                make_empty_extent(end_seconds, 200)});
  }

  // Returns "complete", "incomplete" or the name of the error.
  std::string replay_chronicle(int start_seconds, int end_seconds) {
    store_metadata();
    const Timestamp now = make_time(200);  // Absolute bounds this close to the epoch are invalid.
    const Result<std::unique_ptr<ArchiveScan>> scan = start_archive_replay(
        store_, {"c"}, {.start = Now{make_time(start_seconds) - now}}, Now{make_time(end_seconds) - now}, now);
    Result<EventBatch> batch = scan ? Result<EventBatch>(EventBatch()) : scan.error();
    while (batch && !batch->verdict) batch = (*scan)->read_batch();
    if (!batch) return std::string(get_error_name(batch.error().code));
    return batch->verdict->complete ? "complete" : "incomplete";
  }
};

TEST_F(LostRegistryRangeTest, MetadataReplacesTheLostEntries) { EXPECT_EQ(replay_chronicle(2, 150), "complete"); }

TEST_F(LostRegistryRangeTest, OnlyTheUnknownRangeIsLostAfterARestore) {
  record_restore(10, 50);
  EXPECT_EQ(replay_chronicle(2, 15), "complete");
  EXPECT_EQ(replay_chronicle(2, 16), "DATA_LOSS");
  EXPECT_EQ(replay_chronicle(49, 150), "DATA_LOSS");
  EXPECT_EQ(replay_chronicle(50, 150), "complete");
  EXPECT_EQ(replay_chronicle(50, 201), "incomplete");
}

TEST_F(LostRegistryRangeTest, ReplayIsIncompleteIfTheMetadataPrecedesTheEndOfTheRange) {
  lose_registry_range(15, 98);
  EXPECT_EQ(replay_chronicle(100, 150), "incomplete");
}

TEST_F(LostRegistryRangeTest, ReplayIsIncompleteIfTheRangeMayHaveAnUnfinishedCreation) {
  image_.put_record(make_story_key("c/new"), StoryRecord{.story = {{3}, "c/new"}, .state = StoryState::kCreating});
  EXPECT_EQ(replay_chronicle(100, 150), "incomplete");
}

TEST_F(LostRegistryRangeTest, PredecessorThatWasCreatedAndDeletedInTheRangeHasExpired) {
  image_.put_record(make_story_key("c/new"),
                    StoryRecord{.story = {.id = {3}, .path = "c/new", .created_at = make_time(45)},
                                .state = StoryState::kActive,
                                .expired_through = make_time(30)});
  EXPECT_EQ(replay_chronicle(2, 15), "complete");
  EXPECT_EQ(replay_chronicle(2, 40), "EXPIRED");
  EXPECT_EQ(replay_chronicle(30, 40), "complete");

  StoryRecord record = image_.find_record<StoryRecord>(make_story_key("c/new")).value();
  record.expired_through = make_time(80);
  image_.put_record(make_story_key("c/new"), record);
  EXPECT_EQ(replay_chronicle(2, 15), "complete");
  EXPECT_EQ(replay_chronicle(2, 40), "EXPIRED");
}

TEST_F(LostRegistryRangeTest, RegisteredStoryThatARestoreHasLostEndsWithTheUnknownRange) {
  record_restore(10, 50);
  const std::string entry = serialize_versioned(RegistryEntry{{3}, "c/lost"});
  publish_extents(registry_, {make_empty_extent(0, 12), store_segment(registry_, 12, 15, /*is_lost=*/false, entry),
                              make_lost_extent(make_time(15), make_time(51)), make_empty_extent(51, 200)});
  for (const bool is_recreated : {false, true}) {
    if (is_recreated) {
      const StoryDescriptor story{.id = {4}, .path = "c/lost", .created_at = make_time(60)};
      image_.put_record(make_story_key(story.path), StoryRecord{.story = story, .state = StoryState::kActive});
      publish_extents(story, {make_empty_extent(0, 200)});
    }
    EXPECT_EQ(replay_chronicle(2, 12), "complete");
    EXPECT_EQ(replay_chronicle(2, 13), "DATA_LOSS");
    EXPECT_EQ(replay_chronicle(50, 150), "complete");
  }
}

TEST_F(BackupContentTest, UnpublishedCopyDoesNotHideADamagedObject) {
  const Extent published = store_segment(story_, 0, 10);
  store_segment(story_, 0, 10);
  const std::string content = get_object(published);
  for (const Extent& root : {published, store_manifest({store_manifest({published})})}) {
    publish_extents(story_, {root});
    get_object(published) = content;
    EXPECT_THAT(list_lost_keys(), IsEmpty());
    get_object(published)[0] ^= 1;
    EXPECT_THAT(list_lost_keys(), ElementsAre(make_archive_key(published.file)));
    get_object(published).resize(content.size() / 2);
    EXPECT_THAT(list_lost_keys(), ElementsAre(make_archive_key(published.file)));
    expect_story(story_, {root});
  }
}

TEST_F(BackupContentTest, UnpublishedCopyReplacesAMissingObjectOnlyOutsideManifests) {
  const Extent published = store_segment(story_, 0, 10);
  const Extent copy = store_segment(story_, 0, 10);
  delete_object_and_summary(published);
  publish_extents(story_, {published});
  EXPECT_THAT(list_lost_keys(), IsEmpty());
  expect_story(story_, {copy});
  publish_extents(story_, {store_manifest({published})});
  EXPECT_THAT(list_lost_keys(), ElementsAre(make_archive_key(published.file)));
}

TEST_F(BackupContentTest, ManifestIsLostIfARestoreSelectsItAndNoSummaryHasIt) {
  const Extent segment = store_segment(story_, 0, 10);
  const Extent manifest = store_manifest({segment});
  publish_extents(story_, {manifest});
  get_object(manifest).clear();
  EXPECT_THAT(list_lost_keys(), IsEmpty());
  store_.get_objects().erase(make_summary_key(manifest.file));
  EXPECT_THAT(list_lost_keys(), ElementsAre(make_archive_key(manifest.file)));
  expect_story(story_, {manifest});
  delete_object_and_summary(manifest);
  EXPECT_THAT(list_lost_keys(), IsEmpty());
  expect_story(story_, {segment});
}

TEST_F(BackupContentTest, DamagedObjectThatNoRestoreReadsIsNoLoss) {
  const Extent lost = make_lost_extent(make_time(10), make_time(20));
  publish_extents(story_, {store_manifest({store_segment(story_, 0, 10), lost})});
  get_object(store_segment(story_, 0, 10)).clear();
  get_object(store_segment(story_, 0, 20)).clear();
  EXPECT_THAT(list_lost_keys(), IsEmpty());
}

class BackupHistoryTest : public testing::Test {
 protected:
  // A zero `base_revision` stores a snapshot.
  std::string store_saved_time(uint32_t base_revision, uint32_t revision, int seconds, RecoveryId recovery = {}) {
    const MirrorObject object{.position = {recovery ? 1U : 0U, {revision}},
                              .base_revision = {base_revision},
                              .values = {{kSavedTimeKey, serialize_versioned(SavedTimeRecord{make_time(seconds)})}},
                              .recovery = recovery,
                              .is_verified = is_verified_};
    return write_mirror_object(store_, object)->key;
  }

  std::string get_verification_error() {
    const Result<ArchiveVerification> report = verify_archive(store_);
    return report ? "" : report.error().message;
  }

  void expect_refusal() { EXPECT_THAT(get_verification_error(), testing::HasSubstr("mixes two histories")); }

  Simulator simulator_;
  SimulatedObjectStore& store_ = simulator_.get_object_store();
  bool is_verified_ = false;
};

TEST_F(BackupHistoryTest, VerifiedMirrorIsCheckedWithoutItsSupersededChanges) {
  is_verified_ = true;
  store_saved_time(0, 10, 10);
  for (uint32_t revision = 10; revision < 100; ++revision) store_saved_time(revision, revision + 1, 20);
  store_saved_time(0, 100, 20);
  EXPECT_EQ(get_verification_error(), "");
  EXPECT_LT(store_.get_read_count(), 10);
  store_saved_time(0, 50, 30);  // The first snapshot after a rollback.
  expect_refusal();
}

TEST_F(BackupHistoryTest, LaterSnapshotWithALowerRevisionIsRefused) {
  for (uint32_t revision = 100; revision < 200; ++revision) store_saved_time(0, revision, 20);
  store_saved_time(0, 50, 30);
  expect_refusal();
}

TEST_F(BackupHistoryTest, LaterChangesOfASharedSnapshotAreRefused) {
  store_saved_time(0, 10, 10);
  store_saved_time(10, 100, 20);
  store_saved_time(10, 50, 30);
  expect_refusal();
  store_saved_time(0, 100, 20);
  expect_refusal();
}

TEST_F(BackupHistoryTest, InterleavedChangesAreRefusedAlthoughTheLastOneIsCurrent) {
  store_saved_time(0, 10, 10);
  store_saved_time(10, 100, 20);
  store_saved_time(10, 50, 30);
  store_saved_time(50, 150, 40);
  expect_refusal();
}

TEST_F(BackupHistoryTest, TwoSavedTimesOfOneRevisionAreRefused) {
  // The hash in the keys determines their order.
  for (int seconds = 21; seconds < 30; ++seconds) {
    store_.get_objects().clear();
    store_saved_time(0, 10, 20);
    store_saved_time(0, 10, seconds);
    expect_refusal();
  }
}

TEST_F(BackupHistoryTest, ConcurrentMirrorsGapsAndDamagedSupersededObjectsAreAccepted) {
  store_saved_time(0, 10, 10);
  store_saved_time(10, 20, 20);
  store_saved_time(10, 25, 20);
  store_saved_time(0, 25, 20);
  store_.get_objects().at(store_saved_time(20, 30, 30)).clear();
  store_.get_unreadable_keys() = {store_saved_time(30, 40, 40)};
  store_saved_time(0, 90, 90);
  EXPECT_EQ(get_verification_error(), "");
}

TEST_F(BackupHistoryTest, RevisionsOfDifferentRecoveriesAreNotCompared) {
  store_saved_time(0, 100, 10);
  store_saved_time(0, 50, 20, RecoveryId{7});
  store_saved_time(0, 10, 30, RecoveryId{8});
  store_saved_time(0, 60, 40, RecoveryId{8});
  EXPECT_EQ(get_verification_error(), "");
}

TEST_F(BackupContentTest, EntryThatOnlyASmallerSuccessorHasIsNoLoss) {
  SegmentFileDraft draft{.table = {.stories = {story_}}};
  for (const StoryId story : {story_.id, StoryId{1001}, StoryId{1002}}) {
    const std::vector<EventView> events = {{.timestamp = make_time(0), .operation_id = "id"}};
    draft.add_segment(encode_segment(story, make_time(0), make_time(10), events, build_id_section(events)));
  }
  const Extent last = store_file(std::move(draft), {++file_count_});
  const ArchiveObject original{last.file, make_archive_key(last.file), get_object(last).size()};
  const std::vector<SegmentFileEntry> entries = read_object_table(store_, original)->entries;
  publish_extents(story_, {entries[0].extent});
  ASSERT_TRUE(rewrite_archive_object(store_, original, {entries[1], entries[2]}, 1));
  const ArchiveObject successor = *rewrite_archive_object(store_, original, {entries[0]}, 2);
  ASSERT_TRUE(finish_rewrite(store_, original, successor));
  EXPECT_THAT(list_lost_keys(), IsEmpty());
  expect_story(story_, {entries[0].extent});
  store_.get_objects().at(successor.key).front() ^= 1;
  EXPECT_THAT(list_lost_keys(), ElementsAre(original.key));
}

TEST_F(BackupContentTest, RestoreSelectsTheVerifiedOneOfTwoUnpublishedCopies) {
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}});  // An earlier release's archive would vouch for neither.
  const Extent intact = store_segment(story_, 0, 10);
  get_object(store_segment(story_, 0, 10))[0] ^= 1;
  EXPECT_THAT(list_lost_keys(), IsEmpty());
  expect_story(story_, {intact});
}

TEST_F(BackupContentTest, IdThatWasStoredAgainAfterAnAcceptedLossExpiresNothingAndIsNotRepeated) {
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}});
  StoryRecord record = image_.find_record<StoryRecord>(make_story_key(story_.path)).value();
  record.retention = 95s;
  image_.put_record(make_story_key(story_.path), record);
  const std::vector extents = {store_segment(story_, 0, 10), store_segment(story_, 10, 120),
                               store_segment(story_, 120, 130, false, {}, /*id_number=*/10)};
  const std::vector expected = {extents[0], make_lost_extent(make_time(10), make_time(120)), extents[2]};
  for (const int published_count : {1, 2}) {
    publish_extents(story_, {extents.begin(), extents.begin() + published_count});
    MetadataImage restored = restore_backup();
    EXPECT_LT(restored.find_record<StoryRecord>(make_story_key(story_.path))->expired_through, make_time(10));
    EXPECT_EQ(restored.get_catalog_version(story_.id).record->extents, expected);
    const ArchivedStory replayed = load_archive_content(store_, {{story_.path}})->stories.at(1);
    EXPECT_LT(replayed.record.expired_through, make_time(10));
    EXPECT_EQ(replayed.catalog.extents, expected);
  }
}

}  // namespace
}  // namespace storylog
