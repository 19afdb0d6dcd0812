#include "merger/maintenance/archive_collector.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/expiry.h"
#include "merger/concurrent_loop.h"

namespace storylog {
namespace {

// Per tiers.collect_interval. Deleted objects do not count.
constexpr int kKeptObjectsPerInterval = 60;
constexpr double kRewrittenBytesPerInterval = 256 * kMiB;

// Expiry is final, so a cached record proves it.
bool is_expired(const SegmentFileEntry& entry, const CatalogRecord& record) {
  return entry.extent.end <= record.expired_through;
}

// Returns the callback that runs `visit` on one listed object after another.
Callback<std::vector<ArchiveObject>> visit_objects(const std::function<void(const ArchiveObject&, const Task&)>& visit,
                                                   const Task& on_done) {
  return [visit, on_done](const Result<std::vector<ArchiveObject>>& objects) {
    if (!objects) return on_done();
    run_concurrent_loop(
        objects->size(), 1,
        [visit, objects](size_t index, const Task& on_visited) { visit((*objects)[index], on_visited); }, on_done);
  };
}

}  // namespace

ArchiveCollector::ArchiveCollector(const MergerContext& context, const MergerDirectory& directory, Catalog& catalog,
                                   SegmentLocator& locator, Archive& archive)
    : context_(context),
      directory_(directory),
      catalog_(catalog),
      locator_(locator),
      archive_(archive),
      timer_(context.runtime.create_timer()) {
  if (archive.is_configured()) schedule_pass();
}

void ArchiveCollector::schedule_pass() {
  timer_->start(context_.options.collect_interval, [this] {
    run_concurrent_loop(kArchiveDirectoryCount, 1, std::bind_front(&ArchiveCollector::collect_directory, this),
                        [this] { schedule_pass(); });
  });
}

void ArchiveCollector::collect_directory(size_t directory_index, const Task& on_done) {
  if (!directory_.is_assigned_to_self(directory_index)) return on_done();
  archive_.list_directory(directory_index,
                          visit_objects(std::bind_front(&ArchiveCollector::collect_file, this), on_done));
}

void ArchiveCollector::collect_file(const ArchiveObject& listed, const Task& on_done) {
  archive_.resolve_object(listed, visit_objects(std::bind_front(&ArchiveCollector::collect_object, this), on_done));
}

void ArchiveCollector::collect_object(const ArchiveObject& object, const Task& on_done) {
  archive_.read_table(object, [=, this](const Result<SegmentFileTable>& table) {
    if (!table || table->entries.empty()) return keep_object(on_done);
    const auto on_checked = [=, this](bool is_obsolete) {
      if (!is_obsolete) return remove_expired_entries(object, *table, on_done);
      STORYLOG_COVER("merger.object_deleted");
      archive_.delete_object(object, [on_done](const Result<void>& /*deleted*/) { on_done(); });
    };
    apply_expiry(context_, catalog_, table->entries,
                 [=, this](const Retentions& /*retentions*/) { check_entries(table->entries, on_checked); });
  });
}

void ArchiveCollector::keep_object(const Task& on_done) {
  timer_->start(context_.options.collect_interval / kKeptObjectsPerInterval, on_done);
}

void ArchiveCollector::remove_expired_entries(const ArchiveObject& object, const SegmentFileTable& table,
                                              const Task& on_done) {
  std::vector<SegmentFileEntry> kept_entries;
  uint64_t kept_bytes = 0;
  bool has_deleted_story = false;
  for (const SegmentFileEntry& entry : table.entries) {
    const CatalogRecordPointer record = catalog_.find_cached_record(entry.story);
    has_deleted_story |= record && record->is_deleted();
    if (record && is_expired(entry, *record)) continue;
    kept_entries.push_back(entry);
    kept_bytes += entry.extent.bytes.size_bytes;
  }
  const MonotonicTime now = context_.get_monotonic_time();
  const Duration interval = context_.options.collect_interval;
  const bool is_due = has_deleted_story || kept_bytes < table.content_size_bytes / 2;
  if (!is_due || kept_entries.empty() || now < next_rewrite_time_) return keep_object(on_done);
  STORYLOG_COVER("merger.object_rewritten");
  next_rewrite_time_ =
      now + std::chrono::round<Duration>(interval * (static_cast<double>(kept_bytes) / kRewrittenBytesPerInterval));
  archive_.rewrite_object(object, std::move(kept_entries),
                          [this, key = object.key, on_done](const Result<void>& result) {
                            if (!result)
                              STORYLOG_LOG(kWarning, "cannot rewrite archive object {}: {}", key, result.error());
                            keep_object(on_done);
                          });
}

void ArchiveCollector::check_entries(const std::vector<SegmentFileEntry>& entries, const ObsoleteCallback& callback) {
  const auto are_all_obsolete = std::make_shared<bool>(true);
  const auto check_next_entry = [=, this](size_t index, const Task& on_done) {
    if (!*are_all_obsolete) return on_done();
    check_entry(entries[index], Freshness::kCached, [are_all_obsolete, on_done](bool is_obsolete) {
      *are_all_obsolete = is_obsolete;
      on_done();
    });
  };
  run_concurrent_loop(entries.size(), 1, check_next_entry, [=] { callback(*are_all_obsolete); });
}

void ArchiveCollector::check_entry(const SegmentFileEntry& entry, Freshness freshness,
                                   const ObsoleteCallback& callback) {
  catalog_.read_record(entry.story, Freshness::kCached, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return callback(false);
    if (is_expired(entry, **record)) return callback(true);
    if (entry.extent.level > 0) return callback(false);  // Only expiry makes a manifest page obsolete.
    const auto on_listing = [=, this](const Result<SegmentListing>& listing) {
      if (!listing) return callback(false);
      const SegmentState state = classify_segment(entry, *listing->record, listing->segments);
      // A live segment in the archive stays live until it expires, which saves a metadata read for most objects.
      if (state == SegmentState::kLive || freshness == Freshness::kCurrent)
        return callback(state == SegmentState::kObsolete);
      check_entry(entry, Freshness::kCurrent, callback);
    };
    locator_.list_segments(entry.story, get_lookup_timestamp(entry, **record), freshness, on_listing);
  });
}

}  // namespace storylog
