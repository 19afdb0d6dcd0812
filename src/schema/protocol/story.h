// Stories and their shards.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "core/operation_id.h"
#include "schema/protocol/nodes.h"

namespace storylog {

constexpr Duration kMinRetention = std::chrono::seconds(1);
// Of a supplied timestamp over the keeper's clock, whatever the acceptance window is. A recovery waits this long, so
// that its unknown range also covers the events of the stories that it does not know.
constexpr Duration kMaxTimestampLead = std::chrono::seconds(10);
// A lost range that extends further into the future stays open, and takes new events.
constexpr Duration kMaxClosedLossLead = std::chrono::seconds(1);

// The times in [start, end).
struct TimeRange {
  Timestamp start;
  Timestamp end;

  bool contains(Timestamp timestamp) const { return start <= timestamp && timestamp < end; }

  STORYLOG_FIELDS((1, start), (2, end))
};

// Returns the error of a read that reaches a lost range.
inline Error make_lost_range_error(const TimeRange& range, const std::string& story_path = {}) {
  Error error = make_error(ErrorCode::kDataLoss,
                           "events in [{}, {}) may have been lost; read before or after that range, or use skip_lost",
                           range.start, range.end);
  error.lost_ranges.push_back({story_path, range.start, range.end});
  return error;
}

// The properties of a story. All are fixed at creation, except that `is_window_narrow` can become false.
struct StoryDescriptor {
  StoryId id;
  std::string path;  // "CHRONICLE/STORY", or "CHRONICLE/" for the chronicle's internal registry story.
  Duration acceptance_window{};
  Timestamp created_at;            // The floor of the first shards: no event is earlier.
  bool may_repeat_claims = false;  // A story that a recovery has lost may have had this path.
  // No event has had a supplied timestamp, so the window does not extend into the past, and an entry closes its own
  // events.
  bool is_window_narrow = false;

  // Returns how long a time stays open after the partition clock has passed it.
  Duration get_open_duration() const { return is_window_narrow ? Duration() : acceptance_window; }

  STORYLOG_FIELDS((1, id), (2, path), (3, acceptance_window), (4, created_at), (5, is_window_narrow),
                  (20, may_repeat_claims))
};

struct ShardReference {
  ShardId id;
  PartitionId partition;

  auto operator<=>(const ShardReference&) const = default;

  STORYLOG_FIELDS((1, id), (2, partition))
};

// One hash range of one story, stored in one partition. Immutable.
struct ShardDescriptor {
  ShardId id;
  PartitionId partition;
  HashRange hash_range;
  // An event with a caller-chosen id belongs to the shard that contains the hash of its writer id. Otherwise the
  // routing hash of the operation id decides, as it always does for a generated id. A story's open shards agree on it.
  bool routes_by_writer = false;

  ShardReference get_reference() const { return {id, partition}; }
  bool operator==(const ShardDescriptor&) const = default;

  STORYLOG_FIELDS((1, id), (2, partition), (3, hash_range), (4, routes_by_writer))
};

// An ended shard from which a shard took over some of its hash range.
struct ShardPredecessor {
  ShardDescriptor shard;
  Timestamp highest_timestamp;  // No event of that shard or of its ancestors is later.

  STORYLOG_FIELDS((1, shard), (2, highest_timestamp))
};

// The end of a shard. It accepts no more events, though some that it holds may lie above `handoff_time`.
struct ShardEnd {
  Timestamp handoff_time;                   // No event of a successor is earlier, even if it is not open yet.
  std::vector<ShardDescriptor> successors;  // They cover the shard's hash range. Empty if the story was deleted.

  STORYLOG_FIELDS((1, handoff_time), (2, successors))
};

// What a client needs to use a story. It may be stale: a listed shard may have ended, and then names its successors.
struct StoryLayout {
  StoryDescriptor story;
  std::vector<ShardDescriptor> shards;  // They cover the hash space.
  std::vector<PartitionRoute> routes;   // Of the shards' partitions.
  // Reads that start below it are kExpired, through retention or because an earlier story had this path.
  Timestamp expired_through;
  std::vector<NodeEndpoint> mergers;      // Entry points to the lower tiers, in order of preference.
  std::vector<TimeRange> unknown_ranges;  // See list_unknown_ranges.
  std::vector<TimeRange> cluster_unknown_ranges;
  std::optional<Duration> retention;  // Absent if events never expire.
  uint64_t change_count = 0;          // Of the StoryRecord.
  Timestamp running_time_end;         // Of the RunningTime from which `expired_through` was computed.

  STORYLOG_FIELDS((1, story), (2, shards), (3, routes), (4, expired_through), (5, mergers), (20, unknown_ranges),
                  (21, cluster_unknown_ranges), (30, retention), (31, change_count), (225, running_time_end))
};

// A story passes through these states in order.
enum class StoryState : uint8_t {
  kCreating = 1,  // `created_at` is unknown, and the first shards may not be open.
  kActive = 2,
  kDeleting = 3,  // Some shards may still accept events.
  kDeleted = 4,   // Every shard has ended, and the registry has the tombstone.
};

// The intent to replace shards by others that cover the same hash range: a split or a move, which has one source, or a
// join of adjacent shards of one partition into one successor there. It is never cancelled.
struct HandoffIntent {
  std::vector<ShardDescriptor> sources;
  std::vector<ShardDescriptor> successors;

  bool operator==(const HandoffIntent&) const = default;

  STORYLOG_FIELDS((1, sources), (2, successors))
};

// No retired story that may have been created below `created_before` was deleted after `deleted_through`.
struct RetirementBound {
  Timestamp created_before;
  Timestamp deleted_through;

