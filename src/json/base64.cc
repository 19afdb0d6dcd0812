#include "json/base64.h"

#include <openssl/evp.h>

#include <utility>

#include "core/format.h"

namespace storylog {

std::string encode_base64(std::string_view bytes) {
  // EVP_EncodeBlock also writes the string's terminator.
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), reinterpret_cast<const uint8_t*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

Result<std::string> decode_base64(std::string_view text) {
  if (text.size() % 4 != 0) {
    return make_error(ErrorCode::kInvalidArgument, "base64 text has length={}, expected a multiple of 4", text.size());
  }
  std::string bytes(text.size() / 4 * 3, '\0');
  // EVP_DecodeBlock skips whitespace at both ends, and decodes each '=' as zero bits wherever it is.
  const int size_bytes = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()),
                                         reinterpret_cast<const uint8_t*>(text.data()), static_cast<int>(text.size()));
  const std::string_view padding = text.substr(std::min(text.find('='), text.size()));
  if (!std::cmp_equal(size_bytes, bytes.size()) || !std::string_view("==").starts_with(padding)) {
    constexpr std::string_view kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    return make_error(ErrorCode::kInvalidArgument, "base64 text has an invalid character at offset={}",
                      text.find_first_not_of(kAlphabet));
  }
  bytes.resize(bytes.size() - padding.size());
  return bytes;
}

}  // namespace storylog
