#include "storage/wal/wal.h"

#include <charconv>
#include <utility>

#include "core/coverage.h"
#include "core/logging.h"
#include "runtime/files.h"

namespace storylog {
namespace {

constexpr std::string_view kFileSuffix = ".wal";
constexpr Duration kDiskFullRetryDelay = 100ms;

Result<WalFileScan> open_and_scan(FileSystem& file_system, WalFile& wal_file, ClusterId cluster) {
  auto file = file_system.open_file(wal_file.path, OpenMode::kReadWrite);
  if (!file) return file.error();
  // After a crash without power loss, records may still be in the page cache only.
  if (auto synced = (*file)->sync(); !synced) return synced.error();
  const auto content = read_file(file_system, wal_file.path);
  if (!content) return content.error();
  wal_file.file = *file;
  wal_file.size_bytes = content->size();
  return scan_wal_file(*content, cluster);
}

Result<std::vector<std::string>> open_directory(FileSystem& file_system, const std::string& directory) {
  if (auto created = file_system.create_directories(directory); !created) return created.error();
  if (auto synced = file_system.sync_directory(directory); !synced) return synced.error();
  return file_system.list_directory(directory);
}

}  // namespace

Wal::Wal(Runtime& runtime, std::string directory, ClusterId cluster, uint64_t file_size_bytes)
    : runtime_(runtime),
      file_system_(runtime.get_file_system()),
      directory_(std::move(directory)),
      cluster_(cluster),
      file_size_bytes_(file_size_bytes),
      retry_timer_(runtime.create_timer()),
      deleter_(runtime.create_worker_pool("wal-delete", 1)),
      writer_(runtime.create_worker_pool("wal-write", 1)) {}

void Wal::recover_records(RecordHandler on_record, Task on_recovered) {
  const auto names = open_directory(file_system_, directory_);
  if (!names) return runtime_.terminate_process(names.error());
  for (const std::string_view name : *names) {
    uint64_t file_number = 0;
    const auto [suffix, error] = std::from_chars(name.begin(), name.end(), file_number);
    if (error != std::errc() || std::string_view(suffix, name.end()) != kFileSuffix) continue;
    last_file_number_ = std::max(last_file_number_, file_number);
    files_.push_back(std::make_shared<WalFile>(WalFile{fmt::format("{}/{}", directory_, name)}));
  }
  recover_file(0, std::move(on_record), std::move(on_recovered));
}

void Wal::recover_file(size_t file_index, RecordHandler on_record, Task on_recovered) {
  if (file_index == files_.size()) return runtime_.post_task(scope_.bind(std::move(on_recovered)));
  writer_->compute_result(
      [this, file = files_[file_index]] { return open_and_scan(file_system_, *file, cluster_); },
      [this, file_index, on_record = std::move(on_record),
       on_recovered = std::move(on_recovered)](const Result<WalFileScan>& scan) {
        const std::shared_ptr<WalFile>& file = files_[file_index];
        if (!scan)
          return runtime_.terminate_process(
              make_error(scan.error().code, "cannot recover {}: {}", file->path, scan.error().message));
        if (scan->invalid_bytes > 0) {
          STORYLOG_COVER("wal.invalid_bytes");
          STORYLOG_LOG(kWarning, "ignored {} torn or corrupted bytes in {}", scan->invalid_bytes, file->path);
        }
        for (const ScannedWalRecord& scanned : scan->records) on_record(scanned.record, {file, scanned.payload_offset});
        recover_file(file_index + 1, on_record, on_recovered);
      });
}

WalLocation Wal::append_record(const WalRecord& record, SharedBytes payload) {
  STORYLOG_CHECK(record.payload_size == payload.size());
  if (!current_file_ || current_file_->size_bytes >= file_size_bytes_) {
    current_file_ =
        std::make_shared<WalFile>(WalFile{fmt::format("{}/{:012}{}", directory_, ++last_file_number_, kFileSuffix)});
    files_.push_back(current_file_);
    append_bytes(SharedBytes(encode_wal_file_header()));
  }
  append_bytes(SharedBytes(encode_wal_record_header(record, cluster_, current_file_->size_bytes)));
  WalLocation location{current_file_, current_file_->size_bytes};
  if (!payload.empty()) append_bytes(std::move(payload));
  schedule_batch();
  return location;
}

void Wal::append_bytes(SharedBytes bytes) {
  std::vector<FileWrite>& writes = queued_batch_.writes;
  if (writes.empty() || writes.back().file != current_file_)
    writes.push_back({current_file_, current_file_->size_bytes});
  current_file_->size_bytes += bytes.size();
  writes.back().buffers.push_back(std::move(bytes));
}

void Wal::wait_for_sync(Task on_synced) {
  queued_batch_.waiters.push_back(std::move(on_synced));
  schedule_batch();
}

void Wal::schedule_batch() {
  if (sync_start_time_ || std::exchange(is_batch_scheduled_, true)) return;
  runtime_.post_task(scope_.bind([this] {
    is_batch_scheduled_ = false;
    sync_start_time_ = runtime_.get_monotonic_time();
    active_batch_ = std::exchange(queued_batch_, {});
    submit_active_batch();
  }));
}

void Wal::submit_active_batch() {
  writer_->compute_result(
      [this]() -> Result<WriteOutcome> {
        for (const FileWrite& write : active_batch_.writes) {
          if (auto outcome = write_and_sync(write); !outcome || *outcome != WriteOutcome::kSynced) return outcome;
        }
        return WriteOutcome::kSynced;
      },
      [this](const Result<WriteOutcome>& outcome) { finish_active_batch(outcome); });
}

Result<Wal::WriteOutcome> Wal::write_and_sync(const FileWrite& write) const {
  const auto classify_write_error = [](const Error& error) -> Result<WriteOutcome> {
    if (error.code == ErrorCode::kOverloaded) return WriteOutcome::kDiskFull;
    return error;
  };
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
  // A failed sync is never repeated: the kernel may have dropped the dirty pages.
  if (auto synced = file->sync(); !synced) return synced.error();
  if (write.offset == 0) {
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
  const Batch batch = std::exchange(active_batch_, {});
  sync_start_time_.reset();
  if (!queued_batch_.writes.empty() || !queued_batch_.waiters.empty()) schedule_batch();
  for (const Task& waiter : batch.waiters) waiter();
}

Duration Wal::get_sync_delay() const {
  return sync_start_time_ ? runtime_.get_monotonic_time() - *sync_start_time_ : 0ns;
}

uint64_t Wal::get_size_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& file : files_) size_bytes += file->size_bytes;
  return size_bytes;
}

void Wal::delete_unreferenced_files() {
  for (std::shared_ptr<WalFile>& file : files_) {
    if (file.use_count() > 1) continue;
    deleter_->compute_result(
        [this, file = std::exchange(file, nullptr)] {
          file->file.reset();  // Closing a removed file frees its blocks, which must not block the event loop.
          return file_system_.remove_file(file->path);
        },
        [](const Result<void>& removed) {
          if (!removed) STORYLOG_LOG(kWarning, "cannot delete a WAL file: {}", removed.error());
        });
  }
  std::erase(files_, nullptr);
}

}  // namespace storylog
