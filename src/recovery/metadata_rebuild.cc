#include "recovery/metadata_rebuild.h"

#include <algorithm>

#include "clock/saved_time.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_rebuild.h"
#include "metadata/keys.h"
#include "metadata/placement.h"
#include "metadata/unknown_time.h"
#include "recovery/archived_metadata.h"
#include "recovery/pack_search.h"
#include "recovery/replaced_time.h"
#include "recovery/reused_ids.h"
#include "replication/failover/epoch_file.h"
#include "replication/failover/membership.h"
#include "schema/coordinator_messages.h"
#include "schema/token_messages.h"

namespace storylog {
namespace {

// Claims are not recorded outside etcd, but no generation makes this many for one partition.
constexpr uint64_t kEpochsPerGeneration = 1'000'000'000;
// Exceeds the age of the saved cluster time in the archive's mirror, with a wide margin.
constexpr Duration kMaxSavedTimeLag = 2min;
// Of a mirror that does not state its delay.
constexpr Duration kMaxDeferredDelay = 30s;
constexpr Duration kMirrorWriteMargin = 1s;

bool has_reported(const RecoveryInput& input, std::string_view node_name) {
  const std::string prefix = fmt::format("{}{}/", kReportPrefix, node_name);
  const auto report = input.reports.lower_bound(prefix);
  return report != input.reports.end() && report->first.starts_with(prefix);
}

// A restore knows only the backup's recoveries, so the cluster that it replaced may have had a higher position. It had
// an earlier time, though.
bool is_newer_mirror(const MirrorObject& offered, const MirrorObject& current) {
  const ClusterRecord first = decode_cluster_record(offered);
  const ClusterRecord second = decode_cluster_record(current);
  const auto descends_from = [](const ClusterRecord& later, const ClusterRecord& earlier) {
    return earlier.recoveries.empty() || std::ranges::count(later.recoveries, earlier.recoveries.back()) > 0;
  };
  if (first.last_restore == second.last_restore || descends_from(first, second) || descends_from(second, first))
    return offered.position > current.position;
  return get_mirrored_time(offered) > get_mirrored_time(current);
}

class MetadataRebuild {
 public:
  explicit MetadataRebuild(RecoveryInput input)
      : input_(std::move(input)),
        is_history_unverified_(has_unverified_history(*input_.mirror)),
        image_(std::move(input_.mirror->values)) {}

  Result<RecoveryOutput> rebuild_keys(ObjectStore* archive) {
    ClusterRecord cluster = make_cluster_record();
    cluster.outdated_disks = clear_outdated_reports();
    image_.expand_packed_manifests(input_.files);
    image_.remove_abandoned_ranges(input_.files);  // Must precede add_unknown_range.
    record_restored_ranges();
    const bool may_be_outdated = !has_every_coordinator_mirror() && may_lack_both_copies();
    if (auto checked = image_.check_partial_tables(input_.files, may_be_outdated); !checked) return checked.error();
    const LogState logs = may_be_outdated ? LogState::kMaybeTrimmed : LogState::kUntrimmed;
    if (may_be_outdated) {
      add_unknown_range();
      discard_unfinished_creations();
      if (input_.mirror->is_truncated || !input_.lost_nodes.keeps_tokens) revoke_tokens();
      if (archive != nullptr) deletions_ = read_archived_deletions(*archive, input_.files, image_.get_known_through());
      if (!deletions_) return deletions_.error();
    }
    remove_lost_nodes();
    if (surviving_nodes_.empty()) cluster.last_restore = cluster.get_last_recovery();
    if (surviving_nodes_.empty() && is_history_unverified_) image_.remove_unvouched_segments(input_.files);
    rebuild_partitions(Epoch{cluster.recoveries.size() * kEpochsPerGeneration});
    if (!lost_partitions_.empty() && !input_.empty_tail_status) return input_.empty_tail_status.error();
    for (auto& [key, report] : input_.reports) add_reported_files(report);
    add_newer_stories();
    apply_deletions();
    if (auto rebuilt = rebuild_stories(logs, may_be_outdated ? archive : nullptr); !rebuilt) return rebuilt.error();
    if (may_be_outdated) {
      stop_retentions();  // May remove the retentions, which apply_proven_expiries needs.
      adjustments_.kept_token_count = count_valid_tokens();
      cluster.adjustments = adjustments_;
    }
    if (auto advanced = advance_saved_time(archive); !advanced) return advanced.error();
    adopt_reported_time();
    if (may_be_outdated) pass_future_timestamps();
    // Mirrors lack the copy, and no coordinator has applied a value that they lack.
    if (const auto running_time = image_.find_record<RunningTime>(kRunningTimeKey))
      image_.put_record(kAppliedRunningTimeKey, *running_time);
    if (!image_.get_status()) return image_.get_status().error();
    image_.get_values().erase(kClusterKey);
    return RecoveryOutput{cluster, std::move(image_.get_values()), std::move(unconfirmed_files_), start_delay_};
  }

