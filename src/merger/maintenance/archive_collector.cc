#include "merger/maintenance/archive_collector.h"

#include <charconv>

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/expiry.h"
#include "merger/catalog/unreferenced_files.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

// Per tiers.collect_interval. Deleted objects do not count.
constexpr int kKeptObjectsPerInterval = 60;
constexpr size_t kMaxPendingDeletionCount = 1024;  // Their jobs delay the verification of uploads.
// Up to this size, one listing serves a whole pass. Above it, the pass lists about one directory per interval.
constexpr size_t kMaxFileCountPerTree = kKeptObjectsPerInterval * kArchiveDirectoryCount;

// Returns the callback that runs `visit` on one listed object after another.
Callback<std::vector<ArchiveObject>> visit_objects(Runtime& runtime,
                                                   const std::function<void(const ArchiveObject&, const Task&)>& visit,
                                                   const Task& on_done) {
  return [&runtime, visit, on_done](const Result<std::vector<ArchiveObject>>& objects) {
    if (!objects) return on_done();
    run_concurrent_loop(
        runtime, objects->size(), 1,
        [visit, objects](size_t index, const Task& on_visited) { visit((*objects)[index], on_visited); }, on_done);
  };
}

// Blocks. Adds the original object, with a size of 0, of each file that has a summary but is not in `objects`.
Result<std::vector<ArchiveObject>> add_missing_objects(ObjectStore& store, Result<std::vector<ArchiveObject>> objects) {
  if (!objects) return objects;
  const Result<std::vector<ObjectInfo>> summaries = store.list_tree("summaries/");
  if (!summaries) return summaries.error();
  std::set<SegmentFileId> files;
  for (const ArchiveObject& object : *objects) files.insert(object.file);
  for (const ObjectInfo& summary : *summaries) {
    const std::string_view name = std::string_view(summary.key).substr(summary.key.rfind('/') + 1);
    SegmentFileId file;
    std::from_chars(name.data(), name.data() + name.size(), file.value, 16);
    if (summary.key == make_summary_key(file) && !files.contains(file))
      objects->push_back({file, make_archive_key(file), 0});
  }
  return objects;
}

}  // namespace

ArchiveCollector::ArchiveCollector(Tiers& tiers, PackRequester& requester)
    : tiers_(tiers), requester_(requester), timer_(tiers.runtime.create_timer()) {
  if (tiers.archive.is_configured()) schedule_pass();
}

void ArchiveCollector::schedule_pass() {
  if (!unidentified_objects_.empty()) collect_unidentified_objects();
  timer_->start(tiers_.options.collect_interval, [this] {
    if (estimated_file_count_ && *estimated_file_count_ <= kMaxFileCountPerTree) return collect_tree();
    if (estimated_file_count_) {
      return run_concurrent_loop(tiers_.runtime, kArchiveDirectoryCount, 1,
                                 std::bind_front(&ArchiveCollector::collect_directory, this),
                                 [this] { schedule_pass(); });
    }
    tiers_.archive.run_maintenance_job<Objects>([](ObjectStore& store) { return list_archive_directory(store, 0); },
                                                [this](const Result<Objects>& sample) {
                                                  if (sample)
                                                    estimated_file_count_ = sample->size() * kArchiveDirectoryCount;
                                                  sample && sample->size() <= kKeptObjectsPerInterval ? collect_tree()
                                                                                                      : schedule_pass();
                                                });
  });
}

void ArchiveCollector::collect_tree() {
  constexpr uint64_t kPassesPerFullSearch = 64;
  constexpr uint64_t kPassesPerTemporarySearch = 16;
  if (tree_pass_count_ % kPassesPerTemporarySearch == 0) temporary_objects_.collect_objects("");
  const auto list_tree = [is_due = tree_pass_count_++ % kPassesPerFullSearch == 0](ObjectStore& store) {
    return is_due ? add_missing_objects(store, list_archive_tree(store, true)) : list_archive_tree(store, false);
  };
  tiers_.archive.run_maintenance_job<Objects>(list_tree, [this](Result<Objects> objects) {
    if (!objects) return schedule_pass();
    estimated_file_count_ = objects->size();
    std::erase_if(*objects, [this](const ArchiveObject& object) {
      return !tiers_.directory.is_assigned_to_self(object.file.value % kArchiveDirectoryCount);
    });
    visit_objects(tiers_.runtime, std::bind_front(&ArchiveCollector::collect_file, this),
                  [this] { schedule_pass(); })(objects);
  });
}

void ArchiveCollector::collect_directory(size_t directory_index, const Task& on_done) {
  if (!tiers_.directory.is_assigned_to_self(directory_index)) return on_done();
  temporary_objects_.collect_objects(fmt::format("{:02x}/", directory_index));
  tiers_.archive.run_maintenance_job<Objects>(
      [directory_index](ObjectStore& store) { return list_archive_directory(store, directory_index); },
      [this, on_done](const Result<Objects>& objects) {
        if (objects) estimated_file_count_ = objects->size() * kArchiveDirectoryCount;
        visit_objects(tiers_.runtime, std::bind_front(&ArchiveCollector::collect_file, this), on_done)(objects);
      });
}

void ArchiveCollector::collect_file(const ArchiveObject& listed, const Task& on_done) {
  tiers_.archive.run_maintenance_job<Objects>(
      [listed](ObjectStore& store) { return resolve_archive_object(store, listed); },
      visit_objects(tiers_.runtime, std::bind_front(&ArchiveCollector::collect_object, this), on_done));
}

