#include "http/append_response.h"

#include "core/format.h"
#include "json/json_forms.h"

namespace storylog::http {
namespace {

// Returns false for the failures that end with an outage, or that an operator can cure.
bool is_caused_by_event(ErrorCode code) {
  return code == ErrorCode::kInvalidArgument || code == ErrorCode::kOperationIdConflict ||
         code == ErrorCode::kOutsideAcceptanceWindow || code == ErrorCode::kExpired;
}

Status get_retry_status(ErrorCode code) {
  const Status status = get_error_status(code);
  return status == Status::kConflict ? Status::kServiceUnavailable : status;
}

}  // namespace

void AppendResponse::write_ready_results() {
  for (; !entries_.empty() && entries_.front().result; entries_.pop_front()) encode_result(entries_.front());
  if (has_success_ && lines_.size() > kMaxBufferedBytes) start_streaming();
  if (!is_streaming_ || lines_.empty()) return;
  if (!response_.has_started()) {
    if (!has_success_ && !allows_unknown_status_) return;
    has_sent_ok_status_ = !error_code_;
    has_sent_multi_status_ = error_code_ && has_success_ && !needs_retry();
    const Status failure_status =
        has_sent_multi_status_ ? Status::kMultiStatus : get_error_status(ErrorCode::kOutcomeUnknown);
    response_.start_stream(error_code_ ? failure_status : Status::kOk, kJsonLinesType);
  }
  response_.write_chunk(std::exchange(lines_, {}));
}

void AppendResponse::finish_response() {
  if (has_too_many_errors()) {
    add_entry(std::nullopt).result = AppendError{make_error(
        ErrorCode::kInvalidArgument, "the first {} events failed, so any further ones were ignored", result_count_)};
    write_ready_results();
  }
  // A whole response with status 200 must mean that every event is stored.
  if ((has_sent_ok_status_ && error_code_) || (has_sent_multi_status_ && needs_retry()))
    return response_.abort_stream();
  if (response_.has_started()) return response_.finish_stream();
  if (result_count_ == 0) return response_.send_error({ErrorCode::kInvalidArgument, "the body contains no event"});
  Status status = Status::kOk;
  if (error_code_) status = has_success_ ? Status::kMultiStatus : get_error_status(*error_code_);
  if (needs_retry() && status != Status::kGatewayTimeout)
    status = has_success_ ? Status::kGatewayTimeout : get_retry_status(*retry_code_);
  response_.send_response(status, result_count_ == 1 ? "application/json" : kJsonLinesType, std::move(lines_));
}

void AppendResponse::encode_result(const Entry& entry) {
  ++result_count_;
  if (const AppendResult& result = *entry.result) {
    has_success_ = true;
    append_acknowledgement_json(lines_, *result);
  } else {
    const AppendError& error = result.error();
    if (!error_code_ || error.code == ErrorCode::kOutcomeUnknown) error_code_ = error.code;
    if (!retry_code_ && !is_caused_by_event(error.code)) retry_code_ = error.code;
    json::object details = encode_error_details(error);
    if (entry.line_number) details["line"] = *entry.line_number;
    const std::string line = serialize_json(encode_error(error, details));
    error_bytes_ += line.size();
    lines_ += line;
  }
  lines_ += '\n';
}

}  // namespace storylog::http