 private:
  ClusterRecord make_cluster_record() {
    const ClusterRecord previous = image_.find_record<ClusterRecord>(kClusterKey).value_or(ClusterRecord{});
    std::set<RecoveryId> earlier(previous.recoveries.begin(), previous.recoveries.end());
    for (const auto& [key, report] : input_.reports) earlier.insert(report.recoveries.begin(), report.recoveries.end());
    earlier.erase(*input_.cluster.pending_recovery);
    ClusterRecord cluster{
        .id = input_.cluster.id, .recoveries = {earlier.begin(), earlier.end()}, .last_restore = previous.last_restore};
    cluster.version = previous.version;
    cluster.recoveries.push_back(*input_.cluster.pending_recovery);
    return cluster;
  }

  // A directory that has missed a recovery counts as empty, because the cluster may have reused its log indexes since.
  // Returns the disks of all such directories, including those that earlier recoveries have found.
  std::vector<DiskId> clear_outdated_reports() {
    const ClusterRecord previous = image_.find_record<ClusterRecord>(kClusterKey).value_or(ClusterRecord{});
    const RecoveryId recovery = previous.get_last_recovery();
    std::set<DiskId> disks(previous.outdated_disks.begin(), previous.outdated_disks.end());
    for (auto& [key, report] : std::exchange(input_.reports, {})) {
      const bool has_data =
          report.cluster_time != Timestamp() || report.mirror || !report.epochs.empty() || !report.files.empty();
      if (has_data && recovery && std::ranges::count(report.recoveries, recovery) == 0) disks.insert(report.disk);
      if (!disks.contains(report.disk)) {
        input_.reports.emplace(key, std::move(report));
        continue;
      }
      STORYLOG_LOG(kWarning, "ignoring the data directory of node {:?}: it has missed an earlier recovery",
                   report.name);
      input_.reports[make_report_key(report.name, DiskId())] = {.name = report.name,
                                                                .cluster_time = report.cluster_time};
    }
    return {disks.begin(), disks.end()};
  }

  // Then the mirror has every change for which anybody waited, unless those disks were rolled back.
  bool has_every_coordinator_mirror() {
    std::vector<NodeRecord> coordinators = image_.list_records<NodeRecord>(kNodePrefix);
    std::erase_if(coordinators, [](const NodeRecord& node) { return node.role != NodeRole::kCoordinator; });
    return !coordinators.empty() && std::ranges::all_of(coordinators, [this](const NodeRecord& node) {
      const auto report = input_.reports.find(make_report_key(node.name, node.disk));
      return report != input_.reports.end() && report->second.mirror;
    });
  }

  // A confirmed change is in the mirrors of two failure domains, or of the only one. Release 0.4.0 knew only machines.
  bool may_lack_both_copies() {
    const std::vector<NodeRecord> nodes = image_.list_records<NodeRecord>(kNodePrefix);
    std::vector<MachineId> lost_machines;
    NodeRecordList records;
    for (const NodeRecord& node : nodes) {
      records.push_back(&node);
      if (!input_.reports.contains(make_report_key(node.name, node.disk)))
        lost_machines.push_back(get_machine_id(node));
    }
    const bool has_old_node = std::ranges::count(nodes, ClusterVersion{0}, &NodeRecord::newest_version) > 0;
    const FailureDomain domain = has_old_node ? FailureDomain::kMachine : select_failure_domain(records);
    return has_two_failure_domains(domain, lost_machines) ||
           std::ranges::none_of(input_.reports, [](const auto& report) { return report.second.mirror.has_value(); });
  }

  // The new ClusterRecord no longer shows whether the previous recovery was a restore.
  void record_restored_ranges() {
    std::optional<UnknownTimeRecord> record = image_.find_record<UnknownTimeRecord>(kUnknownTimeKey);
    if (!record) return;
    record->restored_range_count = image_.count_restored_ranges();
    image_.put_record(kUnknownTimeKey, *record);
  }

  void add_unknown_range() {
    UnknownTimeRecord record = image_.find_record<UnknownTimeRecord>(kUnknownTimeKey).value_or(UnknownTimeRecord{});
    record.add_range(image_.get_known_through());
    record.has_surviving_log =
        std::ranges::any_of(input_.reports, [](const auto& report) { return !report.second.epochs.empty(); });
    // add_range may have reused the restore's range.
    if (record.has_surviving_log)
      record.restored_range_count = std::min<uint64_t>(record.restored_range_count, record.ranges.size() - 1);
    STORYLOG_LOG(kWarning, "changes of stories and tokens after {} may be lost", record.ranges.back().start);
    image_.put_record(kUnknownTimeKey, record);
  }

  // Such a story may have been opened since. Finishing its creation again would report its lost events as absent.
  void discard_unfinished_creations() {
    for (const StoryRecord& record : image_.list_records<StoryRecord>(kStoryPrefix)) {
      const StoryDescriptor& story = record.story;
      if (record.state != StoryState::kCreating || input_.files.stories.contains(story.id)) continue;
      image_.get_values().erase(make_story_path_key(story.id));
      image_.get_values().erase(make_story_key(story.path));
      if (record.expired_through == Timestamp()) continue;
      image_.put_record(make_story_key(story.path), StoryRecord{.story = {{~story.id.value}, story.path},
                                                                .state = StoryState::kDeleted,
                                                                .deleted_at = record.expired_through});
    }
  }

  void revoke_tokens() {
    for (TokenRecord& token : image_.list_records<TokenRecord>(kTokenPrefix)) {
      if (token.description.revoked_at) continue;
      STORYLOG_LOG(kWarning, "revoking token id={}: the metadata may lack its revocation", token.description.id);
      ++adjustments_.revoked_token_count;
      token.description.revoked_at = image_.get_known_through();
      image_.put_record(make_token_key(token.description.id), token);
    }
  }

  uint64_t count_valid_tokens() {
    return std::ranges::count_if(image_.list_records<TokenRecord>(kTokenPrefix),
                                 [](const TokenRecord& token) { return !token.description.revoked_at; });
  }

  // A lost change may have extended any retention, and expiry is irreversible.
  void stop_retentions() {
    for (StoryRecord& record : image_.list_records<StoryRecord>(kStoryPrefix)) {
      if (!record.retention || record.state >= StoryState::kDeleting) continue;
      record.expired_through = image_.compute_expired_through(record);
      record.is_retention_suspended = !input_.mirror->is_truncated;
      ++(record.is_retention_suspended ? adjustments_.suspended_retention_count : adjustments_.removed_retention_count);
      if (!record.is_retention_suspended) {
        STORYLOG_LOG(kWarning, "removing retention={} of story={:?}: a lost metadata object may have changed it",
                     *record.retention, record.story.path);
        record.retention.reset();
        record.pending_retention.reset();
      }
      image_.put_record(make_story_key(record.story.path), record);
    }
  }

  Result<void> apply_proven_expiries(ObjectStore& archive) {
    const Timestamp known_through = image_.get_known_through();
    for (StoryRecord& record : image_.list_records<StoryRecord>(kStoryPrefix)) {
      record.expired_through = image_.compute_expired_through(record);
      const Result<Timestamp> expiry = find_proven_expiry(archive, input_.files, record, known_through);
      if (!expiry) return expiry.error();
      if (std::exchange(record.expired_through, *expiry) != *expiry)
        image_.put_record(make_story_key(record.story.path), record);
    }
    return {};
  }

  void apply_deletions() {
    for (StoryRecord& record : image_.list_records<StoryRecord>(kStoryPrefix)) {
      if (!deletions_->contains(record.story.id)) continue;
      record.state = StoryState::kDeleted;
      record.deleted_at = deletions_->at(record.story.id);
      record.shards.clear();
      record.handoffs.clear();
      image_.put_record(make_story_key(record.story.path), record);
    }
  }

