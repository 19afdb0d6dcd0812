#pragma once

#include <optional>
#include <string>

#include "storage/id_file/id_file.h"
#include "storage/id_file/id_filter.h"

namespace storylog {

// A part of an id file, as it travels between mergers.
struct IdFilePage {
  std::string location_bytes;  // An ascending array of IdLocations.
  uint64_t next_block_index = 0;
};

// The id files on one merger's disk. Blocking and thread-safe. No method reads a file that needs_archive.
class IdFileDirectory {
 public:
  // What a new id file consists of: the distinct locations of both sources that lie in its slice and range.
  struct Draft {
    IdSlice slice;
    TimeRange range;
    uint64_t nonce = 0;
    std::vector<IdFilePointer> id_files;
    std::vector<std::shared_ptr<const std::vector<IdLocation>>> sections;  // Not sorted.
  };

  IdFileDirectory(FileSystem& file_system, const std::string& data_directory)
      : file_system_(file_system), path_(data_directory + "/ids-v2") {}

  // Returns the complete files, and removes the others. Must not overlap with write_file.
  std::vector<IdFilePointer> load_files() const;
  // Fails with kOverloaded if it would leave less than `reserve_bytes` of the disk free.
  Result<IdFilePointer> write_file(const Draft& draft, uint64_t reserve_bytes) const;
  // Returns a file with buffered_locations. Requires that the draft's id files have them too.
  static IdFilePointer buffer_file(const Draft& draft);
  // Makes load_files return the evicted `id_file`. It may not after a failure or a power loss.
  void record_evicted_file(const IdFile& id_file) const;
  void remove_file(const IdFile& id_file) const;
  // Makes running and later calls of write_file fail, since a large one takes minutes.
  void cancel_writes() { is_cancelled_ = true; }

  // Appends the locations whose key is in the sorted `keys`.
  Result<void> find_keys(const IdFile& id_file, std::span<const IdKey> keys, std::vector<IdLocation>& matches) const;
  // Returns one part of the IdFilter with `block_count` blocks that has all keys of `id_files`.
  Result<IdFilterPart> build_filter_part(std::span<const IdFilePointer> id_files, uint32_t block_count,
                                         uint32_t part_index) const;
  // Returns the locations of `slice` in about `block_count` blocks from `block_index` on.
  Result<IdFilePage> read_page(const IdFile& id_file, IdSlice slice, uint64_t block_index, size_t block_count) const;
  // Returns the verified bytes of some blocks of a file that is on the disk.
  Result<std::string> read_blocks(const IdFile& id_file, uint64_t first_index, uint64_t block_count) const;

 private:
  friend class PendingIdFile;

  Result<void> create_directory() const;
  std::string make_path(const IdFile& id_file) const;
  IdFileCursor open_cursor(const IdFile& id_file, size_t blocks_per_read) const;

  FileSystem& file_system_;
  const std::string path_;
  mutable std::atomic<bool> has_directory_ = false;
  std::atomic<bool> is_cancelled_ = false;
};

// An id file that is being written under a temporary name. All methods block, and calls must not overlap.
class PendingIdFile {
 public:
  PendingIdFile(const IdFileDirectory& directory, IdSlice slice, TimeRange range, uint64_t nonce);

  // Fails with kOverloaded if `max_id_count` ids would leave less than `reserve_bytes` of the disk free.
  Result<void> create_file(uint64_t max_id_count, uint64_t reserve_bytes);
  // Skips a repeated location, and one outside the file's range. Fails if the order is not ascending.
  Result<void> add_location(const IdLocation& location);
  // Adds IdFilePage::location_bytes.
  Result<void> add_page(std::string_view location_bytes);
  // Gives the file its name. If `status` or that fails, it removes the file and returns the error.
  Result<IdFilePointer> finish_file(Result<void> status);

 private:
  const IdFileDirectory& directory_;
  const std::shared_ptr<IdFile> id_file_ = std::make_shared<IdFile>();
  const std::string temporary_path_;
  std::shared_ptr<File> file_;
  std::optional<IdFileWriter> writer_;
  std::optional<IdLocation> previous_location_;
};

}  // namespace storylog