void ArchiveCollector::collect_object(const ArchiveObject& object, const Task& on_done) {
  if (obsolete_keys_.contains(object.key)) return on_done();
  const auto on_read = [=, this](const Result<SegmentFileTable>& table) {
    if (!table && table.error().code == ErrorCode::kDataLoss) return collect_damaged_object(object, on_done);
    if (!table || table->entries.empty()) return pause_pass(on_done);
    unidentified_times_.erase(object.file);
    const auto on_checked = [=, this](const Result<bool>& is_obsolete) {
      if (is_obsolete && !*is_obsolete) requester_.request_packs(table->entries);
      if (!is_obsolete || !*is_obsolete) return keep_object(object, on_done);
      schedule_deletion(object, table->entries);
      on_done();
    };
    apply_expiry(tiers_, table->entries,
                 [=, this](const Retentions& /*retentions*/) { check_obsolete(tiers_, table->entries, on_checked); });
  };
  tiers_.archive.run_maintenance_job<SegmentFileTable>(
      [object](ObjectStore& store) { return read_object_table(store, object); }, on_read);
}

// A power loss of the archive can truncate or drop an upload that was never published, and that no scrub finds.
void ArchiveCollector::collect_damaged_object(const ArchiveObject& object, const Task& on_done) {
  const auto on_read = [=, this](const Result<FileSummary>& summary) {
    if (!summary && summary.error().code == ErrorCode::kDataLoss) {
      if (object.size_bytes == 0) tiers_.archive.delete_derived_object(make_summary_key(object.file));
      record_unidentified_object(object);
    }
    if (!summary || summary->entries.empty()) return pause_pass(on_done);
    const auto on_checked = [=, this, entries = summary->entries](const Result<bool>& is_obsolete) {
      if (is_obsolete && *is_obsolete) schedule_deletion(object, entries);
      pause_pass(on_done);
    };
    apply_expiry(tiers_, summary->entries,
                 [this, entries = summary->entries, on_checked](const Retentions& /*retentions*/) {
                   check_obsolete(tiers_, entries, on_checked);
                 });
  };
  tiers_.archive.run_maintenance_job<FileSummary>(
      [file = object.file](ObjectStore& store) { return read_file_summary(store, file); }, on_read);
}

// The delay outlasts a transient error, and the publication of an upload that was confirmed before its damage.
void ArchiveCollector::record_unidentified_object(const ArchiveObject& object) {
  constexpr int kGracePeriodCount = 30;
  const MonotonicTime now = tiers_.get_monotonic_time();
  const auto first_time = unidentified_times_.try_emplace(object.file, now).first;
  if (now - first_time->second < kGracePeriodCount * tiers_.options.archive_grace) return;
  unidentified_times_.erase(first_time);
  unidentified_objects_.push_back(object);
}

// Nothing names the stories of these objects, whose segments may be live and readable, so this reads the whole catalog.
void ArchiveCollector::collect_unidentified_objects() {
  const auto on_listed = [this, objects = std::exchange(unidentified_objects_, {})](const Result<KeyListing>& catalog) {
    std::set<SegmentFileId> files;
    for (const ArchiveObject& object : objects) files.insert(object.file);
    const Result<std::set<SegmentFileId>> unreferenced =
        catalog ? select_unreferenced_files(*catalog, std::move(files)) : catalog.error();
    for (const ArchiveObject& object : objects) {
      if (unreferenced && unreferenced->contains(object.file)) schedule_deletion(object, {});
    }
  };
  tiers_.metadata.list_keys("catalog/", on_listed);
}

void ArchiveCollector::collect_lost_file(SegmentFileId file) {
  tiers_.archive.read_summary({.file = file}, [this, file](const Result<FileSummary>& summary) {
    if (!summary) return;
    check_obsolete(tiers_, summary->entries, [this, file, entries = summary->entries](const Result<bool>& is_obsolete) {
      if (is_obsolete && *is_obsolete) schedule_deletion({file, make_archive_key(file)}, entries);
    });
  });
}

// After a failure, or above the limit, a later pass finds `object` again.
// The proof is repeated after the wait, because the rebuild of a lost manifest may have selected one of `entries`.
void ArchiveCollector::schedule_deletion(const ArchiveObject& object, const std::vector<SegmentFileEntry>& entries) {
  if (obsolete_keys_.size() == kMaxPendingDeletionCount || !obsolete_keys_.insert(object.key).second) return;
  const auto end_deletion = [this, object](const Result<void>& /*deleted*/) { obsolete_keys_.erase(object.key); };
  const auto on_checked = [=, this](const Result<bool>& is_obsolete) {
    if (!is_obsolete || !*is_obsolete) return end_deletion({});
    STORYLOG_COVER("merger.object_deleted");
    tiers_.archive.delete_object(object, end_deletion);
  };
  tiers_.mirror_barrier.wait_until_deletable([=, this] { check_obsolete(tiers_, entries, on_checked); });
}

void ArchiveCollector::keep_object(const ArchiveObject& object, const Task& on_done) {
  tiers_.archive.run_maintenance_job<void>([object](ObjectStore& store) { return restore_file_summary(store, object); },
                                           [this, on_done](const Result<void>& /*restored*/) { pause_pass(on_done); });
}

void ArchiveCollector::pause_pass(const Task& on_done) {
  timer_->start(tiers_.options.collect_interval / kKeptObjectsPerInterval, on_done);
}

}  // namespace storylog
