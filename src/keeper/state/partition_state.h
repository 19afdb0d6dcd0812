#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "keeper/ids/story_ids.h"
#include "keeper/state/entry_format.h"
#include "keeper/state/event_index.h"
#include "keeper/state/logged_dictionaries.h"
#include "keeper/state/open_event_totals.h"

namespace storylog::keeper {

struct StoredShard {
  ShardRecord record;
  EventIndex index;
  StoryIds* ids = nullptr;
  OpenEventTotals open_events;
  Timestamp published_through;  // According to the applied sections that a compaction has erased.
};

// Called while an entry is being applied, so it must not read the PartitionState or call the log.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  virtual void handle_new_events(ShardId shard, std::span<const IndexEntry> events) = 0;
  // The shard has ended or was suspended, its window was widened, or some of its new events were erased.
  virtual void handle_shard_change(ShardId shard) = 0;
};

// The committed state of one partition: a function of the applied entries, apart from the leader's id reservations.
// The cost of an entry does not depend on the number of shards. Pointers into it are valid until the next entry.
//
// Invariants of appending and closing, which make a complete range final:
// - An open shard is closed through ShardRecord::get_closed_through of the applied clock. That never decreases,
//   and only a committed entry raises it, so no failover can take a closed time back.
// - No entry has an event below the time that the previous entry closed. The leader accepts and stamps events by a
//   clock that is at least that entry's, and puts them all into the next one.
// - An operation id is stored once. The leader reserves it when it accepts the event, and replies to a duplicate only
//   after a later entry commits, so the original cannot be lost after that reply.
class PartitionState {
 public:
  explicit PartitionState(PublishedIdsFactory create_published_ids)
      : create_published_ids_(std::move(create_published_ids)) {}

  // After an error the state is unusable.
  Result<void> apply_entry(const LogEntry& entry, ShardObserver& observer);
  void drop_reservations();
  // Releases trimmed events and ids in one short step, so that a large trim does not stall the event loop.
  // `extra_count` enlarges the step. Returns whether another step may release more.
  bool release_trimmed_memory(size_t extra_count = 0);

  // Returns the newest snapshot entry before which all events are trimmed, unless an earlier call returned it.
  std::optional<LogIndex> take_trimmable_snapshot();
  bool has_untrimmed_snapshot() const { return !snapshots_.empty(); }
  // These refer to the last applied snapshot entry, or to the log's first entry if there is none.
  Timestamp get_snapshot_clock() const { return snapshot_clock_; }
  size_t get_bytes_since_snapshot() const { return bytes_since_snapshot_; }

  LogIndex get_applied_index() const { return applied_index_; }
  // Returns the partition clock of the last applied entry.
  Timestamp get_clock() const { return clock_; }
  // Returns the last logged value. See LeaseClock.
  Duration get_lease_clock() const { return lease_clock_; }
  // Returns whether ShardRecord::has_open_claims holds for any shard.
  bool has_open_claims() const { return open_claim_shard_count_ > 0; }
  // Returns the last logged cluster version. A change in how entries are applied depends on it, and not on the node's
  // version, so that all replicas make that change at the same index.
  ClusterVersion get_version() const { return version_; }
  // Returns whether the last applied entry ended an open shard.
  bool has_ended_shard() const { return has_ended_shard_; }
  const StoredShard* find_shard(ShardId shard) const;
  const StoredShard* find_open_shard(ShardId shard) const;
  const std::unordered_map<ShardId, StoredShard>& get_shards() const { return shards_; }
  // Returns null if the story has no shard here.
  const std::set<ShardId>* find_story_shards(StoryId story) const;
  const std::set<ShardId>& get_unpublished_shards() const { return unpublished_shards_; }
  DictionaryList list_dictionaries(ShardId shard) const { return dictionaries_.list_dictionaries(shard); }
  // Returns the memory of the event indexes, committed ids and dictionaries.
  size_t get_index_bytes() const { return index_bytes_ + dictionaries_.get_memory_bytes(); }

 private:
  struct StoredStory {
    StoryIds ids;
    std::set<ShardId> shards;
  };

  struct UntrimmedSnapshot {
    LogIndex index = 0;
    Timestamp clock;
    std::vector<std::pair<ShardId, Timestamp>> required_trim_points;
  };

  Result<void> restore_snapshot(const LogEntry& entry, ShardObserver& observer);
  void track_snapshot(const LogEntry& entry);
  Result<void> apply_sections(const LogEntry& entry, ShardObserver& observer);
  Result<void> apply_section(const LogEntry& entry, const EntrySection& section, ShardObserver& observer);
  void apply_shard_record(ShardRecord record, ShardObserver& observer);
  Result<void> apply_events(StoredShard& shard, const LogEntry& entry, const EntrySection& section,
                            ShardObserver& observer);
  void apply_erased_section(StoredShard& shard, const EntrySection& section, ShardObserver& observer);
  void skip_published_events(StoredShard& shard, ShardObserver& observer);
  Result<void> apply_imported_ids(StoredShard& shard, std::string_view ids);
  Result<void> apply_registration(StoredShard& shard, std::string_view body);
  void remove_shard(StoredShard& shard);
  size_t release_shard_memory(StoredShard& shard, size_t max_count);

  PublishedIdsFactory create_published_ids_;
  LogIndex applied_index_ = 0;
  Timestamp clock_;
  Duration lease_clock_{};
  size_t open_claim_shard_count_ = 0;
  ClusterVersion version_ = kFirstClusterVersion;
  std::unordered_map<StoryId, StoredStory> stories_;
  std::unordered_map<ShardId, StoredShard> shards_;
  std::set<ShardId> unpublished_shards_;
  std::set<ShardId> releasing_shards_;  // Those that may still hold trimmed events or ids in memory.
  std::deque<UntrimmedSnapshot> snapshots_;
  Timestamp snapshot_clock_;
  size_t bytes_since_snapshot_ = 0;
  LoggedDictionaries dictionaries_;
  std::vector<IndexEntry> new_events_;
  size_t new_id_count_ = 0;  // Of the last entry.
  bool has_ended_shard_ = false;
  size_t index_bytes_ = 0;
};

}  // namespace storylog::keeper
