// Which backups `latest`, `--keep-last` and a repeated deletion select.
#include "backup_fixture.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BackupSelectionTest : public BackupTest {
 protected:
  std::string make_backup_at(int saved_seconds, const ClusterRecord& cluster) {
    image_.put_record(kClusterKey, cluster);
    store_snapshot({cluster.recoveries.size(), {static_cast<uint32_t>(saved_seconds)}}, saved_seconds);
    return make_backup().backup.name;
  }

  void rewrite_manifests_as_release_0_5_0() {
    const std::vector<std::string> names = *list_backup_names(location_);
    for (const std::string& name : names) {
      Backup backup = *load_backup(location_, name);
      backup.manifest.last_restore.reset();
      ASSERT_TRUE(write_backup_manifest(location_, backup));
    }
  }

  Result<std::string> find_latest(const ArchiveIdentity& archive, BackupUse use = BackupUse::kRecovery) {
    return resolve_backup_name(location_, *list_backup_names(location_), "latest", archive, use);
  }

  std::string make_restored_backup_at(int saved_seconds, const ClusterRecord& cluster, int restore_seconds) {
    image_.put_record(kUnknownTimeKey, UnknownTimeRecord{{{make_time(97), make_time(restore_seconds)}}});
    return make_backup_at(saved_seconds, cluster);
  }

  static ArchiveIdentity make_identity(const ClusterRecord& cluster, int end_seconds) {
    return {{1}, cluster, {.end = make_time(end_seconds)}};
  }

  const ClusterRecord original_{.id = {1}};
  const ClusterRecord rehearsal_{.id = {1}, .recoveries = {{7}}, .last_restore = {7}};
};

TEST_F(BackupSelectionTest, BackupsOfARehearsalNeverStandForTheOriginals) {
  for (const bool has_old_manifests : {false, true}) {
    stored_objects_.clear();
    const std::vector names = {make_backup_at(100, original_), make_backup_at(110, rehearsal_),
                               make_backup_at(120, rehearsal_)};
    if (has_old_manifests) rewrite_manifests_as_release_0_5_0();
    EXPECT_EQ(*find_latest(make_identity(original_, 115)), names[0]);
    EXPECT_THAT(find_latest({{1}, rehearsal_}), FailsWith(ErrorCode::kInvalidArgument, names[0]));
    EXPECT_EQ(*find_latest({{1}, rehearsal_}, BackupUse::kMaintenance), names[2]);
    for (const ClusterId cluster : {ClusterId(), ClusterId{1}})
      EXPECT_THAT(find_latest({cluster}), FailsWith(ErrorCode::kInvalidArgument, "ambiguous"));
    EXPECT_THAT(try_deletion({.kept_count = 1})->names, ElementsAre(names[1]));
  }
}

TEST_F(BackupSelectionTest, ArchiveOfARehearsalDecidesNothingOnceTheOriginalHasContinued) {
  make_backup_at(100, original_);
  make_backup_at(110, rehearsal_);
  const std::string original_name = make_backup_at(120, original_);
  EXPECT_THAT(find_latest({{1}, rehearsal_}), FailsWith(ErrorCode::kInvalidArgument, original_name));
  make_backup_at(130, rehearsal_);
  EXPECT_THAT(find_latest({{1}, rehearsal_}), FailsWith(ErrorCode::kInvalidArgument, original_name));
  EXPECT_EQ(*find_latest({{1}, original_}), original_name);
}

TEST_F(BackupSelectionTest, ArchiveOfARehearsalDecidesNothingOnceTheOriginalWasRestoredToo) {
  make_backup_at(100, original_);
  make_backup_at(110, rehearsal_);
  const std::string name = make_backup_at(120, {.id = {1}, .recoveries = {{8}}, .last_restore = {8}});
  EXPECT_THAT(find_latest({{1}, rehearsal_}), FailsWith(ErrorCode::kInvalidArgument, name));
}

TEST_F(BackupSelectionTest, ArchiveOfARehearsalDecidesNothingAlthoughItHasOnlyTheNewestBackups) {
  const std::string original_name = make_backup_at(120, original_);
  const std::string rehearsal_name = make_restored_backup_at(130, rehearsal_, 110);
  const ArchiveIdentity archive = read_archive_identity(archive_);
  EXPECT_THAT(find_latest(archive), FailsWith(ErrorCode::kInvalidArgument, original_name));
  EXPECT_EQ(*find_latest(archive, BackupUse::kMaintenance), rehearsal_name);
}

TEST_F(BackupSelectionTest, ArchiveOfARehearsalDecidesNothingAlthoughTheOriginalHasMadeNoBackupSince) {
  const std::string original_name = make_backup_at(100, original_);
  const std::string restored_name = make_restored_backup_at(130, rehearsal_, 110);
  const ArchiveIdentity archive = read_archive_identity(archive_);
  EXPECT_THAT(find_latest(archive), FailsWith(ErrorCode::kInvalidArgument, original_name));
  ASSERT_TRUE(try_deletion({.names = {original_name}}));
  EXPECT_EQ(*find_latest(archive), restored_name);
}

