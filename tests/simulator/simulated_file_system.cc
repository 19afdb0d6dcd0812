#include "simulator/simulated_file_system.h"

#include <filesystem>

#include "core/format.h"

namespace storylog {
namespace {

std::string normalize_path(const std::string& path) {
  std::string normalized = (std::filesystem::path("/") / path).lexically_normal();
  if (normalized.size() > 1 && normalized.back() == '/') normalized.pop_back();
  return normalized;
}

Error make_not_found_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, "path={}: no such file or directory", path);
}

}  // namespace

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(SimulatedFileSystem& owner, std::shared_ptr<SimulatedInode> inode, OpenMode mode)
      : owner_(owner), inode_(std::move(inode)), mode_(mode) {}

  ~OpenFile() override {
    if (holds_lock_ && owner_.loop_.is_alive) owner_.locks_.erase(inode_.get());
  }

  Result<void> read(uint64_t offset, std::span<char> output) override {
    if (Result<void> begun = owner_.begin_operation(); !begun) return begun;
    const std::string& content = inode_->get_content();
    if (offset > content.size() || output.size() > content.size() - offset) {
      return make_error(ErrorCode::kDataLoss, "read of {} bytes at offset={} passes the end of a file of {} bytes",
                        output.size(), offset, content.size());
    }
    content.copy(output.data(), output.size(), offset);
    return {};
  }

  Result<void> write(uint64_t offset, std::span<const std::string_view> buffers) override {
    if (Result<void> begun = owner_.begin_operation(); !begun) return begun;
    if (mode_ == OpenMode::kRead) return Error{ErrorCode::kUnavailable, "the file is open for reading only"};
    std::string bytes;
    for (const std::string_view buffer : buffers) bytes += buffer;
    const uint64_t max_file_bytes = owner_.disk_.get_max_size_bytes(*inode_);
    const bool is_full = offset + bytes.size() > max_file_bytes;
    if (is_full) bytes.resize(max_file_bytes - std::min(offset, max_file_bytes));
    if (!bytes.empty()) inode_->write(offset, std::move(bytes));
    if (is_full) return Error{ErrorCode::kOverloaded, "no space left on the simulated disk"};
    return {};
  }

  Result<void> sync() override {
    const bool is_running = owner_.remaining_operation_count_ > 0;
    Result<void> result = owner_.begin_operation();
    const double probability = owner_.disk_.get_faults().sync_error_probability;
    if (result && probability > 0 && owner_.random_.draw_bool(probability))
      result = Error{ErrorCode::kUnavailable, "injected sync error"};
    if (is_running) result ? inode_->sync() : inode_->fail_sync();
    return result;
  }

  Result<void> evict_cached_pages() override {
    Result<void> begun = owner_.begin_operation();
    if (begun) inode_->evict_cached_pages();
    return begun;
  }

  Result<uint64_t> get_size() override {
    if (Result<void> begun = owner_.begin_operation(); !begun) return begun.error();
    return inode_->get_content().size();
  }

  Result<Timestamp> get_birth_time() override {
    if (Result<void> begun = owner_.begin_operation(); !begun) return begun.error();
    return owner_.disk_.get_faults().lacks_birth_times ? Timestamp() : inode_->get_birth_time();
  }

  Result<void> try_lock() override {
    const SimulatedLoop*& holder = owner_.locks_[inode_.get()];
    if (!holds_lock_ && holder != nullptr && holder->is_alive) {
      return make_error(ErrorCode::kUnavailable, "the file is locked by process={}", holder->process_name);
    }
    holder = &owner_.loop_;
    holds_lock_ = true;
    return {};
  }

 private:
  SimulatedFileSystem& owner_;
  std::shared_ptr<SimulatedInode> inode_;
  OpenMode mode_;
  bool holds_lock_ = false;
};

Result<std::shared_ptr<File>> SimulatedFileSystem::open_file(const std::string& path, OpenMode mode) {
  if (Result<void> begun = begin_operation(); !begun) return begun.error();
  const std::string normalized = normalize_path(path);
  std::shared_ptr<SimulatedInode> inode = disk_.find_file(normalized);
  if (!inode) {
    if (mode == OpenMode::kRead || !disk_.has_parent_directory(normalized)) return make_not_found_error(path);
    inode = disk_.create_inode();
    disk_.relink_file("", normalized, inode);
  } else if (mode == OpenMode::kTruncate) {
    inode->truncate();
  }
  return std::make_shared<OpenFile>(*this, std::move(inode), mode);
}

Result<void> SimulatedFileSystem::rename_file(const std::string& source_path, const std::string& target_path) {
  const Result<std::string> source = resolve_file(source_path);
  if (!source) return source.error();
  const std::string target = normalize_path(target_path);
  if (!disk_.has_parent_directory(target)) return make_not_found_error(target_path);
  disk_.relink_file(*source, target, disk_.find_file(*source));
  return {};
}

Result<void> SimulatedFileSystem::remove_file(const std::string& path) {
  const Result<std::string> resolved = resolve_file(path);
  if (!resolved) return resolved.error();
  disk_.relink_file(*resolved, "", nullptr);
  return {};
}

Result<void> SimulatedFileSystem::create_directories(const std::string& path) {
  Result<void> begun = begin_operation();
  if (begun) disk_.create_directories(normalize_path(path));
  return begun;
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  const Result<std::string> resolved = resolve_directory(path);
  if (!resolved) return resolved.error();
  return disk_.list_directory(*resolved);
}

Result<void> SimulatedFileSystem::sync_directory(const std::string& path) {
  const Result<std::string> resolved = resolve_directory(path);
  if (!resolved) return resolved.error();
  disk_.sync_directory(*resolved);
  return {};
}

Result<DiskSpace> SimulatedFileSystem::get_disk_space(const std::string& /*path*/) {
  if (Result<void> begun = begin_operation(); !begun) return begun.error();
  return disk_.get_space();
}

Result<void> SimulatedFileSystem::begin_operation() {
  if (remaining_operation_count_ == 0) return Error{ErrorCode::kUnavailable, "the simulated process has ended"};
  --remaining_operation_count_;
  if (random_.draw_bool(disk_.get_faults().error_probability))
    return Error{ErrorCode::kUnavailable, "injected I/O error"};
  return {};
}

Result<std::string> SimulatedFileSystem::resolve_file(const std::string& path) {
  if (Result<void> begun = begin_operation(); !begun) return begun.error();
  std::string normalized = normalize_path(path);
  if (!disk_.find_file(normalized)) return make_not_found_error(path);
  return normalized;
}

Result<std::string> SimulatedFileSystem::resolve_directory(const std::string& path) {
  if (Result<void> begun = begin_operation(); !begun) return begun.error();
  std::string normalized = normalize_path(path);
  if (!disk_.has_directory(normalized)) return make_not_found_error(path);
  return normalized;
}

}  // namespace storylog
