#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/protocol/request_parser.h"
#include "http/protocol/response_writer.h"
#include "http/protocol/upload_budget.h"
#include "runtime/callback_scope.h"

namespace storylog::http {

// Serves the requests of one HTTP/1 connection, in order and in bounded memory.
//
// It closes if a request's header takes over `timeout` to arrive, or if the peer, when it is its turn, sends no body
// byte or reads no response byte for that long.
class ServerConnection {
 public:
  // Returns null if it has sent the response. The request is valid until the handler is destroyed.
  using Dispatcher = std::function<std::unique_ptr<RequestHandler>(const Request&, ServerConnection&)>;

  // `on_closed` must destroy this object.
  ServerConnection(Runtime& runtime, std::unique_ptr<Connection> connection, UploadBudget& budget, Duration timeout,
                   Dispatcher dispatch_request, Task on_closed);

  ResponseWriter& get_response() { return response_; }
  // The handler sets the size, which counts until its response has been sent.
  UploadBudget::Reservation& get_reservation() { return reservation_; }
  // Returns whether it waits for the first byte of a request, and has sent all responses.
  bool is_idle() const { return !has_request_bytes_ && response_.get_queued_bytes() == 0; }
  // Applies back-pressure to the request's body. The bytes that were already received are still delivered.
  void set_body_paused(bool is_paused);

 private:
  enum class State { kReadingHeader, kReadingBody, kResponding, kFinishing, kClosing };

  void await_request();
  void handle_data(std::string_view bytes);
  void parse_input(std::string_view& input);
  void start_request();
  void finish_request();
  void reject_request(const Error& error);
  void finish_response();
  void start_close_timer(Duration delay);
  void close_connection();

  std::unique_ptr<Connection> connection_;
  UploadBudget::Reservation reservation_;
  Duration timeout_;
  Dispatcher dispatch_request_;
  Task on_closed_;
  std::unique_ptr<Timer> close_timer_;
  State state_ = State::kReadingHeader;
  bool has_request_bytes_ = false;
  bool is_request_complete_ = false;
  bool is_body_paused_ = false;
  std::string unparsed_input_;
  std::optional<RequestParser> parser_;
  ResponseWriter response_;
  std::unique_ptr<RequestHandler> handler_;
  CallbackScope scope_;
};

}  // namespace storylog::http
