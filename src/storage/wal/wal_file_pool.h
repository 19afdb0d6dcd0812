#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace storylog {

struct WalFile {
  uint64_t number = 0;
  std::string path;
  uint64_t size_bytes = 0;           // Of its records, including those that are not written yet.
  std::shared_ptr<File> file;        // Set by the writer thread. The event loop may use it once a record is synced.
  bool is_recycled = false;          // It exists already, with a durable name.
  bool is_recovered = false;         // An earlier process wrote it.
  uint64_t previous_size_bytes = 0;  // Of the records of its previous use. Only zeros follow them.
  uint64_t recycled_size_bytes = 0;  // Its size on the disk when it was recycled.
  bool is_compacted = false;         // This process wrote it at once, for one partition.
};

// Returns the numbers and paths of the files in `directory`, in order. Blocks.
Result<std::vector<WalFile>> list_wal_files(FileSystem& file_system, const std::string& directory);

// Names, recycles and deletes the files of a WAL. Overwriting a recycled file changes no file system metadata, so
// its syncs do not wait for the file system's journal.
//
// Invariant: a file holds only records of its current use and of the previous one, which bounds the time for which
// deleted events stay on the disk.
class WalFilePool {
 public:
  WalFilePool(Runtime& runtime, std::string directory);

  // Creates the directory if needed, and returns its files in order. Blocks.
  Result<std::vector<std::shared_ptr<WalFile>>> list_existing_files();

  // Returns a file with a higher number than all earlier results, or null while a recycled one is being renamed.
  std::shared_ptr<WalFile> take_next_file();
  // Yields a new, durable file with the content that `encode_file` returns for its number, on a worker thread.
  void write_compacted_file(std::function<std::string(uint64_t file_number)> encode_file,
                            Callback<std::shared_ptr<WalFile>> callback);

  // Recycles the files that nothing else refers to, and deletes those that stay unused.
  void collect_unreferenced_files();
  // Deletes the files that wait to be reused. Returns false instead if they have less than `min_bytes` in total, or if
  // one is being renamed or extended.
  bool try_delete_spare_files(uint64_t min_bytes);
  // Likewise, but also deletes the files that are referred to.
  bool try_delete_all_files();

  // Unless a file is ready to be recycled, extends a file of zeros towards `target_bytes` in the background. With
  // `file_size_bytes`, that file is recycled like any other. A failure only delays this.
  void extend_zero_file(uint64_t target_bytes, uint64_t file_size_bytes);

  // Excludes the files that wait to be recycled.
  uint64_t get_size_bytes() const;

  using FileSizes = std::map<uint64_t, uint64_t>;  // WalFile::size_bytes by file number.
  FileSizes get_file_sizes() const;
  // Fails if one of these files is still in use, and is missing or shorter on the disk.
  void verify_file_sizes(const FileSizes& sizes, Callback<void> callback);

 private:
  struct SpareFile {
    std::shared_ptr<WalFile> file;
    MonotonicTime deletion_time;
  };

  std::shared_ptr<WalFile> allocate_file_name();
  void recycle_file(std::shared_ptr<WalFile> spare);
  void delete_file(std::shared_ptr<WalFile> spare);

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string directory_;
  uint64_t last_file_number_ = 0;
  std::vector<std::shared_ptr<WalFile>> files_;
  std::deque<SpareFile> spare_files_;
  std::shared_ptr<WalFile> recycled_file_;
  bool is_renaming_ = false;
  std::shared_ptr<WalFile> zero_file_;
  MonotonicTime next_extension_time_;  // The maximum while the worker extends `zero_file_`.
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog
