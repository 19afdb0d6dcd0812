#include "recovery/backup/backup_restore.h"

#include <charconv>
#include <mutex>

#include "core/names.h"
#include "merger/files/archive_keys.h"
#include "merger/files/pack_key.h"
#include "recovery/backup/backup_verification.h"
#include "recovery/backup/manifest_store.h"
#include "recovery/backup/object_transfer.h"
#include "recovery/backup/unmarked_member.h"
#include "recovery/replaced_time.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

enum class DestinationState {
  kEmpty,         // No member has an object of an archive. Some may have the marker of a restore.
  kUnfinished,    // Every member has the marker of a restore, and one lacks the cluster's, so no cluster has used it
                  // since.
  kArchive,       // Every member has the cluster's marker.
  kRemains,       // Objects or markers of an archive remain, but a member lacks the cluster's marker.
  kOtherCluster,  // A member has the marker of another cluster, which has archived no event.
};

Result<std::vector<ObjectInfo>> omit_foreign_objects(Result<std::vector<ObjectInfo>> listing) {
  if (listing) std::erase_if(*listing, [](const ObjectInfo& object) { return !is_archive_key(object.key); });
  return listing;
}

Result<bool> has_archive_object(ObjectStore& store, const std::string& prefix) {
  constexpr size_t kPageSize = 1000;
  for (std::string start_after;;) {
    const Result<std::vector<ObjectInfo>> page = store.list_range(prefix, start_after, kPageSize);
    if (!page) return page.error();
    if (std::ranges::any_of(*page, is_archive_key, &ObjectInfo::key)) return true;
    if (page->size() < kPageSize) return false;
    start_after = page->back().key;
  }
}

Result<ArchiveVersion> read_version(const std::vector<ArchiveMember>& members) {
  ArchiveVersion version;
  for (const ArchiveMember& member : members) {
    Result<std::set<std::string>> keys = list_marker_keys(*member.store);
    if (!keys) return keys.error();
    const Result<std::vector<ObjectInfo>> metadata = omit_foreign_objects(list_prefix(*member.store, kMetadataPrefix));
    if (!metadata) return metadata.error();
    for (const ObjectInfo& object : *metadata) keys->insert(object.key);
    version.push_back(std::move(*keys));
  }
  return version;
}

constexpr std::string_view kLineageTag = "-latest-";  // In a marker's key, it precedes the two ids of a Lineage.

Result<LocationOwner> make_restore_owner(ObjectStore& location, const Backup& backup, const RestoreOptions& options,
                                         uint64_t id) {
  LocationOwner owner = LocationOwner::make_unfinished_restore(id);
  if (!options.is_latest) return owner;
  const Result<Lineage> lineage = read_lineage(location, backup.manifest);
  if (!lineage) return lineage.error();
  owner.name += fmt::format("{}{:016x}-{:016x}", kLineageTag, lineage->cluster, lineage->last_restore);
  return owner;
}

std::optional<Lineage> parse_marker_lineage(std::string_view key) {
  const size_t tag_offset = key.find(kLineageTag);
  if (tag_offset == std::string_view::npos) return std::nullopt;
  const char* const end = key.data() + key.size();
  Lineage lineage;
  const auto cluster = std::from_chars(key.data() + tag_offset + kLineageTag.size(), end, lineage.cluster.value, 16);
  if (cluster.ec != std::errc() || cluster.ptr == end) return std::nullopt;
  const auto restore = std::from_chars(cluster.ptr + 1, end, lineage.last_restore.value, 16);
  return restore.ec == std::errc() ? std::optional(lineage) : std::nullopt;
}

// A recovery resumes at the wall clocks, which are then no bound of the time that the cluster reached after the backup.
Result<void> check_wall_clocks(const BackupManifest& manifest, Timestamp wall_time) {
  constexpr Duration kMaxLead = 10s;  // A recovery without logs waits longer than this.
  const bool is_host_behind = wall_time < manifest.created_at;
  const Duration lead = manifest.metadata_time - std::min(wall_time, manifest.created_at);
  if (lead <= kMaxLead) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the backup's cluster time {} leads the clock of {} by at least {}, so the restored cluster could "
                    "store events in ranges that were read as complete; correct the clocks or, if they are right, give "
                    "--resume-after with the latest time that the lost cluster can have reached",
                    manifest.metadata_time, is_host_behind ? "this machine" : "the machine that made it", lead);
}

