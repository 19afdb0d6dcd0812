#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "storage/object_store/s3_endpoint.h"
#include "storage/streamed_content.h"
#include "storylog/timestamp.h"

namespace storylog::s3 {

// Names are lowercase.
using HttpHeaders = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;
  std::string path;   // Percent-encoded.
  std::string query;  // Percent-encoded and sorted by name, without the '?'.
  HttpHeaders headers;
  std::string_view body;
  const StreamedContent* streamed_body = nullptr;  // Replaces `body`.

  uint64_t get_body_bytes() const { return streamed_body != nullptr ? streamed_body->size_bytes : body.size(); }
};

struct HttpResponse {
  unsigned status = 0;
  HttpHeaders headers;
  std::string body;
  // A reused connection broke, and the request was sent again on a new one. The server may still execute the first.
  bool was_request_repeated = false;
};

// A blocking, thread-safe HTTP/1.1 client for one endpoint, on libcurl. It reuses connections, follows no redirect and
// uses no proxy.
class HttpClient {
 public:
  virtual ~HttpClient() = default;

  // Returns the value for the Host header, which the caller sets.
  virtual const std::string& get_authority() const = 0;

  // `request` must be idempotent. A failure to obtain a whole response is kUnavailable.
  // `timeout` limits the time without progress, and is checked once a second. After such a failure, or a status of
  // 429 or 5xx, the next request prefers another address of the host.
  virtual Result<HttpResponse> send_request(const HttpRequest& request, uint64_t max_response_bytes,
                                            Duration timeout) = 0;
};

// With TLS, the client verifies the server's certificate and name against `ca_file`, or against the system's
// certificates if that is empty.
Result<std::unique_ptr<HttpClient>> create_http_client(const Endpoint& endpoint, const std::string& ca_file);

}  // namespace storylog::s3
