#include "merger/files/archive.h"

#include "core/logging.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/range_group.h"

namespace storylog {
namespace {

constexpr size_t kReadThreadCount = 256;
constexpr size_t kMaxRequestsPerRead = 32;
constexpr size_t kWriteThreadCount = 16;
constexpr size_t kMaintenanceThreadCount = 16;
constexpr size_t kCachedEntryCount = 250'000;
// A failed upload is retried sooner than this, unless nothing is left to upload.
constexpr Duration kUploadErrorLifetime = 10s;
constexpr Duration kFailureLogInterval = 10s;

}  // namespace

Archive::Archive(Runtime& runtime, MetadataStore& metadata, ObjectStore* store, DiskId self, Duration grace_period)
    : runtime_(runtime),
      store_(store),
      marker_(runtime, metadata, store, self, grace_period),
      rewritten_files_(kCachedEntryCount),
      read_pool_(runtime.create_worker_pool("archive-read", kReadThreadCount)),
      write_pool_(runtime.create_worker_pool("archive-write", kWriteThreadCount)),
      maintenance_pool_(runtime.create_worker_pool("archive-check", kMaintenanceThreadCount)) {}

std::optional<Error> Archive::find_problem() const {
  if (is_configured() && !get_status()) return get_status().error();
  const bool is_idle =
      running_upload_count_ == 0 && runtime_.get_monotonic_time() - last_upload_time_ > kUploadErrorLifetime;
  return is_idle ? std::nullopt : upload_error_;
}

// Most callers retry silently.
void Archive::handle_failure(const Error& error) {
  marker_.request_check();
  if (error.code != ErrorCode::kUnavailable || runtime_.get_monotonic_time() < next_log_time_) return;
  next_log_time_ = runtime_.get_monotonic_time() + kFailureLogInterval;
  STORYLOG_LOG(kWarning, "an archive request failed: {}", error.message);
}

void Archive::upload_file(std::function<EncodedUpload()> encode, const Callback<UploadDigest>& callback) {
  auto job = [this, encode = std::move(encode)]() -> Result<UploadDigest> {
    const EncodedUpload upload = encode();
    const uint64_t abandoned_put_count = store_->get_abandoned_put_count();
    if (auto written = write_upload(*store_, upload); !written) return written.error();
    UploadDigest digest = compute_upload_digest(upload);
    digest.may_be_put_again = store_->get_abandoned_put_count() != abandoned_put_count;
    return digest;
  };
  if (!find_problem()) upload_error_.reset();
  ++running_upload_count_;
  run_job<UploadDigest>(*write_pool_, std::move(job), [this, callback](Result<UploadDigest> result) {
    --running_upload_count_;
    last_upload_time_ = runtime_.get_monotonic_time();
    upload_error_.reset();
    if (!result) upload_error_ = make_error(ErrorCode::kUnavailable, "writes fail: {}", result.error().message);
    callback(std::move(result));
  });
}

void Archive::read_ranges(const Extent& extent, const std::vector<ByteRange>& ranges,
                          const Callback<std::string>& callback) {
  read_grouped_ranges(std::bind_front(&Archive::read_range, this, extent), ranges, callback);
}

void Archive::read_object_ranges(const std::string& key, const std::vector<ByteRange>& ranges,
                                 const Callback<std::string>& callback) {
  const auto read_object_range = [this, key](ByteRange range, const Callback<std::string>& on_done) {
    const auto job = [this, key, range] { return store_->read_object(key, range.offset, range.size_bytes); };
    if (!get_status()) return post_result(runtime_, on_done, get_status().error());
    read_pool_->compute_result(job, [this, on_done](Result<std::string> bytes) {
      if (bytes || bytes.error().code == ErrorCode::kNotFound) {
        last_read_time_ = runtime_.get_monotonic_time();
      } else {
        handle_failure(bytes.error());
      }
      on_done(std::move(bytes));
    });
  };
  read_grouped_ranges(read_object_range, ranges, callback);
}

void Archive::read_grouped_ranges(const RangeReader& read_range, const std::vector<ByteRange>& ranges,
                                  const Callback<std::string>& callback) {
  const auto groups = std::make_shared<const std::vector<RangeGroup>>(group_nearby_ranges(ranges));
  const auto contents = std::make_shared<std::vector<std::string>>(groups->size());
  const auto read_group = [read_range, groups, contents](size_t index, const Callback<void>& on_done) {
    read_range((*groups)[index].bytes, [contents, index, on_done](Result<std::string> bytes) {
      if (bytes) (*contents)[index] = std::move(*bytes);
      on_done(bytes ? Result<void>() : bytes.error());
    });
  };
  run_operations(runtime_, groups->size(), kMaxRequestsPerRead, read_group, [=](const Result<void>& result) {
    result ? callback(extract_ranges(ranges, *groups, std::move(*contents))) : callback(result.error());
  });
}

void Archive::read_range(const Extent& extent, ByteRange range, const Callback<std::string>& callback) {
  const SegmentFileId file = extent.file;
  const RewrittenFilePointer* cached = rewritten_files_.find(file);
  const auto rewritten = std::make_shared<RewrittenFilePointer>(cached != nullptr ? *cached : nullptr);
  auto job = [this, extent, rewritten, range] {
    return downloads_.observe_downloads([&] { return read_archived_ranges(*store_, extent, {range}, *rewritten); });
  };
  run_job<std::string>(*read_pool_, std::move(job), [this, file, rewritten, callback](Result<std::string> bytes) {
    if (*rewritten) rewritten_files_.insert(file, *rewritten, (*rewritten)->entries.size());
    if (bytes) last_read_time_ = runtime_.get_monotonic_time();
    callback(std::move(bytes));
  });
}

void Archive::read_summary(const Extent& extent, const Callback<FileSummary>& callback) {
  run_job(
      *read_pool_, [this, extent] { return read_file_summary(*store_, extent); }, callback);
}

void Archive::read_manifest_copy(const Extent& extent, const Callback<std::string>& callback) {
  run_job(
      *read_pool_, [this, extent] { return read_summarized_manifest(*store_, extent); }, callback);
}

void Archive::delete_derived_object(const std::string& key) {
  run_maintenance_job<void>([key](ObjectStore& store) { return store.delete_object(key); },
                            [](const Result<void>& /*deleted*/) {});
}

void Archive::delete_object(const ArchiveObject& object, const Callback<void>& callback) {
  const auto job = [object](ObjectStore& store) {
    const Result<void> deleted = store.delete_object(make_summary_key(object.file));
    return deleted ? store.delete_object(object.key) : deleted;
  };
  run_maintenance_job(job, callback);
}

}  // namespace storylog
