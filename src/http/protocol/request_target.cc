#include "http/protocol/request_target.h"

#include <algorithm>
#include <charconv>

#include "core/format.h"

namespace storylog::http {
namespace {

// Removes the text up to the first `separator`, and the separator, from `text`.
std::string_view take_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

Result<std::string> decode_component(std::string_view text, char plus_replacement) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index] == '+' ? plus_replacement : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    uint8_t byte = 0;
    if (digits.size() != 2 || std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
      return make_error(ErrorCode::kInvalidArgument, "invalid percent-encoding in {:?}; write '%' as %25", text);
    }
    decoded += static_cast<char>(byte);
    index += 2;
  }
  return decoded;
}

}  // namespace

Result<RequestTarget> parse_request_target(std::string_view text) {
  if (!text.starts_with('/')) return Error{ErrorCode::kInvalidArgument, "the request target must start with '/'"};
  RequestTarget target;
  for (std::string_view path = take_token(text, '?').substr(1); !path.empty();) {
    Result<std::string> segment = decode_component(take_token(path, '/'), '+');
    if (!segment) return segment.error();
    target.segments.push_back(std::move(*segment));
  }
  while (!text.empty()) {
    std::string_view assignment = take_token(text, '&');
    if (assignment.empty()) continue;
    const Result<std::string> name = decode_component(take_token(assignment, '='), ' ');
    if (!name) return name.error();
    Result<std::string> value = decode_component(assignment, ' ');
    if (!value) return value.error();
    target.parameters[*name].push_back(std::move(*value));
  }
  return target;
}

}  // namespace storylog::http
