#include "recovery/backup/backup_creation.h"

#include "core/logging.h"
#include "merger/files/archive_keys.h"
#include "metadata/keys.h"
#include "recovery/archived_metadata.h"
#include "recovery/backup/backup_verification.h"
#include "recovery/backup/manifest_store.h"
#include "recovery/backup/pack_backup.h"
#include "recovery/metadata_image.h"
#include "recovery/metadata_rebuild.h"
#include "recovery/pack_search.h"
#include "recovery/read_cache_store.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

constexpr int kMaxPassCount = 8;
constexpr int kMaxFailedPassCount = 3;
constexpr int kMaxTailListingCount = 10;

struct CreationState : CreatedBackup {
  bool has_finished_pass = false;  // One has copied all objects that it listed.
  bool has_failed_pass = false;
  CopyTally tally;

  CreatedBackup take_result() {
    copied_object_count = tally.permanent_object_count;
    copied_bytes = tally.permanent_bytes;
    for (const std::string& key : tally.other_keys) {
      const auto object = backup.objects.find(key);
      copied_object_count += object != backup.objects.end() ? 1 : 0;
      copied_bytes += object != backup.objects.end() ? object->second.size_bytes : 0;
    }
    return std::move(static_cast<CreatedBackup&>(*this));
  }
};

bool is_metadata_key(std::string_view key) {
  return key.starts_with(kMetadataPrefix.name) || key.starts_with(kEmptyTailPrefix.name);
}

std::set<std::string> describe_losses(const std::vector<ArchiveLoss>& losses) {
  std::set<std::string> descriptions;
  for (const ArchiveLoss& loss : losses) {
    if (loss.object_key) descriptions.insert(*loss.object_key + loss.cause);
    for (const ArchiveLoss::Range& range : loss.ranges)
      descriptions.insert(fmt::format("{} {}", range.story_path, range.start));
  }
  return descriptions;
}

std::set<SegmentFileId> list_lost_files(const std::vector<ArchiveLoss>& losses) {
  std::set<SegmentFileId> files;
  for (const ArchiveLoss& loss : losses) files.insert(parse_object_file(loss.object_key.value_or("")));
  files.erase(SegmentFileId());
  return files;
}

std::set<StoryId> list_story_ids(const MetadataValues& values) {
  std::set<StoryId> ids;
  for (auto entry = values.lower_bound(std::string(kStoryPathPrefix));
       entry != values.end() && entry->first.starts_with(kStoryPathPrefix); ++entry)
    ids.insert(parse_story_id_suffix(entry->first));
  return ids;
}

// An accepted loss frees ids. The copied packs may then have one twice: in a given-up pack, and in a later one.
Result<void> check_abandonments(const MetadataValues& copied, const MetadataValues& current) {
  for (const StoryId story : list_story_ids(current)) {
    const Result<CatalogVersion> later = read_catalog_version(current, story);
    if (!later) return later.error();
    if (later->record->abandonment_count == 0) continue;
    const Result<CatalogVersion> earlier = read_catalog_version(copied, story);
    if (!earlier) return earlier.error();
    if (earlier->record->abandonment_count != later->record->abandonment_count)
      return make_error(ErrorCode::kUnavailable, "a loss of story {} was accepted during the backup", story);
  }
  return {};
}

// One attempt to make a backup. `result` has the losses of the previous pass, and the copy counts of all.
class BackupPass {
 public:
  BackupPass(ObjectStore& archive, ObjectStore& location, const BackupRequest& request, int pass_index,
             CreationState& result)
      : archive_(archive, std::string(kMetadataPrefix.name)),
        location_(location, fmt::format("{}{}", kStoredObjectPrefix, kMetadataPrefix.name)),
        request_(request),
        result_(result),
        is_metadata_suspect_(result.has_failed_pass || std::ranges::any_of(result.losses,
                                                                           [](const ArchiveLoss& loss) {
                                                                             return !loss.object_key ||
                                                                                    is_metadata_key(*loss.object_key);
                                                                           })),
        suspect_files_(list_lost_files(result.losses)),
        lock_(location, BackupLock::Kind::kCreation, request.random_bits + pass_index, request.lock_lease) {
    result_.backup = {.manifest = {.cluster = request.cluster}};
  }

