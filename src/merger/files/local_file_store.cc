#include "merger/files/local_file_store.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/machine.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kDiskThreadCount = 4;
// Above both limits, reads would finish after their callers have timed out and added retries to the queue.
constexpr size_t kMaxPendingReadCount = 64;
constexpr Duration kMaxReadDelay = 1s;
constexpr size_t kCacheBytes = 32 * kMiB;
constexpr size_t kCacheEntryOverheadBytes = 200;
constexpr Duration kTableRetryDelay = 5s;
constexpr Duration kTransferTimeout = 1min;
constexpr Duration kPollInterval = 250ms;
constexpr uint64_t kLowSpaceReserveMultiple = 4;

PartialFile get_partial_file(const WriteFilePartRequest& request) { return {request.file, request.transfer_id}; }

Result<std::string> copy_ranges(const std::string& content, const std::vector<ByteRange>& ranges) {
  return read_byte_ranges(ranges, [&](ByteRange range) -> Result<std::string> {
    if (range.offset <= content.size() && range.size_bytes <= content.size() - range.offset)
      return content.substr(range.offset, range.size_bytes);
    return make_error(ErrorCode::kDataLoss, "offset={} size_bytes={} exceeds the file's {} bytes", range.offset,
                      range.size_bytes, content.size());
  });
}

}  // namespace

LocalFileStore::LocalFileStore(const MergerContext& context, const MergerDirectory& mergers)
    : context_(context),
      mergers_(mergers),
      directory_(context.runtime.get_file_system(), context.data_directory + "/segments"),
      upload_directory_(context.runtime.get_file_system(), context.data_directory + "/uploads"),
      small_files_(kCacheBytes),
      poll_timer_(context.runtime, kPollInterval, [this] { poll_disk(); }),
      read_pool_(context.runtime.create_worker_pool("segment-read", kDiskThreadCount)),
      write_pool_(context.runtime.create_worker_pool("segment-write", kDiskThreadCount)),
      verification_pool_(context.runtime.create_worker_pool("segment-verify", kDiskThreadCount)),
      listing_pool_(context.runtime.create_worker_pool("segment-list", 1)) {
  const Result<std::vector<SegmentFileId>> files = directory_.recover_files();
  Result<std::vector<SegmentFileId>> uploads = files ? upload_directory_.list_stored_files() : files;
  if (uploads) {
    uploads = upload_directory_.recover_files();
  } else if (files && uploads.error().code == ErrorCode::kNotFound) {
    uploads = std::vector<SegmentFileId>();
  }
  if (!uploads) {
    context.runtime.terminate_process(uploads.error());
    return;
  }
  upload_copies_.insert(uploads->begin(), uploads->end());
  for (const SegmentFileId file : *files) finish_table_load(file, directory_.load_table(file));
  register_handlers();
}

LocalFile* LocalFileStore::find_file(SegmentFileId file) {
  const auto entry = files_.find(file);
  return entry == files_.end() ? nullptr : &entry->second;
}

void LocalFileStore::mark_degraded(SegmentFileId file, std::string_view cause) {
  LocalFile* local_file = find_file(file);
  if (local_file == nullptr || std::exchange(local_file->is_degraded, true)) return;
  STORYLOG_COVER("merger.file_degraded");
  STORYLOG_LOG(kWarning, "segment file {:016x} has lost a copy: {}", file, cause);
}

bool LocalFileStore::is_low_on_space() const {
  return available_bytes_ / kLowSpaceReserveMultiple < context_.options.disk_reserve_bytes;
}

// A pack frees its sources after the grace period. The margin is for its build and their deletion.
bool LocalFileStore::is_filling_up() const {
  const uint64_t usable_bytes = available_bytes_ - std::min(available_bytes_, context_.options.disk_reserve_bytes);
  return static_cast<double>(usable_bytes) < write_bytes_per_second_ * (1.5 * context_.options.archive_grace / 1s);
}

Duration LocalFileStore::get_write_delay() const {
  return write_start_times_.empty() ? 0ns : context_.get_monotonic_time() - *write_start_times_.begin();
}

