// The requests by which a client reads a shard from a keeper.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/public_fields.h"
#include "core/story_position.h"
#include "rpc/message.h"
#include "schema/protocol/event_selection.h"
#include "schema/protocol/rejection.h"

namespace storylog {

constexpr size_t kMaxPageBytes = 4 * kMiB;
constexpr Duration kMaxReadWait = 10s;
constexpr size_t kReaderDictionaryCount =
    2;  // A reader keeps this many of a shard. A leader accepts no more at a time.

// Locates one record in the attachment of a ReadShardReply. Sent as is.
struct RecordLocation {
  static constexpr uint32_t kUncompressed = UINT32_MAX;

  Timestamp timestamp;  // Replaces that of the record.
  uint32_t stored_offset = 0;
  uint32_t stored_size = 0;
  uint32_t content_offset = kUncompressed;  // Otherwise the stored bytes are a zstd frame that contains the record.
  uint32_t size = 0;

  STORYLOG_FIELDS((1, timestamp), (2, stored_offset), (3, stored_size), (4, content_offset), (5, size))
};

struct ReadShardReply {
  std::optional<Rejection> rejection;
  // If the request's position is below it, the reply has no events, and the lower tiers hold the story below it.
  Timestamp trimmed_through;
  // The attachment holds, in order, every matching event of the shard in [request position, next_position).
  StoryPosition next_position;
  // The shard's events below it were final when the page was selected. Timestamp::max() for an ended shard.
  Timestamp closed_through;
  std::vector<ShardPredecessor> predecessors;  // Those whose highest timestamp is at or above the request's position.
  std::optional<ShardEnd> shard_end;
  Duration close_delay{};  // The recent delay from the end of a window until this replica reports it closed.
  Epoch epoch;             // Of the replica's route; a client with an older route refreshes it.
  Timestamp cluster_time;
  LogIndex applied_index = 0;   // The page reflects the log up to this entry.
  Timestamp highest_timestamp;  // Of the committed events of the shard and its ancestors; the epoch without any.
  // If not empty, an array of RecordLocation, in timestamp order. The attachment then holds unchanged parts of the log,
  // and the client applies refine_page to the located records.
  std::string record_locations;
  TimeRange lost_range;      // The shard may lack events in it.
  Duration open_duration{};  // StoryDescriptor::get_open_duration at `applied_index`. It can increase later.
  std::vector<std::string> dictionaries;  // Those of the page's frames that the request does not list.
  Timestamp last_loss_at;                 // With `lost_range`, when the last loss that the shard knows was recorded.
  Timestamp ids_expired_through;  // The id floor. The shard may have stored the ids of the events below it again.
  Timestamp lost_through;         // The end of the last lost range of the shard and its ancestors.

  // Fields 12 and 15 are reserved.
  STORYLOG_FIELDS((1, rejection), (2, trimmed_through), (3, next_position), (4, closed_through), (5, predecessors),
                  (6, shard_end), (7, close_delay), (8, epoch), (9, cluster_time), (10, applied_index),
                  (11, highest_timestamp), (13, record_locations), (14, open_duration), (20, lost_range),
                  (21, last_loss_at), (22, ids_expired_through), (30, dictionaries), (75, lost_through))
};

// Reads one page of committed events from any caught-up replica. The keeper keeps no state between pages.
struct ReadShardRequest {
  static constexpr MethodId kMethod = 41;
  using Reply = ReadShardReply;

  PartitionId partition;
  ShardId shard;
  StoryPosition position;
  Timestamp end;
  EventFilter filter;
  uint32_t max_bytes = kMiB;  // At most kMaxPageBytes. A page exceeds it only to hold a single event.
  // Without it, the page stops at closed_through. With it, the page includes committed events up to `end`.
  bool includes_provisional = false;
  bool includes_lost_range = false;         // Otherwise the page stops at ReadShardReply::lost_range.
  std::vector<uint64_t> dictionary_hashes;  // Of the dictionaries that the reader has.
  EventSelection selection;

  // Fields 8 to 10 are reserved.
  STORYLOG_FIELDS((1, partition), (2, shard), (3, position), (4, end), (5, filter), (6, max_bytes),
                  (7, includes_provisional), (20, includes_lost_range), (30, dictionary_hashes), (40, selection))
};

struct ResolveNowReply {
  std::optional<Rejection> rejection;
  Timestamp now;  // Above every keeper stamp that the shard had acknowledged when the request was sent.
  Timestamp cluster_time;
  LogIndex index = 0;                      // Of the entry that committed.
  std::vector<ShardId> unresolved_shards;  // Those of `other_shards` that need a request of their own.

  STORYLOG_FIELDS((1, rejection), (2, now), (3, cluster_time), (4, index), (5, unresolved_shards))
};

// The leader replies after an entry that it created after receiving the request has committed.
struct ResolveNowRequest {
  static constexpr MethodId kMethod = 42;
  using Reply = ResolveNowReply;

  PartitionId partition;
  ShardId shard;
  std::vector<ShardId> other_shards;  // A reply without a rejection is for them too.

  STORYLOG_FIELDS((1, partition), (2, shard), (3, other_shards))
};

}  // namespace storylog