TEST_F(BackupSelectionTest, ArchiveOfAnAbandonedSiteDecidesNothingOnceItsSuccessorHasABackup) {
  const std::string original_name = make_backup_at(100, original_);
  const std::string successor_name = make_restored_backup_at(130, rehearsal_, 110);
  EXPECT_THAT(find_latest(make_identity(original_, 109)), FailsWith(ErrorCode::kInvalidArgument, successor_name));
  EXPECT_EQ(*find_latest(make_identity(original_, 111)), original_name);
}

TEST_F(BackupSelectionTest, RestoredClusterMayShareItsLocationWithItsRehearsal) {
  const ClusterRecord restored{.id = {1}, .recoveries = {{8}}, .last_restore = {8}};
  const std::string name = make_restored_backup_at(120, restored, 110);
  make_restored_backup_at(140, {.id = {1}, .recoveries = {{8}, {9}}, .last_restore = {9}}, 130);
  EXPECT_EQ(*find_latest(make_identity(restored, 135)), name);
  // Either of two restores of the original may be the rehearsal.
  make_restored_backup_at(145, rehearsal_, 130);
  EXPECT_THAT(find_latest(make_identity(restored, 150)), FailsWith(ErrorCode::kInvalidArgument, "ambiguous"));
  EXPECT_EQ(*find_latest(make_identity(restored, 150), BackupUse::kMaintenance), name);
}

TEST_F(BackupSelectionTest, UnfinishedRestoreOfLatestKeepsItsLineage) {
  const std::string name = make_backup_at(100, original_);
  make_restored_backup_at(130, rehearsal_, 110);
  const ArchiveIdentity archive{.cluster = {1}, .restored_lineage = Lineage{{1}}};
  EXPECT_EQ(*find_latest(archive), name);
  ASSERT_TRUE(try_deletion({.names = {name}}));
  EXPECT_THAT(find_latest(archive), FailsWith(ErrorCode::kInvalidArgument, "ambiguous"));
}

TEST_F(BackupSelectionTest, LineageWithoutABackupFallsBackOnlyToItsAncestor) {
  const std::string name = make_backup_at(100, original_);
  EXPECT_EQ(*find_latest({{1}, rehearsal_}), name);
  EXPECT_THAT(try_deletion({.names = {"latest"}, .archive = {{1}, rehearsal_}}),
              FailsWith(ErrorCode::kNotFound, "since its last restore"));
  stored_objects_.clear();
  make_backup_at(110, rehearsal_);
  EXPECT_THAT(find_latest({{1}, original_}), FailsWith(ErrorCode::kInvalidArgument, "ambiguous"));
}

TEST_F(BackupSelectionTest, NewestBackupIsTheOneWithTheNewestContent) {
  const std::string newer_name = make_backup_at(110, original_);
  const std::string slow_name = make_backup_at(100, original_);
  EXPECT_EQ(*find_latest({{1}, original_}), newer_name);
  EXPECT_THAT(try_deletion({.kept_count = 1})->names, ElementsAre(slow_name));
}

TEST_F(BackupSelectionTest, DamagedManifestHidesTheLatestBackupOnlyIfItWasCommittedLater) {
  const std::vector names = {make_backup_at(100, original_), make_backup_at(110, original_),
                             make_backup_at(120, original_)};
  stored_objects_.at("backups/" + names[0]).back() ^= 1;
  EXPECT_EQ(*find_latest({}), names[2]);
  stored_objects_.at("backups/" + names[2]).back() ^= 1;
  EXPECT_THAT(find_latest({}), FailsWith(ErrorCode::kDataLoss, names[2]));
}

TEST_F(BackupSelectionTest, RepeatedDeletionFinishesTheInterruptedOne) {
  const std::vector names = {make_backup_at(100, original_), make_backup_at(110, original_),
                             make_backup_at(120, original_)};
  const Objects initial_objects = stored_objects_;
  for (const std::string& last_name : {names[2], std::string("latest")}) {
    const DeletionRequest request{.names = {names[0], last_name}, .archive = {{1}, original_}};
    for (int change_index = 0;; ++change_index) {
      stored_objects_ = initial_objects;
      location_.fail_from_change(change_index);
      const bool is_finished = try_deletion(request).has_value();
      location_.before_request = {};
      if (is_finished) break;
      ASSERT_TRUE(try_deletion({.kept_count = 30}));  // The timer's command comes between the two.
      const Result<DeletedBackups> repeated = try_deletion(request);
      ASSERT_TRUE(repeated) << repeated.error().message;
      EXPECT_THAT(repeated->names, ElementsAre(names[0], names[2]));
      EXPECT_THAT(*list_backup_names(location_), ElementsAre(names[1]));
      EXPECT_THAT(*read_deletion_records(location_), IsEmpty());
    }
  }
  EXPECT_THAT(try_deletion({.names = {"latest"}})->names, ElementsAre(names[1]));
}

TEST_F(BackupSelectionTest, ForeignObjectsAreNeitherReadNorDeleted) {
  for (const char* prefix : {"deletions/", "deleted-backups/", "locks/creation/", "locks/deletion/", "backups/"})
    stored_objects_[std::string(prefix) + ".keep"] = "placeholder";
  const Objects expected_objects = stored_objects_;
  ASSERT_TRUE(try_deletion({.names = {make_backup().backup.name}}));
  EXPECT_EQ(stored_objects_, expected_objects);
}

}  // namespace
}  // namespace storylog
