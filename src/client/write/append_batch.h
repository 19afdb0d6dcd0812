// The forms that an event takes inside a StoryWriter.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/event_record.h"
#include "core/identifiers.h"
#include "core/units.h"
#include "runtime/runtime.h"
#include "schema/protocol/append_messages.h"

namespace storylog::client {

// An event with an unanswered attempt is retried for this long after its deadline, to obtain a definitive outcome.
constexpr Duration kOutcomeGracePeriod = 250ms;

// The id horizon of an event that no earlier call can have stored.
constexpr Timestamp kNoIdHorizon = Timestamp::max();

// One instant on two clocks. Keepers enforce `cluster_time`; `local_time` only decides when to stop retrying.
struct AppendDeadline {
  MonotonicTime local_time;
  Timestamp cluster_time;

  bool operator==(const AppendDeadline&) const = default;
};

// What is known about the attempts to store an event. Events share a request only if they share this state, so one
// event's deadline never decides another's outcome.
struct DeliveryState {
  AppendDeadline deadline;
  uint32_t unanswered_attempt_count = 0;  // Attempts that may have stored the event, or may still do so.
  StoryId story;                          // To which the attempts go.
  Timestamp id_horizon;                   // See AppendRequest. No unanswered attempt stores the event below it.
  Timestamp min_timestamp;                // See AppendRequest. The lowest one of the unanswered attempts.
  bool may_be_overtaken = false;          // An earlier shard may have refused the event and stored a later one.

  // No unanswered attempt gives an event a keeper stamp below the result.
  Timestamp get_lowest_stamp() const { return std::max(id_horizon, min_timestamp); }
  bool has_expired(MonotonicTime now) const {
    return now >= deadline.local_time + (unanswered_attempt_count > 0 ? kOutcomeGracePeriod : 0ms);
  }
  bool operator==(const DeliveryState&) const = default;
};

// The tick at which an event should be sent. Without a value, it should be sent at once.
using TickTime = std::optional<MonotonicTime>;

// A request of this size costs the keeper little per event, so it waits neither for a tick nor for earlier replies.
constexpr size_t kMinBulkBatchBytes = 32 * kKiB;
// Only a batch of one event is larger.
constexpr size_t kMaxBatchBytes = 256 * kKiB;

// What is needed to report an event's result.
struct PendingAppend {
  AppendCallback callback;
  Timestamp retry_horizon = kNoIdHorizon;  // See AppendRequest.
  bool reports_failure = true;             // See StoryWriterOptions::on_failure.
  // The writer generates the id, so no other client can send it before the result is reported.
  bool has_own_id = false;
  uint32_t record_bytes = 0;
  uint64_t index = 0;  // In the call order of its writer.
};

enum class BatchState : uint8_t {
  kHeld,      // It gets a deadline once all earlier events have results.
  kUnrouted,  // It has a local deadline. The ids that the writer generates are still placeholders.
  kQueued,    // It has its ids, a shard and a deadline in cluster time.
  kInFlight,
};

// Events that share their state, and then a request. A batch grows until it is sealed, at the latest by its first
// attempt. Any thread may fill one for StoryWriter::append_batch.
struct AppendBatch {
  uint64_t id = 0;  // It changes if the batch gains events that its earlier attempts lack.
  BatchState state = BatchState::kUnrouted;
  bool is_compressing = false;  // A worker thread compresses `sent_records`.
  bool has_supplied_timestamp = false;
  bool needs_stamp = false;  // It may have an event without one.
  ShardId shard;
  DeliveryState delivery;
  std::vector<PendingAppend> appends;
  std::string open_records;                         // Until it is sealed.
  SharedBytes sent_records;                         // Once it is sealed.
  SharedBytes compressed_records;                   // Sent instead, if not empty.
  uint64_t sequence = 0;                            // In kInFlight, that of the attempt.
  Timestamp ids_absent_through;                     // See AppendRequest.
  TickTime tick_time;                               // Reset when an attempt ends.
  MonotonicTime retry_time = MonotonicTime::min();  // Later batches overtake it until then.

  std::string_view get_records() const { return is_sealed() ? sent_records.view() : open_records; }
  bool is_sealed() const { return !sent_records.empty(); }
  bool can_add_bytes(size_t size_bytes) const {
    return !is_sealed() && (appends.empty() || open_records.size() + size_bytes <= kMaxBatchBytes);
  }
  // Requires a valid event. An empty operation id becomes a placeholder.
  void add_event(EventView event, PendingAppend&& append);
  // Moves all events of `other` to the end of this batch.
  void add_events(AppendBatch&& other);
  // Calls `function` with the EventView and the PendingAppend of each event.
  template <typename Function>
  void for_each_event(const Function& function) {
    auto append = appends.begin();
    for (const EventView event : EventRecords(get_records())) function(event, *append++);
  }
  // Like for_each_event, but passes an empty operation id instead of a placeholder.
  template <typename Function>
  void for_each_unrouted_event(const Function& function) {
    for_each_event([&](EventView event, PendingAppend& append) {
      if (append.has_own_id) event.operation_id = {};
      function(event, append);
    });
  }

  const SharedBytes& seal_records();
  // Discards what belongs to an attempt on one shard.
  void unseal_records();
  // Returns AppendRequest::retry_horizons.
  std::map<uint32_t, Timestamp> list_retry_horizons() const;
  // Returns a batch with the same shard and delivery, and no event.
  AppendBatch create_sibling() const { return {.state = BatchState::kQueued, .shard = shard, .delivery = delivery}; }
  // Moves the events beyond `max_bytes` or `max_count`, except the first one, to a sibling. Neither batch is sealed
  // afterwards.
  AppendBatch take_tail(size_t max_bytes, size_t max_count);
};

// Returns the size that `event` has in a batch.
size_t get_batched_size(const EventView& event);

}  // namespace storylog::client