  Result<void> copy_archive() {
    if (auto locked = lock_.acquire(); !locked) return locked;
    if (auto listed = list_stored_objects(); !listed) return listed;
    result_.backup.manifest.created_at = request_.get_wall_time();
    // The metadata and the tails come first, so every object that they refer to is in the listings, or has been
    // deleted.
    if (auto copied = copy_metadata(); !copied) return copied;
    if (auto copied = copy_empty_tails(); !copied) return copied;
    std::vector<ObjectInfo> objects;
    for (const ArchivePrefix& prefix : kContentPrefixes) {
      Result<std::vector<ObjectInfo>> listing = list_prefix(archive_, prefix);
      if (!listing) return listing.error();
      std::ranges::move(*listing, std::back_inserter(objects));
    }
    if (auto copied = copy_objects(objects); !copied) return copied;
    // Shared objects become packs, and never the reverse.
    Result<MirrorObject> mirror = load_copied_mirror();
    if (!mirror) return mirror.error();
    result_.backup.manifest.last_restore = decode_cluster_record(*mirror).last_restore;
    if (auto copied = copy_packs(mirror->values); !copied) return copied;
    result_.has_finished_pass = true;
    if (auto checked = check_history(std::move(*mirror)); !checked) return checked;
    Result<ArchiveVerification> report = check_completeness();
    const Result<bool> has_added = report ? add_earlier_copies(report->losses) : report.error();
    if (!has_added) return has_added.error();
    if (*has_added) report = check_completeness();
    if (!report) return report.error();
    result_.losses = std::move(report->losses);
    result_.backup.manifest.verified_through = report->verified_through;
    return {};
  }

  Result<void> commit_backup() {
    Backup& backup = result_.backup;
    const Result<std::vector<std::string>> names = list_backup_names(location_);
    if (!names) return names.error();
    backup.manifest.lost_object_count = result_.losses.size();
    backup.name = make_backup_name(*names, backup.manifest.created_at, request_.random_bits);
    Result<void> status = archive_.check_mounted();
    if (status) status = write_backup_indexes(location_, backup);
    if (status) status = lock_.check_held();
    if (!status) return status;
    status = write_backup_manifest(location_, backup);
    if (status) status = location_.check_mounted();
    if (status) status = lock_.confirm_held();
    if (!status) std::ignore = delete_backup_manifest(location_, backup.name);
    return status;
  }

 private:
  // The listing, unlike the manifests, also has the copies of an interrupted call, and lacks those that were lost.
  // It follows the intents, because an intent is removed after its objects.
  Result<void> list_stored_objects() {
    Result<std::set<std::string>> keys = read_deletion_intents(location_);
    if (!keys) return keys.error();
    copier_.emplace(archive_, location_, lock_, result_.tally, std::move(*keys));
    const Result<std::vector<ObjectInfo>> listing = list_all_prefixes(location_, kStoredObjectPrefix);
    if (!listing) return listing.error();
    for (const ObjectInfo& stored : *listing) {
      if (const auto object = copier_->parse_reusable_key(stored)) stored_objects_.emplace(object->key, *object);
    }
    return {};
  }

  // A listing is no snapshot, but the second one has every key up to the last one of the first, and thus no gap.
  Result<void> copy_metadata() {
    const Result<std::vector<ObjectInfo>> first = list_prefix(archive_, kMetadataPrefix);
    Result<std::vector<ObjectInfo>> second = first ? list_prefix(archive_, kMetadataPrefix) : first.error();
    if (!second) return second.error();
    std::string last_key;
    for (const ObjectInfo& object : *first) {
      if (is_mirror_key(object.key)) last_key = object.key;
    }
    std::erase_if(*second,
                  [&](const ObjectInfo& object) { return !is_mirror_key(object.key) || object.key > last_key; });
    return copy_objects(*second);
  }

  static bool is_mirror_key(std::string_view key) {
    return matches_key_pattern(key, "metadata/########-################-################-################");
  }

  // Mergers replace these objects, and one listing can miss both the old and the new one. An outdated tail is still
  // true.
  Result<void> copy_empty_tails() {
    for (int listing_index = 0; listing_index < kMaxTailListingCount; ++listing_index) {
      const Result<std::vector<ObjectInfo>> listing = list_prefix(archive_, kEmptyTailPrefix);
      if (!listing) return listing.error();
      const size_t earlier_count = vanished_count_;
      if (auto copied = copy_objects(*listing); !copied) return copied;
      if (listing_index > 0 && vanished_count_ == earlier_count) break;
    }
    return {};
  }

  Result<void> copy_objects(const std::vector<ObjectInfo>& listed_objects) {
    std::vector<ObjectInfo> new_objects;
    for (const ObjectInfo& listed : listed_objects) {
      if (!is_archive_key(listed.key) || listed.key.ends_with(kTemporaryKeySuffix) ||
          result_.backup.objects.contains(listed.key))
        continue;
      const BackupObject* stored = needs_new_copy(listed.key) ? nullptr : find_stored_object(listed);
      stored != nullptr ? add_object(*stored) : new_objects.push_back(listed);
    }
    return visit_concurrently(new_objects, std::bind_front(&BackupPass::copy_object, this));
  }

  Result<MirrorObject> load_copied_mirror() {
    ManifestStore store(location_, result_.backup.objects);
    Result<std::optional<MirrorObject>> copied = load_mirror(store);
    if (!copied) return copied.error();
    if (*copied) return std::move(**copied);
    return Error{ErrorCode::kNotFound,
                 "the archive has no metadata snapshot; a merger writes one within seconds of its start"};
  }

  // Takes the cluster's last committed backup, since its age and lineage decide only how many requests the pass saves.
  // Without a readable one, the pass finds the stored packs by listing them.
  Result<BackupObjects> load_previous_objects() {
    Result<std::vector<std::string>> names =
        request_.copies_all ? std::vector<std::string>() : list_backup_names(location_);
    if (!names) return names.error();
    for (; !names->empty(); names->pop_back()) {
      const Result<BackupManifest> manifest = read_backup_manifest(location_, names->back());
      if (manifest && manifest->cluster != request_.cluster) continue;
      Result<BackupObjects> objects = manifest ? read_backup_objects(location_, *manifest) : manifest.error();
      if (objects || objects.error().code == ErrorCode::kUnavailable) return objects;
      break;
    }
    return BackupObjects();
  }

  Result<void> copy_packs(const MetadataValues& values) {
    const Result<std::vector<StoryId>> listed_stories = list_pack_stories(archive_);
    if (!listed_stories) return listed_stories.error();
    const Result<BackupObjects> previous_objects = load_previous_objects();
    if (!previous_objects) return previous_objects.error();
    // The location may have packs of a story whose directory the archive has lost.
    std::set<StoryId> ids = list_story_ids(values);
    ids.insert(listed_stories->begin(), listed_stories->end());
    const std::vector stories(ids.begin(), ids.end());
    const PackBackupContext context{archive_, location_, *copier_, *previous_objects, [this](SegmentFileId file) {
                                      return (request_.copies_all && !result_.has_finished_pass) ||
                                             suspect_files_.contains(file);
                                    }};
    return call_in_parallel(stories.size(), kTransferThreadCount, [&](size_t index) -> Result<void> {
      const Result<CatalogVersion> catalog = read_catalog_version(values, stories[index]);
      if (!catalog) return catalog.error();
      const bool has_packs = std::ranges::binary_search(*listed_stories, stories[index]) ||
                             std::ranges::any_of(catalog->record->extents, &Extent::is_pack);
      Result<BackupObjects> objects =
          has_packs ? copy_story_packs(context, stories[index], *catalog->record) : BackupObjects();
      if (!objects) return objects.error();
      const std::scoped_lock lock(mutex_);
      result_.backup.objects.merge(*objects);
      return {};
    });
  }

  // A damaged stored copy may be the reason why the previous pass has failed.
  bool needs_new_copy(const std::string& key) const {
    if (request_.copies_all && !result_.has_finished_pass) return true;
    return is_metadata_key(key) ? is_metadata_suspect_ : suspect_files_.contains(parse_object_file(key));
  }

  // An archive stores other bytes under a key only when it derives a summary or a manifest again, from fewer entries.
  const BackupObject* find_stored_object(const ObjectInfo& listed) const {
    for (auto [stored, end] = stored_objects_.equal_range(listed.key); stored != end; ++stored) {
      if (stored->second.size_bytes == listed.size_bytes) return &stored->second;
    }
    return nullptr;
  }

  // Thread-safe.
  Result<void> copy_object(const ObjectInfo& listed) {
    const Result<std::optional<BackupObject>> object = copier_->copy_object(listed);
    if (!object) return object.error();
    const std::scoped_lock lock(mutex_);
    if (*object) add_object(**object);
    if (!*object) ++vanished_count_;  // check_completeness decides whether the backup needs it.
    return {};
  }

  void add_object(const BackupObject& object) { result_.backup.objects.insert_or_assign(object.key, object); }

  // If the archive was restored or rolled back during the pass, the later listings are of another history.
  Result<void> check_history(MirrorObject copied) {
    BackupManifest& manifest = result_.backup.manifest;
    manifest.has_unverified_history = has_unverified_history(copied);
    MetadataImage image(std::move(copied.values));
    manifest.metadata_time = image.get_known_through();
    const Result<std::optional<MirrorObject>> current = load_mirror(archive_);
    if (!current) return current.error();
    if (*current && (*current)->recovery == copied.recovery && (*current)->position >= copied.position)
      return check_abandonments(image.get_values(), (*current)->values);
    return Error{ErrorCode::kUnavailable, "the archive was recovered, restored or rolled back during the backup"};
  }

  Result<ArchiveVerification> check_completeness() { return verify_catalog(location_, result_.backup.objects); }

  // A file that has expired during the pass, or that the archive has lost, may be in the location already. Its id is
  // random, so that is the same file in any history. Returns whether it added an object.
  Result<bool> add_earlier_copies(const std::vector<ArchiveLoss>& losses) {
    const std::set<SegmentFileId> files = list_lost_files(losses);
    bool has_added = false;
    for (const auto& [key, stored] : stored_objects_) {
      const auto current = result_.backup.objects.find(key);
      if (current != result_.backup.objects.end() && !current->second.is_damaged) continue;
      if (!files.contains(parse_object_file(key))) continue;
      const Result<bool> is_intact = copier_->check_stored_copy(stored);
      if (!is_intact) return is_intact;
      if (!*is_intact) continue;
      add_object(stored);
      has_added = true;
    }
    return has_added;
  }

  ReadCacheStore archive_;
  ReadCacheStore location_;
  const BackupRequest& request_;
  CreationState& result_;
  const bool is_metadata_suspect_;
  const std::set<SegmentFileId> suspect_files_;
  BackupLock lock_;
  std::multimap<std::string, BackupObject> stored_objects_;  // By their keys in the archive.
  std::optional<ObjectCopier> copier_;
  size_t vanished_count_ = 0;
  std::mutex mutex_;  // Guards `result_` and `vanished_count_` during copies.
};

}  // namespace

Result<CreatedBackup> create_backup(ObjectStore& archive, ObjectStore& location, const BackupRequest& request) {
  if (auto initialized = location.initialize_store(); !initialized) return initialized.error();
  CreationState result;
  std::set<std::string> previous_losses;
  for (int pass_index = 0, failure_count = 0; pass_index < kMaxPassCount; ++pass_index) {
    if (pass_index > 0) std::this_thread::sleep_for(request.pass_interval);
    BackupPass pass(archive, location, request, pass_index, result);
    Result<void> status = pass.copy_archive();
    if (status) {
      // The cluster deletes an object only after its metadata or another object makes up for it, so a loss that the
      // next pass has too is the archive's own.
      std::set<std::string> losses = describe_losses(result.losses);
      if (!std::ranges::includes(previous_losses, losses)) {
        STORYLOG_LOG(kInfo, "repeating the pass over the archive: object_count={} are missing or damaged",
                     result.losses.size());
        previous_losses = std::move(losses);
        continue;
      }
      status = pass.commit_backup();
    }
    if (status) return result.take_result();
    result.has_failed_pass = true;
    if (++failure_count == kMaxFailedPassCount) return status.error();
    STORYLOG_LOG(kWarning, "repeating the pass over the archive: {}", status.error().message);
  }
  return make_error(ErrorCode::kUnavailable,
                    "the cluster deleted objects that the backup needed during each of {} passes; repeat the command, "
                    "which copies only new objects",
                    kMaxPassCount);
}

}  // namespace storylog
