#pragma once

#include <string>

#include "http/protocol/request_parser.h"

namespace storylog::http {

// Delivers `text` in pieces of `piece_bytes`, and returns the body.
inline Result<std::string> parse_in_pieces(RequestParser& parser, std::string_view text, size_t piece_bytes) {
  std::string buffer;
  std::string body;
  for (size_t offset = 0; offset < text.size(); offset += piece_bytes) {
    std::string_view input = buffer.append(text.substr(offset, piece_bytes));
    while (true) {
      const Result<RequestParser::Part> part = parser.parse_part(input);
      if (!part) return part.error();
      if (part->type == RequestParser::Part::Type::kEnd) return body;
      if (part->type == RequestParser::Part::Type::kIncomplete) break;
      body += part->body;
    }
    buffer = std::string(input);
  }
  return Error{ErrorCode::kUnavailable, "the request is incomplete"};
}

}  // namespace storylog::http
