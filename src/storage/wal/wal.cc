#include "storage/wal/wal.h"

#include <utility>

#include "core/coverage.h"
#include "core/hash.h"
#include "core/logging.h"
#include "runtime/files.h"

namespace storylog {
namespace {

constexpr Duration kDiskFullRetryDelay = 100ms;
constexpr Duration kPeakInterval = 1s;

struct RecoveredFile : WalFileScan {
  SharedBytes content;
};

// Runs on the writer thread, so it must not write wal_file.size_bytes, which the event loop reads at any time.
Result<RecoveredFile> open_and_scan(FileSystem& file_system, WalFile& wal_file, ClusterId cluster) {
  auto file = file_system.open_file(wal_file.path, OpenMode::kReadWrite);
  if (!file) return file.error();
  auto content = read_durable_content(**file);
  if (!content) return content.error();
  wal_file.file = *file;
  auto scan = scan_wal_file(*content, compute_wal_file_salt(cluster, wal_file.number));
  if (!scan) return scan.error();
  return RecoveredFile{std::move(*scan), SharedBytes(std::move(*content))};
}

}  // namespace

Wal::Wal(Runtime& runtime, std::string directory, ClusterId cluster, IncarnationId incarnation,
         uint64_t file_size_bytes, Duration max_file_age)
    : runtime_(runtime),
      file_system_(runtime.get_file_system()),
      directory_(std::move(directory)),
      cluster_(cluster),
      incarnation_(incarnation),
      file_size_bytes_(file_size_bytes),
      max_file_age_(max_file_age),
      files_(runtime, directory_),
      progress_(runtime, directory_ + "_progress", cluster),
      batch_timer_(runtime.create_timer()),
      retry_timer_(runtime.create_timer()),
      writer_(runtime.create_worker_pool("wal-write", 1)) {}

void Wal::recover_records(RecordHandler on_record, Task on_recovered) {
  auto files = files_.list_existing_files();
  if (!files) return runtime_.terminate_process(files.error());
  recovering_files_ = std::move(*files);
  current_file_ = files_.take_next_file();
  progress_.load_file([this, on_record = std::move(on_record), on_recovered = std::move(on_recovered)] {
    recover_file(0, on_record, on_recovered);
  });
}

void Wal::recover_file(size_t file_index, RecordHandler on_record, Task on_recovered) {
  if (file_index == recovering_files_.size()) {
    recovering_files_.clear();
    return progress_.start_incarnation(incarnation_, std::move(on_recovered));
  }
  writer_->compute_result(
      [this, file = recovering_files_[file_index]] { return open_and_scan(file_system_, *file, cluster_); },
      [this, file_index, on_record = std::move(on_record),
       on_recovered = std::move(on_recovered)](const Result<RecoveredFile>& scan) {
        const std::shared_ptr<WalFile>& file = recovering_files_[file_index];
        if (!scan)
          return runtime_.terminate_process(
              make_error(scan.error().code, "cannot recover {}: {}", file->path, scan.error().message));
        file->size_bytes = scan->content.size();
        if (scan->invalid_bytes > 0) {
          STORYLOG_COVER("wal.invalid_bytes");
          STORYLOG_LOG(kWarning, "ignored {} torn or corrupted bytes in {}", scan->invalid_bytes, file->path);
        }
        if (const auto& corruption = scan->last_corruption) {
          STORYLOG_LOG(kError, "{} has corrupted records before offset={}", file->path, corruption->end_offset);
          corruption_ends_[corruption->writer] = {file->number, corruption->end_offset};
        }
        for (const ScannedWalRecord& scanned : scan->records) {
          progress_.add_recovered_record(scanned.record, scanned.payload_offset > scan->torn_offset);
          on_record(scanned.record, {file, scanned.payload_offset},
                    scan->content.view().substr(scanned.payload_offset, scanned.record.payload_size));
        }
        recover_file(file_index + 1, on_record, on_recovered);
      });
}

bool Wal::has_corruption_after(IncarnationId writer, const WalLocation& location) const {
  const auto end = corruption_ends_.find(writer);
  return end != corruption_ends_.end() &&
         (!location.file || end->second > std::pair(location.file->number, location.payload_offset));
}

WalLocation Wal::append_record(const WalRecord& record, SharedBytes payload) {
  STORYLOG_CHECK(record.payload_size == payload.size());
  may_have_records_ = true;
  if (current_file_->size_bytes >= file_size_bytes_) start_next_file();
  if (queued_batch_.writes.empty()) start_file_write();
  append_header(record);
  progress_.add_record(record);
  WalLocation location{current_file_, current_file_->size_bytes};
  if (!payload.empty()) append_bytes(std::move(payload));
  schedule_batch();
  return location;
}

void Wal::write_compacted_file(std::vector<RecordWithPayload> records, Callback<std::vector<WalLocation>> callback) {
  std::vector<WalLocation> locations;
  uint64_t size_bytes = kWalFileHeaderBytes;
  for (const auto& [record, payload] : records) {
    STORYLOG_CHECK(!record.epoch && record.payload_size == payload.size());
    locations.push_back({nullptr, size_bytes + kWalRecordHeaderBytes});
    size_bytes += kWalRecordHeaderBytes + payload.size();
  }
  auto encode_file = [cluster = cluster_, header = encode_wal_file_header(runtime_.get_cluster_version()), size_bytes,
                      records = std::move(records)](uint64_t file_number) {
    const uint64_t salt = compute_wal_file_salt(cluster, file_number);
    std::string content = header;
    content.reserve(size_bytes);
    for (const auto& [record, payload] : records)
      content.append(encode_wal_record_header(record, salt, content.size())).append(payload.view());
    return content;
  };
  files_.write_compacted_file(std::move(encode_file),
                              [locations = std::move(locations),
                               callback = std::move(callback)](const Result<std::shared_ptr<WalFile>>& file) mutable {
                                if (!file) return callback(file.error());
                                for (WalLocation& location : locations) location.file = *file;
                                callback(std::move(locations));
                              });
}

void Wal::start_next_file() {
  std::shared_ptr<WalFile> next_file = files_.take_next_file();
  if (!next_file) return;
  start_file_write();
  queued_batch_.writes.back().needs_sync = false;  // No commit depends on the final sync mark.
  current_file_ = std::move(next_file);
  start_file_write();
}

// Each write starts only after the file's previous one is synced.
void Wal::start_file_write() {
  queued_batch_.writes.push_back({current_file_, current_file_->size_bytes});
  if (current_file_->size_bytes == 0) {
    file_end_time_ = runtime_.get_monotonic_time() + max_file_age_;
    return append_bytes(SharedBytes(encode_wal_file_header(runtime_.get_cluster_version())));
  }
  append_header(
      {.index = incarnation_.value, .payload_checksum = compute_hash64(""), .type = WalRecordType::kSyncMark});
}

void Wal::append_header(const WalRecord& record) {
  const uint64_t salt = compute_wal_file_salt(cluster_, current_file_->number);
  append_bytes(SharedBytes(encode_wal_record_header(record, salt, current_file_->size_bytes)));
}

void Wal::append_bytes(SharedBytes bytes) {
  current_file_->size_bytes += bytes.size();
  queued_batch_.writes.back().buffers.push_back(std::move(bytes));
}

void Wal::wait_for_sync(Task on_synced) {
  queued_batch_.waiters.push_back(std::move(on_synced));
  schedule_batch();
}

// The mark follows a batch that is being written, because the writer has one thread.
void Wal::stop_writing(Task on_stopped) {
  is_stopped_ = true;
  writer_->compute_result([this] { return progress_.store_stop_mark(); },
                          [this, on_stopped = std::move(on_stopped)](const Result<void>& stored) {
                            if (!stored)
                              STORYLOG_LOG(kWarning, "cannot mark {} as stopped: {}", directory_, stored.error());
                            on_stopped();
                          });
}

void Wal::verify_files(Callback<void> callback) {
  wait_for_sync([this, sizes = files_.get_file_sizes(), callback = std::move(callback)] {
    files_.verify_file_sizes(sizes, callback);
  });
}

void Wal::collect_unreferenced_files() {
  if (runtime_.get_monotonic_time() >= file_end_time_ && get_sync_delay() < max_file_age_) {
    start_next_file();
    schedule_batch();
  }
  files_.collect_unreferenced_files();
}

// A write that waits for space keeps its own file, and its waiters keep others, so collecting files would free nothing.
void Wal::discard_all_records() {
  const bool is_writing = sync_start_time_ && !retry_timer_->is_pending();
  if (is_stopped_ || !may_have_records_ || is_writing || !files_.try_delete_all_files()) return;
  may_have_records_ = false;
  active_batch_.writes.clear();
  queued_batch_.writes.clear();
  // An empty file keeps a restart from reusing the numbers, and so the salts, of the deleted ones.
  current_file_ = files_.take_next_file();
  start_file_write();
  schedule_batch();
}

void Wal::set_max_batch_delay(Duration delay) {
  const MonotonicTime deadline = runtime_.get_monotonic_time() + delay;
  if (queued_batch_.start_deadline && *queued_batch_.start_deadline <= deadline) return;
  queued_batch_.start_deadline = deadline;
  schedule_batch();
}

void Wal::schedule_batch() {
  if (sync_start_time_ || std::exchange(is_batch_scheduled_, true)) return;
  batch_timer_->cancel();
  runtime_.post_task(scope_.bind([this] { start_batch_if_due(); }));
}

void Wal::start_batch_if_due() {
  is_batch_scheduled_ = false;
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (const MonotonicTime deadline = queued_batch_.start_deadline.value_or(now); deadline > now)
    return batch_timer_->start(deadline - now, [this] { start_batch_if_due(); });
  sync_start_time_ = now;
  active_batch_ = std::exchange(queued_batch_, {});
  if (!active_batch_.writes.empty()) active_batch_.progress_slot = progress_.encode_slot();
  submit_active_batch();
}

void Wal::submit_active_batch() {
  if (is_stopped_) return;
  writer_->compute_result(
      [this]() -> Result<WriteOutcome> {
        for (const FileWrite& write : active_batch_.writes) {
          if (auto outcome = write_and_sync(write); !outcome || *outcome != WriteOutcome::kSynced) return outcome;
        }
        if (active_batch_.progress_slot.empty()) return WriteOutcome::kSynced;
        const Result<void> written = progress_.store_next_slot(active_batch_.progress_slot);
        return written ? WriteOutcome::kSynced : classify_write_error(written.error());
      },
      [this](const Result<WriteOutcome>& outcome) { finish_active_batch(outcome); });
}

Result<Wal::WriteOutcome> Wal::classify_write_error(const Error& error) {
  if (error.code == ErrorCode::kOverloaded) return WriteOutcome::kDiskFull;
  return error;
}

Result<Wal::WriteOutcome> Wal::write_and_sync(const FileWrite& write) const {
  std::shared_ptr<File>& file = write.file->file;
  if (!file) {
    auto opened = file_system_.open_file(write.file->path, OpenMode::kTruncate);
    if (!opened) return classify_write_error(opened.error());
    file = *opened;
  }
  std::vector<std::string_view> buffers;
  buffers.reserve(write.buffers.size());
  for (const SharedBytes& buffer : write.buffers) buffers.push_back(buffer.view());
  if (auto written = file->write(write.offset, buffers); !written) return classify_write_error(written.error());
  if (!write.needs_sync) return WriteOutcome::kSynced;
  // A failed sync is never repeated: the kernel may have dropped the dirty pages.
  if (auto synced = file->sync(); !synced) return synced.error();
  if (write.offset == 0 && !write.file->is_recycled) {
    if (auto synced = file_system_.sync_directory(directory_); !synced) return synced.error();
  }
  return WriteOutcome::kSynced;
}

void Wal::finish_active_batch(const Result<WriteOutcome>& outcome) {
  if (!outcome) return runtime_.terminate_process(outcome.error());
  if (*outcome == WriteOutcome::kDiskFull) {
    STORYLOG_COVER("wal.disk_full");
    if (get_sync_delay() < kDiskFullRetryDelay)
      STORYLOG_LOG(kError, "the disk that holds {} is full; waiting for space", directory_);
    return retry_timer_->start(kDiskFullRetryDelay, [this] { submit_active_batch(); });
  }
  Batch batch = std::exchange(active_batch_, {});
  if (!batch.writes.empty()) prepare_next_file(batch.writes.back());
  record_sync_duration();
  sync_start_time_.reset();
  if (!queued_batch_.writes.empty() || !queued_batch_.waiters.empty()) schedule_batch();
  for (const Task& waiter : batch.waiters) waiter();
}

// A sync that extends a file also commits the file system's journal. For small syncs, that costs more than writing the
// next file twice. The zeros keep pace with the last three quarters of the current file, so they cause no burst.
void Wal::prepare_next_file(const FileWrite& write) {
  constexpr uint64_t kMaxMeanSyncBytes = 256 * kKiB;
  file_sync_count_ = write.offset == 0 ? 0 : file_sync_count_ + 1;
  if (!is_preallocation_enabled_) return;
  if (write.offset > file_size_bytes_ / 4 && write.offset < file_sync_count_ * kMaxMeanSyncBytes)
    files_.extend_zero_file((write.offset - file_size_bytes_ / 4) * 3 / 2, file_size_bytes_);
}

void Wal::record_sync_duration() {
  if (const MonotonicTime now = runtime_.get_monotonic_time(); now >= peak_interval_end_) {
    peak_sync_durations_ = {0ns, peak_sync_durations_[0]};
    peak_interval_end_ = now + kPeakInterval;
  }
  peak_sync_durations_[0] = std::max(peak_sync_durations_[0], get_sync_delay());
}

Duration Wal::get_sync_delay() const {
  return sync_start_time_ ? runtime_.get_monotonic_time() - *sync_start_time_ : 0ns;
}

}  // namespace storylog
