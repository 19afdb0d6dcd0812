#pragma once

#include <vector>

#include "merger/catalog/catalog_edits.h"
#include "merger/tiers.h"

namespace storylog {

// Gets an error if a read of the catalog has failed, which proves neither answer.
using ObsoleteCallback = Callback<bool>;

// Expiry is final, so a cached record proves it.
inline bool is_expired(const SegmentFileEntry& entry, const CatalogRecord& record) {
  return entry.extent.end <= record.expired_through;
}

// Yields the state of `entry` in `record` and in its manifests. Of a pack, only the fields of its key matter.
// kObsolete is proof only if `record` was current at some time after the entry's file was written.
void classify_entry(Tiers& tiers, const SegmentFileEntry& entry, const CatalogRecordPointer& record,
                    const Callback<SegmentState>& callback);

// Like classify_entry, with the current record.
void read_entry_state(Tiers& tiers, const SegmentFileEntry& entry, const Callback<SegmentState>& callback);

// Yields true if the current catalog proves each of `entries` obsolete.
void check_obsolete(Tiers& tiers, std::vector<SegmentFileEntry> entries, const ObsoleteCallback& callback);

}  // namespace storylog
