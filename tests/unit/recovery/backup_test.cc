#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <latch>

#include "backup_fixture.h"
#include "recovery/backup/backup_restore.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/replaced_time.h"
#include "runtime/linux/linux_runtime.h"
#include "support/rewritten_objects.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kShortLease = 2s;

TEST_F(BackupTest, SecondBackupReadsAndCopiesOnlyNewObjects) {
  const Objects first_objects = store_.get_objects();
  const CreatedBackup first = make_backup();
  EXPECT_EQ(first.copied_object_count, first_objects.size());
  EXPECT_EQ(first.backup.manifest.verified_through, make_time(20));
  store_segment(story_, 10, 30);
  std::set<std::string> read_keys;
  archive_.before_request = [&](std::string_view method, const std::string& key) {
    EXPECT_THAT(method, testing::AnyOf("read", "list"));
    if (method == "read" && !key.starts_with("metadata/")) read_keys.insert(key);
    return Result<void>();
  };
  const CreatedBackup second = make_backup();
  EXPECT_EQ(second.copied_object_count, 2);
  EXPECT_EQ(read_keys.size(), 2);
  EXPECT_EQ(second.backup.manifest.verified_through, make_time(30));
  EXPECT_EQ(read_backup(first.backup.name), first_objects);
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(BackupTest, LargeArchiveIsListedByDirectoryAndCopiedWhole) {
  for (uint64_t index = 1; index <= 101; ++index) {
    file_count_ = index * kArchiveDirectoryCount - 1;
    store_segment(story_, 0, 10);
  }
  archive_.before_request = [](std::string_view, const std::string& key) {
    EXPECT_NE(key, "segments/");
    return Result<void>();
  };
  make_backup();
  EXPECT_EQ(make_backup().copied_object_count, 0);
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(BackupTest, InterruptedCreationLeavesNoBackupAndIsResumed) {
  const int object_count = static_cast<int>(store_.get_objects().size());
  for (int change_index = 0; change_index < object_count + 2; ++change_index) {
    stored_objects_.clear();
    location_.fail_from_change(change_index);
    ASSERT_FALSE(try_backup());
    location_.before_request = {};
    EXPECT_THAT(*list_backup_names(location_), IsEmpty());
    EXPECT_EQ(make_backup().copied_object_count, std::max(object_count - change_index, 0));
    EXPECT_EQ(read_backup("latest"), store_.get_objects());
  }
}

TEST_F(BackupTest, RewriteBeforeAnyRequestForItsFileLosesNothing) {
  Extent shared;
  const Task first_rewrite = store_shared_object(shared);
  publish_extents(story_, {first_, shared});
  store_metadata();
  const Objects initial_objects = store_.get_objects();
  const std::string directory = fmt::format("/{:02x}/", shared.file.value);
  const auto is_listing_of_content = [](const std::string& key) {
    return key == "summaries/" || key == "segments/" || key == "rewritten/";
  };
  for (const int distance : {0, 1, 2, 3}) {
    for (int request_index = 0; request_index < 6; ++request_index) {
      store_.get_objects() = initial_objects;
      stored_objects_.clear();
      archive_.before_request = [&, rewrite = first_rewrite, index = 0](std::string_view,
                                                                        const std::string& key) mutable {
        if (!is_listing_of_content(key) && key.find(directory) == std::string::npos) return Result<void>();
        if (index == request_index) rewrite();
        if (index++ == request_index + distance) rewrite();
        return Result<void>();
      };
      const Backup backup = make_backup().backup;
      EXPECT_THAT(load_story(backup).catalog.extents, ElementsAre(first_, shared));
      ManifestStore store(location_, backup.objects);
      EXPECT_THAT(verify_archive(store)->losses, IsEmpty()) << request_index << " " << distance;
    }
  }
}

TEST_F(BackupTest, StoryThatIsDeletedAndCollectedDuringTheCopyIsDeletedInTheBackup) {
  archive_.before_request = [&](std::string_view, const std::string& key) {
    if (key != make_archive_key(first_.file)) return Result<void>();
    set_story_state(StoryState::kDeleted);
    image_.put_catalog_record(story_.id, image_.get_catalog_version(story_.id), {.expired_through = Timestamp::max()});
    store_metadata();
    delete_object_and_summary(first_);
    return Result<void>();
  };
  const CreatedBackup created = make_backup();
  EXPECT_EQ(load_story(created.backup).record.state, StoryState::kDeleted);
  EXPECT_EQ(created.copied_object_count, created.backup.manifest.object_count);  // Although it took two passes.
}

TEST_F(BackupTest, EmptyTailThatIsReplacedDuringTheCopyIsNotLost) {
  int end_seconds = 20;
  archive_.before_request = [&](std::string_view method, const std::string& key) {
    if (method != "read" || !key.starts_with("empty-tails/") || end_seconds == 23) return Result<void>();
    store_.get_objects().erase(key);
    store_empty_tail(story_, 10, ++end_seconds);
    return Result<void>();
  };
  EXPECT_EQ(make_backup().backup.manifest.verified_through, make_time(23));
}

TEST_F(BackupTest, BackupAfterAnOlderRestoreLeavesEveryBackupRestorable) {
  std::map<std::string, Objects> archives;
  store_snapshot({0, {100}}, 10);
  archives.emplace(make_backup().backup.name, store_.get_objects());
  const Objects older_objects = store_.get_objects();
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{6}}});
  store_segment(story_, 10, 30);
  store_snapshot({1, {50}}, 30);
  archives.emplace(make_backup().backup.name, store_.get_objects());

  // The restored backup precedes recovery 6, so generation 1 is used again, with the revisions of a new etcd.
  store_.get_objects() = older_objects;
  record_restore(10, 50);
  store_snapshot({1, {20}}, 60);
  archives.emplace(make_backup().backup.name, store_.get_objects());
  ASSERT_EQ(archives.size(), 3);
  for (const auto& [name, objects] : archives) EXPECT_EQ(read_backup(name), objects);
}