  void remove_lost_nodes() {
    for (const NodeRecord& node : image_.list_records<NodeRecord>(kNodePrefix)) {
      if (input_.reports.contains(make_report_key(node.name, node.disk))) surviving_nodes_.insert(node.name);
      if (has_reported(input_, node.name)) continue;
      STORYLOG_LOG(kWarning, "node {:?} is removed as lost", node.name);
      const std::string state_key = make_node_state_key(node.name);
      NodeStateRecord state{node.name, NodeState::kLost};
      // No coordinator may remain to readmit the name. join_cluster still refuses the old data directory.
      state.is_readmitted = std::ranges::count(input_.lost_nodes.names, node.name) == 0;
      state.removed_disks = image_.find_record<NodeStateRecord>(state_key).value_or(state).removed_disks;
      state.removed_disks.push_back(node.disk);
      image_.put_record(state_key, state);
      image_.get_values().erase(make_node_key(node.name));
    }
  }

  void rebuild_partitions(Epoch first_epoch) {
    RecordedEpochs recorded;
    for (const auto& [key, report] : input_.reports) {
      for (const PartitionRecord& record : report.epochs) recorded.add_record(record);
    }
    std::map<PartitionId, PartitionRecord> partitions = recorded.partitions;
    for (const PartitionRecord& mirrored : image_.list_records<PartitionRecord>(kPartitionPrefix)) {
      PartitionRecord& record = partitions[mirrored.id];
      if (get_active_epoch(record).number <= get_active_epoch(mirrored).number) record = mirrored;
      // The placement must agree with the mirror's assignments and node states.
      record.assignees = mirrored.assignees;
      record.standbys = mirrored.standbys;
    }
    for (auto& [id, record] : partitions) {
      if (!recorded.partitions.contains(id) && !has_surviving_keeper(record)) {
        STORYLOG_LOG(kWarning, "no disk of partition={} remains", id);
        lost_partitions_.insert(id);
        record = {
            .id = id, .assignees = record.assignees, .standbys = record.standbys, .unrepaired_epoch = first_epoch};
      }
      record.last_claimed_epoch = std::max(record.last_claimed_epoch, first_epoch);
      record.claimant = {};
      for (const EpochMember& member : get_active_epoch(record).members) {
        const std::string& name = member.node.name;
        if (!has_reported(input_, name) && !is_declared_lost(record, name)) record.lost_nodes.push_back(name);
      }
      image_.put_record(make_partition_key(id), record);
      for (const NodeEndpoint& assignee : record.assignees)
        image_.put_record(make_assignment_key(assignee.name, id), record);
    }
  }

  bool has_surviving_keeper(const PartitionRecord& record) const {
    return std::ranges::any_of(list_entry_holders(record),
                               [this](const NodeEndpoint& keeper) { return surviving_nodes_.contains(keeper.name); });
  }

  // Without logs that show how far the cluster time got, it must resume above all that the mirror may lack, or the lost
  // ranges would end too early. The wall clock proves nothing, because the cluster time may have been ahead of it.
  Result<void> advance_saved_time(ObjectStore* archive) {
    std::optional<SavedTimeRecord> saved = image_.find_record<SavedTimeRecord>(kSavedTimeKey);
    if (!saved || lost_partitions_.empty()) return {};
    const Result<Timestamp> replaced_time =
        archive != nullptr ? find_replaced_time(*archive, input_.cluster.id) : Timestamp();
    if (!replaced_time) return replaced_time.error();
    saved->time = std::max(saved->time, *replaced_time);
    const Duration delay = input_.mirror->deferred_delay > 0s ? input_.mirror->deferred_delay : kMaxDeferredDelay;
    const bool is_ahead = saved->time > input_.wall_time;
    const Timestamp time = saved->time + (is_ahead ? kMaxSavedTimeLag : delay + kMaxSaveDelay + kMirrorWriteMargin);
    if (!is_ahead) start_delay_ = std::max<Duration>(time - input_.wall_time, 0s);
    image_.advance_saved_time(time);
    return {};
  }

  // The unknown range ends at the restart, which must be later than the supplied timestamps of every lost story. The
  // cluster resumes at the saved time or at the wall clock's, so both must advance.
  void pass_future_timestamps() {
    start_delay_ += kMaxTimestampLead;
    if (const auto saved = image_.find_record<SavedTimeRecord>(kSavedTimeKey))
      image_.advance_saved_time(saved->time + kMaxTimestampLead);
  }