void LocalFileStore::read_ranges(SegmentFileId file, std::vector<ByteRange> ranges,
                                 const Callback<std::string>& callback) {
  LocalFile* local_file = find_file(file);
  if (local_file == nullptr || local_file->table.content_size_bytes > kMaxWholeFileBytes)
    return read_from_disk(file, std::move(ranges), callback);
  const std::string* content = small_files_.find(file);
  if (content == nullptr) return read_small_file(local_file->table, ranges, callback);
  // This read cannot find damage on the disk, so it makes the file due for a scrub.
  local_file->scrubbed_at =
      std::min(local_file->scrubbed_at, context_.get_monotonic_time() - context_.options.get_local_scrub_interval());
  post_result(context_.runtime, callback, copy_ranges(*content, ranges));
}

void LocalFileStore::read_small_file(const SegmentFileTable& table, const std::vector<ByteRange>& ranges,
                                     const Callback<std::string>& callback) {
  const SegmentFileId file = table.file;
  const auto load_content = [this, file, size_bytes = table.content_size_bytes,
                             checksum = table.content_checksum](const Callback<std::string>& on_loaded) {
    read_from_disk(file, {{0, size_bytes}}, [=, this](const Result<std::string>& content) {
      const Result<void> valid = content ? verify_checksum("segment file", *content, checksum) : content.error();
      if (!valid) return on_loaded(valid.error());
      if (files_.contains(file)) small_files_.insert(file, *content, size_bytes + kCacheEntryOverheadBytes);
      on_loaded(content);
    });
  };
  small_file_reads_.join_request(file, load_content, [=, this](const Result<std::string>& content) {
    if (content) return callback(copy_ranges(*content, ranges));
    // The ranges may be intact in a damaged file.
    content.error().code == ErrorCode::kDataLoss ? read_from_disk(file, ranges, callback) : callback(content.error());
  });
}

void LocalFileStore::read_from_disk(SegmentFileId file, std::vector<ByteRange> ranges,
                                    const Callback<std::string>& callback) {
  const MonotonicTime now = context_.get_monotonic_time();
  if (read_start_times_.size() > kMaxPendingReadCount && now - *read_start_times_.begin() > kMaxReadDelay) {
    return post_result(context_.runtime, callback,
                       make_error(ErrorCode::kOverloaded, "the disk of {} has {} pending reads", context_.self.name,
                                  read_start_times_.size()));
  }
  const SegmentDirectory& directory = upload_copies_.contains(file) ? upload_directory_ : directory_;
  read_pool_->compute_result(
      [&directory, file, ranges = std::move(ranges)] { return directory.read_ranges(file, ranges); },
      [this, callback, start_time = read_start_times_.insert(now)](Result<std::string> bytes) {
        read_start_times_.erase(start_time);
        callback(std::move(bytes));
      });
}

void LocalFileStore::verify_file(SegmentFileId file, const Callback<SegmentFileTable>& callback) {
  verification_pool_->compute_result([this, file] { return directory_.verify_file(file); }, callback);
}

void LocalFileStore::list_stored_files(const Callback<std::vector<SegmentFileId>>& callback) {
  listing_pool_->compute_result([this] { return directory_.list_stored_files(); }, callback);
}

void LocalFileStore::remove_file(SegmentFileId file) {
  files_.erase(file);
  unreadable_files_.erase(file);
  small_files_.erase(file);
  write_pool_->submit_job([this, file] { directory_.remove_file(file); }, [] {});
}

void LocalFileStore::create_prefix(const Callback<std::shared_ptr<StoredPrefix>>& callback) {
  write_pool_->compute_result(
      [this, id = SegmentFileId{context_.runtime.generate_random()}] { return directory_.create_prefix(id); },
      callback);
}

void LocalFileStore::open_prefix(const Extent& extent, const Callback<std::shared_ptr<StoredPrefix>>& callback) {
  read_pool_->compute_result([this, extent] { return directory_.open_prefix(extent); }, callback);
}

void LocalFileStore::write_prefix(const std::shared_ptr<StoredPrefix>& prefix, std::string bytes,
                                  const Callback<void>& callback) {
  if (const Result<void> reserved = reserve_space(bytes.size()); !reserved)
    return post_result(context_.runtime, callback, reserved);
  write_pool_->compute_result([prefix, bytes = std::move(bytes)] { return prefix->write_bytes(bytes); }, callback);
}

void LocalFileStore::read_prefix(const StoredPrefixPointer& prefix, ByteRange range,
                                 const Callback<std::string>& callback) {
  read_pool_->compute_result([prefix, range] { return prefix->read_range(range.offset, range.size_bytes); }, callback);
}