TEST_F(BackupTest, HistoriesBeforeAndAfterARollbackStaySeparateWhateverTheirRevisions) {
  const Objects initial_objects = store_.get_objects();
  store_segment(story_, 10, 30);
  set_story_state(StoryState::kDeleted);
  store_snapshot({0, {100}}, 20);
  const Backup abandoned = make_backup().backup;
  for (const uint32_t revision : {50, 150}) {
    store_.get_objects() = initial_objects;
    const Extent live = store_segment(story_, 10, 25);
    set_story_state(StoryState::kActive);
    store_snapshot({0, {revision}}, 40);
    const ArchivedStory story = load_story(make_backup().backup);
    EXPECT_EQ(story.record.state, StoryState::kActive);
    EXPECT_THAT(story.catalog.extents, ElementsAre(first_, live));
    EXPECT_EQ(read_backup("latest"), store_.get_objects());
  }
  EXPECT_EQ(load_story(abandoned).record.state, StoryState::kDeleted);
}

// Release 0.3.0 records no last_restore, so nothing in the metadata identifies the abandoned segment.
TEST_F(BackupTest, AbandonedSegmentIsAbsentWithoutLastRestoreAndLostExtent) {
  const Extent abandoned = store_segment(story_, 10, 30);
  make_backup();
  delete_object_and_summary(abandoned);
  record_restore(10, 50);
  image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}}});
  store_snapshot({1, {1}}, 100);
  EXPECT_THAT(load_story(make_backup().backup).catalog.extents, testing::Not(testing::Contains(abandoned)));
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

// A copy of an archive of 0.4.0. Its cluster ran until 31 s, was rolled back to 10 s, and ran again from 35 s to 40 s.
class MixedHistoryTest : public BackupTest {
 protected:
  MixedHistoryTest() {
    image_.get_values().at(kClusterKey).front() = 3;
    store_snapshot({0, {100}}, 20);
    image_.put_record(kSavedTimeKey, SavedTimeRecord{make_time(40)});
    revision_ = 150;
    std::erase_if(store_.get_objects(), [](const auto& object) { return object.first.starts_with("empty-tails/"); });
  }
};

TEST_F(MixedHistoryTest, AbandonedEventsDoNotReturn) {
  store_segment(story_, 10, 20);
  store_segment(story_, 20, 30);
  expect_story(story_, {first_});
  EXPECT_THAT(load_archive_content(store_, {.accepts_unverified_history = false}),
              FailsWith(ErrorCode::kInvalidArgument, "--unverified-history"));
  const Backup backup = make_backup().backup;
  EXPECT_TRUE(backup.manifest.has_unverified_history);
  EXPECT_THAT(load_story(backup).catalog.extents, ElementsAre(first_));
}

TEST_F(MixedHistoryTest, AbandonedSegmentDoesNotReplaceAMergedExtentThatTheCopyLacks) {
  store_segment(story_, 10, 30);
  Extent merged = make_merged_loss(10, 36);
  merged.is_lost = false;
  publish_extents(story_, {first_, merged});
  const Extent later = store_segment(story_, 36, 45);
  expect_story(story_, {first_, make_lost_extent(make_time(10), make_time(36)), later});
}

// The first segment after a rollback has no event in the abandoned range.
TEST_F(MixedHistoryTest, AbandonedSegmentDoesNotFillTheEmptyStartOfAMergedExtent) {
  store_segment(story_, 10, 30);
  Extent merged = make_merged_loss(10, 38);
  merged.is_lost = false;
  merged.empty_through = make_time(36);
  publish_extents(story_, {first_, merged});
  const Extent later = store_segment(story_, 38, 45);
  expect_story(story_, {first_, make_lost_extent(make_time(10), make_time(38)), later});
}

TEST_F(MixedHistoryTest, AbandonedLossDoesNotVouchForTheSegmentBeforeIt) {
  const Extent abandoned = store_segment(story_, 10, 20);
  store_segment(story_, 20, 30, /*is_lost=*/true);
  EXPECT_THAT(restore_backup().get_catalog_version(story_.id).record->extents,
              testing::Not(testing::Contains(abandoned)));
}

// The abandoned history ran this release, and the cluster went back to 0.4.0.
TEST_F(MixedHistoryTest, PackOfAnAbandonedUpgradeDoesNotReturn) {
  const std::vector<EventView> events = {{.timestamp = make_time(15), .operation_id = "abandoned"}};
  const Extent source{.start = make_time(10), .end = make_time(30)};
  std::vector<EncodedSegment> segments;
  segments.push_back(encode_segment(story_.id, source.start, source.end, events, build_id_section(events)));
  ASSERT_TRUE(write_upload(store_, encode_pack(story_, {&source, 1}, std::move(segments), 1, {++file_count_})));
  expect_story(story_, {first_});
}

