#include "storage/object_store/s3_signature.h"

#include <openssl/hmac.h>
#include <openssl/md5.h>
#include <openssl/sha.h>

#include <array>

#include "core/logging.h"

namespace storylog::s3 {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;
using Md5Digest = std::array<unsigned char, MD5_DIGEST_LENGTH>;
using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

std::string format_digest(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

std::string compute_sha256_hex(std::string_view bytes) {
  Digest digest{};
  STORYLOG_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1);
  return format_digest(digest);
}

std::string format_md5(const Md5Digest& digest) {
  std::array<unsigned char, 2 * MD5_DIGEST_LENGTH> text{};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), digest.data(), digest.size())};
}

Digest compute_hmac(std::string_view key, std::string_view message) {
  Digest digest{};
  STORYLOG_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(),
                      nullptr) != nullptr);
  return digest;
}

Digest derive_signing_key(const Credentials& credentials, const std::string& region, std::string_view date) {
  Digest key = compute_hmac("AWS4" + credentials.secret_access_key, date);
  for (const char* scope_part : {region.c_str(), "s3", "aws4_request"}) {
    key = compute_hmac(view_bytes(key), scope_part);
  }
  return key;
}

}  // namespace

std::string encode_query_value(std::string_view value) {
  constexpr std::string_view kUnreserved = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  std::string encoded;
  for (const char character : value) {
    if (kUnreserved.find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

std::string compute_content_md5(std::string_view body) {
  Md5Digest digest{};
  STORYLOG_CHECK(EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1);
  return format_md5(digest);
}

Result<HttpHeaders> compute_digest_headers(const StreamedContent& body) {
  const DigestContext md5(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const DigestContext sha256(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  STORYLOG_CHECK(EVP_DigestInit(md5.get(), EVP_md5()) == 1 && EVP_DigestInit(sha256.get(), EVP_sha256()) == 1);
  const Result<void> read = body.visit_chunks([&](uint64_t /*offset*/, std::string_view chunk) {
    for (EVP_MD_CTX* context : {md5.get(), sha256.get()})
      STORYLOG_CHECK(EVP_DigestUpdate(context, chunk.data(), chunk.size()) == 1);
    return Result<void>();
  });
  if (!read) return read.error();
  Md5Digest md5_digest{};
  Digest sha256_digest{};
  STORYLOG_CHECK(EVP_DigestFinal(md5.get(), md5_digest.data(), nullptr) == 1 &&
                 EVP_DigestFinal(sha256.get(), sha256_digest.data(), nullptr) == 1);
  return HttpHeaders{{"content-md5", format_md5(md5_digest)}, {"x-amz-content-sha256", format_digest(sha256_digest)}};
}

HttpRequest sign_request(HttpRequest request, const Credentials& credentials, const std::string& region,
                         Timestamp now) {
  std::string time = format_timestamp(now);
  time.replace(time.find('.'), std::string::npos, "Z");
  std::erase_if(time, [](char character) { return character == '-' || character == ':'; });
  const std::string date = time.substr(0, time.find('T'));
  const std::string body_hash =
      request.streamed_body != nullptr ? request.headers.at("x-amz-content-sha256") : compute_sha256_hex(request.body);
  request.headers["x-amz-date"] = time;
  request.headers["x-amz-content-sha256"] = body_hash;
  if (!credentials.session_token.empty()) request.headers["x-amz-security-token"] = credentials.session_token;

  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : request.headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path,
                                                    request.query, header_lines, header_names, body_hash);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, region);
  const Digest signature =
      compute_hmac(view_bytes(derive_signing_key(credentials, region, date)),
                   fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, compute_sha256_hex(canonical_request)));
  request.headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}", credentials.access_key_id, scope,
                  header_names, format_digest(signature));
  return request;
}

}  // namespace storylog::s3
