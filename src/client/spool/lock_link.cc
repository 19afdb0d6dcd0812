#include "client/spool/lock_link.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

namespace storylog::client {

LockLinkPool::Link::Link(std::shared_ptr<LockLinkPool> pool, std::shared_ptr<LinkedFile> file, std::string path)
    : pool_(std::move(pool)), file_(std::move(file)), path_(std::move(path)) {}

LockLinkPool::Link::~Link() {
  if (::getpid() != pool_->process_id_) return;
  const std::lock_guard lock(pool_->mutex_);
  ::unlink(path_.c_str());
  file_->paths.erase(path_);
}

Result<std::unique_ptr<LockLinkPool::Link>> LockLinkPool::create_link(const std::string& path) {
  const std::string directory = std::filesystem::path(path).parent_path();
  struct stat status {};
  if (::stat(directory.c_str(), &status) != 0) return make_errno_error("examine", directory);
  ::unlink(path.c_str());
  const std::lock_guard lock(mutex_);
  std::shared_ptr<LinkedFile> linked_file = files_[status.st_dev].lock();
  if (!linked_file || linked_file->paths.empty() || ::link(linked_file->paths.begin()->c_str(), path.c_str()) != 0) {
    Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, O_CREAT | O_EXCL);
    if (!file) return file.error();
    if (const Result<bool> is_locked = (*file)->try_lock(SpoolLock::kWriter); !is_locked) return is_locked.error();
    linked_file = std::make_shared<LinkedFile>(LinkedFile{std::move(*file)});
    files_[status.st_dev] = linked_file;
  }
  linked_file->paths.insert(path);
  return std::make_unique<Link>(shared_from_this(), std::move(linked_file), path);
}

Result<bool> is_link_locked(const std::string& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) == 0 && status.st_uid != ::geteuid()) return false;
  const Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, 0);
  if (file) return (*file)->is_locked_elsewhere(SpoolLock::kWriter);
  return file.error().code == ErrorCode::kNotFound ? Result<bool>(false) : file.error();
}

}  // namespace storylog::client