  bool operator==(const RetirementBound&) const = default;

  STORYLOG_FIELDS((1, created_before), (2, deleted_through))
};

// The stored state of the newest story with one path. Only coordinators change it, by compare-and-swap.
struct StoryRecord {
  static constexpr uint8_t kFormatVersion = 1;

  StoryDescriptor story;
  StoryState state = StoryState::kCreating;
  std::vector<ShardDescriptor> shards;  // They cover the hash space, in order.
  std::optional<Duration> retention;    // Absent if events never expire.
  Timestamp expired_through;  // Never decreases. Through retention, or the deletion of a story with this path.
  Timestamp deleted_at;       // With kDeleted, the timestamp of the tombstone.
  std::vector<HandoffIntent> handoffs;    // Their sources are distinct elements of `shards`.
  uint32_t target_shard_count = 1;        // Handoffs are planned until `shards` has this size.
  uint32_t min_shard_count = 1;           // The balancer sets no lower target.
  bool is_shard_count_pinned = false;     // The balancer does not change the target.
  std::vector<TimeRange> unknown_ranges;  // Those of the UnknownTimeRecord at the creation.
  uint64_t change_count = 0;              // See GetChangeCountRequest. The next story of the path inherits it.
  // Nothing more expires, because a recovery may have restored an outdated retention.
  bool is_retention_suspended = false;
  // An unfinished extension by a release up to 0.4.0, or Duration::max() for a removal. StoryDriver applies it.
  std::optional<Duration> pending_retention;
  // How many `unknown_ranges` directly before the last one had an unaccepted loss at the creation.
  uint64_t earlier_unaccepted_range_count = 0;
  // RunningTime::end and `expired_through` at the last change of `retention`. The epoch if none is recorded.
  Timestamp retention_changed_at;
  Timestamp cutoff_at_retention_change;
  // With kCreating and kDeleting, the time in the generated id of the registry entry. Zero if a release up to 0.4.0
  // may append that entry, which then has a caller-chosen id.
  Timestamp registry_id_time;
  std::vector<RetirementBound> retirement_bounds;  // Of a registry: one for each end of a lost range, ascending.

  STORYLOG_FIELDS((1, story), (2, state), (3, shards), (4, retention), (5, expired_through), (6, deleted_at),
                  (7, handoffs), (8, target_shard_count), (9, min_shard_count), (10, is_shard_count_pinned),
                  (15, change_count), (20, unknown_ranges), (21, is_retention_suspended), (30, pending_retention),
                  (45, earlier_unaccepted_range_count), (225, retention_changed_at), (226, cutoff_at_retention_change),
                  (230, registry_id_time), (231, retirement_bounds))
};

// Returns whether the story was created before the loss in `record.unknown_ranges[range_index]` was accepted.
inline bool is_created_before_acceptance(const StoryRecord& record, size_t range_index) {
  return record.story.may_repeat_claims &&
         record.unknown_ranges.size() - 1 - range_index <= record.earlier_unaccepted_range_count;
}

// Returns the ranges in which a lost story with the path of `record` may have had events. If `record` was created
// before the loss was accepted, the lost story is taken to have had the same acceptance window, so with a long one, its
// supplied timestamps may follow the recovery and this story's creation.
inline std::vector<TimeRange> list_unknown_ranges(const StoryRecord& record) {
  std::vector<TimeRange> ranges = record.unknown_ranges;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Duration window = is_created_before_acceptance(record, index) ? record.story.acceptance_window : Duration();
    TimeRange& range = ranges[index];
    range = {std::max(range.start, record.expired_through),
             window > kMaxClosedLossLead ? range.end + window : std::min(range.end, record.story.created_at)};
  }
  return ranges;
}

// Returns the parts of list_unknown_ranges between a recovery and the story's creation. A chronicle's registry reports
// them, because a read that ends before the creation does not open the story.
inline std::vector<TimeRange> list_unknown_ranges_before_creation(const StoryRecord& record) {
  if (record.state != StoryState::kActive || !record.story.may_repeat_claims) return {};
  std::vector<TimeRange> ranges = list_unknown_ranges(record);
  for (size_t index = 0; index < ranges.size(); ++index) {
    ranges[index] = {std::max(ranges[index].start, record.unknown_ranges[index].end),
                     std::min(ranges[index].end, record.story.created_at)};
  }
  std::erase_if(ranges, [](const TimeRange& range) { return range.start >= range.end; });
  return ranges;
}

// Returns where a read without a start begins. One that ends before the story's creation, and no later than an unknown
// range, is about the story's lost predecessor.
inline Timestamp get_default_start(const StoryDescriptor& story, Timestamp expired_through,
                                   const std::vector<TimeRange>& unknown_ranges, Timestamp end) {
  Timestamp start = story.created_at;
  for (const TimeRange& range : unknown_ranges) {
    if (end <= std::min(story.created_at, range.end) && range.start < range.end) start = std::min(start, range.start);
  }
  return std::max(start, expired_through);
}

// The payload of an event in a chronicle's registry story, encoded with serialize_versioned. The timestamp of a
// creation is the story's `created_at`; no read returns an event at or above that of a deletion as final.
struct RegistryEntry {
  static constexpr uint8_t kFormatVersion = 1;

  StoryId story;
  std::string path;
  Duration acceptance_window{};
  bool is_deletion = false;

  STORYLOG_FIELDS((1, story), (2, path), (3, acceptance_window), (4, is_deletion))
};

}  // namespace storylog
