#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <latch>

#include "../object_store/store_fixture.h"
#include "backup_content_fixture.h"
#include "recovery/backup/backup_creation.h"
#include "recovery/backup/backup_deletion.h"
#include "recovery/backup/backup_restore.h"
#include "recovery/backup/backup_verification.h"
#include "recovery/backup/manifest_store.h"
#include "recovery/backup/object_transfer.h"
#include "runtime/linux/linux_runtime.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Objects = std::map<std::string, std::string>;

constexpr Duration kShortLease = 2s;

// A thread-safe store in memory, which calls `before_request` while no other request runs.
class InterceptedStore final : public ObjectStore {
 public:
  explicit InterceptedStore(Objects& objects) : objects_(objects) {}

  std::function<Result<void>(std::string_view method, const std::string& key)> before_request;

  Result<void> put_object(const std::string& key, std::string_view content) override {
    return execute_request<void>("put", key, [&] { return objects_[key] = content, Result<void>(); });
  }
  Result<void> delete_object(const std::string& key) override {
    return execute_request<void>("delete", key, [&] { return objects_.erase(key), Result<void>(); });
  }
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    return execute_request<std::string>("read", key, [&]() -> Result<std::string> {
      if (!objects_.contains(key)) return Error{ErrorCode::kNotFound, key};
      if (objects_.at(key).size() < offset + size_bytes) return Error{ErrorCode::kDataLoss, key};
      return objects_.at(key).substr(offset, size_bytes);
    });
  }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    Result<std::vector<ObjectInfo>> listing = list_tree(prefix);
    const auto is_nested = [&](const ObjectInfo& object) {
      return object.key.find('/', prefix.size()) != std::string::npos;
    };
    if (listing) std::erase_if(*listing, is_nested);
    return listing;
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override {
    return execute_request<std::vector<ObjectInfo>>("list", prefix, [&] {
      std::vector<ObjectInfo> listing;
      for (const auto& [key, content] : objects_) {
        if (key.starts_with(prefix)) listing.push_back({key, content.size()});
      }
      return listing;
    });
  }

  // Every request from the change with this index on fails, as if the process had been killed. Locks do not count.
  void fail_from_change(int change_index) {
    before_request = [remaining_count = change_index](std::string_view method, const std::string& key) mutable {
      if (key.starts_with("locks/")) return Result<void>();
      if (method == "put" || method == "delete") --remaining_count;
      return remaining_count >= 0 ? Result<void>() : Error{ErrorCode::kUnavailable, "interrupted"};
    };
  }

 private:
  template <typename T, typename Function>
  Result<T> execute_request(std::string_view method, const std::string& key, const Function& function) {
    const std::scoped_lock lock(mutex_);
    if (auto allowed = before_request ? before_request(method, key) : Result<void>(); !allowed) return allowed.error();
    return function();
  }

  Objects& objects_;
  std::mutex mutex_;
};

class BackupTest : public BackupContentTest {
 protected:
  BackupTest() {
    image_.put_record(kClusterKey, ClusterRecord{.id = {1}});
    publish_extents(registry_, {store_segment(registry_, 0, 90)});
    publish_extents(story_, {first_});
    store_empty_tail(story_, 10, 20);
    store_metadata();
  }

  Result<CreatedBackup> try_backup(bool copies_all = false, Duration lease = kBackupLockLease) {
    return create_backup(archive_, location_,
                         {{1}, [] { return make_time(100); }, random_bits_ += 100, copies_all, lease, 0s});
  }

  CreatedBackup make_backup() {
    Result<CreatedBackup> created = try_backup();
    EXPECT_TRUE(created) << created.error().message;
    EXPECT_THAT(created ? created->losses : std::vector<ArchiveLoss>(), IsEmpty());
    return created ? std::move(*created) : CreatedBackup();
  }

  Result<DeletedBackups> try_deletion(DeletionRequest request) {
    request.random_bits = random_bits_ += 100;
    return delete_backups(location_, request);
  }

