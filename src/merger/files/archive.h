#pragma once

#include <memory>
#include <string>
#include <vector>

#include "merger/files/archive_objects.h"
#include "merger/lru_cache.h"
#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"
#include "storage/object_store.h"
#include "storage/segment/segment_file.h"

namespace storylog {

// Asynchronous access to the segment files in the archive.
//
// The first merger writes a marker object and names it in the metadata store. A merger that cannot see that object
// does not share the archive, and refuses to use it. Callbacks never run inside the call.
class Archive {
 public:
  // `store` is null if no archive is configured.
  Archive(Runtime& runtime, MetadataStore& metadata, ObjectStore* store);

  bool is_configured() const { return store_ != nullptr; }
  // While this is an error, every operation fails with it at once.
  const Result<void>& get_status() const { return status_; }

  // On success the file is durable and verified.
  void store_file(SegmentFileDraft draft, const Callback<SegmentFileTable>& callback);
  // Yields the concatenation of `ranges`. A missing or truncated object is kDataLoss.
  void read_ranges(SegmentFileId file, std::vector<ByteRange> ranges, const Callback<std::string>& callback);

  // These run the functions of archive_objects.h.
  void list_directory(size_t directory_index, const Callback<std::vector<ArchiveObject>>& callback);
  void resolve_object(const ArchiveObject& listed, const Callback<std::vector<ArchiveObject>>& callback);
  void read_table(const ArchiveObject& object, const Callback<SegmentFileTable>& callback);
  void rewrite_object(const ArchiveObject& object, std::vector<SegmentFileEntry> kept_entries,
                      const Callback<void>& callback);
  void delete_object(const ArchiveObject& object, const Callback<void>& callback);

 private:
  template <typename T, typename Job>
  void run_job(WorkerPool& pool, Job job, const Callback<T>& callback);

  void check_access();
  void create_marker();
  void verify_access(const std::string& marker_key);
  void set_status(Result<void> status);

  // Runs on a worker thread.
  Result<void> verify_marker() const;

  Runtime& runtime_;
  MetadataStore& metadata_;
  ObjectStore* const store_;
  std::string marker_key_;  // Set once, before any job reads it.
  Result<void> status_;
  LruCache<SegmentFileId, RewrittenFilePointer> rewritten_files_;
  bool needs_check_;
  bool is_checking_ = false;
  CallbackScope scope_;
  PeriodicTimer check_timer_;
  std::unique_ptr<WorkerPool> read_pool_;
  std::unique_ptr<WorkerPool> write_pool_;
};

}  // namespace storylog
