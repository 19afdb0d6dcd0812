#pragma once

#include <optional>
#include <vector>

#include "merger/tiers.h"

namespace storylog {

struct MaintenanceBatch {
  std::vector<SegmentFileId> files;
  bool moves_segments = false;  // Otherwise only obsolete files are removed.
};

// Decides which local files are due for packing, repair, a review against the catalog, or compaction.
class MaintenancePolicy {
 public:
  explicit MaintenancePolicy(Tiers& tiers) : tiers_(tiers) {}

  // The batch has no files if nothing is due.
  MaintenanceBatch select_batch() const;
  // Returns the files whose segments must leave the merged tier.
  std::vector<SegmentFileId> list_overdue_files() const;

  // Returns whether a copy of `file` is damaged, on the other's machine, or on a merger that is draining or gone.
  bool needs_repair(const LocalFile& file) const;

 private:
  using Files = std::vector<const LocalFile*>;  // The oldest is first.

  bool needs_space() const;
  // Returns the time through which merged files are due for the archive.
  Timestamp get_due_through() const;
  bool is_responsible(const LocalFile& file) const;
  Files select_for_rewrite(const Files& files) const;
  Files select_for_compaction(const Files& files) const;

  Tiers& tiers_;
};

}  // namespace storylog
