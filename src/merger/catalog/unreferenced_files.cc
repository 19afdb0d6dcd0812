#include "merger/catalog/unreferenced_files.h"

#include <algorithm>

#include "merger/catalog/catalog_storage.h"

namespace storylog {

Result<std::set<SegmentFileId>> select_unreferenced_files(const KeyListing& catalog, std::set<SegmentFileId> files) {
  for (auto head = catalog.entries.begin(); head != catalog.entries.end();) {
    const std::optional<StoryId> story = parse_catalog_key(head->key);
    if (!story) return make_error(ErrorCode::kDataLoss, "metadata key {:?} belongs to no catalog record", head->key);
    const auto end = std::find_if_not(head, catalog.entries.end(),
                                      [&](const KeyValue& entry) { return entry.key.starts_with(head->key); });
    const Result<CatalogVersion> version = decode_catalog_listing(*story, {catalog.revision, {head, end}});
    if (!version) return version.error();
    for (const Extent& extent : version->record->extents) {
      if (extent.level > 0 && !extent.is_pack())
        return make_error(ErrorCode::kUnavailable, "story {} still has a manifest of an earlier release", *story);
      files.erase(extent.file);
    }
    head = end;
  }
  return files;
}

}  // namespace storylog