std::unique_ptr<ObjectStore> open_replaced_archive(std::vector<ArchiveMember> members, ClusterId cluster,
                                                   DestinationState state) {
  if (state == DestinationState::kRemains) {
    for (ArchiveMember& member : members) member.store = std::make_unique<UnmarkedMember>(std::move(member.store));
  }
  return create_partitioned_object_store(std::move(members), cluster);
}

class Restore {
 public:
  Restore(ObjectStore& location, const Backup& backup, std::vector<ArchiveMember> members,
          const RestoreOptions& options, LocationOwner restore_owner)
      : location_(location),
        backup_(backup),
        options_(options),
        members_(std::move(members)),
        restore_owner_(std::move(restore_owner)) {}

  Result<DestinationState> inspect_destination() {
    Result<ArchiveVersion> version = read_version(members_);
    if (!version) return version.error();
    initial_version_ = std::move(*version);
    if (options_.initial_version.value_or(initial_version_) != initial_version_) return make_change_error();
    size_t restore_marker_count = 0;
    size_t cluster_marker_count = 0;
    bool has_other_cluster = false;
    for (size_t index = 0; index < members_.size(); ++index) {
      const Result<std::set<std::string>> keys = list_marker_keys(*members_[index].store);
      if (!keys) return keys.error();
      const std::string cluster_key = make_marker_key(cluster_owner_, index);
      for (const std::string& key : *keys) {
        if (is_restore_marker(key) || get_final_key(key) == cluster_key) continue;
        // A new deployment has started a cluster of its own, which may be replaced while it has archived no event.
        const Result<bool> has_events = is_cluster_marker(key) ? has_any_segment() : true;
        if (!has_events) return has_events.error();
        if (!*has_events) {
          has_other_cluster = true;
          continue;
        }
        return make_error(ErrorCode::kInvalidArgument,
                          "archive location={} has marker={}, expected none or {}: it belongs to another cluster or "
                          "member list, or holds backups",
                          members_[index].location, key, cluster_key);
      }
      restore_marker_count += std::ranges::any_of(*keys, is_restore_marker) ? 1 : 0;
      cluster_marker_count += keys->count(cluster_key);
    }
    if (has_other_cluster) return DestinationState::kOtherCluster;
    if (cluster_marker_count == members_.size()) return DestinationState::kArchive;
    if (restore_marker_count == members_.size()) return DestinationState::kUnfinished;
    return cluster_marker_count > 0 ? DestinationState::kRemains : inspect_unmarked_destination();
  }

  Result<DestinationState> inspect_unmarked_destination() const {
    for (const ArchiveMember& member : members_) {
      const Result<std::vector<ObjectInfo>> objects = omit_foreign_objects(list_all_prefixes(*member.store));
      if (!objects) return objects.error();
      if (!objects->empty()) return DestinationState::kRemains;
    }
    const Result<bool> has_events = has_any_segment();
    if (!has_events) return has_events.error();
    return *has_events ? DestinationState::kRemains : DestinationState::kEmpty;
  }

  Result<bool> has_any_segment() const {
    for (const ArchiveMember& member : members_) {
      for (const char* prefix : {kPackPrefix, "summaries/", "segments/", "rewritten/"}) {
        if (Result<bool> has_object = has_archive_object(*member.store, prefix); !has_object || *has_object)
          return has_object;
      }
    }
    return false;
  }

  // Returns whether `archive` has no object that the backup lacks, and intact copies of all that it has.
  Result<bool> is_already_restored(ObjectStore& archive) {
    const Result<void> compared = visit_parts(archive, [&](const BackupPart& part) -> Result<void> {
      if (present_sizes_.size() != part.objects.size() || !part.lost_index_keys.empty())
        return Error{ErrorCode::kDataLoss, "the archive has other objects"};
      return visit_part_objects(part, [&](const BackupObject& object) {
        return has_expected_size(object) ? compare_object(archive, object)
                                         : make_error(ErrorCode::kDataLoss, "the archive lacks {}", object.key);
      });
    });
    if (!compared && !is_object_lost(compared.error())) return compared.error();
    return compared.has_value();
  }

