// The stream by which a keeper pushes new events and closed times to a client: docs/internals/reads.md.
//
// A stream carries one feed for each partition, and a feed has one subscription for each shard that a read waits for.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/tick.h"

namespace storylog {

// A feed without events gets an update this often.
constexpr Duration kIdleUpdateInterval = 4 * kLongTick;
// After this long it gets one even if its partition has not advanced, which indicates a fault.
constexpr Duration kStalledUpdateInterval = 110ms;
constexpr Duration kMaxPageInterval = 4 * kLongTick;

struct ShardSubscription {
  uint64_t id = 0;  // Ascending within a feed.
  ShardId shard;
  StoryPosition position;
  std::vector<uint64_t> dictionary_hashes;  // Of the dictionaries that the reader has, oldest first.

  STORYLOG_FIELDS((1, id), (2, shard), (3, position), (4, dictionary_hashes))
};

// The first three fields are those of ReadShardRequest.
struct SubscriptionBatch {
  EventFilter filter;
  Timestamp end;
  uint32_t max_bytes = 0;
  Duration open_duration{};  // A shard that has another one is released.
  std::vector<ShardSubscription> subscriptions;

  STORYLOG_FIELDS((1, filter), (2, end), (3, max_bytes), (4, open_duration), (5, subscriptions))
};

struct FeedChange {
  uint64_t feed = 0;      // Never reused within a stream.
  PartitionId partition;  // Set only in the change that opens the feed.
  bool is_closed = false;
  std::vector<SubscriptionBatch> added;
  std::vector<uint64_t> removed;
  Timestamp wake_clock;            // Asks for an update as soon as the partition clock reaches it.
  Timestamp busy_until;            // Asks for an update at every commit until the partition clock reaches it.
  Duration page_interval{};        // Of the reads' other feeds, for which more frequent updates would only wait.
  uint64_t last_subscription = 0;  // No later change adds an id up to this one. The updates repeat it.

  STORYLOG_FIELDS((1, feed), (2, partition), (3, is_closed), (4, added), (5, removed), (6, wake_clock), (7, busy_until),
                  (8, page_interval), (9, last_subscription))
};

// The matching final events of one subscription, from the end of its previous page up to `next_position`.
struct FeedPage {
  uint64_t subscription = 0;
  StoryPosition next_position;
  uint32_t size_bytes = 0;       // Of its part of the reply's attachment. The parts are in the order of the pages.
  std::string record_locations;  // As in ReadShardReply.
  std::vector<std::string> dictionaries;
  Timestamp ids_expired_through;  // As in ReadShardReply.

  STORYLOG_FIELDS((1, subscription), (2, next_position), (3, size_bytes), (4, record_locations), (5, dictionaries),
                  (6, ids_expired_through))
};

struct ClosedTime {
  Duration open_duration{};
  Timestamp closed_through;

  STORYLOG_FIELDS((1, open_duration), (2, closed_through))
};

// After its pages, each subscription up to `last_subscription` that was not released has received all of its events
// below the closed time of its open duration.
struct FeedUpdate {
  uint64_t feed = 0;
  std::optional<Rejection> rejection;  // Ends the feed.
  std::vector<FeedPage> pages;
  // These subscriptions have ended, and a ReadShardRequest tells why: for example, the shard has ended or has a
  // backlog.
  std::vector<uint64_t> released;
  uint64_t last_subscription = 0;
  std::vector<ClosedTime> closed_times;
  Timestamp partition_clock;
  Duration page_interval{};  // If not zero, the replica has many filtered readers, and limits this feed's updates.
  Epoch epoch;
  Timestamp cluster_time;

  STORYLOG_FIELDS((1, feed), (2, rejection), (3, pages), (4, released), (5, last_subscription), (6, closed_times),
                  (7, partition_clock), (8, page_interval), (9, epoch), (10, cluster_time))
};

struct FollowReply {
  std::vector<FeedUpdate> updates;

  STORYLOG_FIELDS((1, updates))
};

// Each unanswered request is credit for one reply, and a keeper answers them in order. After an error or a gap in the
// sequence, both sides discard the stream.
struct FollowRequest {
  static constexpr MethodId kMethod = 44;
  using Reply = FollowReply;

  static constexpr size_t kMaxCredit = 32;  // A keeper answers the oldest request at once if more are waiting.

  uint64_t stream = 0;    // Random.
  uint64_t sequence = 0;  // Zero opens the stream.
  Duration phase{};       // Of the request that opens the stream: shifts the times of its periodic updates.
  std::vector<FeedChange> changes;
  bool is_last = false;

  STORYLOG_FIELDS((1, stream), (2, sequence), (3, phase), (4, changes), (5, is_last))
};

}  // namespace storylog
