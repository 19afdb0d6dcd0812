// The boundary between replication and the state machine of one partition on one keeper.
//
// Invariants of the log. Reconfiguration states how a change of leader preserves them.
// - An entry commits once two members of the active epoch have synced it. Members are on different machines, so an
//   acknowledged event survives the loss of any one.
// - A committed entry never changes, except by a compaction, and its index is never reused. Any replica may therefore
//   serve it, or copy it from any other, without asking the leader.
// - Every replica applies the same entries in index order, and their clocks never decrease. The state machine derives
//   its closed times from the applied clock alone, so a replica that lags is late but never wrong.
// - No follower accepts a clock more than the maximum offset ahead of its own, so one wrong clock cannot close the
// future. The only exception is a loss that an operator has accepted: see LogSalvage and make_loss_content.
#pragma once

#include <cstdint>
#include <vector>

#include "core/bytes.h"
#include "core/identifiers.h"
#include "runtime/runtime.h"
#include "schema/topology.h"

namespace storylog {

struct RetainedEvents;

constexpr size_t kMaxEntryBytes = 16 * kMiB;

struct EntryContent {
  SharedBytes payload;  // Opaque to replication. May be empty.
  // The payload holds the whole state after all earlier entries, so a replica can start from this entry.
  bool is_snapshot = false;
  // Only in compacted entries and those of releases before 0.3.0: the payload as compressed blocks, which are stored
  // and sent instead.
  SharedBytes compressed_payload;

  bool is_compressed() const { return !compressed_payload.empty(); }
  const SharedBytes& get_stored_bytes() const { return is_compressed() ? compressed_payload : payload; }
};

struct LogEntry {
  LogIndex index = 0;
  Timestamp clock;  // The partition clock: at least that of every earlier entry and every timestamp allocated so far.
  EntryContent content;
};

// A part of an applied entry's payload.
struct PayloadRange {
  LogIndex index = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;  // compute_hash32 of the bytes.
};

// When the entry that a request needs is created.
enum class EntryTiming {
  kImmediate,   // At the end of this loop iteration, or within 2 ms if such requests arrive concurrently.
  kTick,        // At the next slot of the tick, at most half a tick away. Without a tick, as kImmediate.
  kSharedTick,  // As kTick, for events that become final together with those of other partitions.
};

// Implemented by the keeper. No method is called from inside a call to the log, except as noted at flush_entry.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies committed entries in order, on every replica, and again after a restart. The index is the previous
  // one plus 1, except that the log may skip forward to a snapshot entry that some replica passed to trim_prefix;
  // the entries before that snapshot are then unreadable, and its state replaces the current one.
  virtual void apply_entry(const LogEntry& entry) = 0;

  // This keeper now leads, and has applied every entry in the log.
  virtual void start_leading() = 0;
  // This keeper no longer leads. Its entries that are not applied yet may still commit, or be replaced.
  virtual void stop_leading() = 0;

  // Returns the content of the leader's next entry. It must include every event that was stamped or accepted since
  // the previous call, because the entry's clock closes time ranges.
  virtual EntryContent take_entry_content() = 0;

  // Returns the content of the entry that follows the surviving ones after committed entries were lost. It has the
  // clock of the last survivor. The log first skips to a copy of the survivors, so the applied clock may fall.
  virtual EntryContent make_loss_content() const = 0;

  virtual void handle_route_change() = 0;

  // Returns the content of an applied entry without its published events, and adds the others to `retained`. Their
  // PayloadRanges stay valid. A replica may apply any mix of original and compacted entries, and then only learns
  // earlier that those events are published.
  virtual EntryContent compact_entry(const LogEntry& entry, RetainedEvents& /*retained*/) const {
    return entry.content;
  }
  // Returns whether the entries that have `retained` should be compacted again.
  virtual bool needs_compaction(const RetainedEvents& /*retained*/) const { return false; }
};

// One keeper's replica of a partition's log. The leader adds an entry at least every few tens of milliseconds.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  virtual PartitionRoute get_route() const = 0;

  // Succeeds if the replica may answer reads. Returns kUnavailable while it catches up, and kDataLoss if entries
  // that it needs are lost on every keeper.
  virtual Result<void> check_readable() const = 0;
  // Returns kDataLoss if committed entries are lost on every keeper, even if the replica is readable.
  virtual Result<void> check_intact() const = 0;
  // Returns PartitionRecord::unrepaired_epoch. A leader never sees zero too early.
  virtual Epoch get_unrepaired_epoch() const = 0;

  // Returns false if this keeper is an assignee and no other can replace it, or if it is a member and another one was
  // last known to be above ResourceLevel::kNormal.
  virtual bool is_replaceable() const = 0;
  // If this keeper leads and can commit without the exhausted follower, sends it no entries for a short time and
  // returns true. Unlike a change of members, that needs no metadata store.
  virtual bool try_suspend_follower(std::string_view node_name) = 0;

  // Makes the leader add an entry at least once per tick for the next 200 ms or more. Cheap; any replica may call it.
  virtual void request_frequent_closes() = 0;

  // Returns the concatenation of `payload_ranges`, which must not be trimmed, or nullopt unless all are in memory.
  virtual std::optional<std::string> find_cached_payload_ranges(
      const std::vector<PayloadRange>& payload_ranges) const = 0;
  // Yields it from memory and disk. If a payload range fails its checksum, the result is kUnavailable while the entry
  // is copied from a peer, and kDataLoss once no peer turns out to have it intact.
  virtual void read_payload_ranges(const std::vector<PayloadRange>& payload_ranges, Callback<std::string> callback) = 0;

  // Deletes this replica's entries below the applied snapshot entry `snapshot_index`. Peers that still lack them
  // skip to that snapshot, so every event in them must be published in a lower tier.
  virtual void trim_prefix(LogIndex snapshot_index) = 0;

  // The remaining methods are valid between start_leading and stop_leading only.

  // Raises the partition clock to the cluster clock and returns it. The next entry's clock is at least this value.
  virtual Timestamp advance_clock() = 0;
  // Raises the partition clock by one nanosecond and returns it.
  virtual Timestamp allocate_timestamp() = 0;

  // Returns the index of the entry that the next take_entry_content call fills.
  virtual LogIndex get_next_index() const = 0;
  // Adds that entry as `timing` specifies, or later if the replication pipeline is full.
  virtual void request_entry(EntryTiming timing) = 0;
  // Adds that entry now, calling take_entry_content before it returns.
  virtual void flush_entry() = 0;

  // `tick` is zero or a constant of schema/protocol/tick.h. A new leader has none.
  virtual void set_tick(Duration tick) = 0;

  // Returns the payload bytes that are not committed yet or still wait for this keeper's disk, for back-pressure.
  virtual size_t get_backlog_bytes() const = 0;
};

}  // namespace storylog