TEST_F(MixedHistoryTest, SegmentsOfTheLiveHistoryAreUsedAlthoughTheMirrorLacksThem) {
  store_segment(story_, 10, 30);
  Extent merged = make_merged_loss(10, 15);
  merged.is_lost = false;
  publish_extents(story_, {first_, merged});
  std::vector extents = {first_, store_segment(story_, 10, 15)};
  expect_story(story_, extents);
  // A merger with a backlog has written these after the mirror.
  for (const auto& [start, end] : {std::pair(15, 22), {22, 28}, {28, 41}})
    extents.push_back(store_segment(story_, start, end));
  expect_story(story_, extents);
}

// An abandoned segment that seems newer than the mirror has the same bytes as a live one.
TEST_F(MixedHistoryTest, AbandonedEventsReturnIfTheClocksWereSetBackBelowThem) {
  expect_story(story_, {first_, store_segment(story_, 10, 45)});
}

// See journal/bugs/undecidable-storage-faults.md.
TEST_F(MixedHistoryTest, KnownIssueAbandonedEventsDoNotReturnAlthoughTheClocksWereSetBack) {
  store_segment(story_, 10, 45);
  const std::vector<Extent> extents = restore_backup().get_catalog_version(story_.id).record->extents;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(extents, ElementsAre(first_)), "extents");
}

// The retention was removed and the segment given up after the mirror's time.
TEST_F(MixedHistoryTest, KnownIssueIdThatWasStoredAgainAfterAnAcceptedLossExpiresNothing) {
  StoryRecord record = image_.find_record<StoryRecord>(make_story_key(story_.path)).value();
  record.retention = 95s;
  image_.put_record(make_story_key(story_.path), record);
  store_segment(story_, 10, 120);
  store_segment(story_, 120, 130, false, {}, /*id_number=*/10);
  const Timestamp expired_through =
      restore_backup().find_record<StoryRecord>(make_story_key(story_.path)).value().expired_through;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(expired_through, make_time(10)), "expired_through");
}

TEST_F(BackupTest, ArchiveThatIsRestoredDuringThePassDoesNotMixWithItsPredecessor) {
  const Objects older_objects = store_.get_objects();
  store_segment(story_, 10, 30);
  store_metadata();
  bool is_restored = false;
  archive_.before_request = [&](std::string_view, const std::string& key) {
    if (!key.starts_with("rewritten/") || std::exchange(is_restored, true)) return Result<void>();
    store_.get_objects() = older_objects;
    return Result<void>();
  };
  make_backup();
  EXPECT_EQ(read_backup("latest"), older_objects);
}

TEST_F(BackupTest, EarlierCopyReplacesAnObjectThatTheArchiveHasLostOrDamaged) {
  const std::string content = get_object(first_);
  make_backup();
  for (int fault_index = 0; fault_index < 3; ++fault_index) {
    if (fault_index == 0) get_object(first_)[0] ^= 1;
    if (fault_index == 1) get_object(first_).resize(content.size() / 2);
    if (fault_index == 2) delete_object_and_summary(first_);
    make_backup();
    ASSERT_TRUE(try_deletion({.kept_count = 1}));
    EXPECT_EQ(read_backup("latest").at(make_archive_key(first_.file)), content);
  }
}

