#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"
#include "storage/object_store.h"
#include "storage/segment/segment_file.h"

namespace storylog {

struct ArchivedFile {
  SegmentFileId file;
  uint64_t size_bytes = 0;
};

// Asynchronous access to the segment files in the archive.
//
// The first merger writes a marker object and names it in the metadata store. A merger that cannot see that object
// does not share the archive, and refuses to use it. Callbacks never run inside the call.
class Archive {
 public:
  static constexpr size_t kDirectoryCount = 256;

  // `store` is null if no archive is configured.
  Archive(Runtime& runtime, MetadataStore& metadata, ObjectStore* store);

  bool is_configured() const { return store_ != nullptr; }
  // While this is an error, every operation fails with it at once.
  const Result<void>& get_status() const { return status_; }

  // On success the file is durable and verified.
  void store_file(SegmentFileDraft draft, const Callback<SegmentFileTable>& callback);
  // Yields the concatenation of `ranges`. A missing or truncated object is kDataLoss.
  void read_ranges(SegmentFileId file, std::vector<ByteRange> ranges, const Callback<std::string>& callback);

  void list_files(size_t directory_index, const Callback<std::vector<ArchivedFile>>& callback);
  void read_table(ArchivedFile file, const Callback<SegmentFileTable>& callback);
  void delete_file(SegmentFileId file, const Callback<void>& callback);

 private:
  template <typename T, typename Job>
  void run_job(WorkerPool& pool, Job job, const Callback<T>& callback);

  void check_access();
  void create_marker();
  void verify_access(const std::string& marker_key);
  void set_status(Result<void> status);

  // These run on worker threads.
  Result<void> verify_marker() const;
  Result<std::string> read_range(SegmentFileId file, ByteRange range) const;

  Runtime& runtime_;
  MetadataStore& metadata_;
  ObjectStore* const store_;
  std::string marker_key_;  // Set once, before any job reads it.
  Result<void> status_;
  bool needs_check_;
  bool is_checking_ = false;
  CallbackScope scope_;
  PeriodicTimer check_timer_;
  std::unique_ptr<WorkerPool> read_pool_;
  std::unique_ptr<WorkerPool> write_pool_;
};

}  // namespace storylog
