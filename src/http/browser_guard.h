// Keeps web pages of other sites from using the API through a user's browser. A refused request is kPermissionDenied.
#pragma once

#include <string>
#include <vector>

#include "http/protocol/request.h"
#include "storylog/result.h"

namespace storylog::http {

// Returns kInvalidArgument unless `entry` is NAME or *.DOMAIN, with an optional port, which check_host ignores.
Result<void> validate_allowed_host(const std::string& entry);

// Accepts a Host header that is an IP address, "localhost" or one of `allowed_hosts`. Any other name may be a site's
// own name that was rebound to this node's address.
Result<void> check_host(const Request& request, const std::vector<std::string>& allowed_hosts);

// Accepts a request unless its Origin or Sec-Fetch-Site header shows that a page of another origin made it.
Result<void> check_origin(const Request& request);

}  // namespace storylog::http
