#pragma once

#include <memory>

#include "merger/files/pack_objects.h"
#include "merger/files/rollup.h"
#include "merger/read/scan_pool.h"

namespace storylog {

// Writes the missing rollups of manifests, from a scan for the latest events of their ranges. It gives up after any
// failure, because the next listing shows the manifest again.
class RollupWriter {
 public:
  RollupWriter(Tiers& tiers, ScanPool& scans);

  // Requires that `record` names the listed pack. Deletes a rollup that may hold expired events.
  void review_pack(const ListedPack& pack, const CatalogRecordPointer& record);

 private:
  struct Build {
    Extent manifest;
    Callback<void> callback;
    std::shared_ptr<RollupEncoder> encoder = std::make_shared<RollupEncoder>();
  };

  void start_rollup(const Build& build);
  void read_events(const Build& build, const StoryPosition& position);
  void upload_rollup(const Build& build);

  Tiers& tiers_;
  ScanPool& scans_;
  RequestCoalescer<SegmentFileId, void> builds_{1};  // In key order, so that a parent finds its children's rollups.
};

}  // namespace storylog
