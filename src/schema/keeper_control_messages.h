// Requests that coordinators and mergers send to keepers. All are idempotent. Those that name a partition go to its
// leader; another keeper rejects them with kWrongKeeper, and a leader that is deposed meanwhile sends kOutcomeUnknown.
//
// A partition removes an ended shard `tombstone_retention` after its events were published and its successors
// were opened. To describe an unknown shard is kShardNotOpen; to hand off, join or end it is the error kExpired.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/event_totals.h"
#include "schema/protocol/rejection.h"
#include "schema/protocol/shard_messages.h"

namespace storylog {

constexpr size_t kMaxHandoffShardCount = 256;  // Of the successors of a handoff, and of the sources of a join.
constexpr size_t kMaxListedShardCount = 2048;  // Of one listing page, and of the watermarks in one request.
constexpr Duration kShardOpenTimeout = 1min;

struct ControlReply {
  std::optional<Rejection> rejection;  // Absent once the requested change is committed.

  STORYLOG_FIELDS((1, rejection))
};

// Opens one of a story's first shards, with the story's `created_at` as its floor. Also succeeds if it has ended.
struct CreateShardRequest {
  static constexpr MethodId kMethod = 50;
  using Reply = ControlReply;

  StoryDescriptor story;
  ShardDescriptor shard;
  // kShardOpenTimeout after a cluster time at which the creation was known to be unfinished. A later request is
  // rejected with kUnavailable, so that it cannot revive a removed shard.
  Timestamp deadline = Timestamp::max();
  Duration min_retention = Duration::max();  // The story's retention, if it has one.

  STORYLOG_FIELDS((1, story), (2, shard), (3, deadline), (4, min_retention))
};

// Splits or moves an open shard. Once accepted, the handoff continues under every later leader, and only
// EndShardRequest cancels it. The reply is sent when all successors are open; repeat the request until then, and do
// not hand off or join a successor earlier. If the shard has other successors, the rejection is kShardEnded, or
// kUnavailable while it is still open.
struct HandOffShardRequest {
  static constexpr MethodId kMethod = 52;
  using Reply = ControlReply;

  PartitionId partition;
  ShardId shard;
  std::vector<ShardDescriptor> successors;  // New ids, in any partitions, in hash order, covering the range exactly.

  STORYLOG_FIELDS((1, partition), (2, shard), (3, successors))
};

// Ends adjacent open shards of one story and opens their successor, all in one entry of one partition.
// Rejections are as for HandOffShardRequest.
struct JoinShardsRequest {
  static constexpr MethodId kMethod = 53;
  using Reply = ControlReply;

  std::vector<ShardId> sources;  // In hash order, covering the successor's range exactly.
  ShardDescriptor successor;

  STORYLOG_FIELDS((1, sources), (2, successor))
};

// Ends a shard without successors, to delete its story, and cancels a handoff that has not ended it yet. If it
// already ended with successors, the description names them, and the caller ends those too. No reader was told that a
// time above end->handoff_time is closed. The events stay readable until a StoryWatermark with `is_deleted` arrives.
struct EndShardRequest {
  static constexpr MethodId kMethod = 54;
  using Reply = DescribeShardReply;

  PartitionId partition;
  ShardId shard;

  STORYLOG_FIELDS((1, partition), (2, shard))
};

struct ListUnpublishedShardsReply {
  std::optional<Rejection> rejection;
  std::vector<ShardDescription> shards;  // Ordered by shard id.
  bool has_more = false;

  STORYLOG_FIELDS((1, rejection), (2, shards), (3, has_more))
};

// Lists the shards that wait for a watermark above their highest timestamp. That includes a successor without events
// of its own, which holds its predecessors' ids.
struct ListUnpublishedShardsRequest {
  static constexpr MethodId kMethod = 55;
  using Reply = ListUnpublishedShardsReply;

  PartitionId partition;
  ShardId start_after;  // The last shard of the previous page.

  STORYLOG_FIELDS((1, partition), (2, start_after))
};

struct StoryWatermark {
  StoryId story;
  Timestamp published_through;  // The lower tiers hold all events below it, and their id files.
  bool is_deleted = false;      // Instead, ends all of the story's shards in the partition and discards their events.
  Timestamp lost_through;       // The end of the last lost range below `published_through`.
  bool has_pending_lost_events = false;  // An upload in its grace period has events that a shard has lost.
  Timestamp last_loss_at;                // CatalogRecord::last_loss_at.
  Duration max_id_lead{};                // CatalogRecord::max_id_lead.

