#include "cli/commands/line_appender.h"

#include "client/threaded/failure_log.h"
#include "client/write/append_outcome.h"
#include "core/format.h"
#include "runtime/retried_call.h"

namespace storylog::cli {
namespace {

using TimePoint = LineAppender::TimePoint;

constexpr size_t kMaxRetainedBytes = 256 * kMiB;

template <typename Event>
size_t estimate_retained_bytes(const Event& event) {
  constexpr size_t kOverheadBytes = 512;  // Includes the operation id and the error.
  return event.payload.size() + event.kind.size() + event.run_id.size() + kOverheadBytes;
}

void record_failure(std::atomic<TimePoint>& failure_time) {
  TimePoint none = TimePoint::max();
  failure_time.compare_exchange_strong(none, std::chrono::steady_clock::now());
}

// Any other code would promise that the event is never stored.
AppendError describe_retained_line(AppendError error) {
  error.code = ErrorCode::kOutcomeUnknown;
  error.message += "; the line is sent again before a later one";
  return error;
}

}  // namespace

void LineAppender::append_line(uint64_t line_number, const NewEvent& event, TimePoint idle_time) {
  const AppendCallback store_result = results_.reserve_result(line_number);
  // The lines before the first operation id cannot be repeated, so none of them stops a pipe.
  if (is_pipe_ && !retains_lines() && has_failed()) {
    *failure_time_ = TimePoint::max();
    if (!request_.has_spool) std::ignore = writer_.take_failures();
  }
  has_operation_id_ |= event.operation_id.has_value();
  if (!retains_lines()) return append_unretained_event(event, store_result);
  append_retained_event(client::add_call_time(event, std::chrono::system_clock::now()), store_result, idle_time);
}

void LineAppender::finish_input() {
  // Each line has its own result, so the writer must not report its failure again.
  if (retains_lines() && !request_.has_spool) std::ignore = writer_.flush();
}

AppendCallback LineAppender::observe_result(AppendCallback store_result) const {
  return [failure_time = failure_time_, has_spool = request_.has_spool,
          store_result = std::move(store_result)](AppendResult result) {
    const bool is_spooled = !result && has_spool && result.error().code == ErrorCode::kOutcomeUnknown;
    if (!result && !is_spooled && is_retryable(result.error().code)) record_failure(*failure_time);
    store_result(std::move(result));
  };
}

// Without a spool, an ordered writer fails the later events itself.
void LineAppender::append_unretained_event(const NewEvent& event, AppendCallback store_result) {
  if (request_.has_spool && request_.is_ordered && has_failed()) {
    return store_result(client::make_refusal(
        event, {ErrorCode::kOverloaded, "the event was not spooled, because the spool refused an earlier one"}));
  }
  writer_.append(event, observe_result(std::move(store_result)));
}

void LineAppender::append_retained_event(const NewEvent& event, const AppendCallback& store_result,
                                         TimePoint idle_time) {
  while (retained_bytes_ <= kMaxRetainedBytes) {
    // A piped file neither pauses nor lasts, so it ends without waiting for another timeout.
    if (const TimePoint time = *failure_time_;
        !retained_events_.empty() && (idle_time > time || std::chrono::steady_clock::now() - time > request_.timeout))
      resend_events();
    if (retained_bytes_ > kMaxRetainedBytes) break;
    AppendError error;
    if (retained_events_.empty()) {
      FlushResult submitted = submit_event(event, store_result);
      if (submitted) return;
      if (!submitted.error().failed_events.empty()) {
        retain_events(submitted.error().failed_events);
        continue;
      }
      error = client::make_refusal(event, submitted.error());
      if (!is_retryable(error.code)) return store_result(error);
    } else {
      error = client::make_refusal(event, {ErrorCode::kUnavailable, "an earlier line has failed"});
    }
    retain_events({client::make_failed_event(client::make_event_view(event), error, client::get_retry_horizon(event))});
    results_.mark_last_line_unspooled();
    return store_result(describe_retained_line(std::move(error)));
  }
  store_result(client::make_refusal(
      event, make_error(ErrorCode::kOverloaded,
                        "the event was not sent, because more than {} bytes of earlier lines have failed; a live pipe "
                        "needs --spool-directory with a large enough --max-spool-bytes, or --unordered",
                        kMaxRetainedBytes)));
}

FlushResult LineAppender::submit_event(const NewEvent& event, const AppendCallback& store_result) {
  if (request_.has_spool) {
    // A spool reports that it is full before the call returns, and has no other retryable failure.
    const auto refusal = std::make_shared<FlushResult>();
    writer_.append(event, [refusal, store_result](AppendResult result) {
      if (result || result.error().code == ErrorCode::kOutcomeUnknown || !is_retryable(result.error().code))
        return store_result(std::move(result));
      *refusal = WriterError{result.error()};
    });
    return *refusal;
  }
  // Unlike a callback, a future leaves a failed event with the writer, which knows whether it may have been stored.
  const Result<AppendFuture, WriterError> future =
      unthrottled_bytes_ > 0 ? writer_.append_without_waiting(event) : writer_.append(event);
  if (!future) return future.error();
  unthrottled_bytes_ -= std::min(unthrottled_bytes_, estimate_retained_bytes(event));
  future->add_callback(observe_result([store_result](AppendResult result) {
    const bool is_retained = !result && is_retryable(result.error().code);
    store_result(is_retained ? describe_retained_line(result.error()) : std::move(result));
  }));
  return {};
}

void LineAppender::retain_events(std::vector<FailedEvent> events) {
  for (FailedEvent& event : events) {
    if (!is_retryable(event.error.code)) continue;
    record_failure(*failure_time_);
    retained_bytes_ += estimate_retained_bytes(event);
    retained_events_.push_back(std::move(event));
  }
  if (retained_bytes_ > kMaxRetainedBytes) retained_events_ = std::vector<FailedEvent>();
}

void LineAppender::resend_events() {
  *failure_time_ = TimePoint::max();
  unthrottled_bytes_ = kMaxRetainedBytes - std::exchange(retained_bytes_, 0);
  const FlushResult resent = writer_.resend(std::exchange(retained_events_, {}));
  if (!resent) retain_events(resent.error().failed_events);
}

}  // namespace storylog::cli
