// Parsers of S3's XML documents. Safe on truncated and malformed input.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/object_store.h"
#include "storylog/timestamp.h"

namespace storylog::s3 {

struct ListingPage {
  std::vector<ObjectInfo> objects;
  std::vector<std::string> common_prefixes;
  std::string continuation_token;  // Empty on the last page.
};

// Returns nothing unless `body` is a whole ListObjectsV2 result.
std::optional<ListingPage> parse_listing_page(const std::string& body);

// Returns the code of an error document, such as "NoSuchKey", or an empty string if `body` is not one.
// The other fields are not exposed, because they can echo the request's credentials and signature.
std::string parse_error_code(const std::string& body);

// Parses the value of a Date header. Returns nothing if it is malformed or outside the years 1970 to 2200.
std::optional<Timestamp> parse_http_date(const std::string& text);

// Parses the value of a Retry-After header. Returns zero unless it is a number of seconds.
Duration parse_retry_after(const std::string& text);

}  // namespace storylog::s3
