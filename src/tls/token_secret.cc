#include "tls/token_secret.h"

#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>

#include "core/logging.h"
#include "tls/fork_guard.h"

namespace storylog {
namespace {

constexpr std::string_view kTokenPrefix = "slt_";
constexpr size_t kSecretBytes = 32;
constexpr size_t kIdBytes = 8;

bool is_hexadecimal(std::string_view text, size_t size_bytes) {
  return text.size() == 2 * size_bytes && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace

std::string generate_token() {
  std::array<unsigned char, kSecretBytes> secret{};
  const auto guard = tls::block_fork();
  STORYLOG_CHECK(RAND_bytes(secret.data(), secret.size()) == 1);
  return fmt::format("{}{:02x}", kTokenPrefix, fmt::join(secret, ""));
}

std::string compute_token_digest(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  const auto guard = tls::block_fork();
  STORYLOG_CHECK(SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data()) != nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string get_token_id(std::string_view digest) { return std::string(digest.substr(0, 2 * kIdBytes)); }

bool is_token(std::string_view text) {
  return text.starts_with(kTokenPrefix) && is_hexadecimal(text.substr(kTokenPrefix.size()), kSecretBytes);
}

bool is_token_digest(std::string_view text) { return is_hexadecimal(text, SHA256_DIGEST_LENGTH); }

bool is_token_id(std::string_view text) { return is_hexadecimal(text, kIdBytes); }

}  // namespace storylog
