#include "merger/maintenance/maintenance_policy.h"

#include "core/coverage.h"

namespace storylog {
namespace {

// A batch takes no further file once it has reached either limit. The first is the size of an archive object.
constexpr uint64_t kBatchBytes = 64 * kMiB;
constexpr size_t kBatchSegmentCount = 16384;
// How long a due file may wait for others to fill an archive object.
constexpr Duration kMaxArchiveDelay = 30s;
// How long a repair waits for a move to the archive.
constexpr Duration kArchivingTimeout = 5s;
// How long the archive has priority for a file whose repair has failed, as it does if the mergers' disks are full.
constexpr Duration kArchivePriorityDuration = 1s;

// Small files that stay in the merged tier are joined, which keeps the catalog records short.
constexpr Duration kCompactionAge = 2min;
constexpr uint64_t kSmallFileBytes = kBatchBytes / 4;
constexpr size_t kCompactionFileCount = 8;

template <typename Predicate>
std::vector<const LocalFile*> filter_files(std::vector<const LocalFile*> files, Predicate predicate) {
  std::erase_if(files, [&](const LocalFile* file) { return !predicate(*file); });
  return files;
}

void sort_by_age(std::vector<const LocalFile*>& files) {
  std::ranges::stable_sort(files, {}, [](const LocalFile* file) { return file->table.merged_at; });
}

MaintenanceBatch make_batch(const std::vector<const LocalFile*>& files, std::optional<Tier> target) {
  MaintenanceBatch batch{.target = target};
  uint64_t size_bytes = 0;
  size_t segment_count = 0;
  for (const LocalFile* file : files) {
    if ((target && size_bytes >= kBatchBytes) || segment_count >= kBatchSegmentCount) break;
    batch.files.push_back(file->table.file);
    size_bytes += file->table.content_size_bytes;
    segment_count += file->table.entries.size();
  }
  return batch;
}

}  // namespace

MaintenanceBatch MaintenancePolicy::select_batch() const {
  if (!tiers_.directory.is_live(tiers_.self.disk)) return {};
  const MonotonicTime now = tiers_.get_monotonic_time();
  Files files;
  for (const auto& [id, file] : tiers_.local_files.get_files()) {
    if (file.retry_at <= now && is_responsible(file)) files.push_back(&file);
  }
  sort_by_age(files);

  if (const Files due = select_for_archive(files); !due.empty()) return make_batch(due, Tier::kArchive);
  if (const Files due = select_for_rewrite(files); !due.empty()) return make_batch(due, Tier::kMerged);
  const auto needs_review = [&](const LocalFile& file) {
    return now - file.reviewed_at >= tiers_.options.collect_interval;
  };
  return make_batch(filter_files(files, needs_review), std::nullopt);
}

MaintenanceBatch MaintenancePolicy::select_urgent_repair() const {
  if (!tiers_.directory.is_live(tiers_.self.disk)) return {};
  const MonotonicTime now = tiers_.get_monotonic_time();
  const auto is_archiving_blocked = [&](const LocalFile& file) {
    const bool has_ended = file.retry_at != MonotonicTime::max();
    return file.archiving_started_at && (has_ended || now - *file.archiving_started_at >= kArchivingTimeout);
  };
  const auto& local_files = tiers_.local_files.get_files();
  if (std::ranges::none_of(local_files, [&](const auto& entry) { return is_archiving_blocked(entry.second); }) ||
      !tiers_.replicator.can_store_two_copies())
    return {};
  Files files;
  for (const auto& [id, file] : local_files) {
    const bool is_due = is_archiving_blocked(file) || file.retry_at <= now - kArchivePriorityDuration;
    if (is_due && is_responsible(file) && needs_repair(file)) files.push_back(&file);
  }
  sort_by_age(files);
  return make_batch(files, Tier::kMerged);
}

// The first live holder maintains a file, and so does a holder that knows of damage.
bool MaintenancePolicy::is_responsible(const LocalFile& file) const {
  const std::vector<DiskId>& holders = file.table.holders;
  const auto holder = std::ranges::find_if(holders, [this](DiskId disk) { return tiers_.directory.is_live(disk); });
  return file.is_degraded || holder == holders.end() || *holder == tiers_.self.disk;
}

bool MaintenancePolicy::needs_repair(const LocalFile& file) const {
  if (tiers_.directory.share_failure_domain(file.table.holders)) return true;
  return file.is_degraded || std::ranges::any_of(file.table.holders, [this](DiskId disk) {
           const NodeStatus* holder = tiers_.directory.find_merger(disk);
           return holder == nullptr || tiers_.directory.is_draining(disk) ||
                  (!holder->is_live && holder->absent_for >= tiers_.options.repair_after);
         });
}

MaintenancePolicy::Files MaintenancePolicy::select_for_archive(const Files& files) const {
  if (!tiers_.archive.get_status() || files.empty()) return {};
  const Duration archive_after = tiers_.local_files.is_low_on_space() ? 0s : tiers_.options.archive_after;
  const Timestamp due_through = tiers_.clock.get_time() - archive_after;
  Files due = filter_files(files, [&](const LocalFile& file) { return file.table.merged_at <= due_through; });
  const bool fills_object = make_batch(due, Tier::kArchive).files.size() < due.size();
  const bool is_overdue = due_through - files.front()->table.merged_at >= std::min(archive_after, kMaxArchiveDelay);
  return fills_object || is_overdue ? due : Files();
}

MaintenancePolicy::Files MaintenancePolicy::select_for_rewrite(const Files& files) const {
  if (!tiers_.replicator.can_store_file()) return {};
  Files degraded = filter_files(files, [this](const LocalFile& file) { return needs_repair(file); });
  if (degraded.empty()) return select_for_compaction(files);
  STORYLOG_COVER("merger.repair_started");
  return degraded;
}

MaintenancePolicy::Files MaintenancePolicy::select_for_compaction(const Files& files) const {
  // The minimum age keeps frequent deletions from rewriting a file again and again.
  Files purged = filter_files(files, [this](const LocalFile& file) {
    return file.has_deleted_story &&
           tiers_.get_monotonic_time() - file.opened_at >= tiers_.options.get_local_scrub_interval();
  });
  if (!purged.empty()) return purged;
  // Joining only files of one generation copies each byte a logarithmic number of times.
  std::map<uint32_t, Files> generations;
  const Timestamp due_through = tiers_.clock.get_time() - kCompactionAge;
  for (const LocalFile* file : files) {
    if (file->table.merged_at <= due_through && file->table.content_size_bytes < kSmallFileBytes) {
      generations[file->table.compaction_count].push_back(file);
    }
  }
  for (const auto& [compaction_count, generation] : generations) {
    if (generation.size() < kCompactionFileCount) continue;
    STORYLOG_COVER("merger.compaction_started");
    return generation;
  }
  return {};
}

}  // namespace storylog
