// The request with which a client follows all of its idle shards in one partition at once.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "schema/read_messages.h"

namespace storylog {

// The last entry that added events to a shard, widened its window or ended it.
struct ShardChange {
  ShardId shard;
  LogIndex index = 0;

  STORYLOG_FIELDS((1, shard), (2, index))
};

struct WatchPartitionReply {
  std::optional<Rejection> rejection;
  // Every requested shard that changed in (`listed_after_index`, `applied_index`].
  std::vector<ShardChange> changes;
  LogIndex listed_after_index = 0;  // Above the request's `after_index` if the replica does not know older changes.
  LogIndex applied_index = 0;
  Timestamp partition_clock;  // At `applied_index`.
  Epoch epoch;
  Timestamp cluster_time;
  // For each of the request's `open_durations`, the time through which an unchanged shard with it is closed.
  std::vector<Timestamp> closed_times;

  STORYLOG_FIELDS((1, rejection), (2, changes), (3, listed_after_index), (4, applied_index), (5, partition_clock),
                  (6, epoch), (7, cluster_time), (8, closed_times))
};

// Any caught-up replica replies once its partition clock reaches `wait_clock`, after a change, or
// after `max_wait`. The keeper keeps no state between requests.
struct WatchPartitionRequest {
  static constexpr MethodId kMethod = 44;
  using Reply = WatchPartitionReply;

  PartitionId partition;
  std::vector<std::string> chronicles;
  LogIndex after_index = 0;
  Timestamp wait_clock;
  Duration max_wait{};
  std::vector<ShardId> shards;           // If not empty, the other shards of `chronicles` are ignored.
  std::vector<Duration> open_durations;  // The distinct values in the last pages of the shards.

  STORYLOG_FIELDS((1, partition), (2, chronicles), (3, after_index), (4, wait_clock), (5, max_wait), (6, shards),
                  (7, open_durations))
};

}  // namespace storylog
