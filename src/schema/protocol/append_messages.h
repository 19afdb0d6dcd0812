// The request by which a client appends events to a shard.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rpc/message.h"
#include "schema/protocol/rejection.h"

namespace storylog {

constexpr size_t kMaxAppendRequestBytes = 2 * kMiB;
constexpr size_t kMaxAppendEventCount = 16384;
constexpr Duration kMaxAppendTimeout = 5min;
constexpr Duration kDefaultIdLookback = 2 * kMaxAppendTimeout;  // See AppendReply.
// A writer uses a dictionary for this long after it asked for it. The leader accepts it for at least as long.
constexpr Duration kDictionaryLifetime = 1min;

// A larger batch compresses as well by itself.
constexpr bool can_use_dictionary(size_t record_bytes) { return record_bytes > 0 && record_bytes < 32 * kKiB; }

enum class AppendStatus : uint8_t {
  kStored = 1,
  kDuplicate = 2,
  kConflict = 3,
  kTimestampTooEarly = 4,  // Excludes every other attempt with this timestamp too, since closed_through only rises.
  kTimestampTooLate = 5,   // Does not exclude an unanswered earlier attempt whose deadline has not passed.
  kDeadlinePassed = 6,     // Excludes every other attempt with this or an earlier deadline too.
  kOriginalLost = 7,       // The id may belong to an event in a range that is unreadable.
  // These three exclude no other attempt, like an error or a rejection of the whole request.
  kClaimRefused = 8,  // With AppendReply::claim_refusal: its kind or id is reserved for claims.
  // After these two, the request counts as rejected for those that are pipelined behind it.
  kRefused = 9,    // With AppendReply::refusal.
  kDeferred = 10,  // With AppendReply::deferral. The event must be sent again.
  kIdExpired =
      11,  // See AppendRequest::retry_horizons. Excludes every other attempt that has not stored the event yet.
};

// The outcome of `count` consecutive events. The timestamp of event i of the group is `timestamp` + i nanoseconds:
// its own if stored, that of the original for a duplicate or conflict, and meaningless otherwise.
struct AppendOutcome {
  AppendStatus status = AppendStatus::kStored;
  uint32_t count = 1;
  Timestamp timestamp;

  STORYLOG_FIELDS((1, status), (2, count), (3, timestamp))
};

// Outcomes are sent only after an entry that was created after they were decided has committed in the same epoch.
// A leader that is deposed before then sends the error kOutcomeUnknown.
struct AppendReply {
  std::optional<Rejection> rejection;
  std::vector<AppendOutcome> outcomes;  // In request order.
  Timestamp window_start;               // The inclusive bounds on supplied timestamps when the request was processed.
  Timestamp window_end;
  Timestamp cluster_time;
  Duration commit_latency{};  // From the decision of the outcomes until the reply, plus that of a registration.
  // If not zero, how far the `id_horizon` of the writer's next events should lie behind cluster time.
  Duration id_lookback{};
  // With outcomes. Events below it may have been lost with their ids, so no outcome excludes an attempt that stored
  // one.
  Timestamp lost_through;
  // With outcomes. If not zero, an asynchronous writer should send only at its multiples in cluster time.
  Duration tick{};
  std::string dictionary;  // If not empty, a zstd dictionary for the writer's next requests to this leader.
  // The causes of kClaimRefused, kRefused and kDeferred. One that applies to all events is sent as an error or as
  // `rejection`.
  std::optional<Error> claim_refusal;
  std::optional<Error> refusal;
  std::optional<Rejection> deferral;
  // With outcomes or a quota's rejection. If not zero, a rate quota admits no request with many more events.
  uint64_t max_event_count = 0;

  STORYLOG_FIELDS((1, rejection), (2, outcomes), (3, window_start), (4, window_end), (5, cluster_time),
                  (6, commit_latency), (7, id_lookback), (8, lost_through), (10, tick), (30, dictionary),
                  (50, claim_refusal), (51, refusal), (52, deferral), (53, max_event_count))
};

// The attachment holds event records that belong to the shard. See ShardDescriptor::routes_by_writer.
struct AppendRequest {
  static constexpr MethodId kMethod = 40;
  using Reply = AppendReply;

  PartitionId partition;
  ShardId shard;
  WriterId writer;
  uint64_t sequence = 0;  // Non-zero, and higher for each request of this writer, including each retry.
  // The writer's preceding unanswered request to this shard, or 0. If it is set, the request is processed only
  // directly after that one, so a rejection also rejects everything pipelined behind it.
  uint64_t previous_sequence = 0;
  Timestamp deadline;       // No event of the request is stored once the partition clock has passed it.
  Timestamp min_timestamp;  // Keeper stamps are above it.
  // For the balancer, since back-pressure hides the offered rate: the events that the application submitted for
  // this shard since the writer's previous request to it, and those that still wait to be sent.
  uint32_t offered_event_count = 0;
  uint32_t backlog_event_count = 0;
  bool is_compressed = false;  // The attachment is a compressed batch, which must be smaller than its records.
  // No id of the request is stored below it, because the writer generated them and first sent them after it was closed.
  Timestamp ids_absent_through;
  // The same in all attempts to store an event. The request is rejected unless the shard is closed through it, and no
  // id at or above it has expired that could decide an outcome. So each attempt finds what another one stored.
  Timestamp id_horizon;
  // The story's shard that contains hash 0. Required if the request has a caller-chosen id, and `shard` is another
  // shard with `routes_by_writer`.
  std::optional<ShardReference> id_owner;
  // The request was sent at a tick and no caller is blocked on it, so it may wait for the log entry of that tick.
  bool waits_for_tick = false;
  uint64_t dictionary_hash = 0;     // Of the writer's dictionary, or 0. If the request is compressed, it uses that one.
  bool accepts_dictionary = false;  // The reply may have another one.
  // While the partition's log is lost, the request gets a rejection that the writer retries, instead of kDataLoss.
  bool waits_for_reopening = false;
  // From ChangeClaimReply. If set, the new events are deferred with kStampBoundReached unless all their stamps are
  // below it, and a supplied timestamp is an error. Duplicates and a passed `deadline` are reported as without it.
  std::optional<Timestamp> stamp_bound;
  // By event index: the lowest time at which an earlier call may have stored the event. If the story has dropped ids
  // above it, the event is either a duplicate or gets kIdExpired.
  std::map<uint32_t, Timestamp> retry_horizons;

  STORYLOG_FIELDS((1, partition), (2, shard), (3, writer), (4, sequence), (5, previous_sequence), (6, deadline),
                  (7, min_timestamp), (9, offered_event_count), (10, backlog_event_count), (11, is_compressed),
                  (12, ids_absent_through), (13, id_horizon), (15, id_owner), (18, waits_for_tick),
                  (30, dictionary_hash), (31, accepts_dictionary), (60, waits_for_reopening), (80, retry_horizons),
                  (100, stamp_bound))
};

}  // namespace storylog
