// A restore or a deletion stalls at a request, while a second one runs from start to end.
#include <filesystem>
#include <fstream>

#include "backup_fixture.h"
#include "recovery/backup/backup_restore.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/replaced_time.h"
#include "runtime/linux/linux_runtime.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

using testing::ElementsAre;

class BackupOverlapTest : public BackupTest {
 protected:
  Backup make_newer_backup() {
    store_segment(story_, 10, 30);
    store_snapshot({0, {1000}}, 105);
    return make_backup().backup;
  }

  // Runs `task` before the request to `stalled_location_` with this index. Locks do not count.
  void stall_at_request(int request_index, const Task& task) {
    stalled_request_.clear();
    stalled_location_.before_request = [=, this](std::string_view method, const std::string& key) mutable {
      if (key.starts_with("locks/") || request_index-- != 0) return Result<void>();
      stalled_request_ = fmt::format("{} {}", method, key);
      task();
      return Result<void>();
    };
  }

  Result<RestoredBackup> try_replacement(ObjectStore& location, const Backup& backup) {
    return storylog::restore_backup(location, backup, destination_, runtime_, {.replaces_archive = true});
  }

  // Includes the markers.
  Objects read_destination_files() const {
    Objects files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(destination_.directory)) {
      if (!entry.is_regular_file()) continue;
      std::ifstream file(entry.path());
      files[entry.path()] = std::string(std::istreambuf_iterator<char>(file), {});
    }
    return files;
  }

  std::unique_ptr<ObjectStore> open_destination() { return *create_archive_store(destination_, runtime_, {1}); }

  void delete_cluster_marker() const {
    ASSERT_TRUE(std::filesystem::remove(std::filesystem::path(destination_.directory) /
                                        LocationOwner::make_archive({1}).make_marker_key(0, 1)));
  }

  LinuxRuntime runtime_;
  TemporaryDirectory directory_;
  ArchiveOptions destination_{.directory = directory_.get_path() + "/archive"};
  InterceptedStore stalled_location_{stored_objects_};
  std::string stalled_request_;  // Its method and key.
  const Backup older_ = make_backup().backup;
  const Backup newer_ = make_newer_backup();
};

TEST_F(BackupOverlapTest, StalledReplacementLeavesAnArchiveThatIsInUseAgain) {
  ASSERT_TRUE(try_replacement(location_, older_));
  Objects live_files;
  stall_at_request(0, [&] {
    EXPECT_TRUE(try_replacement(location_, older_));
    const std::unique_ptr<ObjectStore> archive = open_destination();
    EXPECT_TRUE(write_mirror_object(*archive, {.position = {1, {1}}, .values = image_.get_values()}));
    EXPECT_TRUE(archive->put_object(make_archive_key(SegmentFileId{77}), "written by the restored cluster"));
    live_files = read_destination_files();
  });
  EXPECT_THAT(try_replacement(stalled_location_, newer_), FailsWith(ErrorCode::kUnavailable, "has changed"));
  EXPECT_EQ(read_destination_files(), live_files);
}

TEST_F(BackupOverlapTest, RestoreComparesTheVersionAtWhichItsCommandBegan) {
  const RestoreOptions options{.replaces_archive = true,
                               .initial_version = *read_archive_version(destination_, runtime_)};
  ASSERT_TRUE(try_replacement(location_, newer_));
  const Objects expected_files = read_destination_files();
  EXPECT_THAT(storylog::restore_backup(location_, older_, destination_, runtime_, options),
              FailsWith(ErrorCode::kUnavailable, "has changed"));
  EXPECT_EQ(read_destination_files(), expected_files);
}

TEST_F(BackupOverlapTest, DamagedBackupLeavesAnArchiveWithoutItsMarkerUnchanged) {
  ASSERT_TRUE(try_replacement(location_, older_));
  delete_cluster_marker();
  for (const auto& [key, object] : newer_.objects) {
    if (key.starts_with("segments/") && !older_.objects.contains(key))
      stored_objects_.at(object.make_stored_key())[0] ^= 1;
  }
  const Objects expected_files = read_destination_files();
  const Result<RestoredBackup> refused = try_replacement(location_, newer_);
  ASSERT_TRUE(refused) << refused.error().message;
  EXPECT_TRUE(refused->is_unchanged);
  EXPECT_EQ(refused->damaged_keys.size(), 1);
  EXPECT_EQ(read_destination_files(), expected_files);
}

TEST_F(BackupOverlapTest, ReplacementRecordsTheTimeOfAnArchiveWithoutItsMarker) {
  ASSERT_TRUE(try_replacement(location_, newer_));
  delete_cluster_marker();
  ASSERT_TRUE(try_replacement(location_, older_)->is_finished);
  EXPECT_EQ(*find_replaced_time(*open_destination(), {1}), make_time(105));
}

TEST_F(BackupOverlapTest, OverlappingDeletionsLeaveABackupAndReportNoLoss) {
  const Objects initial_objects = stored_objects_;
  const DeletionRequest named{.names = {newer_.name}, .random_bits = 1};
  const DeletionRequest counted{.kept_count = 1, .random_bits = 1};
  for (const auto& [first, second] : {std::pair(named, counted), std::pair(counted, named)}) {
    for (int request_index = 0;; ++request_index) {
      stored_objects_ = initial_objects;
      bool had_older = false;
      stall_at_request(request_index, [&, request = second] {
        had_older = stored_objects_.contains("backups/" + older_.name);
        EXPECT_TRUE(try_deletion(request));
      });
      const Result<DeletedBackups> deleted = delete_backups(stalled_location_, first);
      if (stalled_request_.empty()) break;
      if (!deleted) {
        EXPECT_THAT(deleted, FailsWith(ErrorCode::kUnavailable, "taken over")) << stalled_request_;
      }
      const std::vector<std::string> names = *list_backup_names(location_);
      for (const std::string& name : names) read_backup(name);
      // Once `counted` has passed its last check, `named` follows it, and deletes the only backup on request.
      const bool is_counted_first =
          first.kept_count && (stalled_request_ == "delete backups/" + older_.name || !had_older);
      if (!is_counted_first) {
        EXPECT_FALSE(names.empty()) << stalled_request_;
      }
    }
  }
}

TEST_F(BackupOverlapTest, BackupThatAnInterruptedDeletionHasNamedDoesNotCountAsKept) {
  location_.fail_from_change(1);
  ASSERT_FALSE(try_deletion({.names = {newer_.name}}));
  location_.before_request = {};
  ASSERT_TRUE(try_deletion({.kept_count = 1}));
  ASSERT_TRUE(try_deletion({.names = {newer_.name}}));
  EXPECT_THAT(*list_backup_names(location_), ElementsAre(older_.name));
}

}  // namespace
}  // namespace storylog
