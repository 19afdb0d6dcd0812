#include "http/upload_writer.h"

#include "runtime/retried_call.h"

namespace storylog::http {
namespace {

constexpr size_t kEventOverheadBytes = 128;

}  // namespace

UploadWriter::UploadWriter(WriterPool& pool, const std::string& story_path, Duration timeout)
    : timeout_(timeout),
      writer_(pool.acquire_ordered_writer(story_path, timeout, std::bind_front(&UploadWriter::retain_event, this))) {}

bool UploadWriter::will_resend(ErrorCode code) const { return !is_input_finished_ && is_retryable(code); }

void UploadWriter::append_event(const NewEvent& event, AppendCallback callback) {
  resend_events();
  writer_->append_event(event, scope_.bind([this, callback = std::move(callback)](AppendResult result) {
    if (result || !will_resend(result.error().code)) return callback(std::move(result));
    AppendError error = result.error();
    error.code = ErrorCode::kOutcomeUnknown;
    error.message += "; it is sent again before the next event of the body";
    callback(std::move(error));
  }));
}

void UploadWriter::retain_event(const EventView& event, const AppendError& error, Timestamp retry_horizon) {
  if (!will_resend(error.code)) return;
  FailedEvent& failure = failed_events_.emplace_back(FailedEvent{.retry_horizon = retry_horizon});
  append_event_record(failure.record, event);
  failed_bytes_ += kEventOverheadBytes + failure.record.size();
}

void UploadWriter::resend_events() {
  resent_bytes_ += std::exchange(failed_bytes_, 0);
  for (const FailedEvent& failure : std::exchange(failed_events_, {})) {
    const size_t size_bytes = kEventOverheadBytes + failure.record.size();
    writer_->append_valid_event(decode_event_record(failure.record.data()), failure.retry_horizon, timeout_,
                                [this, size_bytes](const AppendResult& /*result*/) { resent_bytes_ -= size_bytes; });
  }
}

}  // namespace storylog::http