  // Returns the archive that a restore of the backup `name` yields, and expects that it verifies.
  Objects read_backup(const std::string& name) {
    const Result<Backup> backup = load_backup(location_, name);
    EXPECT_TRUE(backup) << name;
    if (!backup) return {};
    const Result<BackupVerification> report = verify_backup(location_, *backup, make_time(100));
    EXPECT_TRUE(report && report->damaged_keys.empty() && report->archive.losses.empty()) << name;
    Objects objects;
    for (const auto& [key, object] : backup->objects) objects[key] = stored_objects_.at(object.make_stored_key());
    return objects;
  }

  ArchivedStory load_story(const Backup& backup) {
    ManifestStore store(location_, backup.objects);
    return load_archive_content(store, make_time(100))->stories.at(1);
  }

  std::string& get_stored_copy(const Backup& backup, const Extent& extent) {
    return stored_objects_.at(backup.objects.at(make_archive_key(extent.file)).make_stored_key());
  }

  // Replaces the metadata, as a cluster does within minutes.
  void store_snapshot(MirrorPosition position, int saved_seconds) {
    std::erase_if(store_.get_objects(), [](const auto& object) { return object.first.starts_with("metadata/"); });
    image_.put_record(kSavedTimeKey, SavedTimeRecord{make_time(saved_seconds)});
    EXPECT_TRUE(write_mirror_object(store_, {.position = position, .values = image_.get_values()}));
  }

  void set_story_state(StoryState state) {
    StoryRecord record = image_.find_record<StoryRecord>(make_story_key(story_.path)).value();
    record.state = state;
    image_.put_record(make_story_key(story_.path), record);
  }

  // Stores an object of three stories. Each call of the returned task rewrites it without its last entry.
  Task store_shared_object(Extent& extent) {
    SegmentFileDraft draft{.table = {.stories = {story_}}};
    for (const StoryId story : {story_.id, StoryId{1001}, StoryId{1002}}) {
      const std::vector<EventView> events = {{.timestamp = make_time(10), .operation_id = "shared"}};
      draft.add_segment(encode_segment(story, make_time(10), make_time(30), events, build_id_section(events)));
    }
    const Extent last = store_file(std::move(draft), {++file_count_});
    const ArchiveObject original{last.file, make_archive_key(last.file), get_object(last).size()};
    const std::vector<SegmentFileEntry> entries = read_object_table(store_, original)->entries;
    extent = entries[0].extent;
    return [this, source = original, entries = entries]() mutable {
      entries.pop_back();
      const ArchiveObject successor = *rewrite_archive_object(store_, source, entries, entries.size());
      EXPECT_TRUE(finish_rewrite(store_, std::exchange(source, successor), successor));
    };
  }

  const Extent first_ = store_segment(story_, 0, 10);
  InterceptedStore archive_{store_.get_objects()};
  Objects stored_objects_;
  InterceptedStore location_{stored_objects_};
  std::atomic<uint64_t> random_bits_ = 0;
};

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
      EXPECT_THAT(verify_archive(store, make_time(100))->losses, IsEmpty()) << request_index << " " << distance;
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
  EXPECT_EQ(load_story(make_backup().backup).record.state, StoryState::kDeleted);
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
  EXPECT_EQ(verify_backup(location_, created->backup, make_time(100))->archive.losses.size(), 1);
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
    const Result<BackupVerification> report = verify_backup(location_, backup, make_time(100));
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
  EXPECT_THAT(stored_objects_, IsEmpty());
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

TEST_F(BackupRestoreTest, ArchiveOfANewDeploymentIsReplacedOnRequest) {
  write_destination_file(LocationOwner::make_archive({2}).make_marker_key(0, 1), "marker");
  write_destination_file("metadata/snapshot", "content");
  EXPECT_THAT(try_restore(older_), FailsWith(ErrorCode::kInvalidArgument, "not empty"));
  EXPECT_TRUE(try_restore(older_, {.replaces_archive = true})->is_finished);
  EXPECT_EQ(read_destination(), older_objects_);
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
