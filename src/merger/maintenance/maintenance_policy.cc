#include "merger/maintenance/maintenance_policy.h"

#include "core/coverage.h"

namespace storylog {
namespace {

// A batch takes no further file once it has reached either limit.
constexpr uint64_t kBatchBytes = 64 * kMiB;
constexpr size_t kBatchSegmentCount = 16384;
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

MaintenanceBatch make_batch(const std::vector<const LocalFile*>& files, bool moves_segments) {
  MaintenanceBatch batch{.moves_segments = moves_segments};
  uint64_t size_bytes = 0;
  size_t segment_count = 0;
  for (const LocalFile* file : files) {
    if ((moves_segments && size_bytes >= kBatchBytes) || segment_count >= kBatchSegmentCount) break;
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

  if (const Files due = select_for_rewrite(files); !due.empty()) return make_batch(due, true);
  // A second holder that needs space reports its files itself, and so learns first that they are packed.
  for (const auto& [id, file] : tiers_.local_files.get_files()) {
    if (file.is_overdue && file.is_review_due && file.retry_at <= now && !is_responsible(file)) files.push_back(&file);
  }
  const auto needs_review = [&](const LocalFile& file) {
    return file.is_review_due || now - file.reviewed_at >= tiers_.options.collect_interval;
  };
  return make_batch(filter_files(files, needs_review), false);
}

std::vector<SegmentFileId> MaintenancePolicy::list_overdue_files() const {
  std::vector<SegmentFileId> files;
  if (!tiers_.archive.is_configured() || !tiers_.directory.is_live(tiers_.self.disk)) return files;
  const Timestamp due_through = get_due_through();
  const bool needs_all_files = needs_space();
  const bool can_repair = tiers_.replicator.can_store_two_copies();
  for (const auto& [id, file] : tiers_.local_files.get_files()) {
    const bool lacks_repair = (!can_repair || file.was_move_attempted) && needs_repair(file);
    if ((file.table.merged_at <= due_through || lacks_repair) && (needs_all_files || is_responsible(file)))
      files.push_back(id);
  }
  return files;
}

bool MaintenancePolicy::needs_space() const {
  return tiers_.local_files.is_low_on_space() || tiers_.local_files.is_filling_up();
}

// A filling disk keeps a minimum age, or each merge of each story would become a pack of its own.
Timestamp MaintenancePolicy::get_due_through() const {
  if (tiers_.local_files.is_low_on_space()) return Timestamp::max();
  const MergerOptions& options = tiers_.options;
  return tiers_.clock.get_time() - (tiers_.local_files.is_filling_up()
                                        ? std::min(options.archive_after, options.archive_grace / 4)
                                        : options.archive_after);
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

MaintenancePolicy::Files MaintenancePolicy::select_for_rewrite(const Files& files) const {
  if (!tiers_.replicator.can_store_two_copies()) return {};
  Files degraded = filter_files(files, [this](const LocalFile& file) { return needs_repair(file); });
  if (degraded.empty()) {
    if (!tiers_.archive.is_configured() || tiers_.archive.find_problem()) return select_for_compaction(files);
    // A compaction would prevent the publication of a pack that has the same sources.
    if (needs_space()) return {};
    const Timestamp packed_through =
        tiers_.clock.get_time() - tiers_.options.archive_after + 2 * tiers_.options.get_pack_lookahead();
    return select_for_compaction(
        filter_files(files, [&](const LocalFile& file) { return file.table.merged_at > packed_through; }));
  }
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