void LocalFileStore::load_upload_table(SegmentFileId file,
                                       const Callback<std::pair<SegmentFileTable, uint64_t>>& callback) {
  const auto load_table = [this, file]() -> Result<std::pair<SegmentFileTable, uint64_t>> {
    Result<SegmentFileTable> table = upload_directory_.load_table(file);
    const Result<uint64_t> size_bytes = table ? upload_directory_.get_file_size(file) : table.error();
    if (!size_bytes) return size_bytes.error();
    return std::pair(std::move(*table), *size_bytes);
  };
  read_pool_->compute_result(load_table, callback);
}

void LocalFileStore::remove_upload_copy(SegmentFileId file) {
  upload_copies_.erase(file);
  write_pool_->submit_job([this, file] { upload_directory_.remove_file(file); }, [] {});
}

void LocalFileStore::register_handlers() {
  RpcServer& server = context_.server;
  server.register_handler<WriteFilePartRequest>([this](const WriteFilePartRequest& request,
                                                       const SharedBytes& attachment,
                                                       const Responder<EmptyReply>& responder) {
    write_part(request, attachment, [responder](const Result<void>& written) {
      written ? responder.send_reply({}) : responder.send_error(written.error());
    });
  });
  server.register_handler<ReadFileRangesRequest>(std::bind_front(&LocalFileStore::serve_ranges, this));
  server.register_handler<DiscardFileRequest>([this](const DiscardFileRequest& request) { remove_file(request.file); });
  server.register_handler<FindMissingFilesRequest>(
      [this](FindMissingFilesRequest request, const Responder<FindMissingFilesReply>& responder) {
        if (auto valid = validate_disk(request.disk); !valid) return responder.send_error(valid.error());
        std::erase_if(request.files,
                      [this](SegmentFileId file) { return files_.contains(file) || is_receiving_file(file); });
        responder.send_reply({std::move(request.files), get_machine_id(context_.self)});
      });
}

void LocalFileStore::finish_table_load(SegmentFileId file, Result<SegmentFileTable> table) {
  if (table) return add_file(std::move(*table));
  STORYLOG_LOG(kError, "cannot read the table of segment file {:016x}: {}", file, table.error());
  if (table.error().code == ErrorCode::kDataLoss) return;
  // The file may be the last copy, which only this merger can repair or archive.
  unreadable_files_.insert(file);
  context_.session.schedule_task(kTableRetryDelay, [this, file] { reload_table(file); });
}

void LocalFileStore::reload_table(SegmentFileId file) {
  const auto on_loaded = [this, file](Result<SegmentFileTable> table) {
    if (unreadable_files_.erase(file) > 0) finish_table_load(file, std::move(table));
  };
  read_pool_->compute_result([this, file] { return directory_.load_table(file); }, on_loaded);
}

void LocalFileStore::add_file(SegmentFileTable table) {
  const MonotonicTime now = context_.get_monotonic_time();
  const SegmentFileId file = table.file;
  files_[file] = {.table = std::move(table), .opened_at = now, .scrubbed_at = now, .reviewed_at = now};
}

Result<void> LocalFileStore::validate_disk(DiskId disk) const {
  if (disk == context_.self.disk) return {};
  return make_error(ErrorCode::kUnavailable, "{} has disk={}, expected {}", context_.self.name, context_.self.disk,
                    disk);
}

bool LocalFileStore::is_receiving_file(SegmentFileId file) const {
  const auto entry = last_part_times_.lower_bound({file});
  return entry != last_part_times_.end() && entry->first.file == file;
}

Result<void> LocalFileStore::reserve_space(uint64_t size_bytes) {
  if (available_bytes_ < size_bytes + context_.options.disk_reserve_bytes) {
    STORYLOG_COVER("merger.disk_full");
    return make_error(ErrorCode::kOverloaded, "the disk of {} is full: available_bytes={}, node.disk_reserve_bytes={}",
                      context_.self.name, available_bytes_, context_.options.disk_reserve_bytes);
  }
  available_bytes_ -= size_bytes;
  admitted_bytes_ += size_bytes;
  return {};
}

