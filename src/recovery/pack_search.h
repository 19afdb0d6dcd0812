// Finds the packs that a story's mirrored catalog record does not explain. All functions block.
//
// Invariant: the record's permanent extents are trusted without a request. No pack replaces them, and MirrorBarrier
// delays their deletion until the mirror has their expiry. So the work depends on the record's age, not on the story's.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "merger/files/pack_objects.h"
#include "merger/files/stored_files.h"

namespace storylog {

// Returns the stories that have a directory of packs, in ascending order.
Result<std::vector<StoryId>> list_pack_stories(ObjectStore& store);

struct PackListing {
  std::vector<ListedPack> published_packs;  // The record names them.
  // The segments that may replace or continue extents of the record. They may be unpublished, damaged or missing.
  std::vector<ListedPack> unexplained_packs;
};

// Lists the packs from the first extent of `record` that is not permanent.
Result<PackListing> list_recent_packs(ObjectStore& store, StoryId story, const CatalogRecord& record);

// Also reads the tables of the unexplained packs, and the shared manifests that they overlap. The ranges that those
// tables name as abandoned are lost in the resulting record.
Result<StoryPacks> find_story_packs(ObjectStore& store, StoryId story, const CatalogRecord& record);

// A backup's packs are listed after its mirror, so it may lack expired ones that the mirror still names. Moves the
// record's expiry above each missing pack that ends at or before `retention_cutoff`.
Result<void> expire_deleted_packs(ObjectStore& store, StoryId story, Timestamp retention_cutoff, CatalogRecord& record);

// Reads a manifest of any release, or else the copy in its summary. Returns kDataLoss if both are missing or damaged.
Result<Manifest> read_archived_manifest(ObjectStore& store, StoryId story, const Extent& extent);

// Looks up the objects of one story's packs. Lookups in the order of the packs' ends share their listings.
class PackCursor {
 public:
  // `store` must outlive the cursor.
  PackCursor(ObjectStore& store, StoryId story);

  // Returns the objects whose keys differ from that of `pack` only in their suffixes.
  Result<std::vector<ObjectInfo>> find_objects(const Extent& pack);

 private:
  ObjectStore& store_;
  const std::string prefix_;
  std::optional<std::string> page_start_;  // `page_` has the keys after it.
  std::vector<ObjectInfo> page_;
};

}  // namespace storylog
