// An HTTP request. The first byte is the size of each read.
#include "fuzz/targets/fuzz_target.h"
#include "http/browser_guard.h"
#include "http/protocol/request_target.h"
#include "support/http_parsing.h"

namespace storylog::fuzz {

std::string generate_seed(ValueGenerator& generator) {
  std::string input(1, static_cast<char>(generator.draw_integer(0, 2)));
  input += generator.draw_choice(
      {"GET /v1/a%20b/?kind=a+b&kind=%ff&c HTTP/1.0\r\nHost: [::1]:7401\r\n\r\n",
       "POST / HTTP/1.1\r\nHost: localhost\r\nOrigin: http://localhost\r\nContent-Length: 2\r\n\r\n{}",
       "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nA: b\r\n\r\n"});
  return input;
}

bool check_input(std::string_view input) {
  if (input.empty()) return false;
  http::RequestParser parser;
  http::RequestParser piecewise_parser;
  const Result<std::string> body = parse_in_pieces(parser, input.substr(1), input.size());
  const Result<std::string> piecewise_body =
      parse_in_pieces(piecewise_parser, input.substr(1), load_value<uint8_t>(input.data()) + 1);
  if (!body || !piecewise_body) return false;
  const http::Request& request = parser.get_request();
  STORYLOG_CHECK(*body == *piecewise_body && request.body_size_bytes.value_or(body->size()) == body->size());
  return http::parse_request_target(request.target) && check_host(request, {}) && check_origin(request);
}

}  // namespace storylog::fuzz
