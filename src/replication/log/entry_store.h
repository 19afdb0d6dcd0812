#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "replication/log/committed_entries.h"
#include "replication/replicated_log.h"

namespace storylog {

// A copy that LogSalvage makes starts at PartitionRecord::salvage_number shifted by this many bits. No log grows from
// one such index to the next.
constexpr int kSalvageIndexShift = 40;

// One replica's log entries, in the WAL and in the cache.
//
// A committed entry is identified by its index alone. An uncommitted entry belongs to an epoch, and counts only in
// that epoch. Either set may have gaps, after disk damage or while the replica catches up.
//
// An I/O error makes an entry unreadable, not absent: its bytes may be intact, so it never counts as lost.
// The uncommitted entries of the active epoch are in memory, also after a restart, so a carry-over reads no disk.
class EntryStore {
 public:
  EntryStore(PartitionId partition, Wal& wal, EntryCache& cache, WorkerPool& readers);

  void recover_record(const WalRecord& record, WalLocation location, std::string_view payload);

  // Appends `entry` to the WAL. An `epoch` of zero means that the entry is known to be committed.
  void add_entry(Epoch epoch, const LogEntry& entry);
  // Requires that `epoch` was activated and has committed its log through `commit_index`.
  void commit_entries(Epoch epoch, LogIndex commit_index);
  // Commits the sealed part of every earlier epoch, and discards their other uncommitted entries.
  void apply_epoch_chain(const std::vector<EpochRecord>& epochs);
  // Deletes the salvaged copies with numbers up to `last_number`, except the one that `active_epoch` continues.
  void discard_abandoned_salvages(const EpochRecord& active_epoch, uint64_t last_number);
  // Deletes the entries below the snapshot entry `snapshot_index`, whether or not the store has that entry.
  void trim_entries(LogIndex snapshot_index);
  LogIndex get_trim_index() const { return trim_index_; }
  // Writes other forms of consecutive committed entries into a file of their own, and then replaces the stored ones.
  // If the trim index is among them, the file also gets the trim record.
  void replace_entries(std::vector<LogEntry> entries, Callback<void> callback);
  bool has_trim_record_in_shared_file() const { return trim_record_.file && !trim_record_.file->is_compacted; }
  // Returns whether a compaction wrote the committed entry. Any copy that an earlier process wrote counts.
  bool is_compacted_copy(LogIndex index) const;
  // Returns the clock of the committed entry.
  std::optional<Timestamp> find_clock(LogIndex index) const;
  // Returns the commit index in the record of the committed entry, or 0 if it is absent or a copy.
  LogIndex get_recorded_commit_index(LogIndex index) const;
  // Stops counting entries below `snapshot_index` as missing, because a peer has trimmed them. Deletes nothing.
  void raise_first_needed_index(LogIndex snapshot_index);

  // Returns 1, or a snapshot entry below which this replica or a peer has trimmed the log.
  LogIndex get_first_needed_index() const { return first_needed_index_; }
  // Returns the highest index known to be committed in `epoch` itself, or 0.
  LogIndex get_commit_index(Epoch epoch) const;
  // Returns the last record of the gap-free uncommitted entries of `epoch` that follow `index`, or null.
  const WalRecord* find_last_uncommitted(Epoch epoch, LogIndex index) const;
  // Returns whether disk damage may have removed entries of `epoch` after `log_end` that incarnation `writer` had
  // synced.
  bool may_have_lost_entries(const EpochRecord& epoch, LogIndex log_end, IncarnationId writer) const;
  // Returns the lowest needed index whose committed entry is absent or must be copied again.
  LogIndex find_first_missing();
  // Returns whether the committed entry fails its checksum or is unreadable.
  bool needs_repair(LogIndex index) const { return damaged_indexes_.contains(index) || is_unreadable(index); }
  bool is_unreadable(LogIndex index) const { return unreadable_indexes_.contains(index); }
  // Returns the last I/O error while any entry is unreadable.
  Result<void> check_disk_reads() const;
  // Reads the unreadable entries again until one fails, and calls `on_read` for each of the others. Has no effect while
  // an earlier call is in progress.
  void retry_unreadable_entries(const Task& on_read);
  size_t get_backlog_bytes() const { return std::max(unsynced_bytes_, uncommitted_bytes_); }
  // Returns the size of the committed entries' WAL records.
  uint64_t get_committed_bytes() const { return committed_.get_record_bytes(); }

  // Returns a prefix of the range, of about 1 MiB at most: the committed entries, and the uncommitted ones of `epoch`.
  // The prefix is empty if the first entry is absent. Returns nullopt if the prefix needs a disk read.
  std::optional<std::vector<LogEntry>> find_cached_entries(Epoch epoch, LogIndex first_index,
                                                           LogIndex last_index) const;
  // Yields that prefix from memory and disk. A failure is kUnavailable, and marks the entry for repair. After a
  // checksum failure, it counts as absent.
  void read_entries(Epoch epoch, LogIndex first_index, LogIndex last_index, Callback<std::vector<LogEntry>> callback);
  // The same two for parts of committed entries. A range that a compaction has erased is kUnavailable.
  std::optional<std::string> find_cached_payload_ranges(const std::vector<PayloadRange>& payload_ranges) const;
  void read_payload_ranges(const std::vector<PayloadRange>& payload_ranges, Callback<std::string> callback);

 private:
  using EntryPointer = std::shared_ptr<StoredEntry>;
  using UncommittedEntries = std::map<std::pair<Epoch, LogIndex>, EntryPointer>;

  struct DiskRead;

  WalRecord make_entry_record(Epoch epoch, const LogEntry& entry) const;
  WalRecord make_trim_record(Epoch epoch, LogIndex snapshot_index) const;
  void release_recovered_contents(Epoch epoch, LogIndex commit_index);
  void insert_entry(const EntryPointer& entry);
  void insert_committed(const EntryPointer& entry);
  UncommittedEntries::iterator erase_uncommitted(UncommittedEntries::iterator iterator);
  CommittedEntries::Files extract_entries_below(LogIndex index);
  EntryPointer find_entry(Epoch epoch, LogIndex index) const;
  std::vector<EntryPointer> list_entries(Epoch epoch, LogIndex first_index, LogIndex last_index) const;
  void read_from_disk(DiskRead read, Callback<std::string> callback);
  void mark_for_repair(const StoredEntry& entry, const Error& error);

  const PartitionId partition_;
  Wal& wal_;
  EntryCache& cache_;
  WorkerPool& readers_;
  CommittedEntries committed_{partition_, cache_};
  UncommittedEntries uncommitted_;
  std::map<Epoch, LogIndex> commit_indexes_;
  std::set<LogIndex> damaged_indexes_;
  std::set<LogIndex> unreadable_indexes_;
  std::string last_read_error_;
  bool is_retrying_read_ = false;
  // Committed entries whose WAL record names an epoch that was sealed below them, so recovery might discard it.
  std::set<LogIndex> superseded_indexes_;
  LogIndex trim_index_ = 1;
  LogIndex first_needed_index_ = 1;
  LogIndex first_absent_index_ = 1;
  WalLocation trim_record_;  // Keeps the file with the newest durable trim record.
  size_t unsynced_bytes_ = 0;
  size_t uncommitted_bytes_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