  // Returns the stored objects that copy_objects would report as damaged, and changes nothing.
  Result<std::vector<std::string>> list_damaged_keys(ObjectStore& archive) {
    std::vector<std::string> keys;
    const auto check_object = [&](const BackupObject& object) -> Result<void> {
      const Result<std::optional<std::string>> content = read_stored_object(location_, object);
      if (content && *content && compute_hash128(**content) == object.hash) return {};
      if (has_intact_copy(archive, object)) return {};
      if (!content) return content.error();
      const std::scoped_lock lock(mutex_);
      keys.push_back(object.make_stored_key());
      return {};
    };
    const Result<void> checked = visit_parts(archive, [&](const BackupPart& part) {
      keys.insert(keys.end(), part.lost_index_keys.begin(), part.lost_index_keys.end());
      return visit_part_objects(part, check_object);
    });
    if (!checked) return checked.error();
    std::ranges::sort(keys);
    return keys;
  }

  // Returns the damaged keys that forbid the replacement of `archive`. If there are none, it records the archive's
  // time.
  Result<std::vector<std::string>> prepare_replacement(ObjectStore& archive, DestinationState state) {
    Result<std::vector<std::string>> keys =
        options_.allows_damage ? std::vector<std::string>() : list_damaged_keys(archive);
    if (!keys || !keys->empty()) return keys;
    const Result<bool> is_known =
        record_replaced_time(archive, backup_.manifest.cluster, backup_.manifest.metadata_time);
    if (!is_known) return is_known.error();
    // A member without a marker may have lost the mirror's newest objects too.
    is_reached_time_known_ = *is_known && state == DestinationState::kArchive;
    return keys;
  }

  // The archive may have regained what it had lost when the backup was made. Records the files that must therefore
  // stay, and returns the losses that forbid the replacement, because their files are unknown.
  Result<std::vector<ArchiveLoss>> find_missing_files(DestinationState state) {
    if (backup_.manifest.lost_object_count == 0 || state == DestinationState::kEmpty) return std::vector<ArchiveLoss>();
    Result<ArchiveVerification> report = verify_catalog(location_, backup_.objects);
    if (!report) return report.error();
    std::vector<ArchiveLoss> unknown_losses;
    for (ArchiveLoss& loss : report->losses) {
      if (loss.ranges.empty()) continue;
      const std::string key = loss.object_key.value_or("");
      const SegmentFileId file = parse_object_file(key);
      const std::optional<Extent> pack = parse_pack_key(key);
      if (file) missing_files_.insert(file);
      if (!file || (pack && pack->level > 0)) unknown_losses.push_back(std::move(loss));
    }
    const bool needs_consent = !options_.allows_damage && state != DestinationState::kUnfinished;
    const Result<bool> is_at_risk = needs_consent && !unknown_losses.empty() ? has_any_segment() : false;
    if (!is_at_risk) return is_at_risk.error();
    return *is_at_risk ? unknown_losses : std::vector<ArchiveLoss>();
  }

  Result<void> record_resume_time(ObjectStore& archive) const {
    if (options_.resume_after.value_or(Timestamp()) <= backup_.manifest.metadata_time) return {};
    return record_reached_time(archive, backup_.manifest.cluster, options_.resume_after.value());
  }

  Result<void> mark_unfinished(DestinationState state, Timestamp wall_time) {
    // An unfinished restore has passed the check, and may have deleted the mirror that had the time.
    const bool needs_check =
        state != DestinationState::kUnfinished && !is_reached_time_known_ && !options_.resume_after;
    const Result<void> checked = needs_check ? check_wall_clocks(backup_.manifest, wall_time) : Result<void>();
    if (!checked) return checked;
    // All new markers precede the deletion of an old one, so that inspect_destination can tell each state. They also
    // precede the comparison, so a restore that finishes after it has deleted them, and this one can change no object.
    if (auto stored = put_markers(restore_owner_); !stored) return stored;
    Result<ArchiveVersion> version = read_version(members_);
    if (!version) return version.error();
    for (size_t index = 0; index < members_.size(); ++index)
      (*version)[index].erase(make_marker_key(restore_owner_, index));
    if (*version == initial_version_) return delete_initial_markers(restore_owner_);
    const Result<void> deleted = delete_restore_markers();
    return deleted ? make_change_error() : deleted;
  }

