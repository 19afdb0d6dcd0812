// Blocking, thread-safe file access. Call it from WorkerPool jobs, or at start-up before the node serves requests.
// A missing path is kNotFound, a full disk is kOverloaded, and other I/O errors are kUnavailable.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/result.h"
#include "storylog/timestamp.h"

namespace storylog {

// An open file. It stays readable after its path is removed.
class File {
 public:
  virtual ~File() = default;

  // Fills `output` completely. Returns kDataLoss if the file ends first.
  virtual Result<void> read(uint64_t offset, std::span<char> output) = 0;
  // Writes the concatenation of `buffers`. Until sync returns, a power loss may keep any subset of the bytes.
  virtual Result<void> write(uint64_t offset, std::span<const std::string_view> buffers) = 0;
  // Like write and then sync, for a large write that is not urgent. It passes the bytes to the disk in small parts,
  // because one large sync would delay a log on the same disk.
  virtual Result<void> write_paced(uint64_t offset, std::string_view bytes) {
    const Result<void> written = write(offset, {&bytes, 1});
    return written ? sync() : written;
  }
  // Makes the content and size durable. The name needs FileSystem::sync_directory.
  virtual Result<void> sync() = 0;
  // Makes later reads of synced content come from the disk. After a failed sync, the page cache keeps bytes that never
  // reached the disk, also for other processes, and later syncs succeed without writing them.
  virtual Result<void> evict_cached_pages() = 0;
  virtual Result<uint64_t> get_size() = 0;
  // Returns when the file was created, or the epoch if its file system does not record that. A copy has its own.
  virtual Result<Timestamp> get_birth_time() = 0;
  // Takes an exclusive lock until the file is closed. Returns kUnavailable if another process holds it.
  virtual Result<void> try_lock() = 0;
};

enum class OpenMode {
  kRead,
  kReadWrite,  // Creates the file if it is missing, and keeps its content.
  kTruncate,   // Like kReadWrite, and discards the content.
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Atomically replaces `target_path`.
  virtual Result<void> rename_file(const std::string& source_path, const std::string& target_path) = 0;
  virtual Result<void> remove_file(const std::string& path) = 0;

  // Durably creates `path` and its missing parents.
  virtual Result<void> create_directories(const std::string& path) = 0;
  // Returns the names of the files and directories in `path`, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Makes earlier creations, renames and removals in the directory durable.
  virtual Result<void> sync_directory(const std::string& path) = 0;

  virtual Result<DiskSpace> get_disk_space(const std::string& path) = 0;
};

}  // namespace storylog
