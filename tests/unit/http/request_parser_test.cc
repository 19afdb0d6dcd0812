#include "http/protocol/request_parser.h"

#include <gtest/gtest.h>

#include "support/http_parsing.h"

namespace storylog::http {
namespace {

TEST(RequestParserTest, ResultDoesNotDependOnPieceSize) {
  for (const std::string_view text :
       {"POST /a HTTP/1.1\r\nX-Name: 1\r\nx-name: 2\r\nContent-Length: 7\r\n\r\nabc\r\nde",
        "POST /a HTTP/1.1\r\nX-Name: 1, 2\r\nTransfer-Encoding: chunked\r\n\r\n"
        "3;extension=1\r\nabc\r\n4\r\n\r\nde\r\n0\r\nX-Name: trailer\r\n\r\n",
        "POST /a HTTP/1.1\r\nX-Name: 1, 2\r\nTransfer-Encoding: chunked\r\n\r\n7\r\nabc\r\nde\r\n0\r\n\r\n"}) {
    for (size_t piece_bytes = 1; piece_bytes <= text.size(); ++piece_bytes) {
      RequestParser parser;
      const Result<std::string> body = parse_in_pieces(parser, text, piece_bytes);
      ASSERT_TRUE(body) << body.error().message << " with piece_bytes=" << piece_bytes << " in " << text;
      EXPECT_EQ(*body, "abc\r\nde");
      EXPECT_EQ(parser.get_request().find_header("x-name"), "1, 2");
    }
  }
}

TEST(RequestParserTest, LimitsHeadersThatArriveInPieces) {
  std::string fields;
  while (fields.size() < 2 * kMaxHeaderBytes) fields += "Name: value\r\n";
  const std::string chunked_header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::vector<std::string> texts = {"GET / HTTP/1.1\r\n" + fields, chunked_header + "0\r\n" + fields,
                                          chunked_header + std::string(fields.size(), '0')};
  for (const std::string& text : texts) {
    RequestParser parser;
    EXPECT_EQ(parse_in_pieces(parser, text, 100).error().code, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace storylog::http