  Result<void> finish_without_copies(ObjectStore& archive) {
    const Result<void> recorded = record_resume_time(archive);
    return recorded ? delete_initial_markers(cluster_owner_) : recorded;
  }

  // `archive` requires this restore's markers. Without them, the objects may be those of a later, unfinished restore.
  Result<void> mark_finished(ObjectStore& archive) {
    if (const auto checked = archive.list_objects(kLocationMarkerPrefix); !checked) return checked.error();
    const Result<void> stored = put_markers(cluster_owner_);
    return stored ? delete_restore_markers() : stored;
  }

  // `archive` requires the markers of an unfinished restore.
  Result<RestoredBackup> copy_objects(ObjectStore& archive, bool was_empty) {
    if (auto recorded = record_resume_time(archive); !recorded) return recorded.error();
    const Result<void> copied = visit_parts(archive, [&](const BackupPart& part) {
      std::ranges::copy(part.lost_index_keys, std::back_inserter(result_.damaged_keys));
      return visit_part_objects(part, [&](const BackupObject& object) { return copy_object(archive, object); });
    });
    if (!copied) return copied.error();
    std::ranges::sort(result_.damaged_keys);
    result_.is_finished = result_.damaged_keys.empty() || options_.allows_damage;
    if (!result_.is_finished) return result_;
    const auto delete_objects = [&](const Result<std::vector<ObjectInfo>>& objects) {
      const auto delete_object = [&](const ObjectInfo& object) { return archive.delete_object(object.key); };
      return objects ? visit_concurrently(*objects, delete_object, UINT64_MAX) : objects.error();
    };
    const auto delete_other_objects = [&](const BackupPart& part) -> Result<void> {
      for (const std::string& key : part.lost_index_keys) {
        if (!std::ranges::binary_search(result_.damaged_keys, key))
          return make_error(ErrorCode::kUnavailable, "the stored object {} was deleted during the restore", key);
      }
      Result<std::vector<ObjectInfo>> listing = omit_foreign_objects(part.list_objects(archive));
      const auto is_needed = [&](const ObjectInfo& object) {
        return part.find_object(object.key) != nullptr || missing_files_.contains(parse_object_file(object.key));
      };
      if (listing) std::erase_if(*listing, is_needed);
      return delete_objects(listing);
    };
    Result<void> deleted =
        was_empty ? Result<void>() : visit_backup_parts(location_, backup_.objects, delete_other_objects);
    // A backup has no id files, and those of the replaced history have ids that the restored one lacks.
    if (deleted) deleted = delete_objects(omit_foreign_objects(archive.list_tree("ids/")));
    if (!deleted) return deleted.error();
    return result_;
  }

 private:
  std::string make_marker_key(const LocationOwner& owner, size_t index) const {
    return owner.make_marker_key(index, members_.size());
  }

  // Sets `present_sizes_` for each part.
  Result<void> visit_parts(ObjectStore& archive, const std::function<Result<void>(const BackupPart&)>& visit) {
    return visit_backup_parts(location_, backup_.objects, [&](BackupPart part) -> Result<void> {
      // Release 0.5.0 has copied other tools' objects too.
      std::erase_if(part.objects, [](const BackupObject& object) { return !is_archive_key(object.key); });
      const Result<std::vector<ObjectInfo>> listing = omit_foreign_objects(part.list_objects(archive));
      if (!listing) return listing.error();
      present_sizes_.clear();
      for (const ObjectInfo& object : *listing) present_sizes_[object.key] = object.size_bytes;
      return visit(part);
    });
  }

  Error make_change_error() const {
    return make_error(ErrorCode::kUnavailable,
                      "archive location={} has changed since this command began, and was not replaced: a node, a "
                      "recovery or another restore has written to it",
                      members_.front().location);
  }

