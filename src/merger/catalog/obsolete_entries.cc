#include "merger/catalog/obsolete_entries.h"

#include "merger/catalog/catalog_edits.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

void check_entry(Tiers& tiers, const SegmentFileEntry& entry, Freshness freshness, const ObsoleteCallback& callback) {
  tiers.catalog.read_record(entry.story, Freshness::kCached, [=, &tiers](const Result<CatalogRecordPointer>& record) {
    if (!record) return callback(record.error());
    if (is_expired(entry, **record)) return callback(true);
    if (entry.extent.level > 0) return callback(false);  // Only expiry makes a manifest obsolete.
    const auto on_listing = [=, &tiers](const Result<SegmentListing>& listing) {
      if (!listing) return callback(listing.error());
      const SegmentState state = classify_segment(entry, *listing->record, listing->segments);
      // A live segment in the archive stays live until it expires, which saves a metadata read for most objects.
      if (state == SegmentState::kLive || freshness == Freshness::kCurrent)
        return callback(state == SegmentState::kObsolete);
      check_entry(tiers, entry, Freshness::kCurrent, callback);
    };
    tiers.locator.list_segments(entry.story, get_lookup_timestamp(entry, **record), freshness, on_listing);
  });
}

}  // namespace

void check_obsolete(Tiers& tiers, const std::vector<SegmentFileEntry>& entries, const ObsoleteCallback& callback) {
  const auto are_all_obsolete = std::make_shared<Result<bool>>(true);
  const auto check_next_entry = [=, &tiers](size_t index, const Task& on_done) {
    const CatalogRecordPointer cached = tiers.catalog.find_cached_record(entries[index].story);
    if (!*are_all_obsolete || !**are_all_obsolete || (cached && is_expired(entries[index], *cached))) return on_done();
    check_entry(tiers, entries[index], Freshness::kCached,
                [are_all_obsolete, on_done](const Result<bool>& is_obsolete) {
                  *are_all_obsolete = is_obsolete;
                  on_done();
                });
  };
  run_concurrent_loop(tiers.runtime, entries.size(), 1, check_next_entry, [=] { callback(*are_all_obsolete); });
}

void check_manifest_replaced(Tiers& tiers, const SegmentFileEntry& manifest, std::span<const Extent> extents,
                             const ObsoleteCallback& callback) {
  extents = find_extents_from(extents, manifest.extent.end - 1ns);
  if (extents.empty()) return callback(false);
  if (extents.front().level <= manifest.extent.level) return callback(extents.front() != manifest.extent);
  const auto on_loaded = [=, &tiers](const Result<SegmentLocator::ManifestPointer>& parent) {
    parent ? check_manifest_replaced(tiers, manifest, (*parent)->extents, callback) : callback(parent.error());
  };
  tiers.locator.load_manifest(manifest.story, extents.front(), on_loaded);
}

void check_published(Tiers& tiers, const std::vector<SegmentFileEntry>& entries, const Callback<bool>& callback) {
  const auto result = std::make_shared<Result<bool>>(false);
  const auto check_next_entry = [=, &tiers](size_t index, const Task& on_done) {
    const SegmentFileEntry& entry = entries[index];
    if (!result->has_value() || **result || entry.extent.level > 0) return on_done();
    const auto on_listing = [entry, result, on_done](const Result<SegmentListing>& listing) {
      if (listing) {
        *result = classify_segment(entry, *listing->record, listing->segments) == SegmentState::kLive;
      } else {
        *result = listing.error();
      }
      on_done();
    };
    tiers.catalog.read_record(entry.story, Freshness::kCurrent,
                              [=, &tiers](const Result<CatalogRecordPointer>& record) {
                                if (!record) return on_listing(record.error());
                                if (is_expired(entry, **record)) return on_done();
                                tiers.locator.list_segments(entry.story, get_lookup_timestamp(entry, **record),
                                                            Freshness::kCached, on_listing);
                              });
  };
  run_concurrent_loop(tiers.runtime, entries.size(), 1, check_next_entry, [=] { callback(*result); });
}

}  // namespace storylog
