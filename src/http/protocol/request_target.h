#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/result.h"

namespace storylog::http {

// The percent-decoded parts of "/SEGMENT/SEGMENT?NAME=VALUE&NAME=VALUE".
struct RequestTarget {
  std::vector<std::string> segments;
  std::map<std::string, std::vector<std::string>, std::less<>> parameters;
};

// '+' is a space in the query only.
Result<RequestTarget> parse_request_target(std::string_view text);

}  // namespace storylog::http
