#pragma once

#include <span>
#include <vector>

#include "merger/tiers.h"
#include "storage/segment/segment_file.h"

namespace storylog {

// Gets an error if a read of the catalog has failed, which proves neither answer.
using ObsoleteCallback = Callback<bool>;

// Expiry is final, so a cached record proves it.
inline bool is_expired(const SegmentFileEntry& entry, const CatalogRecord& record) {
  return entry.extent.end <= record.expired_through;
}

// Yields true if the catalog proves each of the archived `entries` obsolete. It may miss an expiry that is not in the
// cached records.
void check_obsolete(Tiers& tiers, const std::vector<SegmentFileEntry>& entries, const ObsoleteCallback& callback);

// Yields true if `extents`, those of the story's current record, prove that it no longer refers to `manifest`.
void check_manifest_replaced(Tiers& tiers, const SegmentFileEntry& manifest, std::span<const Extent> extents,
                             const ObsoleteCallback& callback);

// Yields whether the current catalog refers to any of the segments among `entries`.
void check_published(Tiers& tiers, const std::vector<SegmentFileEntry>& entries, const Callback<bool>& callback);

}  // namespace storylog
