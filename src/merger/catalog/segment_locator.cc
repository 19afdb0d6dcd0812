#include "merger/catalog/segment_locator.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kCachedExtentCount = 250'000;
constexpr size_t kMaxListedSegmentCount = 64;
constexpr size_t kPrefetchedManifestCount = 8;

}  // namespace

struct SegmentLocator::Lookup {
  StoryId story;
  Timestamp timestamp;
  CatalogRecordPointer record;
  Callback<SegmentListing> callback;
  Timestamp prefetch_end;
};

Result<Manifest> decode_manifest(StoryId story, const std::string& bytes) {
  Result<Manifest> manifest = unseal_record<Manifest>(bytes);
  if (manifest && manifest->story != story) return Error{ErrorCode::kDataLoss, "the manifest belongs to another story"};
  return manifest;
}

SegmentLocator::SegmentLocator(Catalog& catalog, ManifestReader read_manifest)
    : catalog_(catalog), read_manifest_(std::move(read_manifest)), manifests_(kCachedExtentCount) {}

void SegmentLocator::list_segments(StoryId story, Timestamp timestamp, Freshness freshness,
                                   const Callback<SegmentListing>& callback, Timestamp prefetch_end) {
  catalog_.read_record(story, freshness, [=, this](const Result<CatalogRecordPointer>& result) {
    if (!result) return callback(result.error());
    const CatalogRecordPointer& record = *result;
    if (record->is_deleted()) return callback(Error{ErrorCode::kExpired, "the story was deleted"});
    if (timestamp < record->expired_through) {
      return callback(make_error(ErrorCode::kExpired, "events before {} have expired", record->expired_through));
    }
    if (timestamp < record->merged_through)
      return search_extents({story, timestamp, record, callback, prefetch_end}, record->extents);
    if (freshness == Freshness::kCached)
      return list_segments(story, timestamp, Freshness::kCurrent, callback, prefetch_end);
    callback(SegmentListing{record});
  });
}

void SegmentLocator::search_extents(const Lookup& lookup, std::span<const Extent> extents,
                                    const std::optional<Extent>& joined_copy) {
  extents = find_extents_from(extents, lookup.timestamp);
  if (extents.empty()) {
    return lookup.callback(make_error(ErrorCode::kDataLoss, "the catalog has a gap at {}", lookup.timestamp));
  }
  if (extents.front().level > 0) {
    for (const Extent& extent : extents.first(std::min(extents.size(), kPrefetchedManifestCount))) {
      if (extent.level > 0 && extent.start < lookup.prefetch_end) load_manifest(lookup.story, extent, {});
    }
    return load_manifest(lookup.story, extents.front(), [this, lookup](const Result<ManifestPointer>& manifest) {
      manifest ? search_extents(lookup, (*manifest)->extents, (*manifest)->joined_copy)
               : lookup.callback(manifest.error());
    });
  }
  SegmentListing listing{.record = lookup.record, .joined_copy = joined_copy};
  for (const Extent& extent : extents) {
    if (extent.level > 0 || listing.segments.size() == kMaxListedSegmentCount) break;
    listing.segments.push_back(extent);
  }
  lookup.callback(std::move(listing));
}

void SegmentLocator::find_pack(const Extent& name, std::span<const Extent> extents, const Callback<Extent>& callback) {
  extents = find_extents_from(extents, name.start);
  if (!extents.empty() && extents.front().file == name.file) return callback(extents.front());
  if (extents.empty() || extents.front().level == 0)
    return callback(make_error(ErrorCode::kNotFound, "the catalog does not name pack {:016x}", name.file));
  load_manifest(name.pack_story, extents.front(), [this, name, callback](const Result<ManifestPointer>& manifest) {
    manifest ? find_pack(name, (*manifest)->extents, callback) : callback(manifest.error());
  });
}

void SegmentLocator::load_manifest(StoryId story, const Extent& extent, const Callback<ManifestPointer>& callback) {
  const Key key(extent.file, extent.bytes.offset);
  const ManifestPointer* manifest = manifests_.find(key);
  if (manifest == nullptr)
    return loads_.join_request(key, std::bind_front(&SegmentLocator::fetch_manifest, this, story, extent), callback);
  if (callback) callback(*manifest);
}

void SegmentLocator::fetch_manifest(StoryId story, const Extent& extent, const Callback<ManifestPointer>& callback) {
  read_manifest_(story, extent, [this, extent, callback](Result<Manifest> manifest) {
    if (!manifest) {
      Error error = add_error_context(manifest.error(),
                                      fmt::format("cannot read a manifest in archive object {:016x}", extent.file));
      if (error.code == ErrorCode::kDataLoss) error.lost_ranges = {{.start = extent.start, .end = extent.end}};
      return callback(std::move(error));
    }
    STORYLOG_COVER("merger.manifest_read");
    if (std::optional<Extent>& copy = manifest->joined_copy) copy->file = extent.file;
    const ManifestPointer pointer = std::make_shared<Manifest>(std::move(*manifest));
    manifests_.insert({extent.file, extent.bytes.offset}, pointer,
                      pointer->extents.size() + pointer->run_table.size() / sizeof(Extent));
    callback(pointer);
  });
}

}  // namespace storylog
