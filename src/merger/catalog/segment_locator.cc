#include "merger/catalog/segment_locator.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kCachedExtentCount = 250'000;
constexpr size_t kMaxListedSegmentCount = 64;

}  // namespace

struct SegmentLocator::Lookup {
  StoryId story;
  Timestamp timestamp;
  CatalogRecordPointer record;
  Callback<SegmentListing> callback;
};

Result<Manifest> decode_manifest(StoryId story, const std::string& bytes) {
  Result<Manifest> manifest = unseal_record<Manifest>(bytes);
  if (manifest && manifest->story != story) return Error{ErrorCode::kDataLoss, "the manifest belongs to another story"};
  return manifest;
}

SegmentLocator::SegmentLocator(Catalog& catalog, ManifestReader read_manifest)
    : catalog_(catalog), read_manifest_(std::move(read_manifest)), manifests_(kCachedExtentCount) {}

void SegmentLocator::list_segments(StoryId story, Timestamp timestamp, Freshness freshness,
                                   const Callback<SegmentListing>& callback) {
  catalog_.read_record(story, freshness, [=, this](const Result<CatalogRecordPointer>& result) {
    if (!result) return callback(result.error());
    const CatalogRecordPointer& record = *result;
    if (record->is_deleted()) return callback(Error{ErrorCode::kExpired, "the story was deleted"});
    if (timestamp < record->expired_through) {
      return callback(make_error(ErrorCode::kExpired, "events before {} have expired", record->expired_through));
    }
    if (timestamp < record->merged_through)
      return search_extents({story, timestamp, record, callback}, record->extents);
    if (freshness == Freshness::kCached) return list_segments(story, timestamp, Freshness::kCurrent, callback);
    callback(SegmentListing{record});
  });
}

void SegmentLocator::search_extents(const Lookup& lookup, std::span<const Extent> extents) {
  extents = find_extents_from(extents, lookup.timestamp);
  if (extents.empty()) {
    return lookup.callback(make_error(ErrorCode::kDataLoss, "the catalog has a gap at {}", lookup.timestamp));
  }
  if (extents.front().level > 0) return search_manifest(lookup, extents.front());
  SegmentListing listing{lookup.record};
  for (const Extent& extent : extents) {
    if (extent.level > 0 || listing.segments.size() == kMaxListedSegmentCount) break;
    listing.segments.push_back(extent);
  }
  lookup.callback(std::move(listing));
}

void SegmentLocator::search_manifest(const Lookup& lookup, const Extent& extent) {
  const std::pair key(extent.file, extent.bytes.offset);
  if (const ManifestPointer* manifest = manifests_.find(key)) return search_extents(lookup, (*manifest)->extents);
  read_manifest_(lookup.story, extent, [this, key, lookup, extent](Result<Manifest> manifest) {
    if (!manifest) {
      Error error = add_error_context(manifest.error(),
                                      fmt::format("cannot read a manifest in archive object {:016x}", key.first));
      if (error.code == ErrorCode::kDataLoss) error.lost_ranges = {{.start = extent.start, .end = extent.end}};
      return lookup.callback(std::move(error));
    }
    STORYLOG_COVER("merger.manifest_read");
    const ManifestPointer pointer = std::make_shared<Manifest>(std::move(*manifest));
    manifests_.insert(key, pointer, pointer->extents.size());
    search_extents(lookup, pointer->extents);
  });
}

}  // namespace storylog