TEST_F(BackupTest, ObjectThatIsDamagedInTheArchiveIsReportedAndCopiedAgainAfterItsRepair) {
  get_object(first_)[0] ^= 1;
  const Result<CreatedBackup> created = try_backup();
  ASSERT_TRUE(created);
  ASSERT_EQ(created->losses.size(), 1);
  EXPECT_EQ(created->losses[0].object_key, make_archive_key(first_.file));
  EXPECT_EQ(read_backup_manifest(location_, created->backup.name)->lost_object_count, 1);
  EXPECT_EQ(verify_backup(location_, created->backup)->archive.losses.size(), 1);
  EXPECT_EQ(get_stored_copy(created->backup, first_), get_object(first_));
  get_object(first_)[0] ^= 1;
  make_backup();
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(BackupTest, VerificationNamesADamagedStoredObjectAndTheNextBackupRepairsIt) {
  const Backup backup = make_backup().backup;
  const std::string key = backup.objects.at(make_archive_key(first_.file)).make_stored_key();
  for (const std::string_view fault : {"content", "table", "truncated", "missing"}) {
    std::string& content = stored_objects_.at(key);
    if (fault == "content") content[0] ^= 1;
    if (fault == "table") content[content.size() - 20] ^= 1;
    if (fault == "truncated") content.pop_back();
    if (fault == "missing") stored_objects_.erase(key);
    const Result<BackupVerification> report = verify_backup(location_, backup);
    ASSERT_TRUE(report);
    EXPECT_THAT(report->damaged_keys, ElementsAre(key));
    ASSERT_EQ(report->archive.losses.size(), 1);
    EXPECT_EQ(report->archive.losses[0].ranges.at(0).story_path, story_.path);
    EXPECT_THAT(try_backup(/*copies_all=*/fault == "content")->losses, IsEmpty());
    EXPECT_EQ(read_backup(backup.name), store_.get_objects()) << fault;
  }
}

TEST_F(BackupTest, InterruptedDeletionLeavesEveryRemainingBackupWhole) {
  const Extent obsolete = store_segment(story_, 0, 10);
  make_backup();
  make_backup();
  delete_object_and_summary(obsolete);
  store_snapshot({0, {100}}, 100);
  const Backup kept = make_backup().backup;
  const Objects initial_objects = stored_objects_;
  for (int change_index = 0;; ++change_index) {
    stored_objects_ = initial_objects;
    location_.fail_from_change(change_index);
    const bool is_finished = try_deletion({.kept_count = 1}).has_value();
    location_.before_request = {};
    const Result<std::vector<std::string>> names = list_backup_names(location_);
    for (const std::string& name : *names) read_backup(name);
    ASSERT_TRUE(try_deletion({.kept_count = 1}));
    EXPECT_THAT(*list_backup_names(location_), ElementsAre(kept.name));
    // The intent of the interrupted call remains, because its requests may still arrive.
    EXPECT_LE(std::erase_if(stored_objects_, [](const auto& object) { return object.first.starts_with("deletions/"); }),
              is_finished ? 0 : 1);
    EXPECT_EQ(stored_objects_.size(), kept.objects.size() + 2);
    if (is_finished) break;
  }
  ASSERT_TRUE(try_deletion({.names = {kept.name}}));
  EXPECT_THAT(stored_objects_, IsEmpty());
}

TEST_F(BackupTest, DeletionChangesNothingIfANameOrARemainingManifestIsUnknown) {
  const Backup first = make_backup().backup;
  const Backup second = make_backup().backup;
  stored_objects_["objects/segments/00/foreign"] = "content";
  EXPECT_THAT(try_deletion({.names = {first.name, "../absent"}}), FailsWith(ErrorCode::kNotFound, "absent"));
  for (const std::string& key : {"backups/" + second.name, second.manifest.indexes.at(0).make_stored_key()}) {
    stored_objects_.at(key).back() ^= 1;
    const Objects expected_objects = stored_objects_;
    EXPECT_THAT(try_deletion({.names = {first.name}}), FailsWith(ErrorCode::kDataLoss, second.name));
    EXPECT_EQ(stored_objects_, expected_objects);
    stored_objects_.at(key).back() ^= 1;
  }
  stored_objects_.at("backups/" + second.name).clear();
  EXPECT_TRUE(try_deletion({.names = {second.name}}));
  EXPECT_EQ(read_backup(first.name), store_.get_objects());
  EXPECT_TRUE(stored_objects_.contains("objects/segments/00/foreign"));
}

TEST_F(BackupTest, DeletionKeepsTheLastBackupsOfEachCluster) {
  const std::string other_name = create_backup(archive_, location_, {{2}, [] { return make_time(900); }})->backup.name;
  const std::vector names = {make_backup().backup.name, make_backup().backup.name, make_backup().backup.name};
  EXPECT_THAT(try_deletion({.kept_count = 2})->names, ElementsAre(names[0]));
  EXPECT_THAT(*list_backup_names(location_), ElementsAre(other_name, names[1], names[2]));
}

TEST_F(BackupTest, DeletionIsRefusedWhileACreationRuns) {
  const std::string name = make_backup().backup.name;
  std::optional<Result<DeletedBackups>> deleted;
  archive_.before_request = [&](std::string_view, const std::string& key) {
    if (key.starts_with("rewritten/") && !deleted) deleted = try_deletion({.names = {name}});
    return Result<void>();
  };
  ASSERT_TRUE(try_backup(/*copies_all=*/false, 3 * kShortLease));
  EXPECT_THAT(deleted.value(), FailsWith(ErrorCode::kUnavailable, "is running"));
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(BackupTest, CreationWaitsForADeletionAndCopiesWhatThatHasRemoved) {
  make_backup();
  std::optional<BackupLock> lock(std::in_place, location_, BackupLock::Kind::kDeletion, 1, kBackupLockLease);
  ASSERT_TRUE(lock->acquire());
  std::promise<void> is_waiting;
  location_.before_request = [&, has_reported = false](std::string_view method, const std::string& key) mutable {
    if (method == "read" && key.starts_with("locks/") && !std::exchange(has_reported, true)) is_waiting.set_value();
    return Result<void>();
  };
  auto created = std::async(std::launch::async, [this] { return make_backup(); });
  is_waiting.get_future().wait();
  const Result<std::vector<ObjectInfo>> objects = location_.list_tree("objects/");
  for (const ObjectInfo& object : *objects) EXPECT_TRUE(location_.delete_object(object.key));
  lock.reset();
  EXPECT_EQ(created.get().copied_object_count, store_.get_objects().size());
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(BackupTest, AbandonedLockIsRemovedAfterItsLease) {
  stored_objects_["locks/creation/0000000000000001"] = "12345678";
  stored_objects_["locks/creation/0000000000000002.1-1.tmp"] = "";
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(try_deletion({.lock_lease = kShortLease}));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, kShortLease);
  EXPECT_THAT(stored_objects_, ElementsAre(testing::Key("revoked/locks/creation/0000000000000001")));
}

// Runs `on_pause` before the first request with `method` whose key starts with `prefix`. Renewals fail from then on, as
// if the process were stopped.
class PausedStore final : public ObjectStore {
 public:
  PausedStore(ObjectStore& store, std::string method, std::string prefix, Task on_pause)
      : store_(store), method_(std::move(method)), prefix_(std::move(prefix)), on_pause_(std::move(on_pause)) {}

  Result<void> put_object(const std::string& key, std::string_view content) override {
    if (is_paused_ && key.starts_with("locks/")) return Error{ErrorCode::kUnavailable, "paused"};
    pause_if_due("put", key);
    return store_.put_object(key, content);
  }
  Result<void> delete_object(const std::string& key) override {
    pause_if_due("delete", key);
    return store_.delete_object(key);
  }
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    return store_.read_object(key, offset, size_bytes);
  }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_.list_objects(prefix);
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return store_.list_tree(prefix); }

 private:
  void pause_if_due(std::string_view method, const std::string& key) {
    if (method != method_ || !key.starts_with(prefix_)) return;
    std::call_once(pause_flag_, [this] {
      is_paused_ = true;
      on_pause_();
    });
  }

  ObjectStore& store_;
  const std::string method_;
  const std::string prefix_;
  const Task on_pause_;
  std::atomic<bool> is_paused_ = false;
  std::once_flag pause_flag_;
};

