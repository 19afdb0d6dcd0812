#pragma once

#include <map>

#include "merger/files/archive.h"
#include "merger/merger_directory.h"
#include "schema/catalog.h"

namespace storylog {

// Delays the publication of archive objects until the UploadConfirmer of their uploader has found them durable. Their
// sources must remain until then. Nothing here is stored: after a restart, the work is repeated.
class UploadWaiter {
 public:
  UploadWaiter(const MergerContext& context, const MergerDirectory& directory, const Archive& archive);

  // Succeeds once `file` may be published. Fails if the archive has lost it, or if `uploader` has restarted, does not
  // answer, or lacks the archive while this merger has it.
  void wait_until_durable(SegmentFileId file, DiskId uploader, const Callback<void>& callback);

 private:
  struct Uploader {
    std::map<SegmentFileId, Callback<void>> callbacks;
    bool is_polling = false;
    int failure_count = 0;                               // Of consecutive polls.
    MonotonicTime stalled_since = MonotonicTime::max();  // It has lacked the archive since then, unlike this merger.
  };

  void poll_uploader(DiskId disk, Uploader& uploader);

  const MergerContext& context_;
  const MergerDirectory& directory_;
  const Archive& archive_;
  std::map<DiskId, Uploader> uploaders_;
  PeriodicTimer timer_;
};

}  // namespace storylog
