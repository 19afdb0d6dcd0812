#pragma once

#include <vector>

#include "schema/catalog.h"
#include "schema/story.h"
#include "storage/object_store.h"

namespace storylog {

struct ArchivedStory {
  StoryRecord record;
  // Its extents are all archived. A range that the archive lacks before a later one is a lost extent, and nothing is
  // known at or after `merged_through`.
  CatalogRecord catalog;
  // Everything below it had been archived before the objects were listed. A later gap may be no loss: a listing is no
  // snapshot, and extents are archived out of order.
  Timestamp archived_through = Timestamp::max();

  bool is_unproven_gap(const Extent& extent) const {
    return extent.is_lost && !extent.file && extent.start >= archived_through;
  }
};

// Reads the stories of an archive without a cluster, which may also be running. Returns one element for each path, in
// their order, with registries and deleted stories. Blocks, and reads the table of every object on several threads.
// Each record's `expired_through` includes its retention, for which `wall_time` counts only while the cluster may have
// run.
Result<std::vector<ArchivedStory>> load_archived_stories(ObjectStore& store, Timestamp wall_time);

}  // namespace storylog