// The deletion has a longer lease than the creation, so its own clock does not show the pause.
TEST_F(BackupTest, PausedDeletionRemovesNoObjectOfALaterBackup) {
  for (const auto& [method, prefix] :
       {std::pair("delete", "backups/"), std::pair("put", "deletions/"), std::pair("delete", "objects/")}) {
    stored_objects_.clear();
    const std::string old_name = make_backup().backup.name;
    std::string new_name;
    PausedStore paused(location_, method, prefix, [&] {
      const Result<CreatedBackup> created = try_backup(/*copies_all=*/false, kShortLease);
      ASSERT_TRUE(created) << created.error().message;
      new_name = created->backup.name;
    });
    std::ignore = delete_backups(paused, {.names = {old_name}, .random_bits = 1, .lock_lease = 1h});
    EXPECT_EQ(read_backup(new_name), store_.get_objects()) << prefix;
    EXPECT_EQ(make_backup().copied_object_count, 0);
    ASSERT_TRUE(try_deletion({.names = *list_backup_names(location_)}));
    EXPECT_THAT(*location_.list_tree("objects/"), IsEmpty());
  }
}

TEST_F(BackupTest, PausedCreationCommitsNoBackupWhoseObjectsWereDeleted) {
  PausedStore paused(location_, "put", "backups/", [&] { EXPECT_TRUE(try_deletion({.lock_lease = kShortLease})); });
  EXPECT_FALSE(create_backup(archive_, paused, {{1}, [] { return make_time(100); }, 1, false, 1h, 0s}));
  EXPECT_THAT(*list_backup_names(location_), IsEmpty());
}

TEST_F(BackupTest, LatestNeverSelectsAmongTheBackupsOfOtherClusters) {
  const std::string name = make_backup().backup.name;
  EXPECT_EQ(load_backup(location_, "latest", {{3}})->name, name);
  EXPECT_THAT(try_deletion({.names = {"latest"}, .archive = {{3}}}), FailsWith(ErrorCode::kNotFound, "no backup of"));
  const std::string other_name = create_backup(archive_, location_, {{2}, [] { return make_time(900); }})->backup.name;
  EXPECT_EQ(load_backup(location_, "latest", {{1}})->name, name);
  EXPECT_EQ(load_backup(location_, "latest", {{2}})->name, other_name);
  for (const ClusterId cluster : {ClusterId(), ClusterId{3}})
    EXPECT_THAT(load_backup(location_, "latest", {cluster}), FailsWith(ErrorCode::kInvalidArgument, "ambiguous"));
  EXPECT_THAT(try_deletion({.names = {"latest"}, .archive = {{1}}})->names, ElementsAre(name));
}

TEST_F(BackupTest, ListsAStoryThatOnlySegmentsName) {
  store_segment({.id = {3}, .path = "c/newer", .created_at = make_time(101)}, 101, 110);
  EXPECT_THAT(*list_backup_stories(location_, make_backup().backup), ElementsAre("c/newer", story_.path));
}

TEST_F(BackupTest, CreationWhoseLockExpiresBeforeTheManifestIsStoredLeavesNoBackup) {
  constexpr Duration kLease = 600ms;
  location_.before_request = [&](std::string_view method, const std::string& key) {
    if (method == "put" && key.starts_with("backups/")) std::this_thread::sleep_for(kLease);
    return Result<void>();
  };
  EXPECT_THAT(try_backup(/*copies_all=*/false, kLease), FailsWith(ErrorCode::kUnavailable, "was not renewed"));
  EXPECT_THAT(*list_backup_names(location_), IsEmpty());
}

