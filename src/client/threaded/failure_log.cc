#include "client/threaded/failure_log.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <iterator>
#include <utility>

#include "client/write/append_outcome.h"
#include "core/format.h"

namespace storylog::client {

WriterError make_writer_error(std::vector<FailedEvent> events) {
  const auto unknown_event =
      std::ranges::find(events, ErrorCode::kOutcomeUnknown, [](const FailedEvent& event) { return event.error.code; });
  Error error = (unknown_event != events.end() ? *unknown_event : events.front()).error;
  if (events.size() > 1) error.message = fmt::format("{} events failed, including: {}", events.size(), error.message);
  return {std::move(error), std::move(events)};
}

FailedEvent make_failed_event(const EventView& event, AppendError error, Timestamp retry_horizon) {
  return {std::move(error),
          std::string(event.payload),
          std::string(event.kind),
          std::string(event.run_id),
          event.timestamp == kUnstamped ? std::nullopt : std::optional(event.timestamp),
          retry_horizon == kNoIdHorizon ? std::nullopt : std::optional(retry_horizon),
          event.occurred_at};
}

AppendError make_refusal(const NewEvent& event, const Error& error) {
  return {error, std::string(event.operation_id.value_or(""))};
}

void keep_outcome_unknown(AppendError& error) {
  // With the last three, a keeper has looked the operation id up.
  if (error.code == ErrorCode::kOutcomeUnknown || error.code == ErrorCode::kOperationIdConflict ||
      error.code == ErrorCode::kOutsideAcceptanceWindow || error.code == ErrorCode::kExpired) {
    return;
  }
  error = make_append_error(error, {.unanswered_attempt_count = 1}, error.operation_id);
}

void print_notice(std::string_view text) {
  const std::string line = fmt::format("storylog: {}\n", text);
  pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
  if (::poll(&output, 1, 0) == 1 && output.revents == POLLOUT)
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
}

void FailureLog::print_failures() {
  const std::lock_guard lock(print_mutex_);
  if (const FlushResult result = take_all_failures(); !result) {
    std::cerr << "storylog: a buffered append failed: " << get_error_name(result.error().code) << ": "
              << result.error().message << '\n';
  }
}

void FailureLog::add_failure(uint64_t writer_id, FailedEvent event) {
  const std::lock_guard lock(mutex_);
  events_[writer_id].push_back(std::move(event));
  has_failures_ = true;
}

void FailureLog::add_loss(uint64_t writer_id, const Error& error) {
  const std::lock_guard lock(mutex_);
  losses_.try_emplace(writer_id, error);
  has_failures_ = true;
}

FlushResult FailureLog::take_failures(uint64_t writer_id) {
  if (!has_failures_) return {};
  const std::lock_guard lock(mutex_);
  auto entry = events_.extract(writer_id);
  FlushResult result;
  if (entry) {
    result = make_writer_error(std::move(entry.mapped()));
  } else if (auto loss = losses_.extract(writer_id)) {
    result = WriterError{std::move(loss.mapped())};
  }
  has_failures_ = !events_.empty() || !losses_.empty();
  return result;
}

FlushResult FailureLog::take_all_failures() {
  const std::lock_guard lock(mutex_);
  if (!has_failures_.exchange(false)) return {};
  std::vector<FailedEvent> all_events;
  for (auto& [writer_id, events] : std::exchange(events_, {})) {
    std::ranges::move(events, std::back_inserter(all_events));
  }
  const std::map<uint64_t, Error> losses = std::exchange(losses_, {});
  if (all_events.empty()) return WriterError{losses.begin()->second};
  WriterError error = make_writer_error(std::move(all_events));
  if (!losses.empty()) error.message += fmt::format("; also {}", losses.begin()->second);
  return error;
}

}  // namespace storylog::client
