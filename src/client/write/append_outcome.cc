#include "client/write/append_outcome.h"

#include "client/session.h"
#include "core/logging.h"
#include "core/time_validation.h"
#include "schema/id_record.h"

namespace storylog::client {
namespace {

// Requires a refusal that excludes all other attempts.
AppendError make_definitive_error(AppendStatus status, Timestamp timestamp, std::string operation_id,
                                  const AppendReply& reply) {
  if (status == AppendStatus::kConflict) {
    return AppendError{make_error(ErrorCode::kOperationIdConflict,
                                  "operation_id {:?} belongs to an event with different content, stored at {}",
                                  operation_id, timestamp),
                       operation_id, timestamp};
  }
  if (status == AppendStatus::kIdExpired) {
    return AppendError{make_error(ErrorCode::kExpired,
                                  "an earlier attempt may have stored operation_id {:?}, but the story's retention has "
                                  "dropped the ids of that time; to store the event anyway, append it with a new id",
                                  operation_id),
                       operation_id};
  }
  STORYLOG_CHECK(status != AppendStatus::kDeadlinePassed);
  const std::string_view cause =
      status == AppendStatus::kTimestampTooEarly ? "timestamp is too early" : "timestamp is too far in the future";
  return AppendError{make_error(ErrorCode::kOutsideAcceptanceWindow, "{}; the acceptance window was [{}, {}]", cause,
                                reply.window_start, reply.window_end),
                     std::move(operation_id)};
}

// The original, at `timestamp`, may expire before an unanswered attempt arrives.
AppendError make_unsettled_conflict_error(Timestamp timestamp, const std::string& operation_id) {
  return {make_error(ErrorCode::kOutcomeUnknown,
                     "operation_id {:?} belongs to an event with different content, stored at {}, but an unanswered "
                     "attempt may store this event if that one expires first",
                     operation_id, timestamp),
          operation_id, timestamp};
}

AppendError make_lost_attempt_error(AppendError refusal, Timestamp lost_through) {
  return {make_error(ErrorCode::kOutcomeUnknown,
                     "{}; an unanswered attempt may have stored the event in the lost range that ends at {}",
                     refusal.message, lost_through),
          std::move(refusal.operation_id), refusal.timestamp};
}

}  // namespace

AppendResult make_append_result(AppendStatus status, Timestamp timestamp, const EventView& event,
                                const AppendReply& reply, const DeliveryState& delivery,
                                const std::optional<Error>& timeout_error) {
  std::string operation_id(event.operation_id);
  if (status == AppendStatus::kStored || status == AppendStatus::kDuplicate)
    return Acknowledgement{timestamp, std::move(operation_id), status == AppendStatus::kDuplicate};
  if (status == AppendStatus::kClaimRefused)
    return make_append_error(reply.claim_refusal.value(), delivery, std::move(operation_id));
  if (status == AppendStatus::kRefused)
    return make_append_error(reply.refusal.value(), delivery, std::move(operation_id));
  if (status == AppendStatus::kOriginalLost) {
    const Error cause =
        make_error(ErrorCode::kDataLoss, "operation_id {:?} may belong to an event in the unreadable range at {}",
                   operation_id, timestamp);
    return make_append_error(cause, delivery, std::move(operation_id));
  }
  const bool has_unanswered_attempt = delivery.unanswered_attempt_count > 0;
  if (status == AppendStatus::kConflict && has_unanswered_attempt && timestamp < delivery.id_horizon)
    return make_unsettled_conflict_error(timestamp, operation_id);
  // The passed deadline excludes the unanswered attempts too, and so ends the retries of a future timestamp.
  if (status == AppendStatus::kDeadlinePassed && has_unanswered_attempt && event.timestamp > reply.window_end)
    status = AppendStatus::kTimestampTooLate;
  AppendError error = status == AppendStatus::kDeadlinePassed
                          ? AppendError{timeout_error.value(), std::move(operation_id)}
                          : make_definitive_error(status, timestamp, std::move(operation_id), reply);
  // An unanswered attempt stores its event at or above the id horizon. Readers may have seen it there before a loss.
  if (has_unanswered_attempt && reply.lost_through > std::max(delivery.id_horizon, Timestamp()))
    return make_lost_attempt_error(std::move(error), reply.lost_through);
  return error;
}

bool may_name_keeper_stamp(AppendStatus status, Timestamp timestamp, const AppendReply& reply) {
  const bool names_original = status == AppendStatus::kDuplicate || status == AppendStatus::kConflict;
  return names_original ? timestamp <= reply.cluster_time + kMaxStampLead : status == AppendStatus::kStored;
}

AppendError make_append_error(const Error& cause, const DeliveryState& delivery, std::string operation_id) {
  if (delivery.unanswered_attempt_count == 0) return {cause, std::move(operation_id)};
  Error error = make_error(ErrorCode::kOutcomeUnknown, "{}; the event may be stored, so retry with operation_id {:?}",
                           cause.message, operation_id);
  return {std::move(error), std::move(operation_id)};
}

Timestamp get_retry_horizon(const NewEvent& event) {
  if (event.id_horizon || !event.operation_id) return event.id_horizon.value_or(kNoIdHorizon);
  return is_generated_id(*event.operation_id) ? kUnknownRetryHorizon : kNoIdHorizon;
}

Result<void> validate_append(const NewEvent& event, Duration timeout) {
  if (timeout <= 0ms || timeout > kMaxAppendTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "timeout is {}; it must be positive and at most {}", timeout,
                      kMaxAppendTimeout);
  }
  if (event.timestamp) {
    if (auto valid = validate_timestamp("timestamp", *event.timestamp); !valid) return valid;
  }
  if (event.occurred_at) {
    if (auto valid = validate_timestamp("occurred_at", *event.occurred_at); !valid) return valid;
  }
  EventView view = make_event_view(event);
  if (!event.operation_id) view.operation_id = "~";  // Stands for the generated id, which is always valid.
  return validate_event(view);
}

}  // namespace storylog::client
