#pragma once

#include <memory>
#include <vector>

#include "merger/files/archive.h"
#include "merger/files/local_file_store.h"
#include "merger/files/reused_ranges.h"
#include "merger/merger_directory.h"

namespace storylog {

struct StoredFile {
  SegmentFileTable table;
  // Set for an archive object with a single upload copy. It must not be published before UploadWaiter allows that.
  DiskId sole_holder;
};

// Makes new segment files durable, and removes all copies of obsolete ones.
class FileReplicator {
 public:
  FileReplicator(const MergerContext& context, MergerDirectory& directory, LocalFileStore& local_files,
                 Archive& archive)
      : context_(context), directory_(directory), local_files_(local_files), archive_(archive) {}

  bool can_store_two_copies() const { return !choose_holders(MergerOperation::kStore).empty(); }
  bool can_store_file() const { return can_store_two_copies() || archive_.get_status(); }

  // On success the file is verified and fsynced on two machines, preferably including this one. If mergers on two are
  // not available, it is stored in the archive instead.
  void store_file(SegmentFileDraft draft, const Callback<StoredFile>& callback);

  // On success the file is in the archive, and send_upload_copies has succeeded.
  void archive_file(SegmentFileDraft draft, const Callback<StoredFile>& callback,
                    ReusedRangesByHolder reused_ranges = {});
  // Stores upload copies of `file` on two mergers, or on one if two are not available. Their grace
  // periods start when they arrive, and they inherit the uploaders of this merger's copy. Yields the holders.
  void send_upload_copies(const EncodedFile& file, const Callback<std::vector<DiskId>>& callback,
                          ReusedRangesByHolder reused_ranges = {}, int attempt_count = 0);
  bool can_send_two_upload_copies() const { return !choose_holders(MergerOperation::kKeepUploadCopy).empty(); }

  // Requires that no segment of the file is published or can ever be. A holder that misses the request later
  // reaches the same conclusion from the catalog.
  void discard_file(SegmentFileId file, const std::vector<DiskId>& holders);

 private:
  struct Transfer;

  // Returns two mergers on different machines, or none.
  std::vector<NodeRecord> choose_holders(MergerOperation operation) const;
  void send_file(const std::shared_ptr<Transfer>& transfer, const std::vector<NodeRecord>& holders, Task on_done);
  void send_parts(const std::shared_ptr<Transfer>& transfer, const NodeRecord& holder, uint64_t offset,
                  const Task& on_done);
  void write_local_part(const WriteFilePartRequest& request, const SharedBytes& part, Callback<void> callback);

  const MergerContext& context_;
  MergerDirectory& directory_;
  LocalFileStore& local_files_;
  Archive& archive_;
};

}  // namespace storylog
