// An id file holds the sorted locations of one slice's events in one time range. It is a sequence of blocks, and a
// location lies in the home block of its key or in the next block that has room, so a search nearly always reads one.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "runtime/file_system.h"
#include "schema/id_messages.h"
#include "storage/id_file/id_location.h"

namespace storylog {

constexpr size_t kIdBlockBytes = 4096;

// Describes an id file. Its name holds the fields up to `block_count`.
struct IdFile {
  IdSlice slice;
  TimeRange range;
  uint64_t nonce = 0;  // Random. Makes the name unique, and seeds the checksums.
  uint64_t id_count = 0;
  uint64_t home_block_count = 0;
  uint64_t block_count = 0;
  mutable std::atomic<bool> is_damaged = false;  // Set by the reader that finds out.
  // If present, the file exists only here, and counts as one block.
  std::optional<std::vector<IdLocation>> buffered_locations;
  // Only the archive has its blocks, which may also have locations after `range`. An empty local file stands for it.
  bool is_evicted = false;

  bool needs_archive() const { return is_evicted && id_count > 0; }
  // A small file is not fsynced, and is written again with the next ids. Few segments suffice to rebuild it.
  bool is_small() const;
};

using IdFilePointer = std::shared_ptr<const IdFile>;

// Returns the part of a file's name or key that holds its fields.
std::string make_id_file_stem(const IdFile& id_file);
// Returns null unless make_id_file_stem produces `stem`.
std::shared_ptr<IdFile> parse_id_file_stem(std::string_view stem, bool is_evicted);

uint64_t get_home_block_index(const IdFile& id_file, IdKey key);
// Verifies the whole blocks in `bytes`, of which the first has `first_index`, and appends their locations. Returns
// whether the last one is full. A wrong checksum is kDataLoss.
Result<bool> decode_id_blocks(const IdFile& id_file, uint64_t first_index, std::string_view bytes,
                              std::vector<IdLocation>& locations);

// Returns the newest of the consecutive `id_files`, starting at the oldest one whose successors together have
// `growth_factor` times its ids, or none. Compacting them keeps O(log n) files for n ids.
std::span<const IdFilePointer> plan_id_file_compaction(std::span<const IdFilePointer> id_files, double growth_factor);

// Iterates over sorted locations. Blocking.
class IdFileCursor {
 public:
  // A failure to open or read `file` ends the iteration; see get_status.
  IdFileCursor(const IdFile& id_file, Result<std::shared_ptr<File>> file, size_t blocks_per_read);
  explicit IdFileCursor(std::vector<IdLocation> locations) : locations_(std::move(locations)) {}

  // Returns null at the end. The pointer is valid until the next call.
  const IdLocation* get_location() {
    return position_ < locations_.size() || read_blocks() ? &locations_[position_] : nullptr;
  }
  void advance_position() { ++position_; }
  // Skips the locations whose key is below `key`.
  void seek_key(IdKey key);
  // Returns the locations of at least one read from `block_index` on, and moves past them.
  std::span<const IdLocation> read_locations_at(uint64_t block_index);
  uint64_t get_next_block_index() const { return next_block_index_; }
  Result<void> get_status() const { return file_ ? Result<void>() : file_.error(); }

 private:
  // Returns whether it found further locations.
  bool read_blocks();

  const IdFile* id_file_ = nullptr;
  Result<std::shared_ptr<File>> file_ = std::shared_ptr<File>();
  uint64_t blocks_per_read_ = 0;
  uint64_t next_block_index_ = 0;
  std::string buffer_;
  std::vector<IdLocation> locations_;
  size_t position_ = 0;
};

// Writes the blocks of `id_file`, and sets its counts. Blocking.
class IdFileWriter {
 public:
  // `id_file.id_count` is an upper bound at first. Unless that makes the file small, it is fsynced.
  IdFileWriter(IdFile& id_file, File& file);

  // Requires ascending order.
  Result<void> add_location(const IdLocation& location);
  Result<void> finish_file();

 private:
  Result<void> finish_block();
  Result<void> write_buffer();

  IdFile& id_file_;
  File& file_;
  const bool is_synced_;
  std::vector<IdLocation> block_locations_;
  std::string buffer_;
};

}  // namespace storylog
