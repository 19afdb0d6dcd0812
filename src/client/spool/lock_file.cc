#include "client/spool/lock_file.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

namespace storylog::client {
namespace {

using FileId = std::pair<dev_t, ino_t>;

FileId get_file_id(const struct stat& status) { return {status.st_dev, status.st_ino}; }

// A lock belongs to the open file description, which fork shares. A child therefore closes these descriptors, or it
// would make a killed parent's writer appear to be running.
struct OpenFiles {
  std::mutex mutex;
  std::set<FileDescriptor*> descriptors;
  std::map<FileId, std::weak_ptr<const LockFile>> directories;
};

OpenFiles& get_open_files() {
  // Never destroyed, since it is used during exit.
  static auto* const kFiles = new OpenFiles;
  [[maybe_unused]] static const int kRegistration =
      ::pthread_atfork([] { kFiles->mutex.lock(); }, [] { kFiles->mutex.unlock(); },
                       [] {
                         for (FileDescriptor* descriptor : kFiles->descriptors) *descriptor = {};
                         kFiles->directories.clear();
                         kFiles->mutex.unlock();
                       });
  return *kFiles;
}

// A child that is forked during the function's first call would wait forever for the guards of its statics.
[[maybe_unused]] const OpenFiles& initial_open_files = get_open_files();

struct flock describe_lock(SpoolLock lock) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lock), .l_len = 1};
}

// An outage can need more open files than the usual soft limit of FD_SETSIZE allows. That limit protects callers of
// select, so further files get descriptors above it, and the application keeps the lower ones. A failure leaves `file`
// unchanged.
void move_to_high_descriptor(FileDescriptor& file, size_t open_file_count) {
  constexpr rlim_t kFirstHighDescriptor = FD_SETSIZE;
  constexpr rlim_t kLimitPerOpenFile = 4;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  if (static_cast<rlim_t>(file.get()) < std::min(limit.rlim_cur, kFirstHighDescriptor) / 2) return;
  const rlimit raised_limit{std::min(limit.rlim_max, 2 * kFirstHighDescriptor + kLimitPerOpenFile * open_file_count),
                            limit.rlim_max};
  if (raised_limit.rlim_cur > limit.rlim_cur && ::setrlimit(RLIMIT_NOFILE, &raised_limit) == 0) limit = raised_limit;
  FileDescriptor duplicate(::fcntl(file.get(), F_DUPFD_CLOEXEC, FD_SETSIZE));
  if (duplicate && duplicate.get() + kReservedDescriptorCount < limit.rlim_cur) file = std::move(duplicate);
}

}  // namespace

Result<void> check_private_file(int descriptor, const std::string& path) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return make_errno_error("examine", path);
  if (S_ISREG(status.st_mode) && status.st_uid == ::geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "{} is not private to user {}: it has the owner {} and the mode {:o}",
                    path, ::geteuid(), status.st_uid, status.st_mode & ALLPERMS);
}

Result<std::unique_ptr<LockFile>> LockFile::open_file(const std::string& path, int flags) {
  auto file = std::make_unique<LockFile>();
  file->path_ = path;
  const std::lock_guard lock(get_open_files().mutex);
  file->file_ = FileDescriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | flags, 0600));
  if (!file->file_) return make_errno_error("open", path);
  move_to_high_descriptor(file->file_, get_open_files().descriptors.size());
  get_open_files().descriptors.insert(&file->file_);
  return file;
}

Result<std::unique_ptr<LockFile>> LockFile::open_private_file(const std::string& path) {
  // A new file needs no check, which would fail on a file system that maps all users to one.
  Result<std::unique_ptr<LockFile>> file = open_file(path, O_CREAT | O_EXCL);
  if (file || ::access(path.c_str(), F_OK) != 0) return file;
  file = open_file(path, 0);
  if (!file) return file;
  if (auto checked = check_private_file((*file)->get_descriptor(), path); !checked) return checked.error();
  return file;
}

Result<std::shared_ptr<const LockFile>> LockFile::open_directory(const std::string& path) {
  OpenFiles& files = get_open_files();
  const std::lock_guard lock(files.mutex);
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat status {};
  if (!descriptor || ::fstat(descriptor.get(), &status) != 0) return make_errno_error("open", path);
  std::erase_if(files.directories, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const LockFile>& shared_directory = files.directories[get_file_id(status)];
  if (auto directory = shared_directory.lock()) return directory;
  auto directory = std::make_shared<LockFile>();
  directory->path_ = path;
  directory->file_ = std::move(descriptor);
  files.descriptors.insert(&directory->file_);
  shared_directory = directory;
  return std::shared_ptr<const LockFile>(std::move(directory));
}

LockFile::~LockFile() {
  const std::lock_guard lock(get_open_files().mutex);
  get_open_files().descriptors.erase(&file_);
  file_ = {};
}

Result<bool> LockFile::try_lock(SpoolLock lock) {
  struct flock range = describe_lock(lock);
  if (::fcntl(file_.get(), F_OFD_SETLK, &range) == 0) return true;
  if (errno == EAGAIN || errno == EACCES) return false;
  return make_errno_error("lock", path_);
}

Result<bool> LockFile::is_locked_elsewhere(SpoolLock lock) const {
  struct flock range = describe_lock(lock);
  if (::fcntl(file_.get(), F_OFD_GETLK, &range) != 0) return make_errno_error("test the lock of", path_);
  return range.l_type != F_UNLCK;
}

bool LockFile::is_unlinked() const {
  // fstat also reads the timestamps, after which the kernel must update them for the next write.
  struct statx status {};
  return ::statx(file_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) == 0 &&
         status.stx_nlink == 0;
}

bool LockFile::has_same_owner(int other_descriptor) const {
  struct stat status {};
  struct stat other_status {};
  return ::fstat(file_.get(), &status) != 0 || ::fstat(other_descriptor, &other_status) != 0 ||
         status.st_uid == other_status.st_uid;
}

bool LockFile::has_path(const std::string& path) const {
  struct stat status {};
  struct stat path_status {};
  if (::fstat(file_.get(), &status) != 0 || ::lstat(path.c_str(), &path_status) != 0)
    return errno != ENOENT && errno != ENOTDIR && errno != ESTALE;
  if (get_file_id(status) == get_file_id(path_status)) return true;
  if (status.st_nlink == 0) return false;
  // Some file systems have no stable inode numbers, so a difference counts only if the current path shows none.
  return ::lstat(find_current_path().c_str(), &path_status) != 0 || get_file_id(status) != get_file_id(path_status);
}

std::filesystem::path LockFile::find_current_path() const {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file_.get()), error);
}

}  // namespace storylog::client
