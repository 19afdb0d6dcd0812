#include "client/spool/spool_io.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>

#include "core/hash.h"
#include "core/units.h"
#include "runtime/linux/file_descriptor.h"

namespace storylog::client {

bool write_bytes(int descriptor, std::string_view bytes, uint64_t offset) {
  for (size_t index = 0; index < bytes.size();) {
    const ssize_t count = ::pwrite(descriptor, &bytes[index], bytes.size() - index, static_cast<off_t>(offset + index));
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) index += count;
  }
  return true;
}

bool read_bytes(int descriptor, std::string& bytes, uint64_t offset) {
  for (size_t index = 0; index < bytes.size();) {
    const ssize_t count = ::pread(descriptor, &bytes[index], bytes.size() - index, static_cast<off_t>(offset + index));
    if (count < 0 && errno != EINTR) return false;
    if (count == 0) bytes.resize(index);
    if (count > 0) index += count;
  }
  return true;
}

bool is_damage_errno(int error_number) {
  return error_number == EIO || error_number == EBADMSG || error_number == EUCLEAN;
}

void read_intact_pages(int descriptor, std::string& bytes, uint64_t offset) {
  constexpr size_t kPageBytes = 4 * kKiB;
  for (size_t index = 0; index < bytes.size();) {
    const size_t size_bytes = std::min(kPageBytes - (offset + index) % kPageBytes, bytes.size() - index);
    std::string page(size_bytes, '\0');
    if (read_bytes(descriptor, page, offset + index)) page.copy(&bytes[index], page.size());
    index += size_bytes;
  }
}

Result<std::string> read_file_start(const std::string& path, size_t max_bytes) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  std::string bytes(max_bytes, '\0');
  if (!file || !read_bytes(file.get(), bytes, 0)) return make_errno_error("read", path);
  return bytes;
}

Result<SpoolHeader> read_spool_header(int descriptor, const std::string& path) {
  // A read may overlap a sender's write, so only bytes that were read twice count as damaged.
  for (std::string previous_bytes;;) {
    std::string bytes(kKiB, '\0');
    if (!read_bytes(descriptor, bytes, 0)) {
      if (!is_damage_errno(errno)) return make_errno_error("read", path);
      return Error{ErrorCode::kDataLoss, make_errno_error("read", path).message};
    }
    Result<SpoolHeader> header = decode_spool_header(bytes);
    if (header) return header;
    if (std::exchange(previous_bytes, bytes) == bytes) return add_error_context(header.error(), path);
  }
}

Result<void> check_file_owner(int descriptor, const std::string& path) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return make_errno_error("examine", path);
  if (status.st_uid == ::geteuid()) return {};
  return make_error(ErrorCode::kPermissionDenied, "only its owner, user {}, can send {}", status.st_uid, path);
}

uint64_t compute_file_id(int descriptor) {
  struct statx status {};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) return 0;
  // A copy that replaces a removed file often gets the same inode number, but has a later birth time.
  const statx_timestamp birth_time = (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  return compute_hash64(fmt::format("{} {}.{}", status.stx_ino, birth_time.tv_sec, birth_time.tv_nsec));
}

std::optional<uint64_t> find_cache_id(int descriptor) {
  constexpr size_t kMaxValueBytes = 64;
  const Result<std::string> boot_id = read_file_start("/proc/sys/kernel/random/boot_id", kMaxValueBytes);
  struct statx status {};
  if (!boot_id || ::statx(descriptor, "", AT_EMPTY_PATH, 0, &status) != 0) return std::nullopt;
  const std::string device = fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
  std::string identity = fmt::format("{} {} {} ", *boot_id, device, compute_file_id(descriptor));
  // The kernel gives a disk a new sequence number whenever it is attached. A partition has that of its parent.
  for (const char* name : {"diskseq", "../diskseq"}) {
    const std::string path = fmt::format("/sys/dev/block/{}/{}", device, name);
    if (const Result<std::string> sequence = read_file_start(path, kMaxValueBytes)) identity += *sequence;
  }
  return compute_hash64(identity);
}

size_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

Result<void> create_spool_directory(const std::string& directory) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error))
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  if (!error && ::access(directory.c_str(), R_OK | W_OK | X_OK) != 0) error.assign(errno, std::generic_category());
  if (!error) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot use spool_directory {:?}: {}", directory, error.message());
}

bool sync_ancestor_directories(const std::string& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  errno = error.value();
  struct stat spool_status {};
  if (error || ::stat(path.c_str(), &spool_status) != 0) return false;
  while (path.has_relative_path()) {
    path = path.parent_path();
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0 || status.st_dev != spool_status.st_dev) break;
    if (::access(path.c_str(), W_OK) != 0) continue;
    const FileDescriptor ancestor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!ancestor && (errno == EACCES || errno == EPERM)) continue;  // Only a reader can sync a directory.
    if (!ancestor || ::fsync(ancestor.get()) != 0) return false;
  }
  return true;
}

}  // namespace storylog::client
