// The offline commands on an archive of packs.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "archive_reader/archive_replay.h"
#include "backup_fixture.h"
#include "merger/catalog/catalog_rebuild.h"
#include "recovery/backup/backup_restore.h"
#include "runtime/linux/linux_runtime.h"
#include "storage/id_file/id_objects.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

class PackArchiveTest : public BackupTest {
 protected:
  PackArchiveTest() {
    store_.get_objects().clear();
    publish_extents(registry_, {store_pack(registry_, 0, 100'000, 1, /*has_event=*/false)});
  }

  // The pack has one event in each second of its range.
  Extent store_pack(const StoryDescriptor& story, int start_seconds, int end_seconds,
                    uint8_t generation = kPermanentGeneration, bool has_event = true, Timestamp id_floor = {}) {
    std::vector<EventView> events;
    for (int second = start_seconds; has_event && second < end_seconds; ++second)
      events.push_back({.timestamp = make_time(second), .operation_id = "id"});
    const Extent source{
        .start = make_time(start_seconds), .end = make_time(end_seconds), .ids_expired_through = id_floor};
    std::vector<EncodedSegment> segments;
    segments.push_back(encode_segment(story.id, source.start, source.end, events, build_id_section(events)));
    const EncodedUpload pack =
        encode_pack(story, {&source, 1}, std::move(segments), generation, {++file_count_}, abandoned_ranges_);
    EXPECT_TRUE(write_upload(store_, pack));
    return pack.get_first_extent();
  }

  // Adds permanent packs of ten seconds to `extents_`, and combines them into manifests as mergers do.
  void extend_history(int pack_count) {
    for (int index = 0; index < pack_count; ++index, end_seconds_ += 10) {
      packs_.push_back(extents_.emplace_back(store_pack(story_, end_seconds_, end_seconds_ + 10)));
      while (extents_.size() >= kFanOut && extents_[extents_.size() - kFanOut].level == extents_.back().level) {
        const Manifest manifest{story_.id, {extents_.end() - kFanOut, extents_.end()}};
        const EncodedUpload upload = encode_manifest_pack(manifest, {++file_count_});
        EXPECT_TRUE(write_upload(store_, upload));
        extents_.resize(extents_.size() - kFanOut);
        extents_.push_back(upload.get_first_extent());
      }
    }
    publish_mirror();
  }

  void publish_mirror(int expired_seconds = 0) {
    image_.put_catalog_record(story_.id, image_.get_catalog_version(story_.id),
                              {make_time(expired_seconds), extents_.back().end, extents_});
    store_snapshot({0, {++revision_}}, end_seconds_);
  }

  void delete_pack(const Extent& pack) {
    store_.get_objects().erase(make_archive_key(pack));
    store_.get_objects().erase(make_summary_key(pack));
  }

  // Replaces the two temporary packs that add_temporary_packs has added.
  void add_temporary_packs() {
    for (int index = 0; index < 2; ++index, end_seconds_ += 10)
      extents_.push_back(store_pack(story_, end_seconds_, end_seconds_ + 10, 1));
    publish_mirror();
  }
  void replace_temporary_packs() {
    for (int index = 0; index < 2; ++index) {
      delete_pack(extents_.back());
      extents_.pop_back();
    }
    extents_.push_back(store_pack(story_, end_seconds_ - 20, end_seconds_));
    publish_mirror();
  }

  // Runs `action` before the first read of the pack's object.
  void intercept_read(const Extent& pack, const Task& action) {
    archive_.before_request = [key = make_archive_key(pack), action, has_run = false](
                                  std::string_view method, const std::string& other) mutable {
      if (method == "read" && other == key && !std::exchange(has_run, true)) action();
      return Result<void>();
    };
  }

  // The listings of the location's packs go to `stored_pack_listing_count_` instead.
  size_t count_requests(const Task& operation) {
    std::atomic<size_t> count = 0;
    stored_pack_listing_count_ = 0;
    archive_.before_request = location_.before_request = [&](std::string_view method, const std::string& key) {
      if (method == "list" && key.starts_with("objects/packs/")) {
        ++stored_pack_listing_count_;
      } else if (key.find("locks/") == std::string::npos) {
        ++count;
      }
      return Result<void>();
    };
    operation();
    archive_.before_request = location_.before_request = {};
    return count;
  }

  // Returns the seconds of the story's events.
  Result<std::vector<int>> replay_story(ObjectStore& store, const ReplayOptions& options = {}) const {
    const auto scan = start_archive_replay(store, {story_.path}, options, std::nullopt, make_time(0));
    if (!scan) return scan.error();
    std::vector<int> seconds;
    for (Result<EventBatch> batch = EventBatch(); !batch->verdict;) {
      batch = (*scan)->read_batch();
      if (!batch) return batch.error();
      for (const Event& event : batch->events)
        seconds.push_back(static_cast<int>((event.timestamp - Timestamp()) / 1s));
    }
    return seconds;
  }

  std::vector<int> list_expected_seconds() const {
    std::vector<int> seconds(end_seconds_ - 2);
    std::iota(seconds.begin(), seconds.end(), 2);  // From the story's creation on.
    return seconds;
  }

  std::vector<std::string> list_losses(const VerificationOptions& options = {}) {
    const Result<ArchiveVerification> report = verify_archive(archive_, options);
    EXPECT_TRUE(report) << report.error().message;
    std::vector<std::string> keys;
    for (const ArchiveLoss& loss : report->losses) keys.push_back(loss.object_key.value_or(""));
    return keys;
  }

  static constexpr int kFanOut = 4;
  std::vector<TimeRange> abandoned_ranges_;  // Of the next packs.
  std::vector<Extent> extents_;              // Of the story's record.
  std::vector<Extent> packs_;                // Its permanent segments.
  int end_seconds_ = 0;
  size_t stored_pack_listing_count_ = 0;
};

TEST_F(PackArchiveTest, FindsThePacksThatContinueOrReplaceThoseOfAnOutdatedMirror) {
  extend_history(5);
  add_temporary_packs();
  std::vector<Extent> expected = extents_;
  for (int index = 0; index < 2; ++index) {
    delete_pack(expected.back());
    expected.pop_back();
  }
  expected.push_back(store_pack(story_, 50, 80));
  expected.push_back(store_pack(story_, 80, 90, 1));
  end_seconds_ = 90;
  expect_story(story_, expected);
  EXPECT_EQ(*replay_story(archive_), list_expected_seconds());
  EXPECT_THAT(list_losses(), IsEmpty());
  const Backup backup = make_backup().backup;
  ManifestStore stored(location_, backup.objects);
  EXPECT_EQ(*replay_story(stored), list_expected_seconds());
}

TEST_F(PackArchiveTest, PackAloneSuppliesTheDescriptorAndTheIdFloorOfAnUnknownStory) {
  extend_history(1);
  const StoryDescriptor newer{.id = {3}, .path = "c/newer", .created_at = make_time(20)};
  const std::vector packs = {store_pack(newer, 0, 30), store_pack(newer, 30, 40, 1, true, make_time(25))};
  expect_story(newer, packs);
  EXPECT_EQ(restore_backup().find_record<StoryRecord>(make_story_key(newer.path))->expired_through, make_time(25));
}

TEST_F(PackArchiveTest, RequestsDoNotGrowWithTheHistory) {
  const auto measure_requests = [this] {
    make_backup();
    extend_history(1);
    // It is replaced, and not deleted yet.
    store_pack(story_, end_seconds_ - 5, end_seconds_, 1);
    return std::vector{
        count_requests([this] {
          EXPECT_TRUE(find_story_packs(archive_, story_.id, {{}, extents_.back().end, extents_}));
        }),
        count_requests([this] { EXPECT_THAT(*replay_story(archive_, {.last = 1}), ElementsAre(end_seconds_ - 1)); }),
        count_requests([this] { EXPECT_THAT(list_losses({.since = make_time(end_seconds_ - 10)}), IsEmpty()); }),
        count_requests([this] { EXPECT_EQ(make_backup().copied_object_count, 3); })};
  };
  extend_history(64);
  const std::vector<size_t> short_counts = measure_requests();
  EXPECT_EQ(short_counts[0], 1);
  const size_t short_listing_count = stored_pack_listing_count_;
  extend_history(1024 - 65);
  EXPECT_EQ(measure_requests(), short_counts);
  // Only a listing can show that the location still has the old packs.
  EXPECT_LE(stored_pack_listing_count_, short_listing_count + stored_objects_.size() / 1000);
}

TEST_F(PackArchiveTest, NewPackIsUnconfirmedWhileItsPublicationWouldDiscardACopy) {
  const auto make_merged_extent = [](uint64_t file, int start_seconds) {
    return Extent{
        .start = make_time(start_seconds), .end = make_time(start_seconds + 10), .file = {file}, .holders = {{1}, {2}}};
  };
  const CatalogRecord previous{{}, make_time(20), {make_merged_extent(101, 0), make_merged_extent(102, 10)}};
  const Extent pack = store_pack(story_, 0, 20, 1);
  const auto list_unconfirmed = [&](const std::vector<Extent>& copies, const std::set<DiskId>& disks) {
    StoredFiles files{.merger_disks = disks};
    for (const Extent& extent : copies) {
      for (size_t count = 0; count < std::max<size_t>(extent.holders.size(), 1); ++count)
        files.add_file({.file = extent.file, .entries = {{story_.id, extent}}});
    }
    const CatalogRecord record = rebuild_catalog_record(story_.id, previous, files, LogState::kUntrimmed, {});
    EXPECT_EQ(record.extents.size(), std::ranges::count(copies, previous.extents[0]) + 1);
    return list_unconfirmed_packs(story_.id, previous, record, files, LogState::kUntrimmed);
  };
  EXPECT_THAT(list_unconfirmed({pack, previous.extents[0], previous.extents[1]}, {{1}, {2}}), IsEmpty());
  EXPECT_THAT(list_unconfirmed({pack, previous.extents[1]}, {{1}}), ElementsAre(pack));
  // Both holders have deleted the first source, which proves a publication, but not which one of two packs it had.
  EXPECT_THAT(list_unconfirmed({pack, previous.extents[1]}, {{1}, {2}}), IsEmpty());
  EXPECT_THAT(list_unconfirmed({pack, store_pack(story_, 0, 20, 1)}, {{1}, {2}}), ElementsAre(pack));
}

TEST_F(PackArchiveTest, ReplayAndVerificationFollowAPackThatIsReplacedMeanwhile) {
  extend_history(3);
  add_temporary_packs();
  intercept_read(extents_.back(), [this] { replace_temporary_packs(); });
  EXPECT_EQ(*replay_story(archive_), list_expected_seconds());
  add_temporary_packs();
  intercept_read(extents_.back(), [this] { replace_temporary_packs(); });
  EXPECT_THAT(list_losses(), IsEmpty());
  add_temporary_packs();
  intercept_read(extents_.back(), [this] { replace_temporary_packs(); });
  const Backup backup = make_backup().backup;
  ManifestStore stored(location_, backup.objects);
  EXPECT_EQ(*replay_story(stored), list_expected_seconds());
}

TEST_F(PackArchiveTest, PackThatExpiresDuringAReplayIsNoLoss) {
  extend_history(3);
  intercept_read(packs_[0], [this] {
    delete_pack(packs_[0]);
    extents_.erase(extents_.begin());
    publish_mirror(10);
  });
  EXPECT_THAT(replay_story(archive_), FailsWith(ErrorCode::kExpired, "during the replay"));
}

TEST_F(PackArchiveTest, LostPackIsReportedAlthoughTheMirrorAdvances) {
  extend_history(6);
  delete_pack(packs_[1]);
  intercept_read(packs_[1], [this] { publish_mirror(); });
  EXPECT_THAT(replay_story(archive_), FailsWith(ErrorCode::kDataLoss, "is missing"));
  EXPECT_EQ(replay_story(archive_, {.skip_lost = true})->size(), list_expected_seconds().size() - 10);
}

// The first scan's selection depends on the lost range, so a second one reads the stories again.
TEST_F(PackArchiveTest, SelectionAcrossALossOutlivesItsPlanner) {
  extend_history(3);
  delete_pack(packs_[2]);
  ReplayOptions options{.last = 1};
  options.skip_lost = true;
  EXPECT_THAT(*replay_story(archive_, options), ElementsAre(19));
}

TEST_F(PackArchiveTest, VerificationNamesEachLostPackOfItsSelection) {
  extend_history(21);
  EXPECT_EQ(verify_archive(archive_)->object_count, store_.get_objects().size() / 2);
  const Extent unpublished = store_pack(story_, 210, 220, 1);
  store_.get_objects().erase(make_archive_key(unpublished));
  delete_pack(packs_[1]);
  store_.get_objects().at(make_archive_key(packs_[9]))[0] ^= 1;
  store_.get_objects().at(make_archive_key(packs_[20])).pop_back();
  store_.get_objects().erase(make_archive_key(extents_[0]));  // Its summary has a copy.
  delete_pack(extents_[1]);
  std::vector<std::string> expected;
  for (const Extent& pack : {packs_[1], packs_[9], extents_[1], packs_[20], unpublished})
    expected.push_back(make_archive_key(pack));
  EXPECT_EQ(list_losses(), expected);
  EXPECT_THAT(list_losses({.since = make_time(100)}), ElementsAreArray(expected.begin() + 2, expected.end()));
  EXPECT_EQ(list_losses({.resume_after = registry_.path}), expected);
  EXPECT_THAT(list_losses({.resume_after = story_.path}), IsEmpty());
  std::vector<std::string> paths;
  list_losses({.on_progress = [&](const std::string& path) { paths.push_back(path); }});
  EXPECT_THAT(paths, testing::Not(testing::Contains(story_.path)));
}

TEST_F(PackArchiveTest, ReplaySkipsManySharedObjectsUnlessTheyExplainAGap) {
  for (int index = 0; index < 300; ++index) store_segment({.id = {9}, .path = "c/other"}, index, index + 1);
  extend_history(2);
  EXPECT_LT(count_requests([this] { EXPECT_EQ(*replay_story(archive_), list_expected_seconds()); }), 30);
  store_segment(story_, 20, 30);
  store_empty_tail(story_, 30, 40);
  EXPECT_EQ(replay_story(archive_)->back(), 20);
}

TEST_F(PackArchiveTest, BackupsShareSubtreesAndEachStaysWholeWhenOthersAreDeleted) {
  std::map<std::string, Objects> archives;
  for (const int pack_count : {5, 12, 1, 50}) {
    extend_history(pack_count);
    const Backup backup = make_backup().backup;
    EXPECT_EQ(backup.manifest.object_count, store_.get_objects().size());
    EXPECT_LT(backup.objects.size(), 20);
    archives.emplace(backup.name, store_.get_objects());
  }
  for (; !archives.empty(); archives.erase(archives.begin())) {
    for (const auto& [name, objects] : archives) EXPECT_EQ(read_backup(name), objects);
    ASSERT_TRUE(try_deletion({.names = {archives.begin()->first}}));
  }
  EXPECT_THAT(stored_objects_, IsEmpty());
}

TEST_F(PackArchiveTest, InterruptedBackupKeepsItsCopies) {
  extend_history(21);
  location_.fail_from_change(40);
  ASSERT_FALSE(try_backup());
  location_.before_request = {};
  EXPECT_LT(make_backup().copied_object_count, store_.get_objects().size() - 30);
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(PackArchiveTest, SubtreeWithoutItsExpiredPacksIsNotReusedAfterAnOlderRestore) {
  extend_history(4);
  const Objects older_objects = store_.get_objects();
  delete_pack(packs_[0]);
  publish_mirror(10);
  make_backup();
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
  store_.get_objects() = older_objects;
  make_backup();
  EXPECT_EQ(read_backup("latest"), older_objects);
}

TEST_F(PackArchiveTest, BackupReportsALostPackUntilItIsRepairedAndThenKeepsItsCopy) {
  extend_history(3);
  store_.get_objects().at(make_archive_key(packs_[1]))[0] ^= 1;
  extend_history(1);
  for (int index = 0; index < 2; ++index) EXPECT_EQ(try_backup()->losses.at(0).object_key, make_archive_key(packs_[1]));
  store_.get_objects().at(make_archive_key(packs_[1]))[0] ^= 1;
  make_backup();
  const Objects intact_objects = store_.get_objects();
  delete_pack(packs_[1]);
  delete_pack(extents_[0]);
  EXPECT_THAT(try_backup(/*copies_all=*/true)->losses, IsEmpty());
  EXPECT_EQ(read_backup("latest"), intact_objects);
}

TEST_F(PackArchiveTest, DamageBelowAManifestIsNamedAndAFullBackupRepairsIt) {
  extend_history(16);
  const Backup backup = make_backup().backup;
  for (const std::string& key : {make_archive_key(packs_[5]), make_pack_key(extents_[0], kSubtreeSuffix)}) {
    auto& [stored_key, content] = *stored_objects_.upper_bound("objects/" + key);
    content[0] ^= 1;
    const Result<BackupVerification> report = verify_backup(location_, backup);
    EXPECT_THAT(report->damaged_keys, ElementsAre(stored_key));
    // The location's listing replaces a lost index.
    EXPECT_EQ(report->archive.losses.size(), key.ends_with(kSubtreeSuffix) ? 0 : 1);
    ASSERT_TRUE(try_deletion({}));
    EXPECT_TRUE(stored_objects_.upper_bound("objects/" + make_archive_key(packs_[5]))
                    ->first.starts_with("objects/" + make_archive_key(packs_[5])));
    ASSERT_TRUE(try_backup(/*copies_all=*/true));
    EXPECT_EQ(read_backup(backup.name), store_.get_objects());
  }
}

TEST_F(PackArchiveTest, BackupCopiesAgainWhateverTheLocationHasLostOfAReusedSubtree) {
  extend_history(65);
  make_backup();
  const Objects intact_objects = stored_objects_;
  size_t index = 0;
  for (const auto& [key, content] : intact_objects) {
    // The packs are sampled, and each object of a manifest is taken.
    if (!key.starts_with("objects/packs/") || (++index % 7 != 0 && key.find("-00ff-") != std::string::npos)) continue;
    index % 2 == 0 ? void(stored_objects_.erase(key)) : stored_objects_.at(key).pop_back();
    make_backup();
    ASSERT_EQ(read_backup("latest"), store_.get_objects()) << key;
  }
}

TEST_F(PackArchiveTest, StoredAlternativeOfTheSameSizeDoesNotHideALostPack) {
  extend_history(16);
  make_backup();
  const auto stored = stored_objects_.upper_bound("objects/" + make_archive_key(packs_[5]));
  Extent alternative = packs_[5];
  alternative.file = {++file_count_};
  stored_objects_.emplace("objects/" + make_archive_key(alternative) + stored->first.substr(stored->first.rfind('.')),
                          stored->second);
  EXPECT_EQ(make_backup().copied_object_count, 0);
  stored_objects_.erase(stored);
  EXPECT_EQ(make_backup().copied_object_count, 1);
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(PackArchiveTest, BackupReportsAPackThatBothTheArchiveAndTheLocationHaveLost) {
  extend_history(16);
  make_backup();
  stored_objects_.erase(stored_objects_.upper_bound("objects/" + make_archive_key(packs_[5])));
  delete_pack(packs_[5]);
  EXPECT_EQ(try_backup()->losses.at(0).object_key, make_archive_key(packs_[5]));
}

TEST_F(PackArchiveTest, RestoreMakesTheArchiveEqualToTheBackup) {
  extend_history(6);
  const Objects older_objects = store_.get_objects();
  const Backup older = make_backup().backup;
  store_pack({.id = {3}, .path = "c/newer", .created_at = make_time(500)}, 500, 510);
  extend_history(20);
  const Backup newer = make_backup().backup;
  LinuxRuntime runtime;
  const TemporaryDirectory directory;
  const ArchiveOptions destination{.directory = directory.get_path() + "/archive"};
  for (const auto& [backup, expected] : {std::pair(newer, store_.get_objects()), std::pair(older, older_objects)}) {
    ASSERT_TRUE(storylog::restore_backup(location_, backup, destination, runtime,
                                         {.replaces_archive = true, .resume_after = Timestamp()})
                    ->is_finished);
    EXPECT_EQ(storylog::restore_backup(location_, backup, destination, runtime, {})->copied_object_count, 0);
    const auto archive = create_archive_store(destination, runtime, {});
    Objects objects;
    for (const char* prefix : {"metadata/", "packs/", "ids/"}) {
      const Result<std::vector<ObjectInfo>> listing = (*archive)->list_tree(prefix);
      for (const auto& [key, size_bytes] : *listing) objects[key] = *(*archive)->read_object(key, 0, size_bytes);
    }
    EXPECT_EQ(objects, expected);
    const IdFile id_file{.slice = {story_.id}, .range = {make_time(0), make_time(10)}};
    ASSERT_TRUE((*archive)->put_object(make_id_object_key(id_file, 0), "content"));
  }
}

TEST_F(PackArchiveTest, RestoreDeletesNoPackIfItsBackupIsDeletedMeanwhile) {
  extend_history(20);
  const Backup backup = make_backup().backup;
  LinuxRuntime runtime;
  const TemporaryDirectory directory;
  const ArchiveOptions destination{.directory = directory.get_path() + "/archive"};
  ASSERT_TRUE(storylog::restore_backup(location_, backup, destination, runtime, {.resume_after = Timestamp()}));
  const auto count_packs = [&] {
    const std::filesystem::recursive_directory_iterator entries(destination.directory + "/packs");
    return std::ranges::count_if(entries, [](const auto& entry) { return entry.is_regular_file(); });
  };
  const auto expected_count = count_packs();
  std::set<std::string> read_keys;
  location_.before_request = [&](std::string_view method, const std::string& key) {
    if (method == "read" && !read_keys.insert(key).second) stored_objects_.clear();  // Only the indexes are read twice.
    return Result<void>();
  };
  EXPECT_THAT(storylog::restore_backup(location_, backup, destination, runtime,
                                       {.replaces_archive = true, .allows_damage = true, .resume_after = Timestamp()}),
              FailsWith(ErrorCode::kUnavailable, "deleted during the restore"));
  EXPECT_EQ(count_packs(), expected_count);
}

TEST_F(PackArchiveTest, VerificationWithEtcdNamesAMissingPackThatARestoreCouldReplace) {
  extend_history(1);
  add_temporary_packs();
  extents_.resize(1);
  extents_.push_back(store_pack(story_, 10, 30, 2));
  publish_mirror();
  delete_pack(extents_.back());
  EXPECT_THAT(list_losses(), IsEmpty());
  EXPECT_THAT(list_losses({.list_current_values = [this] { return Result<MetadataValues>(image_.get_values()); }}),
              ElementsAre(make_archive_key(extents_.back())));
}

TEST_F(PackArchiveTest, BackupThatOverlapsAnAcceptedLossLacksTheGivenUpPack) {
  extend_history(2);
  make_backup();
  delete_pack(packs_[0]);
  archive_.before_request = [this, has_run = false](std::string_view /*method*/, const std::string& key) mutable {
    if (!key.starts_with(kPackPrefix) || std::exchange(has_run, true)) return Result<void>();
    extents_[0] = make_lost_extent(make_time(0), make_time(10));
    image_.put_catalog_record(story_.id, image_.get_catalog_version(story_.id),
                              {.merged_through = make_time(20), .extents = extents_, .abandonment_count = 1});
    store_snapshot({0, {++revision_}}, end_seconds_);
    return Result<void>();
  };
  EXPECT_FALSE(make_backup().backup.objects.contains(make_archive_key(packs_[0])));
}

// See journal/bugs/backup-revives-given-up-pack.md. Both packs have an event with the same id.
TEST_F(PackArchiveTest, KnownIssueRestoreOmitsAGivenUpPackThatNoLaterPackRecords) {
  extents_ = {store_pack(story_, 0, 1)};
  publish_mirror();
  store_pack(story_, 1, 2);
  const std::vector<Extent> restored = restore_backup().get_catalog_version(story_.id).record->extents;
  ASSERT_EQ(restored.size(), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(restored[0].is_lost), "is_lost");
}

// All events have the same id. The parameter selects a pack within manifests, the mirror's last one, or a newer one.
struct GivenUpPackTest : PackArchiveTest, testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(PackIndex, GivenUpPackTest, testing::Values(1, 4, 5));

TEST_P(GivenUpPackTest, IsOmittedAlthoughTheMirrorLacksTheLoss) {
  extend_history(kFanOut + 1);
  packs_.push_back(store_pack(story_, end_seconds_, end_seconds_ + 10));
  const Extent given_up = packs_.at(GetParam());
  abandoned_ranges_ = {{given_up.start, given_up.end}};
  store_pack(story_, end_seconds_ + 10, end_seconds_ + 20);
  end_seconds_ += 20;

  std::vector<int> expected = list_expected_seconds();
  // A replay is incomplete from a gap that the mirror does not explain.
  const TimeRange omitted{given_up.start, given_up == packs_.back() ? Timestamp::max() : given_up.end};
  std::erase_if(expected, [&](int second) { return omitted.contains(make_time(second)); });
  EXPECT_EQ(*replay_story(store_, {.skip_lost = true}), expected);
  const std::vector<Extent> restored = restore_backup().get_catalog_version(story_.id).record->extents;
  EXPECT_THAT(restored, testing::Contains(make_lost_extent(given_up.start, given_up.end)));
  EXPECT_EQ(std::ranges::count(restored, true, &Extent::is_lost), 1);
  EXPECT_EQ(restored.back().end, make_time(end_seconds_));
}

TEST_F(PackArchiveTest, RestoreExpiresTheExpiredPacksThatTheBackupLacks) {
  extend_history(10);
  StoryRecord record = image_.find_record<StoryRecord>(make_story_key(story_.path)).value();
  record.expired_through = make_time(75);
  image_.put_record(make_story_key(story_.path), record);
  const auto restore_expiry = [this] {
    return restore_backup().get_catalog_version(story_.id).record->expired_through;
  };
  EXPECT_EQ(restore_expiry(), Timestamp());
  for (const int index : {1, 5, 7}) {
    delete_pack(packs_[index]);
    EXPECT_EQ(restore_expiry(), packs_[std::min(index, 5)].end) << index;
  }
}

TEST_F(PackArchiveTest, NewBackupLacksThePacksThatHaveExpiredWithinAManifest) {
  extend_history(16);
  const std::string rollup_key = make_pack_key(extents_[0], kRollupSuffix);
  store_.get_objects()[rollup_key] = "content";
  EXPECT_TRUE(read_backup(make_backup().backup.name).contains(rollup_key));
  publish_mirror(20);
  store_.get_objects().erase(rollup_key);
  for (const int index : {0, 1}) delete_pack(packs_[index]);
  EXPECT_EQ(read_backup(make_backup().backup.name), store_.get_objects());
}

TEST_F(PackArchiveTest, RestoreKnowsANewerStoryThatWasDeletedAndCreatedAgain) {
  extend_history(1);
  const StoryDescriptor first{.id = {3}, .path = "c/newer", .created_at = make_time(20)};
  const StoryDescriptor second{.id = {4}, .path = first.path, .created_at = make_time(40)};
  store_pack(first, 0, 30);
  expect_story(second, {store_pack(second, 0, 50)});
  EXPECT_TRUE(restore_backup().get_values().contains(make_story_path_key(first.id)));
}

// The mirror predates the migration of four segments, and the objects of their manifests stay for other stories.
class OutdatedManifestTest : public PackArchiveTest {
 protected:
  OutdatedManifestTest() {
    for (; end_seconds_ < 90; end_seconds_ += 10)
      segments_.push_back(store_segment(story_, end_seconds_, end_seconds_ + 10));
    for (auto first = segments_.begin(); first != segments_.end(); first += 3)
      manifests_.push_back(store_manifest({first, first + 3}));
    extents_ = {store_manifest(manifests_)};
    publish_mirror();
    pack_ = store_pack(story_, 0, 40, 1);
  }

  void delete_packed_segments() {
    for (int index = 0; index < 4; ++index) delete_object_and_summary(segments_[index]);
  }

  std::vector<Extent> segments_;
  std::vector<Extent> manifests_;
  Extent pack_;
};

TEST_F(OutdatedManifestTest, PackReplacesTheDeletedSegments) {
  delete_packed_segments();
  expect_story(story_, {pack_, segments_[4], segments_[5], manifests_[2]});
  EXPECT_THAT(list_losses(), IsEmpty());
  make_backup();
  EXPECT_EQ(read_backup("latest"), store_.get_objects());
}

TEST_F(OutdatedManifestTest, SegmentsThatExistArePreferredToAPackThatMayBeUnverified) {
  segments_.resize(6);
  segments_.push_back(manifests_[2]);
  expect_story(story_, segments_);
}

TEST_F(OutdatedManifestTest, ReplayThatSkipsTheSharedObjectsFindsThePack) {
  for (int index = 0; index < 300; ++index) store_segment({.id = {9}, .path = "c/other"}, index, index + 1);
  delete_packed_segments();
  std::vector<int> expected = list_expected_seconds();
  std::erase_if(expected, [](int second) { return second > 40 && second % 10 != 0; });
  const Result<std::vector<int>> seconds = replay_story(archive_);
  ASSERT_TRUE(seconds) << seconds.error().message;
  EXPECT_EQ(*seconds, expected);
}

}  // namespace
}  // namespace storylog
