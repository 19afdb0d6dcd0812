#pragma once

#include <optional>
#include <vector>

#include "merger/tiers.h"

namespace storylog {

struct MaintenanceBatch {
  std::vector<SegmentFileId> files;
  std::optional<Tier> target;  // Where their live segments move. If absent, only obsolete files are removed.
};

// Decides which local files are due for archiving, repair, a review against the catalog, or compaction.
class MaintenancePolicy {
 public:
  explicit MaintenancePolicy(Tiers& tiers) : tiers_(tiers) {}

  // The batch has no files if nothing is due.
  MaintenanceBatch select_batch() const;
  // While a move to the archive fails or stalls, returns the files to repair without waiting for it. They may be part
  // of that move: the catalog accepts only one copy of a source.
  MaintenanceBatch select_urgent_repair() const;
  // Returns whether a copy of `file` is damaged, on the other's machine, or on a merger that is draining or gone.
  bool needs_repair(const LocalFile& file) const;

 private:
  using Files = std::vector<const LocalFile*>;  // The oldest is first.

  bool is_responsible(const LocalFile& file) const;
  Files select_for_archive(const Files& files) const;
  Files select_for_rewrite(const Files& files) const;
  Files select_for_compaction(const Files& files) const;

  Tiers& tiers_;
};

}  // namespace storylog
