#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "simulator/scheduler.h"

namespace storylog {

// A file's content in the page cache and on the medium.
class SimulatedInode {
 public:
  explicit SimulatedInode(Timestamp birth_time) : birth_time_(birth_time) {}

  Timestamp get_birth_time() const { return birth_time_; }
  const std::string& get_content() const { return content_; }
  // Returns the offset of the last write that a sync made durable.
  uint64_t get_last_synced_offset() const { return last_synced_offset_; }
  void write(uint64_t offset, std::string bytes);
  void truncate();
  void sync();
  // As on Linux, the unsynced writes stay in the page cache, and no later sync stores them.
  void fail_sync();
  void evict_cached_pages();
  void flip_bit(uint64_t bit_index);
  // Durably removes the bytes from `offset` on, or overwrites them with zeros.
  void damage_end(uint64_t offset, bool keeps_size);
  // Keeps none, all or random fragments of the unsynced changes.
  void lose_power(SeededRandom& random);

 private:
  struct Change {
    uint64_t offset = 0;
    std::optional<std::string> bytes;  // Absent for a truncation.
  };

  Timestamp birth_time_;
  std::string content_;
  std::string durable_content_;
  std::vector<Change> unsynced_changes_;
  uint64_t last_synced_offset_ = 0;
};

struct DiskImage {
  std::map<std::string, std::string> files;  // Content by path.
  std::set<std::string> directories;
  // By path. With them, the image is one of a block device; without them, it is a copy of the files.
  std::map<std::string, Timestamp> birth_times;
};

struct DiskFaults {
  DurationRange job_latency = {100us, 1ms};   // Of every WorkerPool job on the machine.
  bool is_hung = false;                       // No WorkerPool job on the machine makes progress.
  std::optional<std::string> hung_pool_name;  // Likewise for the pools with this name.
  double error_probability = 0;               // Of each file operation.
  uint64_t capacity_bytes = 1024 * kGiB;
  double sync_error_probability = 0;          // In addition, of each sync of a file.
  uint64_t max_available_bytes = UINT64_MAX;  // Other programs use the remainder of the capacity.
  bool lacks_birth_times = false;
};

// One machine's storage. Paths are absolute and normalized; "/" always exists.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(SeededRandom& random) : random_(random) {}

  DiskFaults& get_faults() { return faults_; }
  uint64_t get_used_bytes() const;
  DiskSpace get_space() const;
  // Returns the size to which `file` can grow.
  uint64_t get_max_size_bytes(const SimulatedInode& file) const;

  // Includes unsynced data.
  DiskImage take_snapshot() const;
  // Replaces everything with `image`, durably. No process may be running on the machine.
  void restore_snapshot(const DiskImage& image);
  void wipe() { restore_snapshot({}); }
  // Inverts one bit of a non-empty file whose path starts with `path_prefix`. Returns false if there is none.
  // In a file whose path starts with `log_prefix`, the bit precedes the last synced write.
  bool flip_random_bit(std::string_view path_prefix = "/", std::optional<std::string_view> log_prefix = std::nullopt);
  // Keeps a random subset of the unsynced bytes and directory entries. Tests call SimulatedMachine::cut_power.
  void lose_power();

  // Returns an empty inode without a path. Its birth time is unique on this disk.
  std::shared_ptr<SimulatedInode> create_inode() { return std::make_shared<SimulatedInode>(last_birth_time_ += 1ns); }
  // Returns null if there is no such file.
  std::shared_ptr<SimulatedInode> find_file(const std::string& path) const;
  // Atomically unlinks `old_path` and links `inode` at `new_path`. Either path may be empty.
  void relink_file(const std::string& old_path, const std::string& new_path, std::shared_ptr<SimulatedInode> inode);
  bool has_directory(const std::string& path) const { return path == "/" || directories_.contains(path); }
  bool has_parent_directory(const std::string& path) const;
  void create_directories(const std::string& path);
  std::vector<std::string> list_directory(const std::string& path) const;
  void sync_directory(const std::string& path);

 private:
  using FileTable = std::map<std::string, std::shared_ptr<SimulatedInode>>;

  struct LinkChange {
    std::string old_path;
    std::string new_path;
    std::shared_ptr<SimulatedInode> inode;

    void apply_to(FileTable& files) const;
  };

  SeededRandom& random_;
  DiskFaults faults_;
  Timestamp last_birth_time_;
  std::set<std::string> directories_;
  FileTable files_;
  FileTable durable_files_;
  std::vector<LinkChange> unsynced_changes_;
};

}  // namespace storylog