  // Otherwise a cluster whose wall clocks are behind would restart in ranges that it closed while etcd was lost.
  void adopt_reported_time() {
    Timestamp reported_time;
    for (const auto& [key, report] : input_.reports) reported_time = std::max(reported_time, report.cluster_time);
    image_.advance_saved_time(reported_time);
  }

  void add_reported_files(NodeReport& report) {
    StoredFiles& files = input_.files;
    files.merger_disks.insert(report.disk);
    for (const SegmentFileTable& table : std::exchange(report.files, {})) {
      if (!files.copy_counts.contains(table.file)) files.unarchived_files.insert(table.file);
      files.add_file(table);
    }
    for (const SegmentFileId file : report.damaged_files) ++files.damaged_copy_counts[file];
  }

  // The result's `merged_through` is at least each keeper's trim point, even if the mirror lacks those publications.
  CatalogRecord apply_trim_points(StoryId story, CatalogRecord record) const {
    for (const auto& [key, report] : input_.reports) {
      if (const auto trim_point = report.trim_points.find(story); trim_point != report.trim_points.end())
        record.merged_through = std::max(record.merged_through, trim_point->second);
    }
    return record;
  }

  // Returns whether publishing `extent` would discard other copies of its events in favor of an unverified object.
  bool needs_confirmation(const Extent& extent, const CatalogRecord& previous, LogState logs) const {
    if (!extent.is_archived() || !input_.files.copy_counts.contains(extent.file) ||
        input_.files.copy_counts.at(extent.file) >= kSafeObjectCopyCount)
      return false;
    if (logs == LogState::kMaybeTrimmed && extent.end > previous.merged_through) return true;
    for (const Extent& replaced :
         find_extents_from(previous.extents, std::max(extent.start, previous.expired_through))) {
      if (replaced.start >= extent.end) break;
      if (input_.files.is_every_copy_damaged(replaced.file)) return true;
    }
    return false;
  }

  // Only an outdated mirror can lack a story that has segments.
  void add_newer_stories() {
    for (StoryRecord& record : image_.list_newer_stories(input_.files)) {
      const StoryDescriptor& story = record.story;
      if (record.shards.empty() && lost_partitions_.empty()) {
        STORYLOG_LOG(kError, "story={:?} is not restored: no mirror names its shards", story.path);
        continue;
      }
      if (record.shards.empty()) record.shards = {{ShardId{story.id.value}, *lost_partitions_.begin()}};
      image_.put_record(make_story_key(story.path), record);
      image_.put_record(make_story_path_key(story.id), StoryPathRecord{story.path});
    }
    // Only this key proves to the collectors that a story was deleted if a later one has its path.
    for (const auto& [id, story] : input_.files.stories) {
      if (story.created_at < image_.get_known_through() || image_.is_retired(id)) continue;
      const std::optional<StoryRecord> successor = image_.find_record<StoryRecord>(make_story_key(story.path));
      if (successor && successor->story.created_at > story.created_at)
        image_.put_record(make_story_path_key(id), StoryPathRecord{story.path});
    }
  }

  // `newer_archive` is null unless the archive's objects may reflect changes that the mirror lacks.
  Result<void> rebuild_stories(LogState logs, ObjectStore* newer_archive) {
    for (const StoryRecord& story : image_.list_records<StoryRecord>(kStoryPrefix)) {
      if (auto rebuilt = rebuild_catalog(story, logs, newer_archive); !rebuilt) return rebuilt;
    }
    return newer_archive != nullptr && is_history_unverified_ ? apply_proven_expiries(*newer_archive) : Result<void>();
  }

  Result<void> rebuild_catalog(StoryRecord story, LogState logs, ObjectStore* newer_archive) {
    if (story.state == StoryState::kDeleted) return {};
    if (newer_archive != nullptr && !is_history_unverified_) {
      if (auto removed = remove_abandoned_segments(*newer_archive, image_, input_.files, story); !removed)
        return removed;
    }
    const auto is_lost = [this](const ShardDescriptor& shard) { return lost_partitions_.contains(shard.partition); };
    const auto are_all_lost = [&](const std::vector<ShardDescriptor>& shards) {
      return std::ranges::all_of(shards, is_lost);
    };
    if (std::ranges::any_of(story.shards, is_lost)) {
      const bool is_every_log_lost =
          are_all_lost(story.shards) && std::ranges::all_of(story.handoffs, are_all_lost, &HandoffIntent::successors);
      logs = is_every_log_lost ? LogState::kLost : LogState::kPartlyLost;
    }
    const Timestamp retention_cutoff = image_.compute_expired_through(story);
    const CatalogVersion previous = image_.get_catalog_version(story.story.id);
    CatalogRecord record = rebuild_catalog_record(story.story.id, apply_trim_points(story.story.id, *previous.record),
                                                  input_.files, logs, retention_cutoff);
    if (newer_archive != nullptr) {
      if (auto expired = expire_deleted_packs(*newer_archive, story.story.id, retention_cutoff, record); !expired)
        return expired;
    }
    for (const Extent& extent : record.extents) {
      if (!extent.is_pack() && needs_confirmation(extent, *previous.record, logs))
        unconfirmed_files_.emplace(extent.file, extent);
    }
    for (const Extent& pack : list_unconfirmed_packs(story.story.id, *previous.record, record, input_.files, logs))
      unconfirmed_files_.emplace(pack.file, pack);
    // Readers start where the story's record says that it has expired.
    const Timestamp expired_through = std::max(record.expired_through, record.ids_expired_through);
    if (!record.is_deleted() && expired_through > std::max(story.expired_through, story.story.created_at)) {
      story.expired_through = expired_through;
      image_.put_record(make_story_key(story.story.path), story);
    }
    if (record.extents != previous.record->extents || record.merged_through != previous.record->merged_through ||
        record.expired_through != previous.record->expired_through) {
      image_.put_catalog_record(story.story.id, previous, std::move(record));
    }
    return {};
  }

  RecoveryInput input_;
  const bool is_history_unverified_;
  MetadataImage image_;
  std::set<std::string> surviving_nodes_;  // They have reported the disk with which they are registered.
  std::set<PartitionId> lost_partitions_;
  Result<std::map<StoryId, Timestamp>> deletions_ = std::map<StoryId, Timestamp>();
  std::map<SegmentFileId, Extent> unconfirmed_files_;
  RecoveryAdjustments adjustments_;
  Duration start_delay_{};
};

}  // namespace

ClusterRecord decode_cluster_record(const MirrorObject& mirror) {
  const auto entry = mirror.values.find(kClusterKey);
  if (entry == mirror.values.end()) return {};
  const Result<ClusterRecord> record = deserialize_versioned<ClusterRecord>(entry->second);
  return record ? *record : ClusterRecord{};
}

void RecoveryInput::offer_mirror(std::optional<MirrorObject> offered) {
  if (!offered) return;
  if (archive_restore && std::ranges::count(decode_cluster_record(*offered).recoveries, archive_restore) == 0) return;
  if (!mirror || is_newer_mirror(*offered, *mirror)) mirror = std::move(offered);
}

void RecoveryInput::offer_archive_mirror(std::optional<MirrorObject> offered) {
  if (!offered) return;
  const RecoveryId restore = decode_cluster_record(*offered).last_restore;
  if (std::exchange(archive_restore, restore) != restore) {
    reports.clear();
    mirror.reset();
  }
  offer_mirror(std::move(offered));
}

std::vector<std::string> RecoveryInput::list_missing_nodes() const {
  std::vector<std::string> names;
  if (!mirror || lost_nodes.includes_all) return names;
  for (auto entry = mirror->values.lower_bound(std::string(kNodePrefix));
       entry != mirror->values.end() && entry->first.starts_with(kNodePrefix); ++entry) {
    const std::string name = entry->first.substr(kNodePrefix.size());
    if (!has_reported(*this, name) && std::ranges::count(lost_nodes.names, name) == 0) names.push_back(name);
  }
  return names;
}

Result<RecoveryOutput> rebuild_metadata(RecoveryInput input, ObjectStore* archive) {
  STORYLOG_CHECK(input.mirror && input.cluster.pending_recovery && input.list_missing_nodes().empty());
  return MetadataRebuild(std::move(input)).rebuild_keys(archive);
}

}  // namespace storylog
