#pragma once

#include <array>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <vector>

#include "replication/log/entry_cache.h"

namespace storylog {

constexpr LogIndex kMaxLogIndex = std::numeric_limits<LogIndex>::max();

// One replica's committed entries, by index. There may be gaps.
//
// A log that cannot be trimmed gains millions of entries an hour. An uncompressed entry that has left the cache is
// therefore packed into 24 bytes, which count towards the capacity of the cache.
class CommittedEntries {
 public:
  using EntryPointer = std::shared_ptr<StoredEntry>;
  using Files = std::vector<std::shared_ptr<WalFile>>;

  // `cache` must outlive this object.
  CommittedEntries(PartitionId partition, EntryCache& cache) : partition_(partition), cache_(cache) {}
  CommittedEntries(const CommittedEntries&) = delete;
  CommittedEntries& operator=(const CommittedEntries&) = delete;
  ~CommittedEntries() { cache_.remove_metadata_bytes(pages_.size() * sizeof(Page)); }

  // Replaces any entry with the same index, and then sets entry->is_replacement.
  void insert_entry(const EntryPointer& entry);
  // Erases the entries in [first_index, end_index). Returns the references that kept their files from being deleted.
  Files erase_entries(LogIndex first_index, LogIndex end_index);

  bool has_entry(LogIndex index) const { return unpacked_.contains(index) || find_page(index) != nullptr; }
  // Returns null if it is absent. For a packed entry, the result is a copy with the low 32 bits of `payload_checksum`.
  EntryPointer find_entry(LogIndex index) const;
  // Requires has_entry(index).
  EntryPointer get_entry(LogIndex index) const;
  // Returns the lowest index of an entry from `index` on, or kMaxLogIndex.
  LogIndex find_next_index(LogIndex index) const;
  // Returns the size of the entries' WAL records.
  uint64_t get_record_bytes() const { return record_bytes_; }

 private:
  static constexpr size_t kPageEntryCount = 128;

  struct PackedEntry {
    Timestamp clock;
    uint32_t payload_checksum = 0;
    uint32_t payload_offset = 0;
    uint32_t payload_size : 25 = 0;
    uint32_t source_index : 7 = 0;
    int32_t commit_distance : 28 = 0;  // WalRecord::index minus its `commit_index`.
    bool has_commit_index : 1 = false;
    bool is_present : 1 = false;
    bool is_snapshot : 1 = false;
    bool is_replacement : 1 = false;
  };
  static_assert(sizeof(PackedEntry) == 24);

  // What consecutive entries usually have in common. An unused one has no file.
  struct Source {
    std::shared_ptr<WalFile> file;
    Epoch epoch;
    size_t entry_count = 0;
  };

  struct Page {
    std::array<PackedEntry, kPageEntryCount> entries;
    std::vector<Source> sources;
    size_t entry_count = 0;
  };

  // Returns null unless the entry is packed.
  const Page* find_page(LogIndex index) const;
  // Requires that no entry is packed at its index. Returns false if it must stay unpacked.
  bool try_pack_entry(const StoredEntry& entry);
  void pack_evicted_entries();

  const PartitionId partition_;
  EntryCache& cache_;
  std::map<LogIndex, EntryPointer> unpacked_;
  std::deque<LogIndex> cached_indexes_;  // In the order of their insertion, which is about that of their eviction.
  std::map<LogIndex, Page> pages_;       // By index / kPageEntryCount. None is empty.
  uint64_t record_bytes_ = 0;
};

}  // namespace storylog
