#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "http/protocol/request.h"
#include "http/protocol/status.h"
#include "json/json.h"
#include "runtime/runtime.h"

namespace storylog::http {

constexpr std::string_view kJsonLinesType = "application/x-ndjson";

// Writes the responses of one connection, one at a time.
class ResponseWriter {
 public:
  struct Handlers {
    Task on_finished;  // Runs inside the call that ends a response, and must not destroy the writer.
    Task on_stalled;   // The peer read nothing for `stall_timeout`. May destroy the writer.
  };

  ResponseWriter(Runtime& runtime, Connection& connection, Duration stall_timeout, Handlers handlers);

  // These functions are for the connection's owner.
  void start_request(const Request& request);
  // A response that starts before this call closes the connection, since the rest of the body is not parsed.
  void mark_request_complete() { is_request_complete_ = true; }
  bool keeps_alive() const { return keeps_alive_; }
  bool resets_on_close() const { return resets_on_close_; }
  void disable_keep_alive() { keeps_alive_ = false; }

  // A shutdown does not wait for a response that never ends by itself.
  void mark_endless() { is_endless_ = true; }
  bool is_endless() const { return is_endless_; }

  bool has_started() const { return has_started_; }
  // `value` must not contain a line break. Requires !has_started().
  void add_header(std::string_view name, std::string_view value);

  // Replaces the implementation of send_error until the next request, for a protocol that has its own errors.
  void set_error_sender(std::function<void(const Error&)> error_sender) { error_sender_ = std::move(error_sender); }

  // Each of these sends a whole response.
  void send_response(Status status, std::string_view content_type, std::string body);
  void send_json(Status status, const json::object& object);
  void send_error(const Error& error, const json::object& details = {});

  // A stream is a response of unknown length.
  void start_stream(Status status, std::string_view content_type);
  void write_chunk(std::string bytes);
  void finish_stream();
  // Closes the connection without the last chunk, so that HTTP clients report a failed transfer. HTTP/1.0 has no
  // chunks, so there every closure before finish_stream is a reset.
  void abort_stream();

  size_t get_queued_bytes() const { return connection_.get_queued_bytes(); }
  // Runs `task` once at most `max_queued_bytes` are unsent. It replaces a waiting task.
  void wait_for_drain(size_t max_queued_bytes, Task task);
  // The same once the peer has acknowledged every byte, so that a reset discards none.
  void wait_for_acknowledgement(Task task);

 private:
  void write_header(Status status, std::string_view content_type, std::string body);
  void set_reset_on_close(bool is_enabled);
  void finish_response();
  void wait_until(std::function<bool()> is_done, Task task);
  void poll_connection(const std::function<bool()>& is_done, MonotonicTime progress_time, const Task& task);

  Runtime& runtime_;
  Connection& connection_;
  Duration stall_timeout_;
  Handlers handlers_;
  std::unique_ptr<Timer> drain_timer_;
  std::function<void(const Error&)> error_sender_;
  std::string header_fields_;
  bool has_started_ = false;
  bool is_request_complete_ = false;
  bool keeps_alive_ = false;
  bool uses_chunks_ = false;
  bool resets_on_close_ = false;
  bool omits_body_ = false;
  bool is_endless_ = false;
};

// Processes one request that is not answered at once. It is destroyed after its response ends or its connection
// closes, never inside a call to the ResponseWriter.
class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  // None of these is called after the response has ended.
  virtual void handle_body(std::string_view /*bytes*/) {}
  virtual void finish_body() {}
  // Returns the error to send when the framing of the body is malformed.
  virtual Error describe_body_error(const Error& cause) const { return cause; }
};

}  // namespace storylog::http
