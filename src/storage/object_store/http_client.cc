#include "storage/object_store/http_client.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include <mutex>
#include <optional>
#include <regex>
#include <vector>

#include "core/format.h"
#include "core/units.h"

namespace storylog::s3 {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Deadline = std::chrono::steady_clock::time_point;

constexpr size_t kMaxIdleConnectionCount = 16;

struct Origin {
  std::string authority;
  std::string host;
  std::string port;
  std::unique_ptr<asio::ssl::context> tls_context;  // Null for plain HTTP.
};

// Beast enforces timeouts only on asynchronous operations, so each connection runs them on its own io_context.
// Methods throw boost::system::system_error.
class HttpConnection {
 public:
  HttpConnection(const Origin& origin, Deadline deadline) {
    buffer_.reserve(64 * kKiB);  // Beast reads only 512 bytes at a time into a buffer without capacity.
    const auto endpoints = asio::ip::tcp::resolver(context_).resolve(origin.host, origin.port);
    stream_.expires_at(deadline);
    run_operation([&](auto handler) { stream_.async_connect(endpoints, handler); });
    stream_.socket().set_option(asio::ip::tcp::no_delay(true));
    if (origin.tls_context) start_tls(origin);
  }

  HttpResponse send_request(const HttpRequest& request, uint64_t max_response_bytes, Deadline deadline) {
    stream_.expires_at(deadline);
    http::request<http::span_body<const char>> message;
    message.method_string(request.method);
    message.target(request.query.empty() ? request.path : request.path + "?" + request.query);
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    http::response_parser<http::string_body> parser;
    parser.body_limit(max_response_bytes);
    const auto exchange_messages = [&](auto& stream) {
      // A server may reject a request and close the connection before it has read the body. Its response names the
      // cause, and every other write error also fails the read.
      std::ignore = try_operation([&](auto handler) { http::async_write(stream, message, handler); });
      if (!stream_.socket().is_open()) throw beast::system_error(beast::error::timeout);
      run_operation([&](auto handler) { http::async_read(stream, buffer_, parser, handler); });
    };
    tls_stream_ ? exchange_messages(*tls_stream_) : exchange_messages(stream_);

    is_reusable_ = parser.keep_alive();
    HttpResponse response{parser.get().result_int(), {}, std::move(parser.get().body())};
    for (const auto& field : parser.get()) {
      response.headers[boost::to_lower_copy(std::string(field.name_string()))] = std::string(field.value());
    }
    return response;
  }

  bool is_reusable() const { return is_reusable_; }

 private:
  void start_tls(const Origin& origin) {
    tls_stream_.emplace(stream_, *origin.tls_context);
    tls_stream_->set_verify_mode(asio::ssl::verify_peer);
    tls_stream_->set_verify_callback(asio::ssl::host_name_verification(origin.host));
    SSL_set_tlsext_host_name(tls_stream_->native_handle(), origin.host.c_str());
    run_operation([&](auto handler) { tls_stream_->async_handshake(asio::ssl::stream_base::client, handler); });
  }

  template <typename Initiation>
  beast::error_code try_operation(const Initiation& initiate) {
    beast::error_code result;
    initiate([&result](beast::error_code error, auto&&...) { result = error; });
    context_.restart();
    context_.run();
    return result;
  }

  template <typename Initiation>
  void run_operation(const Initiation& initiate) {
    if (const beast::error_code error = try_operation(initiate)) throw beast::system_error(error);
  }

  asio::io_context context_{1};
  beast::tcp_stream stream_{context_};
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_stream_;
  beast::flat_buffer buffer_;
  bool is_reusable_ = false;
};

class PooledHttpClient final : public HttpClient {
 public:
  explicit PooledHttpClient(Origin origin) : origin_(std::move(origin)) {}

  const std::string& get_authority() const override { return origin_.authority; }

  Result<HttpResponse> send_request(const HttpRequest& request, uint64_t max_response_bytes,
                                    Duration timeout) override {
    const Deadline deadline = std::chrono::steady_clock::now() + timeout;
    if (std::unique_ptr<HttpConnection> connection = take_idle_connection()) {
      Result<HttpResponse> response = send_on_connection(std::move(connection), request, max_response_bytes, deadline);
      // Otherwise the server has probably closed the connection while it was idle.
      if (response || std::chrono::steady_clock::now() >= deadline) return response;
    }
    return send_on_connection(nullptr, request, max_response_bytes, deadline);
  }

 private:
  // Opens a connection if `connection` is null.
  Result<HttpResponse> send_on_connection(std::unique_ptr<HttpConnection> connection, const HttpRequest& request,
                                          uint64_t max_response_bytes, Deadline deadline) {
    try {
      if (!connection) connection = std::make_unique<HttpConnection>(origin_, deadline);
      HttpResponse response = connection->send_request(request, max_response_bytes, deadline);
      const std::lock_guard lock(mutex_);
      if (connection->is_reusable() && idle_connections_.size() < kMaxIdleConnectionCount) {
        idle_connections_.push_back(std::move(connection));
      }
      return response;
    } catch (const beast::system_error& exception) {
      return Error{ErrorCode::kUnavailable, exception.code().message()};
    }
  }

  std::unique_ptr<HttpConnection> take_idle_connection() {
    const std::lock_guard lock(mutex_);
    if (idle_connections_.empty()) return nullptr;
    std::unique_ptr<HttpConnection> connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }

  const Origin origin_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> create_http_client(const std::string& origin, const std::string& ca_file) {
  constexpr size_t kMaxOriginBytes = 300;
  const std::regex pattern(R"((https?)://((?:([\w.-]+)|\[([0-9a-fA-F:.]+)\])(?::(\d{1,5}))?)/?)");
  std::smatch match;
  if (origin.size() > kMaxOriginBytes || !std::regex_match(origin, match, pattern) ||
      (match[5].matched && std::stoi(match[5]) > UINT16_MAX)) {
    // The message omits the value, which might contain credentials.
    return Error{ErrorCode::kInvalidArgument, "an S3 endpoint must be http://HOST[:PORT] or https://HOST[:PORT]"};
  }
  const bool uses_tls = match[1] == "https";
  const std::string default_port = uses_tls ? "443" : "80";
  Origin parsed{match[2], match[3].matched ? match[3] : match[4], match[5].matched ? match.str(5) : default_port};
  if (uses_tls) {
    parsed.tls_context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_client);
    beast::error_code error;
    ca_file.empty() ? parsed.tls_context->set_default_verify_paths(error)
                    : parsed.tls_context->load_verify_file(ca_file, error);
    if (error) return make_error(ErrorCode::kInvalidArgument, "cannot load ca_file={:?}: {}", ca_file, error.message());
  }
  return std::make_unique<PooledHttpClient>(std::move(parsed));
}

}  // namespace storylog::s3