  Result<void> put_markers(const LocationOwner& owner) {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (auto stored = put_marker(*members_[index].store, make_marker_key(owner, index)); !stored) return stored;
    }
    return {};
  }

  Result<void> delete_restore_markers() {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (auto deleted = members_[index].store->delete_object(make_marker_key(restore_owner_, index)); !deleted)
        return deleted;
    }
    return {};
  }

  // Stops an earlier restore that is still running, but never a later one.
  Result<void> delete_initial_markers(const LocationOwner& kept_owner) {
    for (size_t index = 0; index < members_.size(); ++index) {
      ObjectStore& store = *members_[index].store;
      for (const std::string& key : initial_version_[index]) {
        if (!key.starts_with(kLocationMarkerPrefix) || key == make_marker_key(kept_owner, index)) continue;
        if (auto deleted = store.delete_object(key); !deleted) return deleted;
      }
      const Result<std::set<std::string>> keys = list_marker_keys(store);
      if (!keys) return keys.error();
      if (keys->contains(make_marker_key(kept_owner, index))) continue;
      // If no marker is left, a later restore had finished, and the deletion has hit the marker that it wrote.
      const bool needs_repair = keys->empty() && store.check_mounted();
      const Result<void> repaired =
          needs_repair ? put_marker(store, make_marker_key(cluster_owner_, index)) : Result<void>();
      return repaired ? make_change_error() : repaired;
    }
    return {};
  }

  bool has_expected_size(const BackupObject& object) const {
    const auto size_bytes = present_sizes_.find(object.key);
    return size_bytes != present_sizes_.end() && size_bytes->second == object.size_bytes;
  }

  // Returns kDataLoss if the archive's object differs from the backup's.
  static Result<void> compare_object(ObjectStore& archive, const BackupObject& object) {
    const Result<std::string> content = archive.read_object(object.key, 0, object.size_bytes);
    if (!content) return content.error();
    if (compute_hash128(*content) == object.hash) return {};
    return make_error(ErrorCode::kDataLoss, "archive object {} differs from the backup's", object.key);
  }

  // An object that the archive cannot read is replaced too.
  bool has_intact_copy(ObjectStore& archive, const BackupObject& object) const {
    const auto size_bytes = present_sizes_.find(object.key);
    if (size_bytes == present_sizes_.end()) return false;
    if (!object.is_damaged) return has_expected_size(object) && compare_object(archive, object);
    // The archive may have been repaired since the backup.
    const Result<std::string> content = archive.read_object(object.key, 0, size_bytes->second);
    return content && has_valid_checksums(object.key, *content);
  }

  // Thread-safe.
  Result<void> copy_object(ObjectStore& archive, const BackupObject& object) {
    if (has_intact_copy(archive, object)) return {};
    const Result<std::optional<std::string>> content = read_stored_object(location_, object);
    if (!content) return content.error();
    const bool is_intact = *content && compute_hash128(**content) == object.hash;
    // Readers detect the damaged blocks by their checksums, and can use the others.
    const bool is_copied = is_intact || (*content && options_.allows_damage);
    if (auto stored = is_copied ? archive.put_object(object.key, **content) : Result<void>(); !stored) return stored;
    const std::scoped_lock lock(mutex_);
    if (!is_intact) result_.damaged_keys.push_back(object.make_stored_key());
    if (!is_copied) return {};
    ++result_.copied_object_count;
    result_.copied_bytes += object.size_bytes;
    return {};
  }

  ObjectStore& location_;
  const Backup& backup_;
  const RestoreOptions& options_;
  const std::vector<ArchiveMember> members_;
  const LocationOwner restore_owner_;
  const LocationOwner cluster_owner_ = LocationOwner::make_archive(backup_.manifest.cluster);
  ArchiveVersion initial_version_;
  std::map<std::string, uint64_t> present_sizes_;  // Of the destination's objects in the current part, by key.
  std::set<SegmentFileId> missing_files_;          // See find_missing_files.
  bool is_reached_time_known_ = false;
  std::mutex mutex_;
  RestoredBackup result_;
};

}  // namespace

