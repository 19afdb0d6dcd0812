#include "merger/files/archive.h"

#include "core/logging.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kReadThreadCount = 256;
constexpr size_t kMaxRequestsPerRead = 32;
// At 100 MB/s, skipping this much saves less than a tenth of a request's latency.
constexpr uint64_t kMaxJoinedGapBytes = 256 * kKiB;
constexpr size_t kWriteThreadCount = 16;
constexpr size_t kMaintenanceThreadCount = 16;
constexpr size_t kCachedEntryCount = 250'000;
// A failed upload is retried sooner than this, unless nothing is left to upload.
constexpr Duration kUploadErrorLifetime = 10s;
constexpr Duration kFailureLogInterval = 10s;

// Divides `ranges` into consecutive groups, each ascending and with small gaps.
std::vector<std::vector<ByteRange>> group_nearby_ranges(const std::vector<ByteRange>& ranges) {
  std::vector<std::vector<ByteRange>> groups;
  uint64_t end = 0;
  for (const ByteRange range : ranges) {
    if (groups.empty() || range.offset < end || range.offset - end >= kMaxJoinedGapBytes) groups.emplace_back();
    groups.back().push_back(range);
    end = range.offset + range.size_bytes;
  }
  return groups;
}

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
    if (auto written = write_upload(*store_, upload); !written) return written.error();
    return compute_upload_digest(upload);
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
  std::vector<std::vector<ByteRange>> groups = group_nearby_ranges(ranges);
  if (groups.size() == 1) return read_range_group(extent, ranges, callback);
  const auto parts = std::make_shared<std::vector<std::string>>(groups.size());
  auto read_part = [this, extent, parts, groups = std::move(groups)](size_t index, const Callback<void>& on_done) {
    read_range_group(extent, groups[index], [parts, index, on_done](Result<std::string> bytes) {
      if (bytes) (*parts)[index] = std::move(*bytes);
      on_done(bytes ? Result<void>() : bytes.error());
    });
  };
  run_operations(runtime_, parts->size(), kMaxRequestsPerRead, std::move(read_part),
                 [parts, callback](const Result<void>& result) {
                   if (!result) return callback(result.error());
                   std::string bytes;
                   for (const std::string& part : *parts) bytes += part;
                   callback(std::move(bytes));
                 });
}

void Archive::read_range_group(const Extent& extent, std::vector<ByteRange> ranges,
                               const Callback<std::string>& callback) {
  const SegmentFileId file = extent.file;
  const RewrittenFilePointer* cached = rewritten_files_.find(file);
  const auto rewritten = std::make_shared<RewrittenFilePointer>(cached != nullptr ? *cached : nullptr);
  auto job = [this, extent, rewritten, ranges = std::move(ranges)]() -> Result<std::string> {
    const uint64_t offset = ranges.front().offset;
    Result<std::string> joined = read_archived_ranges(
        *store_, extent, {{offset, ranges.back().offset + ranges.back().size_bytes - offset}}, *rewritten);
    if (!joined || ranges.size() == 1) return joined;
    std::string bytes;
    for (const ByteRange range : ranges) bytes.append(*joined, range.offset - offset, range.size_bytes);
    return bytes;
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

void Archive::delete_object(const ArchiveObject& object, const Callback<void>& callback) {
  const auto job = [object](ObjectStore& store) {
    const Result<void> deleted = store.delete_object(make_summary_key(object.file));
    return deleted ? store.delete_object(object.key) : deleted;
  };
  run_maintenance_job(job, callback);
}

}  // namespace storylog
