#pragma once

#include "merger/files/stored_files.h"

namespace storylog {

// What the keepers hold of a story, relative to the known state of its catalog record.
enum class LogState {
  kUntrimmed,     // Everything from `merged_through` on. The result extends only where that adds no risk.
  kMaybeTrimmed,  // The record may be older than their trim point, so the result extends to the first gap.
  kPartlyLost,    // Like kLost, but another shard has its log, so missing merged files stay in the result.
  kLost,          // The result extends to the last segment, or to the end of the empty tail.
};

// Brings `record`, an earlier state of the story's catalog record, up to date with the files that exist. Performs no
// I/O.
//
// Every segment holds a complete range, whether or not it was published, so any sequence of them without overlaps is a
// correct catalog. The result is the sequence that leaves the least time uncovered, then in damaged files, then in
// single copies, and then differs least from `record`, whose `merged_through` may exceed its extents. An uncovered
// range names a missing file or, only with kLost, becomes a lost extent. `merged_through` never decreases.
// The order in which the files were added has no effect, so a restore selects the objects that verify_archive checked.
//
// A missing prefix that ends at or before `retention_cutoff` was deleted by retention, and is marked as expired.
CatalogRecord rebuild_catalog_record(StoryId story, CatalogRecord record, const StoredFiles& files, LogState logs,
                                     Timestamp retention_cutoff);

// Returns the packs that `record`, the rebuilt `previous`, must not publish before they are found intact after a grace
// period. A listed pack may be unverified or rejected, and its publication discards all other copies of its events.
std::vector<Extent> list_unconfirmed_packs(StoryId story, const CatalogRecord& previous, const CatalogRecord& record,
                                           const StoredFiles& files, LogState logs);

}  // namespace storylog
