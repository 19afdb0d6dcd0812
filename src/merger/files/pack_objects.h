// Encodes, stores and lists packs. A pack is a segment file in the archive with one entry: a segment or a manifest of
// one story. See docs/internals/formats/pack.md. The functions that take a store block.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "merger/files/archive_objects.h"
#include "merger/files/pack_key.h"

namespace storylog {

// The two objects of an archived file.
struct EncodedUpload {
  SegmentFileTable table;
  std::string bytes;
  std::string summary_bytes;
  StoredPrefixPointer prefix;  // If set, it precedes `bytes`.

  const Extent& get_first_extent() const { return table.entries.front().extent; }
};

// Joins the contiguous, verified `segments`, whose extents are `sources`. The pack inherits the sources' loss and their
// highest id floor. Requires that all or none of them are lost. `prefix` is that of a single StreamedSegment.
EncodedUpload encode_pack(const StoryDescriptor& story, std::span<const Extent> sources,
                          std::vector<EncodedSegment> segments, uint8_t generation, SegmentFileId file,
                          std::vector<TimeRange> abandoned_ranges = {}, const StoredPrefixPointer& prefix = nullptr);
EncodedUpload encode_manifest_pack(const Manifest& manifest, SegmentFileId file);
// Requires a finished `draft` with at least one entry and with its location.
EncodedUpload encode_upload(SegmentFileDraft draft);

// Puts the file and then its summary. Both are durable only after a grace period.
Result<void> write_upload(ObjectStore& store, const EncodedUpload& upload);

// What identifies the bytes of an EncodedUpload.
struct UploadDigest {
  struct Object {
    ObjectInfo info;
    uint64_t hash = 0;
  };

  SegmentFileTable table;
  std::vector<Object> objects;
  bool may_be_put_again = false;  // By a request that the store has abandoned.
};

UploadDigest compute_upload_digest(const EncodedUpload& upload);

// Reads the objects whole, bypassing the page cache. Returns kDataLoss if one is missing or has other bytes.
Result<void> verify_upload(ObjectStore& store, std::span<const UploadDigest::Object> objects);

// Does nothing if the object of the published `pack` is intact. Otherwise it puts the object again with the sections
// and the table that follow from its events, or returns kDataLoss if those are damaged. Blocks.
Result<void> repair_pack_object(ObjectStore& store, const StoryDescriptor& story, const Extent& pack);

struct ListedPack {
  Extent name;                      // See parse_pack_key. The table has the whole extent.
  std::vector<ObjectInfo> objects;  // Its listed ones, with any suffix.

  // Returns null if the listing lacks that object.
  const ObjectInfo* find_object(std::string_view suffix = kPackSuffix) const;
};

// Groups a sorted listing by pack, and skips other keys.
std::vector<ListedPack> group_pack_objects(std::vector<ObjectInfo> objects);

// Returns the story's packs whose end is in (after, through], by ascending end. They may overlap, and may be
// unpublished or damaged.
Result<std::vector<ListedPack>> list_packs(ObjectStore& store, StoryId story, Timestamp after = {},
                                           Timestamp through = Timestamp::max());

// Returns a table with one entry that matches the key. Returns kNotFound if the pack's object is missing, and kDataLoss
// if it is damaged.
Result<SegmentFileTable> read_pack_table(ObjectStore& store, const ListedPack& pack);

}  // namespace storylog
