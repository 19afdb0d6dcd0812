#include "http/protocol/response_writer.h"

#include <algorithm>

#include "core/format.h"
#include "json/json_forms.h"

namespace storylog::http {
namespace {

constexpr Duration kMinPollInterval = 500us;
constexpr Duration kMaxPollInterval = 100ms;

}  // namespace

ResponseWriter::ResponseWriter(Runtime& runtime, Connection& connection, Duration stall_timeout, Handlers handlers)
    : runtime_(runtime),
      connection_(connection),
      stall_timeout_(stall_timeout),
      handlers_(std::move(handlers)),
      drain_timer_(runtime.create_timer()) {}

void ResponseWriter::start_request(const Request& request) {
  error_sender_ = nullptr;
  has_started_ = is_endless_ = false;
  is_request_complete_ = request.body_size_bytes == 0;
  keeps_alive_ = request.keeps_alive;
  uses_chunks_ = request.is_version_1_1;
  omits_body_ = request.method == "HEAD";
}

void ResponseWriter::add_header(std::string_view name, std::string_view value) {
  header_fields_.append(name).append(": ").append(value).append("\r\n");
}

void ResponseWriter::send_response(Status status, std::string_view content_type, std::string body) {
  add_header("Content-Length", std::to_string(body.size()));
  write_header(status, content_type, omits_body_ ? std::string() : std::move(body));
  finish_response();
}

void ResponseWriter::send_json(Status status, const json::object& object) {
  send_response(status, "application/json", serialize_json(object) + '\n');
}

void ResponseWriter::send_error(const Error& error, const json::object& details) {
  if (error_sender_) return error_sender_(error);
  send_json(get_error_status(error.code), encode_error(error, details));
}

void ResponseWriter::start_stream(Status status, std::string_view content_type) {
  uses_chunks_ ? add_header("Transfer-Encoding", "chunked") : set_reset_on_close(true);
  write_header(status, content_type, {});
}

void ResponseWriter::write_chunk(std::string bytes) {
  if (bytes.empty()) return;
  const std::string chunk_header = uses_chunks_ ? fmt::format("{:x}\r\n", bytes.size()) : "";
  connection_.write(chunk_header, SharedBytes(std::move(bytes)));
  if (uses_chunks_) connection_.write("\r\n", {});
}

void ResponseWriter::finish_stream() {
  uses_chunks_ ? connection_.write("0\r\n\r\n", {}) : set_reset_on_close(false);
  finish_response();
}

void ResponseWriter::abort_stream() {
  keeps_alive_ = false;
  finish_response();
}

void ResponseWriter::write_header(Status status, std::string_view content_type, std::string body) {
  has_started_ = true;
  keeps_alive_ = keeps_alive_ && is_request_complete_;
  if (!keeps_alive_) add_header("Connection", "close");
  if (status == Status::kUnauthorized) add_header("WWW-Authenticate", "Bearer");
  if (status == Status::kTooManyRequests || status == Status::kServiceUnavailable) add_header("Retry-After", "1");
  add_header("Content-Type", content_type);
  add_header("Cache-Control", "no-store");
  add_header("X-Content-Type-Options", "nosniff");
  add_header("Cross-Origin-Resource-Policy", "same-origin");
  connection_.write(
      fmt::format("HTTP/1.1 {} {}\r\n{}\r\n", static_cast<int>(status), get_reason_phrase(status), header_fields_),
      SharedBytes(std::move(body)));
  header_fields_.clear();
}

void ResponseWriter::set_reset_on_close(bool is_enabled) {
  resets_on_close_ = is_enabled;
  connection_.set_reset_on_close(is_enabled);
}

void ResponseWriter::finish_response() {
  drain_timer_->cancel();
  handlers_.on_finished();
}

void ResponseWriter::wait_for_drain(size_t max_queued_bytes, Task task) {
  wait_until([=, this] { return get_queued_bytes() <= max_queued_bytes; }, std::move(task));
}

void ResponseWriter::wait_for_acknowledgement(Task task) {
  wait_until([this] { return connection_.get_unacknowledged_bytes() == 0; }, std::move(task));
}

void ResponseWriter::wait_until(std::function<bool()> is_done, Task task) {
  drain_timer_->start(0s, [this, is_done = std::move(is_done), task = std::move(task)] {
    poll_connection(is_done, runtime_.get_monotonic_time(), task);
  });
}

// The socket's buffer has megabytes, so a slow reader's progress shows there long before the queue shrinks.
void ResponseWriter::poll_connection(const std::function<bool()>& is_done, MonotonicTime progress_time,
                                     const Task& task) {
  if (is_done()) return Task(task)();
  const size_t pending_bytes = connection_.get_unacknowledged_bytes();
  const Duration stall_duration = runtime_.get_monotonic_time() - progress_time;
  if (stall_duration >= stall_timeout_) return Task(handlers_.on_stalled)();
  drain_timer_->start(std::clamp(stall_duration, kMinPollInterval, kMaxPollInterval), [=, this] {
    const bool has_progressed = connection_.get_unacknowledged_bytes() < pending_bytes;
    poll_connection(is_done, has_progressed ? runtime_.get_monotonic_time() : progress_time, task);
  });
}

}  // namespace storylog::http
