#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/event_record.h"
#include "merger/files/empty_tails.h"
#include "storage/object_store.h"
#include "storage/segment/segment_file.h"

namespace storylog {

constexpr size_t kArchiveReadConcurrency = 32;
// An archive object that may not be synced yet needs both upload copies besides itself.
constexpr size_t kSafeObjectCopyCount = 3;

// With `read_error`, the object's table was unavailable, and only `file` and `entries` are set, from its summary.
struct ArchivedTable : SegmentFileTable {
  std::optional<Error> read_error;
};

struct UnreadablePack {
  Extent extent;  // It may have only the fields of parse_pack_key.
  std::string cause;
};

// What the archive has of one story beyond the permanent extents of its catalog record.
struct StoryPacks {
  std::vector<ArchivedTable> tables;             // That of a pack which the record names has only `file`.
  std::vector<UnreadablePack> unreadable_packs;  // The record does not name them.
  // The record, with each shared manifest that a pack overlaps replaced by its extents. Absent if there is none.
  std::optional<CatalogRecord> expanded_record;
};

// What the segment files of the archive and of the mergers' disks say about themselves.
struct StoredFiles {
  std::map<StoryId, std::vector<Extent>> segments;
  std::map<StoryId, StoryDescriptor> stories;
  std::map<StoryId, Timestamp> id_expiries;  // See IdExpiry.
  std::map<SegmentFileId, size_t> copy_counts;
  std::set<SegmentFileId> indexed_files;                // Those whose entries are in `segments`.
  std::set<DiskId> merger_disks;                        // Those whose files were added.
  std::map<SegmentFileId, size_t> damaged_copy_counts;  // Included in `copy_counts`. Not every copy is verified.
  std::set<SegmentFileId> unarchived_files;             // Those that only mergers' disks have.
  EmptyTails empty_tails;
  std::vector<ArchivedTable> partial_tables;  // Those with a `read_error`. See MetadataImage::check_partial_tables.
  std::map<StoryId, CatalogRecord> expanded_records;  // See MetadataImage::expand_packed_manifests.
  // Shared objects were not listed, so those that a catalog record names count as present.
  bool omits_shared_objects = false;

  // A permanent pack counts as present without a listing.
  size_t get_copy_count(const Extent& extent) const;
  // Adds one copy of a file.
  void add_file(const SegmentFileTable& table);
  void add_archived_file(const ArchivedTable& table);
  void add_story_packs(StoryId story, const StoryPacks& packs);
  bool is_every_copy_damaged(SegmentFileId file) const;
};

// Returns the indexes of the directories that may have shared objects or their summaries. Blocks.
Result<std::vector<size_t>> list_used_directories(ObjectStore& store);

// Reads the tables of one of the archive's kArchiveDirectoryCount directories, and changes nothing. A damaged table has
// only its file's id: reads do not need the table, so the file may still serve the extents that the catalog names.
// Blocks.
Result<std::vector<ArchivedTable>> read_archive_tables(ObjectStore& store, size_t directory_index);

// Visits the events of an archived segment in any order. Returns kDataLoss if it is missing or damaged. Blocks.
Result<void> visit_archived_events(ObjectStore& store, StoryId story, const Extent& extent,
                                   const std::function<void(const EventView&)>& visit);

// Returns the deletions that the archived registry segments above `start` record, with their timestamps. Skips damaged
// segments. Blocks.
Result<std::map<StoryId, Timestamp>> read_archived_deletions(ObjectStore& store, const StoredFiles& files,
                                                             Timestamp start);

// Reads the whole pack, or the object that read_archive_tables uses. Returns false if it is missing or damaged. Blocks.
Result<bool> is_archived_file_intact(ObjectStore& store, const Extent& extent);

}  // namespace storylog
