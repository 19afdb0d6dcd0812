#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/linux/file_descriptor.h"

namespace storylog::client {

// The value is the offset of the locked byte.
enum class SpoolLock { kWriter = 0, kSender = 1 };

// The highest descriptors below the limit are left to connections.
constexpr size_t kReservedDescriptorCount = 16;

// Fails with kPermissionDenied unless the open file is a regular one that only this process's user can access.
Result<void> check_private_file(int descriptor, const std::string& path);

// An open file whose locks end with this object or its process. A forked child does not keep them.
class LockFile {
 public:
  // `flags` are added to O_RDWR. May raise the soft limit on open files.
  static Result<std::unique_ptr<LockFile>> open_file(const std::string& path, int flags);
  // Creates the file, or opens an existing one that passes check_private_file.
  static Result<std::unique_ptr<LockFile>> open_private_file(const std::string& path);
  // Opens a directory, which cannot be locked. All callers in a process share one descriptor of it.
  static Result<std::shared_ptr<const LockFile>> open_directory(const std::string& path);
  ~LockFile();

  int get_descriptor() const { return file_.get(); }
  // Returns false if another LockFile, of any process, has the lock.
  Result<bool> try_lock(SpoolLock lock);
  Result<bool> is_locked_elsewhere(SpoolLock lock) const;

  bool is_unlinked() const;
  bool has_same_owner(int other_descriptor) const;
  // Returns false if `path` is missing, or if another file has replaced this one there.
  bool has_path(const std::string& path) const;
  // Returns the path after any rename, or an empty one without /proc. A removed file has a changed file name.
  std::filesystem::path find_current_path() const;

 private:
  std::string path_;
  FileDescriptor file_;
};

}  // namespace storylog::client