Result<RestoredBackup> restore_backup(ObjectStore& location, const Backup& backup, const ArchiveOptions& destination,
                                      Runtime& runtime, const RestoreOptions& options) {
  Result<std::vector<ArchiveMember>> members = create_members(destination, runtime);
  if (!members) return members.error();
  if (members->empty())
    return Error{ErrorCode::kInvalidArgument, "set archive.directory or archive.s3.*, with --config or --set"};
  const std::string first_location = members->front().location;
  const Result<LocationOwner> restore_owner = make_restore_owner(location, backup, options, runtime.generate_random());
  if (!restore_owner) return restore_owner.error();
  Restore restore(location, backup, std::move(*members), options, *restore_owner);
  const Result<DestinationState> state = restore.inspect_destination();
  if (!state) return state.error();
  const bool has_data = *state != DestinationState::kEmpty && *state != DestinationState::kUnfinished;
  members = create_members(destination, runtime);
  if (!members) return members.error();

  if (has_data && !options.replaces_archive) {
    const auto archive = create_partitioned_object_store(std::move(*members), backup.manifest.cluster);
    const Result<bool> is_restored =
        *state == DestinationState::kArchive ? restore.is_already_restored(*archive) : false;
    if (!is_restored) return is_restored.error();
    if (!*is_restored) {
      return make_error(ErrorCode::kInvalidArgument,
                        "archive location={} is not empty, and was left unchanged; restore into an empty one, or stop "
                        "every node and give --replace to delete all that the backup lacks",
                        first_location);
    }
    if (auto marked = restore.finish_without_copies(*archive); !marked) return marked.error();
    return RestoredBackup{.is_finished = true};
  }

  Result<std::vector<ArchiveLoss>> losses = restore.find_missing_files(*state);
  if (!losses) return losses.error();
  if (!losses->empty()) return RestoredBackup{.replaced_losses = std::move(*losses), .is_unchanged = true};

  if (*state == DestinationState::kArchive || *state == DestinationState::kRemains) {
    const auto archive = open_replaced_archive(std::move(*members), backup.manifest.cluster, *state);
    Result<std::vector<std::string>> damaged_keys = restore.prepare_replacement(*archive, *state);
    if (!damaged_keys) return damaged_keys.error();
    if (!damaged_keys->empty()) return RestoredBackup{.damaged_keys = std::move(*damaged_keys), .is_unchanged = true};
    members = create_members(destination, runtime);
    if (!members) return members.error();
  }

  if (auto marked = restore.mark_unfinished(*state, runtime.get_wall_time()); !marked) return marked.error();
  const auto archive = create_partitioned_object_store(std::move(*members), *restore_owner);
  Result<RestoredBackup> result = restore.copy_objects(*archive, *state == DestinationState::kEmpty);
  if (auto marked = result && result->is_finished ? restore.mark_finished(*archive) : Result<void>(); !marked)
    return marked.error();
  return result;
}

Result<ArchiveVersion> read_archive_version(const ArchiveOptions& archive, Runtime& runtime) {
  const Result<std::vector<ArchiveMember>> members = create_members(archive, runtime);
  return members ? read_version(*members) : members.error();
}

std::optional<Lineage> find_restored_lineage(const ArchiveOptions& destination, Runtime& runtime) {
  const Result<std::vector<ArchiveMember>> members = create_members(destination, runtime);
  if (!members) return std::nullopt;
  std::set<std::optional<Lineage>> lineages;
  for (const ArchiveMember& member : *members) {
    const Result<std::set<std::string>> keys = list_marker_keys(*member.store);
    if (!keys) return std::nullopt;
    for (const std::string& key : *keys) {
      if (is_restore_marker(key) && get_final_key(key) == key) lineages.insert(parse_marker_lineage(key));
    }
  }
  return lineages.size() == 1 ? *lineages.begin() : std::nullopt;
}

Result<std::vector<std::string>> list_backup_stories(ObjectStore& location, const Backup& backup) {
  ManifestStore store(location, backup.objects);
  const Result<ArchiveContent> content = load_archive_content(store);
  if (!content && content.error().code == ErrorCode::kNotFound)
    return make_error(ErrorCode::kDataLoss, "backup {} has no intact snapshot of the metadata", backup.name);
  if (!content) return content.error();
  std::vector<std::string> paths;
  for (const ArchivedStory& story : content->stories) {
    const StoryRecord& record = story.record;
    if (record.state == StoryState::kActive && !is_registry_path(record.story.path)) paths.push_back(record.story.path);
  }
  return paths;
}

}  // namespace storylog
