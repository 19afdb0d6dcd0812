// Computes the content of a recovered etcd.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "recovery/metadata_image.h"
#include "recovery/recovery_records.h"

namespace storylog {

struct RecoveryInput {
  ClusterRecord cluster;                      // The pending record.
  std::map<std::string, NodeReport> reports;  // By key. Their mirrors are emptied.
  std::optional<MirrorObject> mirror;         // The newest.
  LostNodes lost_nodes;
  StoredFiles files;               // Those of the archive.
  Result<void> empty_tail_status;  // Of the read of `files.empty_tails`, which only a story with a lost log needs.
  Timestamp wall_time;
  RecoveryId archive_restore;  // The `last_restore` of the archive's mirror.

  // Ignores a mirror that has missed `archive_restore`.
  void offer_mirror(std::optional<MirrorObject> offered);
  // Also sets `archive_restore`. A change of it discards `reports`, so that their mirrors are offered again.
  void offer_archive_mirror(std::optional<MirrorObject> offered);
  // Returns the nodes that `mirror` has registered, and that have neither reported nor been declared lost.
  std::vector<std::string> list_missing_nodes() const;
};

struct RecoveryOutput {
  ClusterRecord cluster;
  MetadataImage::Values values;  // Without the cluster's key.
  // Archive objects with fewer than two upload copies over which a catalog was extended, because the keepers may have
  // trimmed their events. If they have not, `values` makes them trim, so the objects must be proved durable first.
  // The same holds for such an object that replaces a damaged file, and for a new pack that replaces any copy.
  std::map<SegmentFileId, Extent> unconfirmed_files;
  Duration
      start_delay{};  // Until the wall clock reaches the saved time, so that the cluster does not start ahead of it.
};

// Requires a mirror and no missing nodes. Restores every key of the mirror, with these changes:
// - A node that has not reported is removed as lost. Its name is readmitted unless `lost_nodes` names it.
// - If the mirror may be outdated, tokens are revoked and retentions stop; see RecoveryAdjustments.
// - A partition has the highest epoch that any keeper recorded, and its later epochs get numbers that no earlier
//   generation used. One of which no disk remains starts anew, and a coordinator restores its shards with a lost range.
// - The catalog names the segment files that exist.
// - If the mirror may lack confirmed changes, the time since it was written is added to the UnknownTimeRecord, and the
//   deletions in the registries of `archive`, which may be null, are applied.
// It blocks while it reads `archive`.
Result<RecoveryOutput> rebuild_metadata(RecoveryInput input, ObjectStore* archive);

// Returns an empty record if `mirror` has no readable one.
ClusterRecord decode_cluster_record(const MirrorObject& mirror);

}  // namespace storylog
