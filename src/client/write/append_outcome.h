// Converts what a writer has learned about an event into the result that its caller sees.
#pragma once

#include "client/write/append_batch.h"
#include "core/time_validation.h"
#include "schema/protocol/append_messages.h"

namespace storylog::client {

// `timestamp` is that of the event's outcome. Requires a final outcome, and `timeout_error` for kDeadlinePassed.
AppendResult make_append_result(AppendStatus status, Timestamp timestamp, const EventView& event,
                                const AppendReply& reply, const DeliveryState& delivery,
                                const std::optional<Error>& timeout_error);

// Returns whether the `timestamp` of an outcome may be a keeper stamp, which later stamps must exceed.
bool may_name_keeper_stamp(AppendStatus status, Timestamp timestamp, const AppendReply& reply);

// Returns `cause`, or kOutcomeUnknown if an attempt is unanswered.
AppendError make_append_error(const Error& cause, const DeliveryState& delivery, std::string operation_id);

// Checks `event` and `timeout` against the limits of an append.
Result<void> validate_append(const NewEvent& event, Duration timeout);

// Returns the lowest time at which an earlier call may have stored `event`, or kNoIdHorizon if it counts as new.
Timestamp get_retry_horizon(const NewEvent& event);

// The operation id is empty if it is to be generated.
inline EventView make_event_view(const NewEvent& event) {
  return {event.timestamp.value_or(kUnstamped),
          event.operation_id.value_or(""),
          event.kind,
          event.run_id,
          event.payload,
          event.occurred_at};
}

// Returns `event` with `call_time` as the default of occurred_at. Without its nanoseconds, which are noise, the time
// takes 10 bits less in a segment.
inline NewEvent add_call_time(NewEvent event, Timestamp call_time) {
  // A clock that was never set reads 1970, which validate_append could take for a time in the wrong unit.
  if (!event.occurred_at && validate_timestamp("occurred_at", call_time))
    event.occurred_at = std::chrono::floor<std::chrono::microseconds>(call_time);
  return event;
}

}  // namespace storylog::client
