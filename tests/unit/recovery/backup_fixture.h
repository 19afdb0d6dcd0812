// An archive and a backup location in memory, whose requests a test can intercept.
#pragma once

#include <gmock/gmock.h>

#include "../object_store/store_fixture.h"
#include "backup_content_fixture.h"
#include "recovery/backup/backup_creation.h"
#include "recovery/backup/backup_deletion.h"
#include "recovery/backup/backup_verification.h"
#include "recovery/backup/manifest_store.h"
#include "support/rewritten_objects.h"

namespace storylog {

using Objects = std::map<std::string, std::string>;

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
    EXPECT_THAT(created ? created->losses : std::vector<ArchiveLoss>(), testing::IsEmpty());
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
    const Result<BackupVerification> report = verify_backup(location_, *backup);
    EXPECT_TRUE(report && report->damaged_keys.empty() && report->archive.losses.empty()) << name;
    Objects objects;
    EXPECT_TRUE(visit_backup_parts(location_, backup->objects, [&](const BackupPart& part) {
      for (const BackupObject& object : part.objects)
        objects[object.key] = stored_objects_.at(object.make_stored_key());
      return Result<void>();
    }));
    return objects;
  }

  ArchivedStory load_story(const Backup& backup) {
    ManifestStore store(location_, backup.objects);
    return load_archive_content(store)->stories.at(1);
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

}  // namespace storylog
