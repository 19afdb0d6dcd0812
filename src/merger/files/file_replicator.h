#pragma once

#include <memory>
#include <vector>

#include "merger/files/archive.h"
#include "merger/files/local_file_store.h"
#include "merger/files/upload_confirmer.h"
#include "merger/merger_directory.h"

namespace storylog {

struct StoredFile {
  SegmentFileTable table;
  DiskId uploader;  // Set for an archive object. It must not be published before UploadWaiter allows that.
};

// Makes new segment files durable, and removes all copies of obsolete ones.
class FileReplicator {
 public:
  FileReplicator(const MergerContext& context, MergerDirectory& directory, LocalFileStore& local_files,
                 Archive& archive, UploadConfirmer& uploads)
      : context_(context), directory_(directory), local_files_(local_files), archive_(archive), uploads_(uploads) {}

  bool can_store_two_copies() const;
  bool can_store_file() const { return can_store_two_copies() || archive_.get_status(); }

  // On success the file is verified and fsynced on two machines, preferably including this one.
  void store_two_copies(SegmentFileDraft draft, const Callback<StoredFile>& callback);
  // Like store_two_copies. If mergers on two machines are not available, it uploads a shared object instead.
  void store_file(SegmentFileDraft draft, const Callback<StoredFile>& callback);

  // Requires that no segment of the file is published or can ever be. A holder that misses the request later
  // reaches the same conclusion from the catalog.
  void discard_file(SegmentFileId file, const std::vector<DiskId>& holders);

 private:
  struct Transfer;

  // Returns two mergers on different machines, or none.
  std::vector<NodeRecord> choose_holders();
  void send_file(const std::shared_ptr<Transfer>& transfer, const std::vector<NodeRecord>& holders, Task on_done);
  void send_parts(const std::shared_ptr<Transfer>& transfer, const NodeRecord& holder, uint64_t offset,
                  const Task& on_done);
  void send_part(const std::shared_ptr<Transfer>& transfer, const NodeRecord& holder, uint64_t offset,
                 const SharedBytes& part, const Task& on_done);
  void write_local_part(const WriteFilePartRequest& request, const SharedBytes& part, Duration timeout,
                        Callback<void> callback);

  const MergerContext& context_;
  MergerDirectory& directory_;
  LocalFileStore& local_files_;
  Archive& archive_;
  UploadConfirmer& uploads_;
};

}  // namespace storylog
