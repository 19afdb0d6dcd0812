#include "http/protocol/server_connection.h"

#include <boost/algorithm/string/predicate.hpp>

namespace storylog::http {
namespace {

// Closing a socket that has unread input resets the connection, which may destroy the response before the peer
// reads it. So the rest of a refused request is discarded until this long after the peer has acknowledged the response.
// A deliberate reset waits as long.
constexpr Duration kLingerDuration = 5s;
// The next request starts once at most this much of the previous responses is unsent.
constexpr size_t kMaxUnsentBytes = 64 * kKiB;

}  // namespace

ServerConnection::ServerConnection(Runtime& runtime, std::unique_ptr<Connection> connection, UploadBudget& budget,
                                   Duration timeout, Dispatcher dispatch_request, Task on_closed)
    : connection_(std::move(connection)),
      reservation_(budget),
      timeout_(timeout),
      dispatch_request_(std::move(dispatch_request)),
      on_closed_(std::move(on_closed)),
      close_timer_(runtime.create_timer()),
      response_(runtime, *connection_, timeout,
                {.on_finished =
                     [this, &runtime] {
                       state_ = State::kFinishing;
                       runtime.post_task(scope_.bind([this] { finish_response(); }));
                     },
                 .on_stalled = [this] { close_connection(); }}) {
  connection_->set_handlers({.on_data = [this](std::string_view bytes) { handle_data(bytes); },
                             .on_closed = [this](const Error&) { close_connection(); }});
  await_request();
}

void ServerConnection::set_body_paused(bool is_paused) {
  if (state_ != State::kReadingBody || std::exchange(is_body_paused_, is_paused) == is_paused) return;
  connection_->set_reading_enabled(!is_paused);
  is_paused ? close_timer_->cancel() : start_close_timer(timeout_);
}

void ServerConnection::await_request() {
  state_ = State::kReadingHeader;
  has_request_bytes_ = is_request_complete_ = is_body_paused_ = false;
  reservation_.set_size(0);
  parser_.emplace();
  response_.start_request({});
  connection_->set_reading_enabled(true);
  start_close_timer(timeout_);
  handle_data({});
}

void ServerConnection::handle_data(std::string_view bytes) {
  if (state_ == State::kClosing) return;
  if (!unparsed_input_.empty()) bytes = unparsed_input_.append(bytes);
  has_request_bytes_ |= !bytes.empty();
  parse_input(bytes);
  unparsed_input_ = std::string(bytes);
  if (state_ == State::kReadingBody && !is_body_paused_) start_close_timer(timeout_);
  // Below this amount of pipelined input, reading continues during a response, to detect a disconnection.
  if (unparsed_input_.size() > kMaxHeaderBytes) connection_->set_reading_enabled(false);
}

void ServerConnection::parse_input(std::string_view& input) {
  using Type = RequestParser::Part::Type;
  while (state_ == State::kReadingHeader || state_ == State::kReadingBody) {
    const Result<RequestParser::Part> part = parser_->parse_part(input);
    if (!part) return reject_request(part.error());
    switch (part->type) {
      case Type::kIncomplete:
        return;
      case Type::kHeader:
        start_request();
        break;
      case Type::kBody:
        handler_->handle_body(part->body);
        break;
      case Type::kEnd:
        finish_request();
        break;
    }
  }
}

void ServerConnection::start_request() {
  const Request& request = parser_->get_request();
  state_ = State::kReadingBody;
  is_request_complete_ = request.body_size_bytes == 0;
  response_.start_request(request);
  handler_ = dispatch_request_(request, *this);
  const bool expects_continue = boost::iequals(request.find_header("expect").value_or(""), "100-continue");
  if (expects_continue && request.is_version_1_1 && !response_.has_started()) {
    connection_->write("HTTP/1.1 100 Continue\r\n\r\n", {});
  }
}

void ServerConnection::finish_request() {
  set_body_paused(false);
  close_timer_->cancel();
  state_ = State::kResponding;
  is_request_complete_ = true;
  response_.mark_request_complete();
  handler_->finish_body();
}

void ServerConnection::reject_request(const Error& error) {
  const std::unique_ptr<RequestHandler> handler = std::move(handler_);
  if (response_.has_started()) return response_.abort_stream();
  response_.send_error(handler ? handler->describe_body_error(error) : error);
}

void ServerConnection::finish_response() {
  handler_.reset();
  close_timer_->cancel();
  if (response_.keeps_alive()) return response_.wait_for_drain(kMaxUnsentBytes, [this] { await_request(); });
  state_ = State::kClosing;
  connection_->set_reading_enabled(true);
  response_.wait_for_drain(0, [this] {
    reservation_.set_size(0);
    if (is_request_complete_ && !response_.resets_on_close()) return start_close_timer(0s);
    response_.wait_for_acknowledgement([this] { start_close_timer(kLingerDuration); });
  });
}

void ServerConnection::start_close_timer(Duration delay) {
  close_timer_->start(delay, [this] { close_connection(); });
}

void ServerConnection::close_connection() { std::exchange(on_closed_, {})(); }

}  // namespace storylog::http
