#pragma once

#include <vector>

#include "merger/catalog/expiry.h"
#include "merger/maintenance/maintenance_policy.h"
#include "merger/maintenance/segment_mover.h"

namespace storylog {

// Processes the batches that MaintenancePolicy selects: compares their segments with the catalog, moves the live
// ones, and discards each file once all of its segments are obsolete.
//
// Invariant: only a catalog record that was current after the file was written makes a segment obsolete. An older one
// may predate the source of a copy that is about to be published. The coordinators mirror that record before the file
// is discarded, so a recovery never needs a pack that it would have to verify first.
class FileMaintainer {
 public:
  FileMaintainer(Tiers& tiers, const MaintenancePolicy& policy, SegmentMover& mover);

 private:
  void start_batches();
  void review_batch(const MaintenanceBatch& batch, const Retentions& retentions);
  void run_moves(const MaintenanceBatch& batch, const std::vector<SegmentMove>& moves);
  std::vector<SegmentMove> plan_moves(const MaintenanceBatch& batch, const CatalogRecords& records,
                                      const Retentions& retentions);
  // The records must have been read after the batch was selected.
  void remove_obsolete_segments(const MaintenanceBatch& batch, const CatalogRecords& current_records);
  void discard_files(const std::vector<SegmentFileId>& files);
  void finish_batch(const MaintenanceBatch& batch);

  // Both skip files that were removed meanwhile.
  std::vector<LocalFile*> find_files(const MaintenanceBatch& batch);
  std::vector<SegmentFileEntry> list_entries(const MaintenanceBatch& batch);

  Tiers& tiers_;
  const MaintenancePolicy& policy_;
  SegmentMover& mover_;
  size_t running_batch_count_ = 0;
  PeriodicTimer timer_;
};

}  // namespace storylog
