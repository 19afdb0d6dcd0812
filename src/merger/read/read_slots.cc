#include "merger/read/read_slots.h"

#include "merger/catalog/catalog_edits.h"

namespace storylog {

bool starts_in_archive(Catalog& catalog, StoryId story, Timestamp start, Timestamp end) {
  const CatalogRecordPointer record = catalog.find_newest_record(story);
  if (!record || start >= end) return false;
  for (const Extent& extent : find_extents_from(record->extents, start)) {
    if (extent.start >= end) break;
    if (extent.file) return extent.is_archived();
  }
  return false;
}

}  // namespace storylog
