// The evidence of how far each log in a WAL was durable. docs/internals/formats/wal.md specifies its file.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "storage/wal/wal_format.h"

namespace storylog {

// A WAL file that was truncated, zeroed at its end or deleted looks like one whose last writes never happened. This
// class keeps the end of each epoch's log in a separate file, so that recovery can tell the two apart.
//
// Invariants:
// - The file never names an entry that was not durable, so a torn write is never reported as damage.
// - The file durably names an entry before the entry is acknowledged, in two slots. That takes a second fsync, because
//   evidence that may precede its entry could not tell damage from a torn write.
// - One of the two alternating slots is intact after any power loss, so a file without an intact slot has been damaged.
//   The earlier incarnations are then unknown, and none of their logs counts as whole.
// - The same holds for a copy of the file, which has another birth time, unless the keeper had stopped: the original
// may
//   have acknowledged more entries after the copy was taken.
class WalProgress {
 public:
  WalProgress(Runtime& runtime, std::string path, ClusterId cluster);

  // Reads the file, and calls `on_loaded`. No other method may be called before that.
  void load_file(Task on_loaded);
  // Durably adds `incarnation` and the records added so far, which must be durable. Waits for space on a full disk.
  void start_incarnation(IncarnationId incarnation, Task on_started);

  void add_record(const WalRecord& record);
  // Ignores a record that `follows_torn_write`, unless that write cannot have been an earlier entry of its log.
  void add_recovered_record(const WalRecord& record, bool follows_torn_write);
  // Returns a slot's content. It may be stored once all records added so far are durable.
  std::string encode_slot();
  // Makes `slot` durable. Blocks; calls must not overlap.
  Result<void> store_next_slot(std::string_view slot);
  // Stores the last slot again, marked as the final one of this incarnation. Blocks, and counts as a store_next_slot.
  Result<void> store_stop_mark();

  // Returns whether the file has covered all writes of `incarnation`.
  bool covers_incarnation(IncarnationId incarnation) const;
  // Returns the highest index of the epoch's entries that this keeper has added, or 0.
  LogIndex get_log_end(PartitionId partition, Epoch epoch) const;

 private:
  struct LoadedSlot {
    size_t index = 0;
    uint64_t sequence_number = 0;
    std::vector<IncarnationId> incarnations;
    std::map<std::pair<PartitionId, Epoch>, LogIndex> log_ends;
    std::vector<IncarnationId> history;  // What follows the slots. An epoch may outlast any number of restarts.
    Timestamp birth_time;                // Of the file that the slot was written to, or the epoch.
    bool has_stop_mark = false;

    bool is_copy_of_running_log(Timestamp file_birth_time) const {
      return !has_stop_mark && birth_time != Timestamp() && file_birth_time != Timestamp() &&
             birth_time != file_birth_time;
    }
  };

  struct IndexRange {
    LogIndex first = 0;
    LogIndex last = 0;
  };

  Result<LoadedSlot> read_newest_slot() const;
  // These block. The first creates the file if `is_new_file`.
  Result<void> open_file(bool is_new_file);
  Result<void> store_slot(std::initializer_list<size_t> slot_indexes, std::string slot);
  // Adds the birth time and the checksum.
  void seal_slot(std::string& slot) const;

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string path_;
  const ClusterId cluster_;
  std::shared_ptr<File> file_;
  Timestamp birth_time_;     // Of `file_`.
  std::string stored_slot_;  // The last one. Only the blocking methods use it.
  LoadedSlot
      state_;  // Its index is that of the slot that was synced last; only store_next_slot uses it after the start.
  // The last consecutive indexes that were recovered of each log.
  std::map<std::pair<PartitionId, Epoch>, IndexRange> recovered_ranges_;
  bool is_disk_full_ = false;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog
