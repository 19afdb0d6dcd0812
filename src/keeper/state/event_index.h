#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/story_position.h"
#include "core/time_set.h"
#include "keeper/state/block_deque.h"
#include "replication/replicated_log.h"
#include "schema/protocol/event_totals.h"
#include "schema/protocol/read_messages.h"

namespace storylog::keeper {

// Locates one event record in the log.
struct IndexEntry {
  Timestamp timestamp;
  // These four are the PayloadRange of the record, or of the zstd frame that contains it.
  LogIndex log_index = 0;
  uint32_t offset = 0;
  uint32_t stored_size = 0;
  uint32_t checksum = 0;
  uint32_t content_offset = RecordLocation::kUncompressed;
  uint32_t size = 0;
  uint16_t kind_hash = 0;
  uint16_t run_id_hash = 0;
  uint64_t run_kind_hash = 0;  // 0 if the log does not have it.
};
static_assert(sizeof(IndexEntry) == 48);

// Hashes a kind or run id. Stored on disk.
uint16_t compute_field_hash(std::string_view value);
// Identifies the pair of a run id and a kind. Stored on disk.
uint64_t compute_run_kind_hash(const EventView& event);
// Returns an entry that has only the PayloadRange of `stored_bytes`, which are part of `entry`'s payload.
IndexEntry locate_stored_bytes(const LogEntry& entry, std::string_view stored_bytes);
// `event` must be decoded from `entry`'s payload.
IndexEntry make_index_entry(const LogEntry& entry, const EventView& event);

// Tests index entries against an EventFilter. It has false positives, and no false negatives.
class HashedFilter {
 public:
  explicit HashedFilter(const EventFilter& filter);

  bool may_match(const IndexEntry& entry) const {
    return matches_hash(kind_hashes_, entry.kind_hash) && matches_hash(run_id_hashes_, entry.run_id_hash);
  }

 private:
  static bool matches_hash(const std::vector<uint16_t>& hashes, uint16_t hash) {
    return hashes.empty() || (hashes.size() == 1 ? hashes.front() == hash : std::ranges::binary_search(hashes, hash));
  }

  std::vector<uint16_t> kind_hashes_;
  std::vector<uint16_t> run_id_hashes_;
};

struct PageQuery {
  const StoryPosition& position;
  Timestamp end;
  const HashedFilter& filter;
  size_t max_bytes = 0;
  std::optional<TimeSet> times;  // If present, select_page skips the events at other times.
  // If present, select_page may skip an event whose run id and kind recur in a later one below this time and `end`.
  std::optional<Timestamp> superseding_end;
};

// A superset of the matching events in [query position, next_position), in timestamp order. Once the records are
// read, refine_page makes it exact.
struct PageSelection {
  std::vector<PayloadRange> payload_ranges;
  std::vector<RecordLocation> locations;  // In the concatenation of the payload ranges.
  StoryPosition next_position;
  size_t size_bytes = 0;  // Of the payload ranges.
  size_t scanned_count = 0;
  bool has_frame = false;
};

// The untrimmed events of one shard, in story order. Holds no payloads.
class EventIndex {
 public:
  // Returns whether insert_event needs no operation id. `partition_clock` is that of the event's log entry.
  bool is_ascending(Timestamp timestamp, Timestamp partition_clock) const;
  void insert_event(const IndexEntry& entry, std::string_view operation_id, Timestamp partition_clock);
  // Removes up to `max_count` events below `trimmed_through`, and returns their number.
  size_t release_trimmed_events(Timestamp trimmed_through, size_t max_count);

  // Scans a bounded number of entries. Makes progress if the query's position is below its end.
  PageSelection select_page(const PageQuery& query) const;
  // Returns a lower bound on the timestamp of the first match, or nullopt if nothing matches.
  std::optional<Timestamp> find_first_match(const PageQuery& query) const;
  // Returns a lower bound on the timestamps of the last `count` events below `end`. Requires count > 0.
  Timestamp find_start_of_last_events(Timestamp end, size_t count) const;

  // Takes time in proportion to the events below `start`.
  EventTotals count_events_from(Timestamp start) const;
  size_t get_event_count() const { return ascending_events_.size() + reordered_events_.size(); }
  uint64_t get_record_bytes() const { return record_bytes_; }
  size_t get_memory_bytes() const { return ascending_events_.size() * sizeof(IndexEntry) + reordered_memory_bytes_; }

 private:
  // Calls `visit(entry, operation_id)` in order while it returns true. The id is empty for an ascending event.
  template <typename Visitor>
  void scan_events(const PageQuery& query, Visitor visit) const;

  // Returns the last timestamp for each run_kind_hash in a bounded prefix of the range up to `query.superseding_end`.
  boost::unordered_flat_map<uint64_t, Timestamp> find_latest_timestamps(const PageQuery& query) const;

  // Nearly all events arrive with strictly ascending timestamps and need no operation id. The others keep theirs,
  // so of any events with equal timestamps, all but one have a known order.
  BlockDeque<IndexEntry> ascending_events_;
  std::map<StoryPosition, IndexEntry> reordered_events_;
  uint64_t record_bytes_ = 0;
  size_t reordered_memory_bytes_ = 0;
};

}  // namespace storylog::keeper
