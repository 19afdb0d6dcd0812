// AWS Signature Version 4 for S3.
#pragma once

#include <string>
#include <string_view>

#include "storage/object_store/http_client.h"
#include "storage/object_store/s3_credentials.h"

namespace storylog::s3 {

// Percent-encodes every byte except the unreserved characters of RFC 3986.
std::string encode_query_value(std::string_view value);

// Returns the value of the header Content-MD5, without which a bucket with Object Lock refuses an upload.
std::string compute_content_md5(std::string_view body);

// Returns the headers content-md5 and x-amz-content-sha256, which a request with a streamed body must have.
Result<HttpHeaders> compute_digest_headers(const StreamedContent& body);

// Returns `request` with the headers x-amz-date, x-amz-content-sha256, authorization and, for temporary credentials,
// x-amz-security-token. The signature covers all headers, of which "host" must be one, and the body's SHA-256, so the
// server rejects a body that changed in transit.
HttpRequest sign_request(HttpRequest request, const Credentials& credentials, const std::string& region, Timestamp now);

}  // namespace storylog::s3
