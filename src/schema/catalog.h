// The catalog, which says where the merged and archive tiers hold each story. See docs/internals/formats/catalog.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "schema/protocol/byte_range.h"
#include "schema/protocol/event_totals.h"
#include "schema/protocol/story.h"

namespace storylog {

// Names a segment file: a file on mergers, or an archive object. Random; never reused.
using SegmentFileId = Identifier<struct SegmentFileTag>;

// The Extent::pack_generation of a pack that no other one replaces.
constexpr uint8_t kPermanentGeneration = 255;

// The location of one story's range [start, end): a segment, or a manifest that lists shorter extents.
struct Extent {
  Timestamp start;
  Timestamp end;
  Timestamp empty_through;  // No event of the range is earlier. Equals `end` if there is none.
  SegmentFileId file;
  ByteRange bytes;                // Within the file.
  uint32_t index_size_bytes = 0;  // Of a segment, whose last bytes are its index.
  uint8_t level = 0;              // 0 for a segment. The extents in a manifest have lower levels than the manifest.
  std::vector<DiskId> holders;    // The mergers' disks that store the file. Empty if it is in the archive.
  // The range may lack events, so reading it is kDataLoss. The segment, if `file` is set, has those that survived.
  bool is_lost = false;
  bool excludes_loss = false;  // It is a manifest, and none of the extents at any level below it is lost.
  // Of its events. Both are 0 if an earlier version wrote it.
  uint64_t event_count = 0;
  uint64_t record_bytes = 0;
  Timestamp last_loss_at;         // With `is_lost`, the highest ReadShardReply::last_loss_at of the read that built it.
  Timestamp ids_expired_through;  // The id floor: its events may reuse the ids of events below it. Unset in a manifest.
  // Both are set only if the file is a pack: an archive object with nothing but this extent.
  StoryId pack_story;
  uint8_t pack_generation = 0;  // It exceeds those of the pack's sources, unless the pack is a manifest.
  // The most by which the time of a generated id is after its event's, if that exceeds kMaxIdLead. Unset in a manifest.
  Duration max_id_lead{};

  bool is_archived() const { return holders.empty(); }
  bool is_pack() const { return pack_generation > 0; }
  // No pack replaces such an extent, and only those are listed in new manifests.
  bool is_permanent() const { return pack_generation == kPermanentGeneration || !file; }
  // Equality decides whether a file is deleted, so it ignores the totals, which one copy of an extent may lack.
  bool operator==(const Extent& other) const {
    const auto tie_fields = [](const Extent& extent) {
      return std::tie(extent.start, extent.end, extent.empty_through, extent.file, extent.bytes,
                      extent.index_size_bytes, extent.level, extent.holders, extent.is_lost, extent.excludes_loss);
    };
    return tie_fields(*this) == tie_fields(other);
  }

  STORYLOG_FIELDS((1, start), (2, end), (3, empty_through), (4, file), (5, bytes), (6, index_size_bytes), (7, level),
                  (8, holders), (10, is_lost), (11, excludes_loss), (12, last_loss_at), (20, event_count),
                  (21, record_bytes), (22, ids_expired_through), (125, pack_story), (126, pack_generation),
                  (175, max_id_lead))
};

// Returns the extent of a range of which no event survived.
inline Extent make_lost_extent(Timestamp start, Timestamp end) {
  return {.start = start, .end = end, .empty_through = start, .is_lost = true};
}

// Immutable, contiguous extents. A manifest in the archive has only archived ones; a chunk of a record may have any.
struct Manifest {
  static constexpr uint8_t kFormatVersion = 1;

  StoryId story;
  std::vector<Extent> extents;
  std::string run_table;  // Of all extents; see storage/segment/run_table.h. May be absent.
  // A segment in the manifest's own file, with the events of all extents. Its `file` is not stored.
  std::optional<Extent> joined_copy;

  STORYLOG_FIELDS((1, story), (2, extents), (3, run_table), (4, joined_copy))
};

// One story's entry in the catalog. Changed only by compare-and-swap; neither timestamp ever decreases.
struct CatalogRecord {
  Timestamp expired_through;    // Files below it may have been deleted. Timestamp::max() once the story is deleted.
  Timestamp merged_through;     // The published watermark.
  std::vector<Extent> extents;  // Contiguous. They cover [expired_through, merged_through).

  bool is_deleted() const { return expired_through == Timestamp::max(); }
  Timestamp lost_through;          // The end of the last lost extent.
  uint8_t id_slice_bits = 0;       // IdSlice::bit_count of the slices that are kept current. Never decreases.
  Timestamp last_loss_at;          // Over all extents that were ever published.
  uint64_t abandonment_count = 0;  // Of the edits that have given up published extents.
  Timestamp ids_expired_through;   // The id floor, over all extents that were ever published.
  Duration max_id_lead{};          // Over all extents that were ever published.
  // Both lists are ascending and bounded, and outlast a manifest. Release 0.5.0 drops them.
  std::vector<TimeRange> loss_bounds;       // Unless it is empty, every lost extent lies within one of them.
  std::vector<TimeRange> abandoned_ranges;  // All their events were given up. It may omit any such range.

  STORYLOG_FIELDS((1, expired_through), (2, merged_through), (3, extents), (10, lost_through), (11, id_slice_bits),
                  (12, last_loss_at), (13, abandonment_count), (14, ids_expired_through), (175, max_id_lead),
                  (210, loss_bounds), (211, abandoned_ranges))
};

struct CatalogChunkReference {
  uint64_t hash = 0;  // Of the sealed Manifest; it is part of the chunk's key.
  uint64_t extent_count = 0;

  STORYLOG_FIELDS((1, hash), (2, extent_count))
};

// The stored form of a CatalogRecord.
struct CatalogHead {
  static constexpr uint8_t kFormatVersion = 1;

  Timestamp expired_through;
  Timestamp merged_through;
  std::vector<Extent> extents;  // They follow those of the chunks.
  std::vector<CatalogChunkReference> chunks;
  Timestamp lost_through;
  uint8_t id_slice_bits = 0;
  EventTotals totals;  // Of [expired_through, merged_through).
  Timestamp last_loss_at;
  uint64_t abandonment_count = 0;
  Timestamp ids_expired_through;
  Duration max_id_lead{};
  std::vector<TimeRange> loss_bounds;
  std::vector<TimeRange> abandoned_ranges;

  STORYLOG_FIELDS((1, expired_through), (2, merged_through), (3, extents), (4, chunks), (10, lost_through),
                  (11, id_slice_bits), (12, last_loss_at), (13, abandonment_count), (14, ids_expired_through),
                  (20, totals), (175, max_id_lead), (210, loss_bounds), (211, abandoned_ranges))
};

// Decodes one field of a CatalogHead.
struct CatalogHeadTotals {
  static constexpr uint8_t kFormatVersion = CatalogHead::kFormatVersion;

  EventTotals totals;

  STORYLOG_FIELDS((20, totals))
};

}  // namespace storylog
