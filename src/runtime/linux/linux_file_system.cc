#include "runtime/linux/linux_file_system.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <filesystem>

#include "core/units.h"
#include "runtime/linux/file_descriptor.h"

namespace storylog {
namespace {

// Data is private to the user, whatever the umask.
constexpr mode_t kFilePermissions = 0600;
constexpr mode_t kDirectoryPermissions = 0700;

constexpr size_t kSectorBytes = 512;

std::span<iovec> skip_bytes(std::span<iovec> buffers, size_t size_bytes) {
  while (!buffers.empty() && size_bytes >= buffers.front().iov_len) {
    size_bytes -= buffers.front().iov_len;
    buffers = buffers.subspan(1);
  }
  if (size_bytes > 0) {
    iovec& buffer = buffers.front();
    buffer = {static_cast<char*>(buffer.iov_base) + size_bytes, buffer.iov_len - size_bytes};
  }
  return buffers;
}

// A thread that waits for the disk needs little CPU time, but needs it at once. With a short time slice, it preempts
// an event loop on the same core when it wakes up. Linux ignores the request before version 6.12.
bool request_short_time_slice() {
  // The kernel's sched_attr, which glibc does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return false;
  attributes.runtime_ns = 100'000;
  return ::syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

// Returns whether the file system has yet to allocate the block at `offset`, so that the disk cannot hold its content.
bool is_allocation_delayed(const FileDescriptor& descriptor, uint64_t offset) {
  alignas(fiemap) std::array<char, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
  auto* const map = reinterpret_cast<fiemap*>(buffer.data());
  map->fm_start = offset;
  map->fm_length = 1;
  map->fm_extent_count = 1;
  return ::ioctl(descriptor.get(), FS_IOC_FIEMAP, map) == 0 &&
         (map->fm_extents[0].fe_flags & FIEMAP_EXTENT_DELALLOC) != 0;
}

class LinuxFile final : public File {
 public:
  LinuxFile(FileDescriptor descriptor, std::string path) : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<void> read(uint64_t offset, std::span<char> output) override {
    while (!output.empty()) {
      ssize_t size_bytes = TEMP_FAILURE_RETRY(::pread(descriptor_.get(), output.data(), output.size(), offset));
      if (size_bytes < 0) {
        const Error error = make_errno_error("read", path_);
        if (errno != EIO || !is_allocation_delayed(descriptor_, offset)) return error;
        // ext4 fails every read of a block whose first write failed, until it is remounted and has a hole there.
        size_bytes = std::min<size_t>(output.size(), kSectorBytes - offset % kSectorBytes);
        std::ranges::fill(output.first(size_bytes), '\0');
      }
      if (size_bytes == 0) return make_error(ErrorCode::kDataLoss, "{} has no data at offset={}", path_, offset);
      output = output.subspan(size_bytes);
      offset += size_bytes;
    }
    return {};
  }

  Result<void> write(uint64_t offset, std::span<const std::string_view> buffers) override {
    std::vector<iovec> vectors;
    vectors.reserve(buffers.size());
    for (const std::string_view buffer : buffers) vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
    for (std::span<iovec> remaining = vectors; !remaining.empty();) {
      const int count = std::min<size_t>(remaining.size(), IOV_MAX);
      const ssize_t size_bytes = TEMP_FAILURE_RETRY(::pwritev(descriptor_.get(), remaining.data(), count, offset));
      if (size_bytes < 0) return make_errno_error("write", path_);
      remaining = skip_bytes(remaining, size_bytes);
      offset += size_bytes;
    }
    return {};
  }

  Result<void> write_paced(uint64_t offset, std::string_view bytes) override {
    constexpr Duration kMaxMeanPartDuration = 4ms;
    constexpr unsigned int kWriteAndWait = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    for (auto deadline = std::chrono::steady_clock::now() + 10 * kMaxMeanPartDuration;;
         deadline += kMaxMeanPartDuration) {
      // On a saturated disk, small parts would starve the writer, and unsynced ones would accumulate in its cache.
      const bool is_slow = std::chrono::steady_clock::now() >= deadline;
      const size_t part_bytes = is_slow ? 2 * kMiB : 256 * kKiB;
      if (bytes.size() <= part_bytes) return File::write_paced(offset, bytes);
      if (auto written = write(offset, std::array{bytes.substr(0, part_bytes)}); !written) return written;
      const int status = is_slow ? ::fdatasync(descriptor_.get())
                                 : ::sync_file_range(descriptor_.get(), offset, part_bytes, kWriteAndWait);
      if (status != 0) return make_errno_error("write", path_);
      bytes.remove_prefix(part_bytes);
      offset += part_bytes;
    }
  }

  Result<void> sync() override {
    [[maybe_unused]] thread_local const bool has_short_time_slice = request_short_time_slice();
    if (::fdatasync(descriptor_.get()) != 0) return make_errno_error("sync", path_);
    return {};
  }

  Result<void> evict_cached_pages() override {
    errno = ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
    if (errno != 0) return make_errno_error("evict the cached pages of", path_);
    return {};
  }

  Result<Timestamp> get_birth_time() override {
    struct statx status {};
    if (::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0) {
      // The system call filters of old container runtimes refuse statx.
      if (errno == ENOSYS || errno == EPERM) return Timestamp();
      return make_errno_error("examine", path_);
    }
    if ((status.stx_mask & STATX_BTIME) == 0) return Timestamp();
    return Timestamp(std::chrono::seconds(status.stx_btime.tv_sec) + Duration(status.stx_btime.tv_nsec));
  }

  Result<uint64_t> get_size() override {
    struct stat status {};
    if (::fstat(descriptor_.get(), &status) != 0) return make_errno_error("get the size of", path_);
    if (S_ISDIR(status.st_mode)) return make_error(ErrorCode::kUnavailable, "{} is a directory", path_);
    return status.st_size;
  }

  Result<void> try_lock() override {
    if (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_errno_error("lock", path_);
    return make_error(ErrorCode::kUnavailable, "{} is locked by another process", path_);
  }

 private:
  const FileDescriptor descriptor_;
  const std::string path_;
};

}  // namespace

Result<std::shared_ptr<File>> LinuxFileSystem::open_file(const std::string& path, OpenMode mode) {
  int flags = O_CLOEXEC | (mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT);
  if (mode == OpenMode::kTruncate) flags |= O_TRUNC;
  FileDescriptor descriptor(::open(path.c_str(), flags, kFilePermissions));
  if (!descriptor) return make_errno_error("open", path);
  return std::make_shared<LinuxFile>(std::move(descriptor), path);
}

Result<void> LinuxFileSystem::rename_file(const std::string& source_path, const std::string& target_path) {
  if (::rename(source_path.c_str(), target_path.c_str()) != 0) return make_errno_error("rename", source_path);
  return {};
}

// A `path` that ends with '/' names an empty directory.
Result<void> LinuxFileSystem::remove_file(const std::string& path) {
  if ((path.ends_with('/') ? ::rmdir(path.c_str()) : ::unlink(path.c_str())) != 0)
    return make_errno_error("remove", path);
  return {};
}

Result<void> LinuxFileSystem::create_directories(const std::string& path) {
  const std::string parent_path = std::filesystem::path(path).parent_path();
  if (!parent_path.empty() && ::access(parent_path.c_str(), F_OK) != 0 && errno == ENOENT) {
    if (auto result = create_directories(parent_path); !result) return result;
  }
  if (::mkdir(path.c_str(), kDirectoryPermissions) != 0 && errno != EEXIST) {
    return make_errno_error("create the directory", path);
  }
  // An existing directory is synced too, because its creator may have crashed before its own sync.
  return sync_directory(path + "/..");
}

Result<std::vector<std::string>> LinuxFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(path)) names.push_back(entry.path().filename());
  } catch (const std::filesystem::filesystem_error& exception) {
    errno = exception.code().value();
    return make_errno_error("list the directory", path);
  }
  std::sort(names.begin(), names.end());
  return names;
}

Result<void> LinuxFileSystem::sync_directory(const std::string& path) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor || ::fsync(descriptor.get()) != 0) return make_errno_error("sync the directory", path);
  return {};
}

Result<DiskSpace> LinuxFileSystem::get_disk_space(const std::string& path) {
  struct statvfs status {};
  if (::statvfs(path.c_str(), &status) != 0) return make_errno_error("get the disk space of", path);
  return DiskSpace{status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
}

}  // namespace storylog
