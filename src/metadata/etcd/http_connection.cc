#include "metadata/etcd/http_connection.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include <limits>

#include "core/logging.h"

namespace storylog::etcd {

namespace http = boost::beast::http;

namespace {

constexpr size_t kMinSampledUploadBytes = 14'000;  // TCP's initial window.
constexpr Duration kMinRoundTripTime = 10ms;

}  // namespace

struct HttpConnection::Exchange {
  Result<void> parse_bytes(std::string_view bytes) {
    unparsed_bytes.append(bytes);
    boost::asio::const_buffer remainder = boost::asio::buffer(unparsed_bytes);
    boost::beast::error_code status;
    while (remainder.size() > 0 && !parser.is_done() && !status) remainder += parser.put(remainder, status);
    if (status && status != http::error::need_more) {
      return make_error(ErrorCode::kUnavailable, "malformed HTTP response: {}", status.message());
    }
    unparsed_bytes.erase(0, unparsed_bytes.size() - remainder.size());
    return {};
  }

  // The body has no newline before `search_offset`.
  void deliver_lines(size_t search_offset, const CallbackScope::Observer& lifetime) {
    std::string& body = parser.get().body();
    size_t start = 0;
    for (size_t end = body.find('\n', search_offset); end != std::string::npos && !lifetime.expired();
         end = body.find('\n', start)) {
      on_line(std::string_view(body).substr(start, end - start));
      start = end + 1;
    }
    body.erase(0, start);
  }

  http::response_parser<http::string_body> parser;
  std::string unparsed_bytes;
  size_t unacknowledged_bytes = 0;  // Of a large request, at the last poll.
  bool is_upload_slow = false;
  MonotonicTime progress_time = MonotonicTime::min();
  Callback<HttpResponse> on_response;
  std::function<void(std::string_view)> on_line;
};

HttpConnection::HttpConnection(AddressSelector& selector, const Address& address)
    : runtime_(selector.get_runtime()),
      address_(address),
      generation_(selector.get_generation()),
      connection_(selector.connect(address)) {
  connection_->set_handlers({
      .on_connected = [this] { handle_connection(); },
      .on_data = [this](std::string_view bytes) { handle_data(bytes); },
      .on_closed = [this](const Error& error) { close_connection(error); },
  });
}

void HttpConnection::post_request(std::string_view target, std::string_view token, SharedBytes body,
                                  Callback<HttpResponse> on_response, std::function<void(std::string_view)> on_line) {
  STORYLOG_CHECK(is_open() && !exchange_, "the connection to {} is closed or has a pending request", address_);
  exchange_ = std::make_shared<Exchange>();
  exchange_->parser.body_limit(std::numeric_limits<uint64_t>::max());  // A watch's body never ends.
  exchange_->on_response = std::move(on_response);
  exchange_->on_line = std::move(on_line);
  // Without Accept, etcd takes a request that has no token for one of the user whom its own certificate names.
  const std::string header = fmt::format(
      "POST {} HTTP/1.1\r\n"
      "Host: {}\r\n"
      "{}"
      "Grpc-Metadata-hasleader: true\r\n"
      "Accept: application/json\r\n"
      "Content-Type: application/json\r\n"
      "Content-Length: {}\r\n\r\n",
      target, address_, token.empty() ? "" : fmt::format("Authorization: {}\r\n", token), body.size());
  if (body.size() >= kMinSampledUploadBytes) exchange_->unacknowledged_bytes = header.size() + body.size();
  connection_->write(header, std::move(body));
}

MonotonicTime HttpConnection::poll_progress_time() {
  if (!exchange_) return MonotonicTime::min();
  if (exchange_->unacknowledged_bytes > 0) {
    const size_t size_bytes = connection_->get_unacknowledged_bytes();
    const bool has_advanced = size_bytes < std::exchange(exchange_->unacknowledged_bytes, size_bytes);
    exchange_->is_upload_slow |= size_bytes > 0;
    if (has_advanced && exchange_->is_upload_slow) exchange_->progress_time = runtime_.get_monotonic_time();
  }
  return exchange_->progress_time;
}

Duration HttpConnection::get_round_trip_time() const {
  const Duration time = connection_ ? connection_->get_round_trip_time() : 0ns;
  return time >= kMinRoundTripTime ? time : 0ns;
}

// On a long link, the handshake takes longer than a hedge waits.
void HttpConnection::handle_connection() {
  has_connected_ = true;
  if (exchange_ && get_round_trip_time() > 0ns) exchange_->progress_time = runtime_.get_monotonic_time();
}

void HttpConnection::handle_data(std::string_view bytes) {
  const CallbackScope::Observer lifetime = scope_.create_observer();
  const std::shared_ptr exchange = exchange_;  // A running callback must outlive the connection.
  if (!exchange) return close_connection({ErrorCode::kUnavailable, "received data without a request"});
  exchange->progress_time = runtime_.get_monotonic_time();
  std::string& body = exchange->parser.get().body();
  const size_t previous_size_bytes = body.size();
  if (auto result = exchange->parse_bytes(bytes); !result) return close_connection(result.error());
  const unsigned status = exchange->parser.get().result_int();
  if (exchange->on_line && status == static_cast<unsigned>(http::status::ok))
    exchange->deliver_lines(previous_size_bytes, lifetime);
  if (lifetime.expired() || !exchange->parser.is_done()) return;
  exchange_.reset();
  if (!exchange->parser.keep_alive()) connection_.reset();
  exchange->on_response(HttpResponse{status, std::move(body)});
}

void HttpConnection::close_connection(const Error& error) {
  Result<HttpResponse> response = error;
  connection_.reset();
  if (exchange_) std::exchange(exchange_, nullptr)->on_response(std::move(response));
}

}  // namespace storylog::etcd
