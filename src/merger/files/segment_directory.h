#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "runtime/file_system.h"
#include "storage/segment/segment_file.h"

namespace storylog {

// A file that is being received. Each transfer writes its own.
struct PartialFile {
  SegmentFileId file;
  uint64_t transfer_id = 0;

  auto operator<=>(const PartialFile&) const = default;
};

// The segment files on a merger's disk. Blocking and thread-safe, like FileSystem.
class SegmentDirectory {
 public:
  SegmentDirectory(FileSystem& file_system, std::string path) : file_system_(file_system), path_(std::move(path)) {}

  // Creates the directory, removes unfinished files, and lists the others.
  Result<std::vector<SegmentFileId>> recover_files() const;
  // Returns the finished files, sorted.
  Result<std::vector<SegmentFileId>> list_stored_files() const;
  // A damaged table is kDataLoss.
  Result<SegmentFileTable> load_table(SegmentFileId file) const;

  // Writes and syncs the next part of a temporary file.
  Result<void> write_part(PartialFile partial, uint64_t offset, std::string_view bytes) const;
  // Verifies the written parts, and makes them durable under the file's name.
  Result<SegmentFileTable> commit_file(PartialFile partial) const;

  // Returns an empty prefix in a file without a name. `unique_id` must differ from the id of every other file.
  Result<std::shared_ptr<StoredPrefix>> create_prefix(SegmentFileId unique_id) const;
  // Returns an empty prefix that starts at `extent`, for StoredPrefix::add_bytes.
  Result<std::shared_ptr<StoredPrefix>> open_prefix(const Extent& extent) const;

  // Returns the concatenation of `ranges`. A missing or truncated file is kDataLoss.
  Result<std::string> read_ranges(SegmentFileId file, const std::vector<ByteRange>& ranges) const;
  Result<SegmentFileTable> verify_file(SegmentFileId file) const;

  // Returns kDataLoss for a missing file.
  Result<uint64_t> get_file_size(SegmentFileId file) const;

  // Both log a failure and leave the file to the next recovery.
  void remove_file(SegmentFileId file) const { remove_path(get_file_path(file)); }
  void remove_parts(PartialFile partial) const { remove_path(get_temporary_path(partial)); }

  Result<DiskSpace> get_disk_space() const { return file_system_.get_disk_space(path_); }

 private:
  std::string get_file_path(SegmentFileId file) const;
  std::string get_temporary_path(PartialFile partial) const;
  Result<std::shared_ptr<File>> open_file(SegmentFileId file) const;
  void remove_path(const std::string& path) const;

  FileSystem& file_system_;
  std::string path_;
};

}  // namespace storylog
