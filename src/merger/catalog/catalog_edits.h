// The rules for reading and changing a CatalogRecord. Each edit returns false, and changes nothing, if it does not
// apply, which includes the case that it was applied before.
#pragma once

#include <span>
#include <vector>

#include "storage/segment/segment_file.h"

namespace storylog {

// A stored chunk of a record has fewer than twice as many.
constexpr size_t kMinChunkExtentCount = 128;
// One update changes extents only within this many consecutive ones, so that their chunks fit one transaction.
constexpr size_t kMaxEditedExtentCount = 16 * kMinChunkExtentCount;
// This many permanent extents of one level become one manifest, and as many temporary packs of one generation one pack.
constexpr size_t kManifestFanOut = 16;

// Returns the suffix of contiguous `extents` that starts with the one containing `timestamp`; empty if none does.
std::span<const Extent> find_extents_from(std::span<const Extent> extents, Timestamp timestamp);

// Returns the highest end of an extent that may change in the same update as the one that contains `start`.
Timestamp get_edit_limit(const CatalogRecord& record, Timestamp start);

// Returns the timestamp below which all published events are in the archive.
Timestamp get_archived_through(const CatalogRecord& record);

// Assumes that the events of a partly expired extent are spread evenly over time.
EventTotals count_retained_events(const CatalogRecord& record, Timestamp expired_through = {});

// Aborts if the edit from `previous` to `record` breaks an invariant of Catalog.
void check_catalog_edit(const CatalogRecord& previous, const CatalogRecord& record);

// Publishes a segment that starts exactly at record.merged_through.
bool append_extent(CatalogRecord& record, const Extent& extent);

// Adds `range`, which may contain a lost extent, to `loss_bounds`.
void add_loss_bound(CatalogRecord& record, TimeRange range);
// Updates the fields that describe the record's losses, if `extent` is lost.
void record_loss(CatalogRecord& record, const Extent& extent);

// Publishes a copy in place of the merged extents with the same range, of which the first is in copy.source_file.
bool replace_with_copy(CatalogRecord& record, const SegmentFileEntry& copy);

struct LoadedManifest {
  Extent extent;
  std::vector<Extent> listed_extents;
};

// Gives up those of the ascending `extents` that the record still has, as far as one update can. Those of
// `manifests` that contain one are first replaced by their extents; each must precede the manifests that it lists.
// A lost manifest must be in both, and is only replaced by its extents.
bool replace_with_lost_extents(CatalogRecord& record, std::span<const Extent> extents,
                               std::span<const LoadedManifest> manifests);

// Returns false if `record` proves that it no longer refers to the segment or manifest at `extent`.
bool may_refer_to_extent(const CatalogRecord& record, const Extent& extent);

// Replaces `manifest` by its extents.
bool expand_manifest(CatalogRecord& record, const LoadedManifest& manifest);

// Returns whether the record has all `sources` that have not expired, unchanged, and at least one.
bool has_pack_sources(const CatalogRecord& record, std::span<const Extent> sources);

// Publishes `pack`, which may be a manifest, in place of its `sources`.
bool replace_with_pack(CatalogRecord& record, std::span<const Extent> sources, const Extent& pack);

// Returns whether a pack that `record` does not name may still be published. Only the fields of its key matter.
// The answer "false" is final: a pack outranks its sources, and the rank at a timestamp falls only in an abandonment.
// It examines the pack's end, because the earlier sources may expire before the publication.
bool may_publish_pack(const CatalogRecord& record, const Extent& pack);

// Expires published data below `timestamp`. Timestamp::max() deletes the story, which then accepts no segment.
// A record that would lose more than kMaxEditedExtentCount extents needs several calls.
bool expire_extents(CatalogRecord& record, Timestamp timestamp);

enum class SegmentState {
  kLive,      // The catalog refers to it.
  kPending,   // It may still be published.
  kObsolete,  // It is expired or superseded, and can never be published. This state is final.
};

// Returns the timestamp at which classify_segment looks `entry` up.
Timestamp get_lookup_timestamp(const SegmentFileEntry& entry, const CatalogRecord& record);

// `extents` are those of `record`, or, for an archived segment, of the manifest that covers the lookup timestamp.
// kObsolete is proof only if `record` was current at some time after the segment's file was written.
SegmentState classify_segment(const SegmentFileEntry& entry, const CatalogRecord& record,
                              std::span<const Extent> extents);

}  // namespace storylog
