#pragma once

#include <set>

#include "merger/packs/pack_requester.h"

namespace storylog {

// Removes the copies of new archive objects that a release before 0.5.0 has left in the directory `uploads`.
//
// Invariant: a copy stays until its object is intact a grace period after this process started, or is obsolete. The
// copy of a lost object serves reads, and is the source of its packs.
class UploadCopyCollector {
 public:
  UploadCopyCollector(Tiers& tiers, PackRequester& requester);

 private:
  void run_pass();
  void review_copy(SegmentFileId file, const Task& on_done);
  void review_last_copy(const SegmentFileTable& table, const Task& on_done);
  void remove_copy(SegmentFileId file);

  Tiers& tiers_;
  PackRequester& requester_;
  std::set<SegmentFileId> lost_objects_;
};

}  // namespace storylog
