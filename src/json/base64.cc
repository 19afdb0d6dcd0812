#include "json/base64.h"

#include <boost/beast/core/detail/base64.hpp>

#include "core/format.h"

namespace storylog {

namespace base64 = boost::beast::detail::base64;

std::string encode_base64(std::string_view bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

Result<std::string> decode_base64(std::string_view text) {
  if (text.size() % 4 != 0) {
    return make_error(ErrorCode::kInvalidArgument, "base64 text has length={}, expected a multiple of 4", text.size());
  }
  std::string bytes(base64::decoded_size(text.size()), '\0');
  const auto [size_bytes, end_offset] = base64::decode(bytes.data(), text.data(), text.size());
  if (const std::string_view padding = text.substr(end_offset); !std::string_view("==").starts_with(padding)) {
    return make_error(ErrorCode::kInvalidArgument, "base64 text has an invalid character at offset={}", end_offset);
  }
  bytes.resize(size_bytes);
  return bytes;
}

}  // namespace storylog
