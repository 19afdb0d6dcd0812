#include "merger/maintenance/archive_collector.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/expiry.h"
#include "merger/concurrent_loop.h"

namespace storylog {
namespace {

// Per tiers.collect_interval. Deleted objects do not count.
constexpr int kKeptObjectsPerInterval = 60;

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
    run_concurrent_loop(Archive::kDirectoryCount, 1, std::bind_front(&ArchiveCollector::collect_directory, this),
                        [this] { schedule_pass(); });
  });
}

void ArchiveCollector::collect_directory(size_t directory_index, const Task& on_done) {
  if (!directory_.is_assigned_to_self(directory_index)) return on_done();
  archive_.list_files(directory_index, [this, on_done](const Result<std::vector<ArchivedFile>>& files) {
    if (!files) return on_done();
    run_concurrent_loop(
        files->size(), 1,
        [this, files = *files](size_t index, const Task& on_collected) { collect_file(files[index], on_collected); },
        on_done);
  });
}

void ArchiveCollector::collect_file(ArchivedFile file, const Task& on_done) {
  const auto on_checked = [this, file, on_done](bool is_obsolete) {
    if (!is_obsolete) return timer_->start(context_.options.collect_interval / kKeptObjectsPerInterval, on_done);
    STORYLOG_COVER("merger.object_deleted");
    archive_.delete_file(file.file, [on_done](const Result<void>& /*deleted*/) { on_done(); });
  };
  archive_.read_table(file, [this, on_checked](const Result<SegmentFileTable>& table) {
    if (!table || table->entries.empty()) return on_checked(false);
    apply_expiry(context_, catalog_, list_stories(table->entries),
                 [this, entries = table->entries, on_checked](const Retentions& /*retentions*/) {
                   check_entries(entries, on_checked);
                 });
  });
}

void ArchiveCollector::check_entries(const std::vector<SegmentFileEntry>& entries, const ObsoleteCallback& callback) {
  const auto are_all_obsolete = std::make_shared<bool>(true);
  const auto check_next_entry = [=, this](size_t index, const Task& on_done) {
    if (!*are_all_obsolete) return on_done();
    check_entry(entries[index], [are_all_obsolete, on_done](bool is_obsolete) {
      *are_all_obsolete = is_obsolete;
      on_done();
    });
  };
  run_concurrent_loop(entries.size(), 1, check_next_entry, [=] { callback(*are_all_obsolete); });
}

void ArchiveCollector::check_entry(const SegmentFileEntry& entry, const ObsoleteCallback& callback) {
  catalog_.read_record(entry.story, Freshness::kCached, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return callback(false);
    // Expiry is final, so a cached record proves it. Nothing else makes a manifest page obsolete.
    const bool is_expired = entry.extent.end <= (*record)->expired_through;
    if (is_expired || entry.extent.level > 0) return callback(is_expired);
    const auto on_listing = [entry, callback](const Result<SegmentListing>& listing) {
      callback(listing && classify_segment(entry, *listing->record, listing->segments) == SegmentState::kObsolete);
    };
    locator_.list_segments(entry.story, get_lookup_timestamp(entry, **record), Freshness::kCurrent, on_listing);
  });
}

}  // namespace storylog
