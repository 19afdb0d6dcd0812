#pragma once

#include <set>
#include <vector>

#include "merger/files/stored_files.h"
#include "metadata/mirror/mirror_objects.h"
#include "schema/catalog.h"
#include "schema/protocol/story.h"
#include "storage/object_store.h"

namespace storylog {

using MetadataValues = std::map<std::string, std::string>;

struct ArchivedStory {
  StoryRecord record;
  // Its extents are all archived. A range that the archive lacks before a later one is a lost extent, and nothing is
  // known at or after `merged_through`.
  CatalogRecord catalog;
  // Everything below it had been archived before the objects were listed. A later gap may be no loss: a listing is no
  // snapshot, and extents are archived out of order.
  Timestamp archived_through = Timestamp::max();
  // The extents without a file that the cluster itself had published as lost, so the archive lacks no object for them.
  std::vector<Extent> published_losses;
  std::vector<UnreadablePack> unreadable_packs;  // See StoryPacks.

  bool is_unproven_gap(const Extent& extent) const {
    return extent.is_lost && !extent.file && extent.start >= archived_through;
  }
};

struct ArchiveContent {
  std::vector<ArchivedStory> stories;  // One for each path, in their order, with registries and deleted stories.
  std::optional<MirrorTruncation> truncation;
  MirrorPosition mirror_position;
  std::vector<StoryId> retired_stories;  // Sorted. Only for a replay.
  std::vector<std::string> damaged_tail_keys;
  Timestamp known_through;                // See MetadataImage::get_known_through.
  std::vector<TimeRange> unknown_ranges;  // Of the UnknownTimeRecord.
  // Their shared objects were assumed to exist, although packs may have replaced them. See `lists_shared_objects`.
  std::set<StoryId> migrating_stories;
};

struct ContentRequest {
  // If there are any, only these stories and their registries get current catalogs, and their reused ids
  // are resolved. A registry's path stands for its whole chronicle.
  std::set<std::string> replayed_paths;
  std::optional<MetadataValues> current_values;  // A listing of etcd from before the call. It replaces the mirror.
  bool accepts_unverified_history = true;        // See has_unverified_history.
  bool lists_shared_objects = false;             // Even in a replay of an archive that has many.
};

// Reads an archive without a cluster, which may also be running. Blocks, and reads on several threads the tables of the
// packs that the mirror does not explain, and those of all shared objects. A replay skips the latter if they are many
// and the mirror explains its stories. Each record's `expired_through` includes its retention as of the mirror's time.
Result<ArchiveContent> load_archive_content(ObjectStore& store, ContentRequest request = {});

}  // namespace storylog