TEST_F(BackupTest, ManifestWithSeveralIndexesIsReadWhole) {
  Backup backup{.name = make_backup_name({}, make_time(0), 0)};
  for (uint64_t index = 0; index < 200'001; ++index)
    backup.objects[std::to_string(index)] = {std::to_string(index), index};
  ASSERT_TRUE(write_backup_indexes(location_, backup));
  ASSERT_TRUE(write_backup_manifest(location_, backup));
  EXPECT_EQ(backup.manifest.indexes.size(), 3);
  EXPECT_EQ(load_backup(location_, "00000001-19700101T000000Z-0000")->objects.at("200000").size_bytes, 200'000);
}

class BackupRestoreTest : public BackupTest {
 protected:
  Result<RestoredBackup> try_restore(const Backup& backup, const RestoreOptions& options = {}) {
    return storylog::restore_backup(location_, backup, destination_, runtime_, options);
  }

  Objects read_destination() {
    Objects objects;
    const Result<std::unique_ptr<ObjectStore>> archive = create_archive_store(destination_, runtime_, {});
    EXPECT_TRUE(archive);
    if (!archive) return objects;
    const Result<std::vector<ObjectInfo>> listing = list_all_prefixes(**archive);
    for (const auto& [key, size_bytes] : *listing) objects[key] = *(*archive)->read_object(key, 0, size_bytes);
    return objects;
  }

  void write_destination_file(const std::string& key, const std::string& content) const {
    const std::filesystem::path path = std::filesystem::path(destination_.directory) / key;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
  }

  LinuxRuntime runtime_;
  TemporaryDirectory directory_;
  ArchiveOptions destination_{.directory = directory_.get_path() + "/archive"};
  const Objects older_objects_ = store_.get_objects();
  const Backup older_ = make_backup().backup;
  const Extent second_ = store_segment(story_, 10, 30);
  const Backup newer_ = make_backup().backup;
};

TEST_F(BackupRestoreTest, InterruptedRestoreIsNoArchiveAndAnyBackupFinishesIt) {
  for (int read_count = 0; std::cmp_less(read_count, newer_.objects.size()); ++read_count) {
    std::filesystem::remove_all(destination_.directory);
    location_.before_request = [remaining_count = read_count](std::string_view, const std::string&) mutable {
      return remaining_count-- > 0 ? Result<void>() : Error{ErrorCode::kUnavailable, "interrupted"};
    };
    ASSERT_FALSE(try_restore(newer_));
    location_.before_request = {};
    EXPECT_THAT(find_archive_cluster(destination_, runtime_), FailsWith(ErrorCode::kUnavailable, "unfinished restore"));
    EXPECT_FALSE((*create_archive_store(destination_, runtime_, {1}))->initialize_store());
    const bool is_same_backup = read_count % 2 == 0;
    const Result<RestoredBackup> restored = try_restore(is_same_backup ? newer_ : older_);
    ASSERT_TRUE(restored && restored->is_finished);
    EXPECT_LE(restored->copied_object_count, newer_.objects.size() - (is_same_backup ? read_count : 0));
    EXPECT_EQ(read_destination(), is_same_backup ? store_.get_objects() : older_objects_);
  }
}

TEST_F(BackupRestoreTest, OnlyAnUnfinishedRestoreOfLatestNamesItsLineage) {
  Backup backup = newer_;
  backup.manifest.last_restore = RecoveryId{0xfedc'ba98'7654'3210};
  location_.before_request = [](std::string_view, const std::string&) -> Result<void> {
    return Error{ErrorCode::kUnavailable, "interrupted"};
  };
  for (const bool is_latest : {true, false, true}) {
    ASSERT_FALSE(try_restore(backup, {.is_latest = is_latest}));
    EXPECT_EQ(find_restored_lineage(destination_, runtime_),
              is_latest ? std::optional(Lineage{{1}, *backup.manifest.last_restore}) : std::nullopt);
  }
  location_.before_request = {};
  ASSERT_TRUE(try_restore(backup, {.is_latest = true})->is_finished);
  EXPECT_EQ(find_restored_lineage(destination_, runtime_), std::nullopt);
}

TEST_F(BackupRestoreTest, RepetitionSucceedsOnlyUntilTheArchiveChanges) {
  ASSERT_TRUE(try_restore(older_));
  EXPECT_EQ(try_restore(older_)->copied_object_count, 0);
  EXPECT_THAT(try_restore(newer_), FailsWith(ErrorCode::kInvalidArgument, "not empty"));
  // A restore that was interrupted just before its end leaves this marker beside the cluster's.
  write_destination_file(LocationOwner::make_unfinished_restore(5).make_marker_key(0, 1), "marker");
  write_destination_file(make_archive_key(SegmentFileId{77}), "written by the restored cluster");
  const Objects expected_objects = read_destination();
  EXPECT_THAT(try_restore(older_), FailsWith(ErrorCode::kInvalidArgument, "not empty"));
  EXPECT_EQ(read_destination(), expected_objects);
}

TEST_F(BackupRestoreTest, LaterRestoreStopsOneThatIsStillRunning) {
  InterceptedStore other_location(stored_objects_);
  bool has_started = false;
  location_.before_request = [&](std::string_view, const std::string&) {
    if (std::exchange(has_started, true)) return Result<void>();
    EXPECT_TRUE(storylog::restore_backup(other_location, older_, destination_, runtime_, {}));
    return Result<void>();
  };
  EXPECT_THAT(try_restore(newer_), FailsWith(ErrorCode::kUnavailable, "lacks marker"));
  EXPECT_EQ(read_destination(), older_objects_);
}

TEST_F(BackupRestoreTest, ReplacementRepairsAndDeletesObjectsOfTheSameClusterOnly) {
  ASSERT_TRUE(try_restore(newer_));
  write_destination_file(make_archive_key(first_.file), std::string(get_object(first_).size(), 'x'));
  Backup foreign = older_;
  foreign.manifest.cluster = {2};
  EXPECT_THAT(try_restore(foreign, {.replaces_archive = true}),
              FailsWith(ErrorCode::kInvalidArgument, "another cluster"));
  EXPECT_EQ(try_restore(older_, {.replaces_archive = true})->copied_object_count, 1);
  EXPECT_EQ(read_destination(), older_objects_);
}

TEST_F(BackupRestoreTest, RecoveryResumesAboveTheTimeOfEachReplacedArchive) {
  store_snapshot({0, {1000}}, 5000);
  ASSERT_TRUE(try_restore(make_backup().backup, {.resume_after = Timestamp()}));
  for (const Backup* backup : {&newer_, &older_}) {
    ASSERT_TRUE(try_restore(*backup, {.replaces_archive = true})->is_finished);
    const std::unique_ptr<ObjectStore> archive = *create_archive_store(destination_, runtime_, {});
    RecoveryInput input{.cluster = {.id = {1}, .pending_recovery = RecoveryId{9}}, .mirror = *load_mirror(*archive)};
    MetadataImage restored(rebuild_metadata(std::move(input), archive.get())->values);
    EXPECT_GT(restored.get_saved_time().time, make_time(5000));
    EXPECT_EQ(restored.find_record<UnknownTimeRecord>(kUnknownTimeKey).value().ranges.at(0).start, make_time(97));
  }
}

TEST_F(BackupRestoreTest, BackupOfAClusterThatWasAheadNeedsTheTimeThatItReached) {
  const Timestamp future = runtime_.get_wall_time() + 1h;
  Backup backup = newer_;
  backup.manifest.metadata_time = backup.manifest.created_at + 45s;
  EXPECT_THAT(try_restore(backup), FailsWith(ErrorCode::kInvalidArgument, "the machine that made it"));
  backup.manifest.created_at = backup.manifest.metadata_time = future;
  EXPECT_THAT(try_restore(backup), FailsWith(ErrorCode::kInvalidArgument, "this machine"));

  ASSERT_TRUE(try_restore(backup, {.resume_after = future + 1h})->is_finished);
  const std::unique_ptr<ObjectStore> archive = *create_archive_store(destination_, runtime_, {});
  RecoveryInput input{.cluster = {.id = {1}, .pending_recovery = RecoveryId{9}}, .mirror = *load_mirror(*archive)};
  MetadataImage restored(rebuild_metadata(std::move(input), archive.get())->values);
  EXPECT_GT(restored.get_saved_time().time, future + 1h);
  // The replaced archive has the time.
  EXPECT_TRUE(try_restore(backup, {.replaces_archive = true}));
}

TEST_F(BackupRestoreTest, RestoreOfAnOlderBackupDoesNotShowTheTimeThatANewerOneReached) {
  ASSERT_TRUE(try_restore(older_));
  Backup backup = newer_;
  backup.manifest.created_at = backup.manifest.metadata_time = runtime_.get_wall_time() + 1h;
  EXPECT_THAT(try_restore(backup, {.replaces_archive = true}), FailsWith(ErrorCode::kInvalidArgument, "this machine"));
}

TEST_F(BackupTest, MirrorOfARestoredClusterWinsOverAHigherPositionOfTheReplacedOne) {
  const auto make_mirror = [&](const ClusterRecord& cluster, int saved_seconds) {
    image_.put_record(kClusterKey, cluster);
    image_.put_record(kSavedTimeKey, SavedTimeRecord{make_time(saved_seconds)});
    return MirrorObject{.position = {cluster.recoveries.size(), {10}}, .values = image_.get_values()};
  };
  const MirrorObject replaced = make_mirror({.id = {1}, .recoveries = {{5}, {6}}}, 100);
  const MirrorObject restored = make_mirror({.id = {1}, .recoveries = {{7}}, .last_restore = {7}}, 200);
  for (const auto& [first, second] : {std::pair(replaced, restored), std::pair(restored, replaced)}) {
    RecoveryInput input;
    input.offer_mirror(first);
    input.offer_mirror(second);
    EXPECT_EQ(input.mirror->position, restored.position);
  }
}

TEST_F(BackupTest, ReplacedTimeSkipsAnUnreadableObjectButNotAnOutage) {
  const ClusterId cluster{1};
  store_snapshot({0, {1000}}, 5000);
  image_.put_record(kSavedTimeKey, SavedTimeRecord{make_time(6000)});
  const Result<ObjectInfo> newest =
      write_mirror_object(store_, {.position = {0, {1001}}, .values = image_.get_values()});
  bool is_outage = false;
  archive_.before_request = [&](std::string_view method, const std::string& /*key*/) -> Result<void> {
    is_outage = is_outage || method == "read";
    if (is_outage && method != "put") return Error{ErrorCode::kUnavailable, "outage"};
    return {};
  };
  EXPECT_FALSE(record_replaced_time(archive_, cluster, {}));

  archive_.before_request = [&](std::string_view /*method*/, const std::string& key) -> Result<void> {
    if (key == newest->key) return Error{ErrorCode::kUnavailable, "Input/output error"};
    return {};
  };
  ASSERT_TRUE(record_replaced_time(archive_, cluster, {}));
  EXPECT_EQ(*find_replaced_time(archive_, cluster), make_time(5000));
}

TEST_F(BackupRestoreTest, ArchiveOfANewDeploymentIsReplacedOnRequest) {
  write_destination_file(LocationOwner::make_archive({2}).make_marker_key(0, 1), "marker");
  write_destination_file("metadata/00000000-0000000000000063-0000000000000000-0000000000000001", "content");
  EXPECT_THAT(try_restore(older_), FailsWith(ErrorCode::kInvalidArgument, "not empty"));
  EXPECT_TRUE(try_restore(older_, {.replaces_archive = true})->is_finished);
  EXPECT_EQ(read_destination(), older_objects_);
}

TEST_F(BackupRestoreTest, OtherToolsObjectsAreNeitherCopiedNorDeleted) {
  const std::vector<std::string> keys = {"ids/users.csv",       "metadata/v1.json", "segments/shard-0.bin",
                                         "summaries/00/a.txt",  "packs/model.tar",  "markers/a",
                                         "empty-tails/a.b.tmp", "rewritten/a"};
  for (const std::string& key : keys) {
    write_destination_file(key, "content");
    store_.get_objects()[key] = "another content";
  }
  const Backup backup = make_backup().backup;
  ASSERT_TRUE(try_restore(backup));
  EXPECT_TRUE(try_restore(backup));
  ASSERT_TRUE(try_restore(older_, {.replaces_archive = true}));
  for (const std::string& key : keys) {
    EXPECT_FALSE(backup.objects.contains(key)) << key;
    std::string content;
    std::ifstream(destination_.directory + "/" + key) >> content;
    EXPECT_EQ(content, "content") << key;
  }
}

TEST_F(BackupRestoreTest, ObjectsWithoutAMarkerAreNotTakenForAnEmptyArchive) {
  write_destination_file(make_archive_key(SegmentFileId{77}), "content");
  EXPECT_THAT(try_restore(older_), FailsWith(ErrorCode::kInvalidArgument, "not empty"));
}

TEST_F(BackupRestoreTest, DamagedStoredObjectNeedsConsentUnlessTheDestinationHasAnIntactCopy) {
  ASSERT_TRUE(try_restore(newer_));
  get_stored_copy(older_, first_)[0] ^= 1;
  EXPECT_TRUE(try_restore(older_, {.replaces_archive = true})->is_finished);
  EXPECT_EQ(read_destination(), older_objects_);

  std::filesystem::remove_all(destination_.directory);
  const Result<RestoredBackup> refused = try_restore(older_);
  EXPECT_FALSE(refused->is_finished);
  EXPECT_EQ(refused->damaged_keys.size(), 1);
  EXPECT_FALSE(find_archive_cluster(destination_, runtime_));
  EXPECT_TRUE(try_restore(older_, {.allows_damage = true})->is_finished);
  EXPECT_EQ(read_destination().at(make_archive_key(first_.file)), get_stored_copy(older_, first_));
}

TEST_F(BackupRestoreTest, ReplacementByADamagedBackupLeavesTheArchiveUsable) {
  ASSERT_TRUE(try_restore(older_));
  get_stored_copy(newer_, second_)[0] ^= 1;
  const Result<RestoredBackup> refused = try_restore(newer_, {.replaces_archive = true});
  EXPECT_FALSE(refused->is_finished);
  EXPECT_EQ(refused->damaged_keys.size(), 1);
  EXPECT_TRUE(find_archive_cluster(destination_, runtime_));
  EXPECT_EQ(read_destination(), older_objects_);
}

TEST_F(BackupRestoreTest, ReplacementKeepsAnObjectThatTheArchiveLackedDuringTheBackup) {
  ASSERT_TRUE(try_restore(newer_));
  const Objects expected_objects = store_.get_objects();
  stored_objects_.clear();
  store_.get_objects().erase(make_archive_key(first_.file));
  const Backup backup = try_backup()->backup;
  ASSERT_EQ(backup.manifest.lost_object_count, 1);
  for (const bool allows_damage : {false, true}) {
    EXPECT_TRUE(try_restore(backup, {.replaces_archive = true, .allows_damage = allows_damage})->is_finished);
    EXPECT_EQ(read_destination(), expected_objects);
  }
}

TEST_F(BackupRestoreTest, ReplacementNeedsConsentIfTheBackupLacksAManifest) {
  ASSERT_TRUE(try_restore(newer_));
  const Objects expected_objects = read_destination();
  publish_extents(story_, {first_,
                           second_,
                           {.start = make_time(30),
                            .end = make_time(50),
                            .file = {77},
                            .bytes = {0, 1},
                            .level = 1,
                            .pack_story = story_.id,
                            .pack_generation = kPermanentGeneration}});
  store_metadata();
  const Backup backup = try_backup()->backup;
  ASSERT_EQ(backup.manifest.lost_object_count, 1);
  const Result<RestoredBackup> refused = try_restore(backup, {.replaces_archive = true});
  EXPECT_TRUE(refused->is_unchanged && !refused->is_finished);
  EXPECT_THAT(refused->replaced_losses, testing::SizeIs(1));
  EXPECT_EQ(read_destination(), expected_objects);
  EXPECT_TRUE(try_restore(backup, {.replaces_archive = true, .allows_damage = true})->is_finished);
}

TEST_F(BackupRestoreTest, ReplacementKeepsAnObjectThatWasRepairedAfterTheBackup) {
  ASSERT_TRUE(try_restore(newer_));
  const Objects expected_objects = store_.get_objects();
  stored_objects_.clear();
  get_object(first_).pop_back();
  EXPECT_TRUE(try_restore(try_backup()->backup, {.replaces_archive = true})->is_finished);
  EXPECT_EQ(read_destination(), expected_objects);
}

TEST(VisitConcurrentlyTest, UsesAllThreadsWithinItsByteLimit) {
  std::latch all_started(kTransferThreadCount);
  const std::vector<ObjectInfo> small_objects(kTransferThreadCount, {"key", 1});
  EXPECT_TRUE(visit_concurrently(small_objects,
                                 [&](const ObjectInfo&) { return all_started.arrive_and_wait(), Result<void>(); }));

  std::vector<ObjectInfo> objects(100, {"key", 4});
  objects[50].size_bytes = 25;
  std::atomic<uint64_t> used_bytes = 0;
  std::atomic<size_t> visit_count = 0;
  const auto visit = [&](const ObjectInfo& object) {
    EXPECT_LE(used_bytes += object.size_bytes, std::max<uint64_t>(10, object.size_bytes));
    std::this_thread::sleep_for(200us);
    used_bytes -= object.size_bytes;
    ++visit_count;
    return Result<void>();
  };
  EXPECT_TRUE(visit_concurrently(objects, visit, 10));
  EXPECT_EQ(visit_count, objects.size());
}

}  // namespace
}  // namespace storylog