  STORYLOG_FIELDS((1, story), (2, published_through), (3, is_deleted), (20, lost_through),
                  (21, has_pending_lost_events), (22, last_loss_at), (175, max_id_lead))
};

// Lets the partition's shards of these stories trim. Stories without a shard in the partition are ignored.
struct TrimStoriesRequest {
  static constexpr MethodId kMethod = 56;
  using Reply = ControlReply;

  PartitionId partition;
  std::vector<StoryWatermark> watermarks;

  STORYLOG_FIELDS((1, partition), (2, watermarks))
};

// Lets an open shard store new claims again, although the story's lost ranges so far may have held their ids.
struct AcceptShardLossRequest {
  static constexpr MethodId kMethod = 58;
  using Reply = ControlReply;

  PartitionId partition;
  ShardId shard;
  // No later loss is accepted. A shard that knows one replies kOperationIdConflict, and changes nothing.
  std::optional<Timestamp> max_loss_time;
  bool may_have_lost_range = false;  // In the story, whether or not this shard knows of it.

  STORYLOG_FIELDS((1, partition), (2, shard), (3, max_loss_time), (4, may_have_lost_range))
};

// Tells an open shard that a merger is about to abandon segments of its story. The shard refuses new claims until an
// AcceptShardLossRequest covers `loss_time`.
struct AnnounceSegmentLossRequest {
  static constexpr MethodId kMethod = 66;
  using Reply = ControlReply;

  PartitionId partition;
  ShardId shard;
  Timestamp loss_time;

  STORYLOG_FIELDS((1, partition), (2, shard), (3, loss_time))
};

// Tells an open shard that its story is about to get this retention.
struct LowerMinRetentionRequest {
  static constexpr MethodId kMethod = 49;
  using Reply = ControlReply;

  PartitionId partition;
  ShardId shard;
  Duration min_retention{};

  STORYLOG_FIELDS((1, partition), (2, shard), (3, min_retention))
};

// Tells an open shard that its story's window is no longer narrow.
struct WidenShardWindowRequest {
  static constexpr MethodId kMethod = 45;
  using Reply = ControlReply;

  PartitionId partition;
  ShardId shard;

  STORYLOG_FIELDS((1, partition), (2, shard))
};

// Measured at the leader over the last few hundred milliseconds.
struct AppendLoad {
  uint64_t events_per_second = 0;  // Stored.
  uint64_t bytes_per_second = 0;
  uint64_t requests_per_second = 0;
  uint64_t backlog_event_count = 0;       // Reported by writers as not sent yet.
  uint64_t shed_requests_per_second = 0;  // Rejected by admission control.

  STORYLOG_FIELDS((1, events_per_second), (2, bytes_per_second), (3, requests_per_second), (5, backlog_event_count),
                  (6, shed_requests_per_second))
};

struct ShardLoad {
  StoryId story;
  ShardDescriptor shard;
  AppendLoad load;
  bool is_overloaded = false;              // Admission control delays or sheds its appends.
  uint64_t offered_events_per_second = 0;  // Reported by writers. It omits bursts, and is 0 for the first 400 ms.
  uint64_t offered_rate_growth = 0;        // The rise of that rate per second, or 0 unless it rises steadily.
  uint32_t writer_count = 0;  // The number of equally busy writers that would spread the events as evenly, up to 64.

  STORYLOG_FIELDS((1, story), (2, shard), (3, load), (4, is_overloaded), (5, offered_events_per_second),
                  (6, offered_rate_growth), (7, writer_count))
};

struct StuckHandoff {
  StoryId story;
  ShardId shard;
  bool has_ended = false;  // The shard accepts no events, and the story's reads wait for the successors.
  Duration duration{};     // Since its end or, before that, since the leader started the handoff.
  std::vector<PartitionId> awaited_partitions;  // Of the successors that are not open.

  STORYLOG_FIELDS((1, story), (2, shard), (3, has_ended), (4, duration), (5, awaited_partitions))
};

// A chronicle's events in the open ranges of long acceptance windows.
struct OpenEvents {
  std::string chronicle;
  EventTotals totals;