Result<void> LocalFileStore::admit_part(const WriteFilePartRequest& request, uint64_t size_bytes) {
  if (request.incarnation != context_.self.incarnation)
    return make_error(ErrorCode::kUnavailable, "{} has restarted since it was chosen as a holder", context_.self.name);
  if (mergers_.is_leaving())
    return make_error(ErrorCode::kUnavailable, "{} is draining or was removed", context_.self.name);
  if (auto reserved = reserve_space(size_bytes); !reserved) return reserved;
  last_part_times_[get_partial_file(request)] = context_.get_monotonic_time();
  return {};
}

void LocalFileStore::write_part(const WriteFilePartRequest& request, const SharedBytes& attachment,
                                const Callback<void>& callback) {
  if (const Result<void> admitted = admit_part(request, attachment.size()); !admitted)
    return post_result(context_.runtime, callback, admitted);
  const PartialFile partial = get_partial_file(request);
  const auto store_part = [=, this] { return directory_.write_part(partial, request.offset, attachment.view()); };
  const auto finish_write = [this, callback, start_time = write_start_times_.insert(context_.get_monotonic_time())](
                                const Result<void>& result) {
    write_start_times_.erase(start_time);
    callback(result);
  };
  if (!request.is_last) return write_pool_->compute_result(store_part, finish_write);
  STORYLOG_COVER("merger.copy_received");
  const auto store_and_commit = [=, this] {
    const Result<void> written = store_part();
    return written ? directory_.commit_file(partial) : written.error();
  };
  write_pool_->compute_result(store_and_commit, [=, this](Result<SegmentFileTable> table) {
    if (!table) return finish_write(table.error());
    add_committed_file(request, std::move(*table), attachment.view());
    finish_write({});
  });
}

void LocalFileStore::add_committed_file(const WriteFilePartRequest& request, SegmentFileTable table,
                                        std::string_view attachment) {
  STORYLOG_COVER("merger.copy_synced");
  last_part_times_.erase(get_partial_file(request));
  const uint64_t size_bytes = table.content_size_bytes;
  if (request.offset == 0 && size_bytes <= kMaxWholeFileBytes)
    small_files_.insert(request.file, std::string(attachment.substr(0, size_bytes)),
                        size_bytes + kCacheEntryOverheadBytes);
  add_file(std::move(table));
  files_.at(request.file).is_verified = true;
}

void LocalFileStore::serve_ranges(const ReadFileRangesRequest& request, const Responder<EmptyReply>& responder) {
  if (auto valid = validate_disk(request.disk); !valid) return responder.send_error(valid.error());
  uint64_t remaining_bytes = kMaxFileTransferBytes;
  for (const ByteRange range : request.ranges) {
    if (range.size_bytes > remaining_bytes) {
      return responder.send_error(
          make_error(ErrorCode::kInvalidArgument, "the ranges exceed {} bytes", kMaxFileTransferBytes));
    }
    remaining_bytes -= range.size_bytes;
  }
  read_ranges(request.file, request.ranges, [responder](Result<std::string> bytes) {
    bytes ? responder.send_reply({}, SharedBytes(std::move(*bytes))) : responder.send_error(bytes.error());
  });
}

void LocalFileStore::poll_disk() {
  // It is short compared with the margin of is_filling_up, so that a rising rate is seen in time.
  const Duration window = std::clamp<Duration>(context_.options.archive_grace / 6, kPollInterval, 1min);
  write_bytes_per_second_ = write_bytes_per_second_ * (1 - 1.0 * kPollInterval / window) +
                            static_cast<double>(std::exchange(admitted_bytes_, 0)) / (1.0 * window / 1s);
  if (std::exchange(is_polling_disk_, true)) return;
  std::vector<PartialFile> abandoned_files;
  for (const auto& [file, last_part_time] : last_part_times_) {
    if (context_.get_monotonic_time() - last_part_time > kTransferTimeout) abandoned_files.push_back(file);
  }
  for (const PartialFile file : abandoned_files) last_part_times_.erase(file);
  write_pool_->compute_result(
      [this, abandoned_files] {
        for (const PartialFile file : abandoned_files) directory_.remove_parts(file);
        return directory_.get_disk_space();
      },
      [this](const Result<DiskSpace>& space) {
        is_polling_disk_ = false;
        if (space) available_bytes_ = space->available_bytes;
      });
}

}  // namespace storylog
