#include "storage/wal/wal_file_pool.h"

#include <charconv>
#include <utility>

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr std::string_view kFileSuffix = ".wal";
// Longer than the interval between two trims, each of which frees several files at once.
constexpr Duration kSpareLifetime = 15s;
constexpr uint64_t kExtensionBytes = kMiB;

uint64_t get_allocated_bytes(const WalFile& file) { return std::max(file.size_bytes, file.recycled_size_bytes); }

Result<void> write_zeros(FileSystem& file_system, WalFile& wal_file, uint64_t size_bytes) {
  if (!wal_file.file) {
    auto opened = file_system.open_file(wal_file.path, OpenMode::kTruncate);
    if (!opened) return opened.error();
    wal_file.file = std::move(*opened);
  }
  return wal_file.file->write_paced(wal_file.size_bytes, std::string(size_bytes, '\0'));
}

Result<void> erase_previous_records(const WalFile& wal_file) {
  for (uint64_t offset = wal_file.size_bytes; offset < wal_file.previous_size_bytes; offset += kExtensionBytes) {
    const std::string zeros(std::min(kExtensionBytes, wal_file.previous_size_bytes - offset), '\0');
    if (auto written = wal_file.file->write_paced(offset, zeros); !written) return written;
  }
  return {};
}

}  // namespace

Result<std::vector<WalFile>> list_wal_files(FileSystem& file_system, const std::string& directory) {
  const auto names = file_system.list_directory(directory);
  if (!names) return names.error();
  std::vector<WalFile> files;
  for (const std::string_view name : *names) {
    uint64_t file_number = 0;
    const auto [suffix, error] = std::from_chars(name.begin(), name.end(), file_number);
    if (error != std::errc() || std::string_view(suffix, name.end()) != kFileSuffix) continue;
    files.push_back({file_number, fmt::format("{}/{}", directory, name)});
  }
  return files;
}

WalFilePool::WalFilePool(Runtime& runtime, std::string directory)
    : runtime_(runtime),
      file_system_(runtime.get_file_system()),
      directory_(std::move(directory)),
      worker_(runtime.create_worker_pool("wal-files", 1)) {}

Result<std::vector<std::shared_ptr<WalFile>>> WalFilePool::list_existing_files() {
  if (auto created = file_system_.create_directories(directory_); !created) return created.error();
  if (auto synced = file_system_.sync_directory(directory_); !synced) return synced.error();
  const Result<std::vector<WalFile>> files = list_wal_files(file_system_, directory_);
  if (!files) return files.error();
  for (const WalFile& file : *files) {
    last_file_number_ = std::max(last_file_number_, file.number);
    files_.push_back(std::make_shared<WalFile>(file));
    files_.back()->is_recovered = true;
  }
  return files_;
}

std::shared_ptr<WalFile> WalFilePool::allocate_file_name() {
  const uint64_t number = ++last_file_number_;
  return std::make_shared<WalFile>(WalFile{number, fmt::format("{}/{:012}{}", directory_, number, kFileSuffix)});
}

std::shared_ptr<WalFile> WalFilePool::take_next_file() {
  if (is_renaming_) return nullptr;
  return files_.emplace_back(recycled_file_ ? std::exchange(recycled_file_, nullptr) : allocate_file_name());
}

void WalFilePool::write_compacted_file(std::function<std::string(uint64_t)> encode_file,
                                       Callback<std::shared_ptr<WalFile>> callback) {
  const std::shared_ptr<WalFile> wal_file = allocate_file_name();
  wal_file->is_compacted = true;
  worker_->compute_result(
      [this, wal_file, encode_file = std::move(encode_file)]() -> Result<void> {
        const std::string content = encode_file(wal_file->number);
        auto opened = file_system_.open_file(wal_file->path, OpenMode::kTruncate);
        if (!opened) return opened.error();
        wal_file->file = std::move(*opened);
        wal_file->size_bytes = content.size();
        if (auto written = wal_file->file->write_paced(0, content); !written) return written;
        return file_system_.sync_directory(directory_);
      },
      [this, wal_file, callback = std::move(callback)](const Result<void>& written) {
        if (written) return callback(files_.emplace_back(wal_file));
        if (wal_file->file) delete_file(wal_file);
        callback(written.error());
      });
}

void WalFilePool::collect_unreferenced_files() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  for (std::shared_ptr<WalFile>& file : files_) {
    // A read in progress refers to the open file only.
    if (file.use_count() != 1 || file->file.use_count() != 1) continue;
    // A recovered file has bytes of unknown age, and possibly blocks that a failed sync has left unusable.
    // A compacted one is small, and its events are due for erasure.
    if (file->is_recovered || file->is_compacted) {
      delete_file(std::exchange(file, nullptr));
    } else {
      spare_files_.push_back({std::exchange(file, nullptr), now + kSpareLifetime});
    }
  }
  std::erase(files_, nullptr);
  if (!spare_files_.empty() && !recycled_file_ && !is_renaming_) {
    recycle_file(std::move(spare_files_.back().file));
    spare_files_.pop_back();
  }
  if (!spare_files_.empty() && spare_files_.front().deletion_time <= now) {
    delete_file(std::move(spare_files_.front().file));
    spare_files_.pop_front();
  }
}

