// The forms that an event takes inside a StoryWriter.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "core/event_record.h"
#include "core/identifiers.h"
#include "core/units.h"
#include "runtime/runtime.h"
#include "schema/append_messages.h"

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

// The hash of a run id. A collision merely orders two runs as one.
using RunKey = uint64_t;

// What is needed to report an event's result.
struct PendingAppend {
  std::string operation_id;
  AppendCallback callback;
  std::optional<RunKey> run;  // Absent if the event needs no ordering.
  uint32_t size_bytes = 0;
  bool is_keeper_stamped = true;
  bool reports_failure = false;
  // The writer generated the id, so no other client can send it before the result is reported.
  bool has_own_id = false;
  Timestamp retry_horizon = kNoIdHorizon;  // See AppendRequest.
};

// An event that waits outside a batch.
struct HeldEvent {
  std::string record;
  PendingAppend append;
  DeliveryState delivery;

  EventView get_view() const { return decode_event_record(record.data()); }
};

inline HeldEvent make_held_event(const EventView& event, PendingAppend&& append, const DeliveryState& delivery) {
  std::string record;
  record.reserve(event.get_record_size());
  append_event_record(record, event);
  return {std::move(record), std::move(append), delivery};
}

// The events of one append request. It grows until it is sealed, at the latest by its first attempt.
struct AppendBatch {
  uint64_t id = 0;
  DeliveryState delivery;
  std::vector<PendingAppend> appends;
  std::string open_records;        // Until it is sealed.
  SharedBytes sent_records;        // Once it is sealed.
  SharedBytes compressed_records;  // Sent instead, if not empty.
  uint64_t sequence = 0;           // Of the attempt in flight, or 0.
  Timestamp ids_absent_through;    // See AppendRequest.
  bool is_compressing = false;     // A worker thread compresses `sent_records`.
  TickTime tick_time;              // Reset when an attempt ends.

  std::string_view get_records() const { return sent_records.empty() ? open_records : sent_records.view(); }
  const SharedBytes& seal_records();
  // Returns AppendRequest::retry_horizons.
  std::map<uint32_t, Timestamp> list_retry_horizons() const;
  // Moves the events beyond `max_bytes` or `max_count`, except the first one, to a new batch. Neither batch is sealed
  // afterwards.
  AppendBatch take_tail(size_t max_bytes, size_t max_count, uint64_t tail_id);
  // Moves the events whose outcome has `status` to a new batch, and removes that outcome from `outcomes`, which must
  // cover exactly this batch. Neither batch is sealed afterwards.
  AppendBatch take_events(AppendStatus status, std::vector<AppendOutcome>& outcomes);
};

}  // namespace storylog::client
