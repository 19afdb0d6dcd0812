#pragma once

#include <functional>
#include <set>
#include <vector>

#include "merger/tiers.h"

namespace storylog {

// Asks the holders of unpublished files whether they still have them. Nothing repairs such a file, so it may be
// published only soon after its build or such a confirmation.
class CopyConfirmer {
 public:
  explicit CopyConfirmer(Tiers& tiers);

  // Yields the files of the merged `extents` that each of their holders has confirmed since the call, if those are
  // live, not draining, and in different failure domains.
  void confirm_copies(const std::vector<Extent>& extents,
                      const std::function<void(const std::set<SegmentFileId>&)>& callback);

 private:
  Tiers& tiers_;
  RpcClient rpc_client_;  // Its requests wait behind no transfer.
};

}  // namespace storylog
