#pragma once

#include <memory>

#include "merger/files/pack_objects.h"
#include "merger/files/rollup.h"
#include "merger/read/scan_pool.h"

namespace storylog {

// Writes the missing rollups of manifests and the prefix rollups of stories, from a scan for the latest events of their
// ranges. It gives up after any failure, because the next listing shows the pack again.
class RollupWriter {
 public:
  RollupWriter(Tiers& tiers, ScanPool& scans);

  // Requires that `record` names the listed pack. Deletes a rollup that may hold expired events, or that a later
  // prefix rollup replaces.
  void review_pack(const ListedPack& pack, const CatalogRecordPointer& record);

 private:
  struct Build {
    Extent pack;
    Callback<void> callback;
    bool is_prefix = false;
    std::shared_ptr<RollupEncoder> encoder = std::make_shared<RollupEncoder>();
  };

  void review_prefix_rollup(const ListedPack& pack, const CatalogRecord& record);
  void start_rollup(const Build& build);
  void read_events(const Build& build, const StoryPosition& position);
  void upload_rollup(const Build& build);

  Tiers& tiers_;
  ScanPool& scans_;
  // By the pack's file and Build::is_prefix. They run in key order, so that a parent finds its children's rollups.
  RequestCoalescer<std::pair<SegmentFileId, bool>, void> builds_{1};
};

}  // namespace storylog