bool WalFilePool::try_delete_spare_files(uint64_t min_bytes) {
  if (is_renaming_ || next_extension_time_ == MonotonicTime::max()) return false;
  std::vector<std::shared_ptr<WalFile>> files = {recycled_file_, zero_file_};
  std::erase(files, nullptr);
  for (const SpareFile& spare : spare_files_) files.push_back(spare.file);
  uint64_t total_bytes = 0;
  for (const auto& file : files) total_bytes += get_allocated_bytes(*file);
  if (total_bytes < min_bytes) return false;
  recycled_file_.reset();
  zero_file_.reset();
  spare_files_.clear();
  for (const auto& file : files) delete_file(file);
  return true;
}

bool WalFilePool::try_delete_all_files() {
  if (!try_delete_spare_files(0)) return false;
  for (const auto& file : std::exchange(files_, {})) {
    if (file->file) delete_file(file);
  }
  return true;
}

void WalFilePool::extend_zero_file(uint64_t target_bytes, uint64_t file_size_bytes) {
  const uint64_t offset = zero_file_ ? zero_file_->size_bytes : 0;
  if (offset >= target_bytes || recycled_file_ || !spare_files_.empty() ||
      runtime_.get_monotonic_time() < next_extension_time_)
    return;
  if (!zero_file_) zero_file_ = allocate_file_name();
  next_extension_time_ = MonotonicTime::max();
  const uint64_t size_bytes = std::min(kExtensionBytes, file_size_bytes - offset);
  worker_->compute_result([this, size_bytes] { return write_zeros(file_system_, *zero_file_, size_bytes); },
                          [this, size_bytes, file_size_bytes](const Result<void>& written) {
                            const MonotonicTime now = runtime_.get_monotonic_time();
                            next_extension_time_ = written ? now : now + kSpareLifetime;
                            if (!written) return delete_file(std::exchange(zero_file_, nullptr));
                            zero_file_->size_bytes += size_bytes;
                            if (zero_file_->size_bytes < file_size_bytes) return;
                            STORYLOG_COVER("wal.zero_file_written");
                            spare_files_.push_back({std::exchange(zero_file_, nullptr), now + kSpareLifetime});
                          });
}

void WalFilePool::recycle_file(std::shared_ptr<WalFile> spare) {
  STORYLOG_COVER("wal.file_recycled");
  is_renaming_ = true;
  recycled_file_ = allocate_file_name();
  recycled_file_->is_recycled = true;
  recycled_file_->previous_size_bytes = spare->size_bytes;
  recycled_file_->recycled_size_bytes = get_allocated_bytes(*spare);
  worker_->compute_result(
      [this, spare, target_path = recycled_file_->path] {
        if (auto erased = erase_previous_records(*spare); !erased) return erased;
        if (auto renamed = file_system_.rename_file(spare->path, target_path); !renamed) return renamed;
        spare->path = target_path;
        return file_system_.sync_directory(directory_);
      },
      [this, spare](const Result<void>& renamed) {
        is_renaming_ = false;
        if (renamed) {
          recycled_file_->file = std::move(spare->file);
          return;
        }
        STORYLOG_LOG(kWarning, "cannot recycle a WAL file: {}", renamed.error());
        recycled_file_.reset();
        delete_file(spare);
      });
}

void WalFilePool::delete_file(std::shared_ptr<WalFile> spare) {
  worker_->compute_result(
      [this, spare = std::move(spare)] {
        spare->file.reset();  // Closing a removed file frees its blocks, which must not block the event loop.
        return file_system_.remove_file(spare->path);
      },
      [](const Result<void>& removed) {
        if (!removed) STORYLOG_LOG(kWarning, "cannot delete a WAL file: {}", removed.error());
      });
}

WalFilePool::FileSizes WalFilePool::get_file_sizes() const {
  FileSizes sizes;
  for (const auto& file : files_) {
    if (file->size_bytes > 0) sizes[file->number] = file->size_bytes;
  }
  return sizes;
}

// The worker runs its jobs in order, so it renames or deletes none of these files first.
void WalFilePool::verify_file_sizes(const FileSizes& sizes, Callback<void> callback) {
  std::map<std::string, uint64_t> sizes_by_path;
  for (const auto& file : files_) {
    if (sizes.contains(file->number)) sizes_by_path[file->path] = sizes.at(file->number);
  }
  const auto verify_sizes = [this, sizes_by_path = std::move(sizes_by_path)]() -> Result<void> {
    for (const auto& [path, expected_bytes] : sizes_by_path) {
      const Result<std::shared_ptr<File>> file = file_system_.open_file(path, OpenMode::kRead);
      const Result<uint64_t> size_bytes = file ? (*file)->get_size() : file.error();
      if (!size_bytes) return size_bytes.error();
      if (*size_bytes < expected_bytes)
        return make_error(ErrorCode::kDataLoss, "{} has {} bytes, expected {}", path, *size_bytes, expected_bytes);
    }
    return {};
  };
  worker_->compute_result(verify_sizes, std::move(callback));
}

uint64_t WalFilePool::get_size_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& file : files_) size_bytes += file->size_bytes;
  return size_bytes;
}

}  // namespace storylog