  STORYLOG_FIELDS((1, chronicle), (2, totals))
};

struct PartitionLoad {
  PartitionId partition;
  Epoch epoch;
  bool is_leader = false;
  bool is_caught_up = false;  // The replica answers reads.
  uint64_t shard_count = 0;
  AppendLoad load;                        // Zero unless leading.
  std::vector<ShardLoad> busiest_shards;  // Up to 32 open shards with traffic, by descending offered rate.
  Timestamp committed_through;            // The clock of the last applied entry, or the epoch if none.
  Duration commit_lag{};                  // The age of `committed_through`.
  Duration commit_latency{};  // The mean time from the creation of a recent entry to its commit. Zero unless leading.
  bool is_table_nearly_full = false;         // No more shards should be placed in the partition. False unless leading.
  std::string loss_cause;                    // Not empty while committed entries are lost on every keeper.
  uint64_t free_shard_count = 0;             // An estimate of the shards that can still be placed. Zero unless leading.
  std::vector<StuckHandoff> stuck_handoffs;  // Empty unless leading.
  std::vector<OpenEvents> open_events;       // Empty unless leading.

  STORYLOG_FIELDS((1, partition), (2, epoch), (3, is_leader), (4, is_caught_up), (5, shard_count), (6, load),
                  (7, busiest_shards), (8, committed_through), (9, commit_lag), (10, commit_latency),
                  (11, is_table_nearly_full), (20, loss_cause), (30, free_shard_count), (50, stuck_handoffs),
                  (51, open_events))
};

struct ChronicleLoad {
  std::string chronicle;
  double events_per_second = 0;            // Stored.
  double throttled_events_per_second = 0;  // In the requests, repeated ones too, that the rate quota rejected.

  STORYLOG_FIELDS((1, chronicle), (2, events_per_second), (3, throttled_events_per_second))
};

struct KeeperLoad {
  // A stolen millisecond delays every request, whereas a busy one delays only those that need its core.
  static constexpr double kStolenTimeWeight = 2;

  // See CpuMeter. Each is between 0 and 1.
  double loop_utilization = 0;
  double own_utilization = 0;
  double cpu_utilization = 0;
  double stolen_share = 0;

  Duration timer_delay{};  // How late recent timers ran. It reveals a process that is throttled or waits for a core.
  uint64_t wal_bytes = 0;
  uint64_t index_bytes = 0;
  std::string back_pressure_cause;  // Not empty while it lacks disk space or memory, and so leaves its partitions.
  std::vector<PartitionLoad> partitions;
  Duration clock_error{};
  std::vector<ChronicleLoad> chronicles;     // Those with recent events on this leader, sorted by name.
  std::vector<std::string> refused_sources;  // The chronicles and stories that exceed their share of memory or disk.

  STORYLOG_FIELDS((1, loop_utilization), (2, wal_bytes), (3, index_bytes), (4, back_pressure_cause), (5, partitions),
                  (6, clock_error), (10, cpu_utilization), (11, stolen_share), (12, timer_delay), (13, own_utilization),
                  (20, chronicles), (21, refused_sources))
};

// What one keeper enforces of a chronicle's quota.
struct QuotaAllowance {
  std::string chronicle;
  double events_per_second = 0;  // The keeper's part of the next field.
  uint64_t quota_events_per_second = 0;
  std::string refusal_cause;  // Not empty if the chronicle has reached its quota of stored bytes.

  STORYLOG_FIELDS((1, chronicle), (2, events_per_second), (3, quota_events_per_second), (4, refusal_cause))
};

// The content of a keeper's file `quotas`.
struct StoredAllowances {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<QuotaAllowance> allowances;

  STORYLOG_FIELDS((1, allowances))
};

struct GetKeeperLoadRequest {
  static constexpr MethodId kMethod = 57;
  using Reply = KeeperLoad;

  bool has_allowances = false;             // Set by the balancer. `allowances` then replaces the keeper's list.
  std::vector<QuotaAllowance> allowances;  // Any other chronicle is far below its quota.
  std::string node_name;                   // If it is not empty, a keeper with another name refuses the request.

  STORYLOG_FIELDS((1, has_allowances), (2, allowances), (3, node_name))
};

}  // namespace storylog
