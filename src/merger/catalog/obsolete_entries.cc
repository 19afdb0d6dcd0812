#include "merger/catalog/obsolete_entries.h"

#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

// `extents` are those of `record`, or of one of its manifests.
void search_entry(Tiers& tiers, const SegmentFileEntry& entry, const CatalogRecordPointer& record,
                  std::span<const Extent> extents, const Callback<SegmentState>& callback) {
  const Extent& extent = entry.extent;
  const bool is_plain_segment = !extent.is_pack() && extent.level == 0;
  extents = find_extents_from(extents, is_plain_segment ? get_lookup_timestamp(entry, *record) : extent.end - 1ns);
  if (extents.empty()) return callback(SegmentState::kPending);
  const Extent& found = extents.front();
  if (found.level > extent.level) {
    const auto on_loaded = [=, &tiers](const Result<SegmentLocator::ManifestPointer>& manifest) {
      manifest ? search_entry(tiers, entry, record, (*manifest)->extents, callback) : callback(manifest.error());
    };
    return tiers.locator.load_manifest(entry.story, found, on_loaded);
  }
  if (is_plain_segment) return callback(classify_segment(entry, *record, extents));
  if (extent.is_pack() ? found.file == extent.file : found == extent) return callback(SegmentState::kLive);
  // Only earlier releases published manifests in shared objects.
  const bool is_pending = extent.is_pack() && may_publish_pack(*record, extent);
  callback(is_pending ? SegmentState::kPending : SegmentState::kObsolete);
}

// Nothing but a pack replaces a pack, so any state of the record suffices for these two proofs.
bool is_expired_or_packed(const SegmentFileEntry& entry, const CatalogRecord& record) {
  if (is_expired(entry, record)) return true;
  const std::span<const Extent> extents = find_extents_from(record.extents, entry.extent.end - 1ns);
  return !entry.extent.is_pack() && !extents.empty() && extents.front().is_pack();
}

}  // namespace

void classify_entry(Tiers& tiers, const SegmentFileEntry& entry, const CatalogRecordPointer& record,
                    const Callback<SegmentState>& callback) {
  const Callback<SegmentState> post_state = [&tiers, callback](Result<SegmentState> state) {
    post_result(tiers.runtime, callback, std::move(state));
  };
  if (is_expired(entry, *record)) return post_state(SegmentState::kObsolete);
  search_entry(tiers, entry, record, record->extents, post_state);
}

void read_entry_state(Tiers& tiers, const SegmentFileEntry& entry, const Callback<SegmentState>& callback) {
  tiers.catalog.read_record(entry.story, Freshness::kCurrent, [=, &tiers](const Result<CatalogRecordPointer>& record) {
    record ? classify_entry(tiers, entry, *record, callback) : callback(record.error());
  });
}

void check_obsolete(Tiers& tiers, std::vector<SegmentFileEntry> entries, const ObsoleteCallback& callback) {
  // Manifests come first: the expansion of a live one can publish its joined copy, which is in the same file.
  std::ranges::stable_sort(entries, std::greater(), [](const SegmentFileEntry& entry) { return entry.extent.level; });
  const size_t entry_count = entries.size();
  const auto are_all_obsolete = std::make_shared<Result<bool>>(true);
  auto check_next_entry = [are_all_obsolete, &tiers, entries = std::move(entries)](size_t index, const Task& on_done) {
    if (!*are_all_obsolete || !**are_all_obsolete) return on_done();
    const CatalogRecordPointer cached = tiers.catalog.find_cached_record(entries[index].story);
    if (cached && is_expired_or_packed(entries[index], *cached)) return on_done();
    read_entry_state(tiers, entries[index], [are_all_obsolete, on_done](const Result<SegmentState>& state) {
      *are_all_obsolete = state ? Result<bool>(*state == SegmentState::kObsolete) : state.error();
      on_done();
    });
  };
  run_concurrent_loop(tiers.runtime, entry_count, 1, std::move(check_next_entry), [=] { callback(*are_all_obsolete); });
}

}  // namespace storylog
