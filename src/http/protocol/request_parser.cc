#include "http/protocol/request_parser.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/basic_parser.hpp>

#include <utility>

#include "core/format.h"

namespace storylog::http {
namespace beast = boost::beast;

class RequestParser::Implementation final : public beast::http::basic_parser<true> {
 public:
  Implementation() {
    header_limit(UINT32_MAX);  // Beast applies its limit to each call, not to the whole header.
    body_limit(UINT64_MAX);
  }

  const Request& get_request() const { return request_; }

  Result<Part> parse_part(std::string_view& input) {
    while (!is_done()) {
      const bool had_header = is_header_done();
      // Beast 1.81 fails an assertion if an empty chunked body arrives in pieces.
      const bool awaits_first_chunk = had_header && chunked() && !has_chunk_;
      if (input.size() < (awaits_first_chunk ? kEmptyChunkedBody.size() : 1)) return Part{};
      beast::error_code error;
      const size_t consumed_bytes = put(boost::asio::const_buffer(input.data(), input.size()), error);
      input.remove_prefix(consumed_bytes);
      const bool is_incomplete = error == beast::http::error::need_more;
      header_bytes_ = had_header ? 0 : header_bytes_ + consumed_bytes;
      if (header_bytes_ + (is_incomplete ? input.size() : 0) > kMaxHeaderBytes) {
        return make_error(ErrorCode::kInvalidArgument, "the HTTP header exceeds {} bytes", kMaxHeaderBytes);
      }
      if (is_incomplete) return Part{};
      if (error) return make_error(ErrorCode::kInvalidArgument, "malformed HTTP request: {}", error.message());
      if (!had_header && is_header_done()) return finish_header();
      if (!body_.empty()) return Part{Part::Type::kBody, std::exchange(body_, {})};
    }
    return Part{Part::Type::kEnd};
  }

 private:
  static constexpr std::string_view kEmptyChunkedBody = "0\r\n\r\n";

  Result<Part> finish_header() {
    const std::optional<std::string_view> encoding = request_.find_header("transfer-encoding");
    if (encoding && !beast::iequals(*encoding, "chunked")) {
      return make_error(ErrorCode::kInvalidArgument, "Transfer-Encoding {:?} is not supported", *encoding);
    }
    if (!chunked()) request_.body_size_bytes = content_length().value_or(0);
    request_.keeps_alive = request_.is_version_1_1 && keep_alive();
    return Part{Part::Type::kHeader};
  }

  void on_request_impl(beast::http::verb, beast::string_view method, beast::string_view target, int version,
                       beast::error_code&) override {
    request_.method = method;
    request_.target = target;
    request_.is_version_1_1 = version == 11;
  }

  void on_field_impl(beast::http::field, beast::string_view name, beast::string_view value,
                     beast::error_code&) override {
    if (is_header_done()) return;  // A trailer.
    const auto [header, is_new] = request_.headers.try_emplace(boost::to_lower_copy(std::string(name)), value);
    if (!is_new) header->second.append(", ").append(value);
  }

  size_t on_body_impl(beast::string_view body, beast::error_code&) override {
    body_ = body;
    return body.size();
  }

  size_t on_chunk_body_impl(uint64_t, beast::string_view body, beast::error_code& error) override {
    return on_body_impl(body, error);
  }

  void on_response_impl(int, beast::string_view, int, beast::error_code&) override {}
  void on_header_impl(beast::error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, beast::error_code&) override {}
  void on_chunk_header_impl(uint64_t, beast::string_view, beast::error_code&) override { has_chunk_ = true; }
  void on_finish_impl(beast::error_code&) override {}

  Request request_;
  size_t header_bytes_ = 0;
  bool has_chunk_ = false;
  std::string_view body_;
};

RequestParser::RequestParser() : implementation_(std::make_unique<Implementation>()) {}

RequestParser::~RequestParser() = default;

Result<RequestParser::Part> RequestParser::parse_part(std::string_view& input) {
  return implementation_->parse_part(input);
}

const Request& RequestParser::get_request() const { return implementation_->get_request(); }

}  // namespace storylog::http
