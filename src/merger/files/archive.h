#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/bytes.h"
#include "core/lru_cache.h"
#include "merger/files/archive_marker.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_objects.h"
#include "runtime/post_result.h"
#include "storage/download_monitor.h"

namespace storylog {

// Asynchronous access to the segment files in the archive.
class Archive {
 public:
  // `store` is null if no archive is configured.
  Archive(Runtime& runtime, MetadataStore& metadata, ObjectStore* store, DiskId self = {},
          Duration grace_period = 2min);

  bool is_configured() const { return store_ != nullptr; }
  // While this is an error, every operation fails with it at once.
  const Result<void>& get_status() const { return marker_.get_status(); }
  ArchiveMarker& get_marker() { return marker_; }
  // Returns why a configured archive is not in use, or why its latest upload failed.
  std::optional<Error> find_problem() const;

  // Runs `encode` on a worker, and uploads its result. That is durable only after a grace period, so everything that is
  // to be published goes through UploadConfirmer.
  void upload_file(std::function<EncodedUpload()> encode, const Callback<UploadDigest>& callback);

  // Yields the concatenation of `ranges` of the extent's file. A missing or truncated object is kDataLoss.
  // Nearby ranges share a request, and the requests are concurrent.
  void read_ranges(const Extent& extent, const std::vector<ByteRange>& ranges, const Callback<std::string>& callback);
  // Like read_ranges, for any object. A missing one is kNotFound.
  void read_object_ranges(const std::string& key, const std::vector<ByteRange>& ranges,
                          const Callback<std::string>& callback);
  // Returns when a request of read_ranges last succeeded.
  MonotonicTime get_last_read_time() const { return last_read_time_; }
  bool is_downloading_slowly() const { return downloads_.has_slow_progress(1s); }
  void read_summary(const Extent& extent, const Callback<FileSummary>& callback);
  // Yields the summary's copy of a manifest.
  void read_manifest_copy(const Extent& extent, const Callback<std::string>& callback);
  // Deletes the file's summary and then `object`. Requires that all entries of the file are obsolete.
  void delete_object(const ArchiveObject& object, const Callback<void>& callback);

  // Deletes a rollup or statistics in the background. After a failure, a later listing finds the object again.
  void delete_derived_object(const std::string& key);

  // Runs `job(ObjectStore&)`, which returns a Result<T>, on threads that neither reads nor uploads wait for.
  template <typename T, typename Job>
  void run_maintenance_job(Job job, const Callback<T>& callback) {
    run_job(
        *maintenance_pool_, [this, job = std::move(job)]() -> Result<T> { return job(*store_); }, callback);
  }

  // Like run_maintenance_job, for a job that a client waits for.
  template <typename T, typename Job>
  void run_read_job(Job job, const Callback<T>& callback) {
    run_job(
        *read_pool_, [this, job = std::move(job)]() -> Result<T> { return job(*store_); }, callback);
  }

 private:
  template <typename T, typename Job>
  void run_job(WorkerPool& pool, Job job, const Callback<T>& callback) {
    if (!get_status()) return post_result(runtime_, callback, get_status().error());
    pool.compute_result(std::move(job), [this, callback](Result<T> result) {
      if (!result) handle_failure(result.error());
      callback(std::move(result));
    });
  }
  using RangeReader = std::function<void(ByteRange, const Callback<std::string>&)>;

  void read_grouped_ranges(const RangeReader& read_range, const std::vector<ByteRange>& ranges,
                           const Callback<std::string>& callback);
  void read_range(const Extent& extent, ByteRange range, const Callback<std::string>& callback);
  void handle_failure(const Error& error);

  Runtime& runtime_;
  ObjectStore* const store_;
  ArchiveMarker marker_;
  LruCache<SegmentFileId, RewrittenFilePointer> rewritten_files_;
  std::optional<Error> upload_error_;
  MonotonicTime last_upload_time_;
  MonotonicTime last_read_time_ = MonotonicTime::min();
  DownloadMonitor downloads_;  // Of read_ranges.
  MonotonicTime next_log_time_;
  size_t running_upload_count_ = 0;
  std::unique_ptr<WorkerPool> read_pool_;
  std::unique_ptr<WorkerPool> write_pool_;
  std::unique_ptr<WorkerPool> maintenance_pool_;
};

}  // namespace storylog
