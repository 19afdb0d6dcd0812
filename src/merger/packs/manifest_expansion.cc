#include "merger/packs/manifest_expansion.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"

namespace storylog {

void expand_shared_manifest(Tiers& tiers, StoryId story, const Extent& manifest,
                            const Callback<CatalogRecordPointer>& callback) {
  const auto publish_extents = [=, &tiers](std::vector<Extent> extents) {
    STORYLOG_COVER("merger.manifest_expanded");
    auto mutation = [loaded = LoadedManifest{manifest, std::move(extents)}](StoryId, CatalogRecord& record) {
      return expand_manifest(record, loaded);
    };
    tiers.catalog.update_records({story}, std::move(mutation), [story, callback](const CatalogRecords& records) {
      if (!records.contains(story)) return callback(Error{ErrorCode::kUnavailable, "cannot update the catalog"});
      callback(records.at(story));
    });
  };
  tiers.fetcher.fetch_manifest(story, manifest, [=, &tiers](const Result<Manifest>& loaded) {
    if (!loaded) return callback(loaded.error());
    if (!loaded->joined_copy) return publish_extents(loaded->extents);
    Extent copy = *loaded->joined_copy;
    copy.file = manifest.file;
    tiers.fetcher.fetch_segment(story, copy, [=](const Result<EncodedSegment>& segment) {
      if (!segment && segment.error().code != ErrorCode::kDataLoss) return callback(segment.error());
      publish_extents(segment ? std::vector{copy} : loaded->extents);
    });
  });
}

}  // namespace storylog
